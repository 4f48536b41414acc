#include <gmock/gmock.h>
#include <unistd.h>

#include <boost/asio/ip/udp.hpp>

#include "lab/channel/channel.hpp"
#include "lab/proxy/fault_proxy.hpp"
#include "lab/proxy/stream_queue.hpp"
#include "net/asio_address.hpp"

namespace pomona::lab {
namespace {

TEST(StreamQueue, LostSegmentArrivesWithTheNextOneOrAfterTheTimeout) {
  const TimePoint now{1h};
  StreamQueue queue;
  queue.push_segment("first", {.copy_count = 0}, now);
  EXPECT_EQ(queue.get_next_arrival_time(), now + StreamQueue::kRetransmissionTimeout);
  queue.push_segment("second", {.delay = 1ms}, now + 5ms);
  EXPECT_EQ(queue.get_next_arrival_time(), now + 8ms);
  EXPECT_EQ(queue.pop_segment(), "first");
}

TEST(FaultProxy, ReturnsEachUdpReplyToItsOwnSender) {
  using boost::asio::ip::udp;
  const Ipv4Address address = Ipv4Address{0x7F800000} + ::getpid();
  FaultProxy proxy;
  proxy.add_link({"client", "server", {address, 8401}, {address, 8400}, /*is_udp=*/true});
  proxy.start_thread();
  boost::asio::io_context context;
  udp::socket server(context, net::to_asio_endpoint<udp>({address, 8400}));
  std::array clients{udp::socket(context, udp::v4()), udp::socket(context, udp::v4())};
  std::array<udp::endpoint, 2> senders;
  std::string text = "?";
  for (const int index : {0, 1}) {
    clients.at(index).send_to(boost::asio::buffer(text), net::to_asio_endpoint<udp>({address, 8401}));
    server.receive_from(boost::asio::buffer(text), senders.at(index));
  }
  ASSERT_NE(senders[0], senders[1]);
  for (const int index : {0, 1}) {
    server.send_to(boost::asio::buffer(std::to_string(index)), senders.at(index));
    clients.at(index).receive(boost::asio::buffer(text));
    EXPECT_EQ(text, std::to_string(index));
  }
}

// A command client and server, with the proxy between them.
class ProxiedChannel : public testing::Test {
 protected:
  ProxiedChannel() {
    proxy.add_link({"client", "server", proxy_endpoint, server_endpoint});
    proxy.start_thread();
  }

  void send_command(std::string_view argument) {
    response.reset();
    client.send_command(proxy_endpoint, Command::get_time, argument,
                        [this](Result<std::string> result) { response = std::move(result); });
  }

  bool wait_for_response(Duration timeout) {
    for (const TimePoint deadline = Clock::now() + timeout; !response && Clock::now() < deadline;) {
      loop.run_ready_handlers(1ms);
      server.serve_request(0s, [this](Command, std::string_view argument) {
        executed_arguments.emplace_back(argument);
        if (argument.empty()) throw std::runtime_error("argument is empty");
        return std::string(argument);
      });
    }
    return response.has_value();
  }

  // A loopback address that no concurrent test has.
  const Ipv4Address address = Ipv4Address{0x7F800000} + ::getpid();
  const Endpoint server_endpoint{address, 8400};
  const Endpoint proxy_endpoint{address, 8401};
  FaultProxy proxy;
  CommandServer server{server_endpoint, "secret"};
  net::EventLoop loop;
  CommandClient client{loop, "secret"};
  std::optional<Result<std::string>> response;
  std::vector<std::string> executed_arguments;
};

TEST_F(ProxiedChannel, CarriesLargeResultsAndErrorsThroughAnImpairedLink) {
  proxy.set_rules({{.impairment = {.loss = 0.05, .duplicate = 0.2, .reorder = 0.2, .delay_ms = 1}}});
  const std::string argument(10 << 20, 'x');
  send_command(argument);
  ASSERT_TRUE(wait_for_response(30s));
  EXPECT_TRUE(response->value() == argument);
  send_command("");
  ASSERT_TRUE(wait_for_response(30s));
  EXPECT_EQ(response->error(), "argument is empty");
}

TEST_F(ProxiedChannel, CommandExecutesOnceWhenAOneWayCutBreaksTheConnection) {
  send_command("before");
  ASSERT_TRUE(wait_for_response(10s));
  proxy.set_rules({{"server", "client", {.loss = 1}}});
  send_command("during");
  EXPECT_FALSE(wait_for_response(1600ms));
  EXPECT_EQ(executed_arguments.size(), 2U);
  proxy.set_rules({});
  ASSERT_TRUE(wait_for_response(10s));
  EXPECT_THAT(executed_arguments, testing::ElementsAre("before", "during"));
}

}  // namespace
}  // namespace pomona::lab
