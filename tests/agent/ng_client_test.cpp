#include <gtest/gtest.h>
#include <sys/socket.h>

#include "tests/agent/agent_rig.hpp"

namespace pomona::test {
namespace {

class NgClientTest : public testing::Test {
 protected:
  void open_server() { server.emplace(1 << 20).bind_to(endpoint); }

  // Returns the number of offers that the server has received. It answers none.
  int count_offers() {
    for (std::array<char, 256> text{}; recv(server->get_descriptor(), text.data(), text.size() - 1, MSG_DONTWAIT) > 0;
         text = {}) {
      if (std::string_view(text.data()).find("offer") != std::string_view::npos) ++offer_count;
    }
    return offer_count;
  }

  net::EventLoop loop;
  Endpoint endpoint = allocate_loopback_endpoint();
  std::optional<port::DatagramSocket> server;
  agent::NgClient client{loop, endpoint, 3};
  int offer_count = 0;
};

TEST_F(NgClientTest, RetransmitsABlockingCommandOnlyAfterTheServerHasEnded) {
  open_server();
  client.send_command(
      {{"command", "offer"}}, {}, [](const auto&) {}, /*may_block=*/true);
  ASSERT_TRUE(run_until(loop, [&] { return client.has_overdue_command(); }));
  EXPECT_FALSE(client.is_stalled());
  EXPECT_EQ(count_offers(), 1);
  server.reset();
  int tick_count = 0;
  net::Timer timer(loop, [&] { ++tick_count; });
  timer.schedule_every(50ms);
  ASSERT_TRUE(run_until(loop, [&] { return tick_count >= 4; }));
  open_server();
  EXPECT_TRUE(run_until(loop, [&] { return count_offers() >= 2; }));
}

}  // namespace
}  // namespace pomona::test
