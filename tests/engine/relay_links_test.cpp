#include "engine/relay_links.hpp"

#include <gtest/gtest.h>

namespace pomona::engine {
namespace {

constexpr RelayAddress kRelay{GroupId{0}, {Ipv4Address{1}, 1}};

// Only its address is used, in a return path.
struct IdleTransport final : Transport {
  std::span<const Datagram> receive_datagrams() override { return {}; }
  std::uint8_t* allocate_datagram(const PeerAddress& /*destination*/, std::uint16_t /*port*/,
                                  std::size_t /*size*/) override {
    return nullptr;
  }
  void transmit_datagrams() override {}
  int get_descriptor() const override { return -1; }
};

// Each connection delivers the engine's first frame and all of the relay's. Datagrams always arrive.
class RelayLinksTest : public testing::Test, RelayLinks::Io {
 protected:
  RelayLinksTest() { plane.set_groups({{kRelay.group, {{kRelay.endpoint}}}}, now, links.get_effects()); }

  void open_connection(net::ConnectionId id) {
    is_first_frame = true;
    relay.handle_open(id, {});
    links.handle_open(id, kRelay);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      links.poll(now);
      relay.poll(now);
      for (const auto& deliver : std::exchange(deliveries, {})) deliver();
    }
  }

  void start_dialing(RelayAddress /*relay*/) override {}
  void stop_dialing(RelayAddress /*relay*/) override {}
  void send_frame(net::ConnectionId id, std::string frame) override {
    if (!std::exchange(is_first_frame, false)) return;
    deliveries.emplace_back([this, id, frame] { relay.handle_frame(id, frame, now); });
  }
  void close_connection(net::ConnectionId /*id*/) override {}
  void send_datagram(LinkDatagram datagram) override {
    deliveries.emplace_back([this, datagram] { relay.handle_datagram(datagram.payload, now); });
  }
  void submit_commands(std::vector<MediaCommand>& commands) override { commands.clear(); }
  std::size_t get_queued_command_count() override { return 0; }

  TimePoint now{1h};
  bool is_first_frame = false;
  std::vector<std::function<void()>> deliveries;
  std::optional<net::ConnectionId> registered_id;
  IdleTransport media_transport;
  ClusterSecret secret{"secret"};
  ControlPlane plane{{.name = "engine", .media_address = Ipv4Address{9}, .capacity = 10}, 1};
  RelayLinks links{plane, Ipv4Address{9}, secret, *this};
  net::MultipathTransport relay{
      {},
      secret,
      {.send_frame =
           [this](net::ConnectionId id, const std::string& frame) {
             deliveries.emplace_back([this, id, frame] { links.handle_frame(id, frame, now); });
           },
       .send_datagram =
           [this](auto, auto, const std::string& payload) {
             deliveries.emplace_back([this, payload] { links.handle_datagram({{&media_transport}, payload}, now); });
           },
       .handle_message =
           [this](net::ConnectionId id, std::string_view payload) {
             proto::EngineMessage message;
             if (message.ParseFromString(std::string(payload)) && message.has_registration()) registered_id = id;
           },
       .handle_close = [](auto, auto) {}}};
};

TEST_F(RelayLinksTest, RegistrationThatANewConnectionLosesArrivesByDatagram) {
  const net::ConnectionId first_id{1};
  const net::ConnectionId second_id{2};
  links.poll(now);
  open_connection(first_id);
  advance_time(10ms);
  relay.handle_close(first_id, net::kKeepaliveTimeoutReason, now);
  links.handle_close(first_id, net::kKeepaliveTimeoutReason, now);
  advance_time(100ms);
  ASSERT_EQ(registered_id, first_id);

  open_connection(second_id);
  advance_time(30ms);
  EXPECT_EQ(registered_id, second_id);
}

}  // namespace
}  // namespace pomona::engine
