#include "control/engines/engine_outbox.hpp"

#include <gmock/gmock.h>

#include "proto/engine.pb.h"
#include "tests/control/discarded_effects.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class EngineOutboxTest : public testing::Test, private DiscardedEffects {
 protected:
  void delete_session(std::uint64_t pin_token, Duration max_delay, Duration time, ConnectionId connection = {}) {
    proto::RelayMessage message;
    message.set_epoch(7);
    message.mutable_session_batch()->add_ended_pin_tokens(pin_token);
    outbox.send_message({connection, message.SerializeAsString(), max_delay}, TimePoint{time});
  }

  EngineOutbox outbox{*this};
  // One entry per message.
  std::vector<std::vector<std::uint64_t>> sent_pin_tokens;

 private:
  void send_to_engine(ConnectionId /*connection*/, std::string payload) override {
    proto::RelayMessage message;
    ASSERT_TRUE(message.ParseFromString(payload));
    const auto& pin_tokens = message.session_batch().ended_pin_tokens();
    EXPECT_EQ(message.epoch(), pin_tokens.empty() ? 0U : 7U);
    sent_pin_tokens.emplace_back(pin_tokens.begin(), pin_tokens.end());
  }
};

TEST_F(EngineOutboxTest, DeletionsPrecedeTheNextMessageAsOneBatch) {
  delete_session(1, 100ms, 0ms);
  delete_session(2, 32ms, 1ms);
  delete_session(3, 100ms, 1ms, ConnectionId{1});
  outbox.send_message({}, TimePoint{2ms});
  EXPECT_THAT(sent_pin_tokens, ElementsAre(ElementsAre(1, 2), IsEmpty()));
}

TEST_F(EngineOutboxTest, UrgentBatchCarriesTheWaitingOne) {
  delete_session(1, 100ms, 0ms);
  delete_session(2, 0ms, 1ms);
  EXPECT_THAT(sent_pin_tokens, ElementsAre(ElementsAre(1, 2)));
}

TEST_F(EngineOutboxTest, DeadlineOfSentDeletionsDoesNotApplyToLaterOnes) {
  delete_session(1, 32ms, 0ms);
  outbox.send_waiting_batch({});
  delete_session(2, 32ms, 20ms);
  outbox.send_due_batches(TimePoint{43ms});
  EXPECT_THAT(sent_pin_tokens, SizeIs(1));
  outbox.send_due_batches(TimePoint{44ms});
  EXPECT_THAT(sent_pin_tokens, SizeIs(2));
}

TEST_F(EngineOutboxTest, MovedCallShortensTheDeadline) {
  delete_session(1, 100ms, 0ms);
  outbox.send_due_batches(TimePoint{30ms});
  delete_session(2, 32ms, 30ms);
  outbox.send_due_batches(TimePoint{54ms});
  EXPECT_THAT(sent_pin_tokens, ElementsAre(ElementsAre(1, 2)));
}

TEST_F(EngineOutboxTest, WritesOncePerCallUntilTheMaximumDelay) {
  for (std::uint64_t index = 0; index < 4; ++index) delete_session(index, 100ms, 0ms, ConnectionId{index});
  outbox.send_due_batches(TimePoint{75ms});
  EXPECT_THAT(sent_pin_tokens, SizeIs(1));
  outbox.send_due_batches(TimePoint{100ms});
  EXPECT_THAT(sent_pin_tokens, SizeIs(4));
}

}  // namespace
}  // namespace pomona::control
