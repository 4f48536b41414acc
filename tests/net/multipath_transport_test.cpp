#include "net/multipath_transport.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "proto/engine.pb.h"

namespace pomona::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr ConnectionId kId{1};

struct Side {
  explicit Side(bool is_dialer) {
    transport.handle_open(kId, {.is_dialer = is_dialer}, [this] { ++resume_count; });
  }

  void send_message(const std::string& message) { transport.send_message(kId, sent_messages.emplace_back(message)); }

  ClusterSecret secret{"first"};
  std::deque<std::string> frames;
  std::vector<std::string> datagrams;
  std::vector<std::string> sent_messages;
  std::vector<std::string> received_messages;
  std::string close_reason;
  int resume_count = 0;
  int backlog_progress_count = 0;
  MultipathTransport transport{
      {},
      secret,
      {[this](auto, std::string frame) { frames.push_back(std::move(frame)); },
       [this](auto, auto, std::string datagram) { datagrams.push_back(std::move(datagram)); },
       [this](auto, std::string_view message) { received_messages.emplace_back(message); },
       [this](auto, std::string_view reason) { close_reason = reason; }, [this](auto) { ++backlog_progress_count; }}};
};

class MultipathTest : public testing::Test {
 protected:
  MultipathTest() { run_network(10ms); }

  // Both networks have a delay of 1 ms.
  void run_network(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      deliver_output(client, server);
      deliver_output(server, client);
      client.transport.poll(now);
      server.transport.poll(now);
    }
  }

  void deliver_output(Side& source, Side& destination) {
    for (; !is_connection_stalled && !source.frames.empty(); source.frames.pop_front()) {
      destination.transport.handle_frame(kId, source.frames.front(), now);
    }
    if (loss > 0 && random() % 8 == 0) std::ranges::shuffle(source.datagrams, random);
    for (const std::string& datagram : std::exchange(source.datagrams, {})) {
      ++datagram_count;
      if (!std::bernoulli_distribution(loss)(random)) destination.transport.handle_datagram(datagram, now);
    }
  }

  void close_connection(std::string_view reason) {
    for (Side* side : {&client, &server}) {
      side->frames.clear();
      side->transport.handle_close(kId, reason, now);
    }
  }

  TimePoint now{1s};
  Side client{true};
  Side server{false};
  bool is_connection_stalled = false;
  double loss = 0;
  std::size_t datagram_count = 0;
  std::mt19937 random{1};
};

TEST_F(MultipathTest, UsesDatagramsOnlyWhileTheConnectionIsStalled) {
  const auto exchange_messages = [&] {
    for (int count = 0; count < 100; ++count) {
      client.send_message("request");
      server.send_message("reply");
      run_network(1ms);
    }
    return std::exchange(datagram_count, 0);
  };
  EXPECT_EQ(exchange_messages(), 0U);
  is_connection_stalled = true;
  EXPECT_GT(exchange_messages(), 0U);
  EXPECT_EQ(server.received_messages.size(), client.sent_messages.size() - 1);
  is_connection_stalled = false;
  exchange_messages();
  EXPECT_EQ(exchange_messages(), 0U);
}

TEST_F(MultipathTest, DeliversTheFirstMessageOfAStallWithin15Milliseconds) {
  is_connection_stalled = true;
  client.send_message("request");
  run_network(15ms);
  EXPECT_THAT(server.received_messages, ElementsAre("request"));
}

TEST_F(MultipathTest, DeliversEachMessageOnceAndInOrderThroughStallsAndLoss) {
  loss = 0.1;
  for (int index = 0; index < 2000; ++index) {
    if (random() % 40 == 0) is_connection_stalled = !is_connection_stalled;
    if (index == 1800) close_connection(kKeepaliveTimeoutReason);
    (random() % 2 == 0 ? client : server).send_message(std::to_string(index) + std::string(random() % 3000, 'x'));
    run_network(2ms);
  }
  run_network(2s);
  EXPECT_TRUE(server.received_messages == client.sent_messages);
  EXPECT_TRUE(client.received_messages == server.sent_messages);
}

TEST_F(MultipathTest, OutlivesItsConnectionUntilDatagramsFailToo) {
  close_connection(kKeepaliveTimeoutReason);
  run_network(60s);
  EXPECT_THAT(client.close_reason, IsEmpty());
  loss = 1;
  run_network(1100ms);
  EXPECT_EQ(client.close_reason, "timeout on both networks");
}

TEST_F(MultipathTest, LinkIsReplacedOnlyWhenThePeerHasAnsweredOnTheNewConnection) {
  close_connection(kKeepaliveTimeoutReason);
  int start_count = 0;
  client.transport.handle_dial(ConnectionId{2}, kId, [&] { ++start_count; });
  client.transport.handle_close(ConnectionId{2}, kKeepaliveTimeoutReason, now);
  client.send_message("request");
  run_network(2s);
  EXPECT_THAT(server.received_messages, ElementsAre("request"));
  EXPECT_EQ(start_count, 0);

  const ConnectionId new_id{3};
  client.transport.handle_dial(new_id, kId, [&] { ++start_count; });
  server.transport.handle_open(new_id, {});
  client.transport.poll(now);
  server.transport.handle_frame(new_id, client.frames.at(0), now);
  server.transport.poll(now);
  EXPECT_THAT(client.close_reason, IsEmpty());
  client.transport.handle_frame(new_id, server.frames.at(0), now);
  EXPECT_EQ(client.close_reason, "replaced by a new connection");
  EXPECT_EQ(start_count, 1);
}

