#include "net/message_transport.hpp"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "net/asio_address.hpp"
#include "tests/support/loopback.hpp"

namespace pomona::net {
namespace {

using test::run_until;
using testing::HasSubstr;

const TransportOptions kOptions{.secret = "0123456789abcdef", .purpose = "test"};

struct Node {
  explicit Node(EventLoop& loop, const TransportOptions& options = kOptions)
      : transport(loop, options,
                  {[this](ConnectionId id, std::optional<DialerId>) { connections.push_back(id); },
                   [this](ConnectionId, Bytes message) { messages.emplace_back(to_string_view(message)); },
                   [this](ConnectionId, std::string_view reason) { close_reasons.emplace_back(reason); }}) {}

  std::vector<ConnectionId> connections;
  std::vector<std::string> messages;
  std::vector<std::string> close_reasons;
  MessageTransport transport;
};

class MessageTransportTest : public testing::Test {
 protected:
  bool connect_nodes(Node& client, Node& server, Duration timeout = 30s) {
    client.transport.add_dialer(DialerId{1}, server.transport.listen(endpoint).value());
    return run_until(
        loop, [&] { return !client.connections.empty() && !server.connections.empty(); }, timeout);
  }

  EventLoop loop;
  const Endpoint endpoint = test::allocate_loopback_endpoint();
};

TEST_F(MessageTransportTest, DeliversMessagesOfEverySizeInOrder) {
  Node client(loop);
  Node server(loop);
  ASSERT_TRUE(connect_nodes(client, server));
  std::vector<std::string> expected;
  for (std::size_t size = 0; size < 16 << 20; size = 2 * size + 1) expected.emplace_back(size, 'a' + expected.size());
  for (int index = 0; index < 10'000; ++index) expected.push_back(std::to_string(index));
  for (const std::string& message : expected) {
    client.transport.send_message(client.connections[0], to_bytes(message));
    server.transport.send_message(server.connections[0], to_bytes(message));
  }
  EXPECT_TRUE(run_until(loop, [&] { return server.messages == expected && client.messages == expected; }));
}

TEST_F(MessageTransportTest, RefusesOtherSecretOrPurpose) {
  for (const TransportOptions& options : {TransportOptions{"fedcba9876543210", "test"}, {kOptions.secret, "other"}}) {
    Node client(loop, options);
    Node server(loop);
    EXPECT_FALSE(connect_nodes(client, server, 300ms));
    EXPECT_EQ(client.connections.size() + server.connections.size(), 0U);
  }
}

TEST_F(MessageTransportTest, RotationMovesDialersToTheNewSecretAndThenClosesUsersOfTheOldOne) {
  using Values = std::vector<std::string>;
  const ClusterSecret client_secret(Values{"old", "new"});
  const ClusterSecret server_secret(Values{"old", "new"});
  Node client(loop, {client_secret, "test"});
  Node server(loop, {server_secret, "test"});
  Node outdated_client(loop, {"old", "test"});
  ASSERT_TRUE(connect_nodes(client, server));
  outdated_client.transport.add_dialer(DialerId{1}, endpoint);

  client_secret.rotate_to(ClusterSecret(Values{"new", "old"}));
  ASSERT_TRUE(run_until(loop, [&] { return client.connections.size() == 2 && server.connections.size() == 3; }));
  server_secret.rotate_to("new");
  ASSERT_TRUE(run_until(loop, [&] { return !outdated_client.close_reasons.empty(); }));
  EXPECT_FALSE(run_until(
      loop, [&] { return server.connections.size() > 3; }, 300ms));
  EXPECT_EQ(client.close_reasons.size(), 1U);
}

TEST_F(MessageTransportTest, ClosesOnOversizedMessageAndRedials) {
  Node client(loop);
  Node server(loop, {kOptions.secret, kOptions.purpose, 100});
  ASSERT_TRUE(connect_nodes(client, server));
  client.transport.send_message(client.connections[0], to_bytes(std::string(101, 'x')));
  ASSERT_TRUE(run_until(loop, [&] { return server.connections.size() == 2; }));
  EXPECT_THAT(server.close_reasons.at(0), HasSubstr("101 bytes exceeds max_message_size 100"));
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(MessageTransportTest, ClosesWhenSendQueueIsFull) {
  Node client(loop, {.secret = kOptions.secret, .purpose = kOptions.purpose, .max_queued_size = 1000});
  Node server(loop);
  ASSERT_TRUE(connect_nodes(client, server));
  for (int index = 0; index < 3; ++index) {
    client.transport.send_message(client.connections[0], to_bytes(std::string(400, 'x')));
  }
  EXPECT_TRUE(client.close_reasons.empty()) << "handlers must not run inside send_message";
  ASSERT_TRUE(run_until(loop, [&] { return !client.close_reasons.empty(); }));
  EXPECT_THAT(client.close_reasons[0], HasSubstr("max_queued_size"));
}

TEST_F(MessageTransportTest, DeliversQueuedMessageBeforeClosing) {
  Node client(loop);
  Node server(loop);
  ASSERT_TRUE(connect_nodes(client, server));
  server.transport.send_message(server.connections[0], to_bytes("rejection"));
  server.transport.close_connection(server.connections[0]);
  ASSERT_TRUE(run_until(loop, [&] { return !client.close_reasons.empty(); }));
  EXPECT_THAT(client.messages, testing::ElementsAre("rejection"));
}

TEST_F(MessageTransportTest, LimitsInboundConnectionsAndKeepsIdleOneOpen) {
  Node client(loop);
  Node server(loop, {.secret = kOptions.secret, .purpose = kOptions.purpose, .max_connection_count = 1});
  ASSERT_TRUE(connect_nodes(client, server));
  client.transport.add_dialer(DialerId{2}, endpoint);
  EXPECT_FALSE(run_until(
      loop, [&] { return server.connections.size() + server.close_reasons.size() > 1; }, 1500ms));
  client.transport.remove_dialer(DialerId{1});
  EXPECT_TRUE(run_until(loop, [&] { return server.connections.size() == 2; }));
}

TEST_F(MessageTransportTest, DetectsSilentPeerAndReconnects) {
  EventLoop server_loop;
  Node client(loop);
  Node server(server_loop);
  const auto wait_for_connections = [&](std::size_t count) {
    return run_until(loop, [&] {
      server_loop.run_ready_handlers(0s);
      return server.connections.size() == count;
    });
  };
  client.transport.add_dialer(DialerId{1}, server.transport.listen(endpoint).value());
  ASSERT_TRUE(wait_for_connections(1));
  ASSERT_TRUE(run_until(loop, [&] { return !client.close_reasons.empty(); }));
  EXPECT_EQ(client.close_reasons[0], "keepalive timeout");
  EXPECT_TRUE(wait_for_connections(2));
}

TEST_F(MessageTransportTest, SendsFourTailProbesBehindTheLastMessage) {
  using boost::asio::ip::tcp;
  Node client(loop);
  Node server(loop);
  const Endpoint proxy_endpoint = test::allocate_loopback_endpoint();
  tcp::acceptor acceptor(loop.get_context(), to_asio_endpoint<tcp>(proxy_endpoint));
  client.transport.add_dialer(DialerId{1}, proxy_endpoint);
  tcp::socket client_side = acceptor.accept();
  tcp::socket server_side(loop.get_context());
  server_side.connect(to_asio_endpoint<tcp>(server.transport.listen(endpoint).value()));
  const auto forward_bytes = [](tcp::socket& source, tcp::socket& destination) {
    std::string bytes(source.available(), '\0');
    boost::asio::read(source, boost::asio::buffer(bytes));
    return boost::asio::write(destination, boost::asio::buffer(bytes));
  };
  // Returns the number of bytes that the client sent meanwhile.
  const auto forward_until = [&](const std::function<bool()>& condition) {
    std::size_t byte_count = 0;
    EXPECT_TRUE(run_until(loop, [&] {
      forward_bytes(server_side, client_side);
      byte_count += forward_bytes(client_side, server_side);
      return condition();
    }));
    return byte_count;
  };
  forward_until([&] { return !server.connections.empty(); });

  client.transport.send_message(client.connections.at(0), {});
  client.transport.flush_messages();
  for (TimePoint now; now < TimePoint{1s}; now += 1ms) client.transport.send_tail_probes(now);
  client.transport.send_message(client.connections[0], {});
  client.transport.close_connection(client.connections[0]);
  // A TLS record that holds only a length.
  constexpr std::size_t kRecordSize = 26;
  EXPECT_EQ(forward_until([&] { return server.messages.size() == 2; }), (2 + 4) * kRecordSize);
}

TEST_F(MessageTransportTest, ListenErrorNamesEndpoint) {
  Node first(loop);
  Node second(loop);
  ASSERT_TRUE(first.transport.listen(endpoint));
  EXPECT_THAT(second.transport.listen(endpoint).error(), HasSubstr(to_string(endpoint)));
}

}  // namespace
}  // namespace pomona::net
