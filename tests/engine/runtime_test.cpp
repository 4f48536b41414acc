#include <gmock/gmock.h>

#include "engine/socket_transport.hpp"
#include "tests/engine/echo_application.hpp"
#include "tests/engine/mock_relay.hpp"

namespace pomona::test {
namespace {

class RuntimeTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<std::unique_ptr<engine::Transport>> transports;
    transports.push_back(std::make_unique<engine::SocketTransport>(config.media_address));
    runtime.emplace(loop, config, engine::RuntimeOptions{kEngineSecret}, std::move(transports), application);
    ASSERT_TRUE(run_until(loop, [&] { return relay.offer.quota() != 0 && relay.last_progress_time != TimePoint{}; }));
    relay.send_message(make_session(7));
    ASSERT_TRUE(run_until(loop, [&] {
      relay.send_rtp(7, 0, {}, Buffer{1, 2, 3});
      return !relay.get_stream(7).empty();
    }));
  }

  net::EventLoop loop;
  MockRelay relay{loop};
  engine::Config config = relay.make_engine_config();
  EchoApplication application;
  std::optional<engine::Runtime> runtime;
};

TEST_F(RuntimeTest, CarriesMediaOverKernelSockets) {
  EXPECT_EQ(relay.offer.quota(), config.capacity);
  EXPECT_EQ(relay.get_stream(7).front().payload, (Buffer{1, 2, 3}));
}

TEST_F(RuntimeTest, ReconnectsWithItsSessions) {
  const std::uint64_t incarnation = relay.registration.incarnation();
  relay.inventory.reset();
  relay.close_connection();
  ASSERT_TRUE(run_until(loop, [&] { return relay.inventory.has_value(); }));
  EXPECT_EQ(relay.registration.incarnation(), incarnation);
  EXPECT_THAT(relay.inventory->pin_tokens(), testing::ElementsAre(7));
}

TEST_F(RuntimeTest, LeavesOnceItsCallsHaveMoved) {
  bool has_left = false;
  runtime->leave_pool([&] { has_left = true; });
  ASSERT_TRUE(run_until(loop, [&] { return relay.offer.is_leaving(); }));
  EXPECT_FALSE(run_until(
      loop, [&] { return has_left; }, 200ms));
  relay.send_message(make_deletion(7));
  EXPECT_TRUE(run_until(
      loop, [&] { return has_left; }, config.leave_timeout / 2));
}

}  // namespace
}  // namespace pomona::test