TEST_F(MultipathTest, ResumesAfterEachSilenceWithNewStreams) {
  close_connection(kKeepaliveTimeoutReason);
  run_network(1s);
  for (std::size_t count = 1; count <= 10; ++count) {
    loss = 1;
    client.send_message("discarded");
    run_network(1500ms);
    loss = 0;
    run_network(250ms);
    for (Side* side : {&client, &server}) {
      EXPECT_EQ(std::exchange(side->close_reason, {}), "timeout on both networks");
      EXPECT_EQ(side->resume_count, count);
      side->send_message("request");
    }
    run_network(5s);
    for (Side* side : {&client, &server})
      EXPECT_EQ(side->received_messages, std::vector<std::string>(count, "request"));
  }
}

TEST_F(MultipathTest, SideThatWasPausedFollowsThePeerIntoTheNextSession) {
  client.transport.handle_close(kId, kKeepaliveTimeoutReason, now);
  for (int count = 0; count < 2000; ++count) client.transport.poll(now += 1ms);
  is_connection_stalled = true;
  server.send_message("discarded");
  run_network(20ms);
  EXPECT_EQ(server.close_reason, "timeout on both networks");
  server.transport.handle_close(kId, "closed locally", now);
  server.send_message("request");
  is_connection_stalled = false;
  run_network(20ms);
  EXPECT_THAT(client.received_messages, ElementsAre("request"));
}

TEST_F(MultipathTest, DoesNotResumeAfterTenMinutes) {
  close_connection(kKeepaliveTimeoutReason);
  loss = 1;
  run_network(602s);
  loss = 0;
  datagram_count = 0;
  run_network(1s);
  EXPECT_EQ(datagram_count, 0U);
}

TEST_F(MultipathTest, DoesNotResumeWithAWithdrawnSecret) {
  close_connection(kKeepaliveTimeoutReason);
  loss = 1;
  run_network(2s);
  server.secret.rotate_to("second");
  run_network(1ms);
  loss = 0;
  run_network(1s);
  EXPECT_EQ(client.resume_count + server.resume_count, 0);
}

TEST_F(MultipathTest, EndsWithAConnectionThatThePeerClosed) {
  close_connection("End of file");
  EXPECT_EQ(server.close_reason, "End of file");
}

TEST_F(MultipathTest, DoesNotOutliveAWithdrawnSecret) {
  close_connection(kKeepaliveTimeoutReason);
  server.secret.rotate_to(ClusterSecret(std::vector<std::string>{"second", "first"}));
  run_network(10ms);
  EXPECT_THAT(server.close_reason, IsEmpty());
  server.secret.rotate_to("second");
  run_network(10ms);
  EXPECT_THAT(server.close_reason, HasSubstr("rotated"));
}

TEST_F(MultipathTest, DatagramsAreEncryptedAndCannotBeChangedOrReplayed) {
  close_connection(kKeepaliveTimeoutReason);
  client.send_message("call-id");
  client.transport.poll(now);
  const std::string datagram = client.datagrams.at(0);
  EXPECT_THAT(datagram, Not(HasSubstr("call-id")));
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    std::string changed = datagram;
    changed[index] ^= 2;
    EXPECT_FALSE(server.transport.handle_datagram(changed, now)) << index;
  }
  EXPECT_TRUE(server.transport.handle_datagram(datagram, now));
  EXPECT_FALSE(server.transport.handle_datagram(datagram, now));
}

TEST_F(MultipathTest, ExchangesPlainMessagesWithAPeerWithoutTheProtocol) {
  proto::EngineMessage message;
  message.set_epoch(7);
  const std::string payload = message.SerializeAsString();
  Side dialer(true);
  dialer.send_message(payload);
  ASSERT_TRUE(message.ParseFromString(dialer.frames.at(0)));
  EXPECT_EQ(message.epoch(), 7U);

  Side acceptor(false);
  for (Side* side : {&dialer, &acceptor}) {
    side->frames.clear();
    side->transport.handle_frame(kId, payload, now);
    side->send_message(payload);
    side->transport.poll(now + 1s);
    EXPECT_THAT(side->received_messages, ElementsAre(payload));
    EXPECT_THAT(side->frames, ElementsAre(payload));
  }
}

TEST_F(MultipathTest, ReportsProgressOnlyWhileABacklogMoves) {
  close_connection(kKeepaliveTimeoutReason);
  for (int count = 0; count < 100; ++count) {
    client.send_message("request");
    run_network(1ms);
  }
  loss = 1;
  client.send_message(std::string(100'000, 'x'));
  run_network(100ms);
  EXPECT_EQ(client.backlog_progress_count + server.backlog_progress_count, 0);
  loss = 0;
  run_network(100ms);
  EXPECT_GT(client.backlog_progress_count, 0);
  EXPECT_GT(server.backlog_progress_count, 0);
}

}  // namespace
}  // namespace pomona::net
