#include "relay/journal_gate.hpp"

#include <gmock/gmock.h>

#include "tests/replication/journaled_list.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::relay {
namespace {

using control::Outcome;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class JournalGateTest : public testing::Test {
 protected:
  JournalGateTest() { voter.finish_compaction(); }

  // Each request changes the log.
  void execute_request(control::Request request) {
    const auto handle_response = [this](const control::Response& response) {
      outcomes.push_back(response.outcome);
      last_message = response.message;
    };
    requests.submit_request(std::move(request), handle_response, now);
    RequestQueue::Batch batch;
    requests.take_requests(1, now += RequestQueue::kTeardownDelay, batch);
    for (const auto& entry : batch) {
      voter.append_value("change", 1, true);
      gate.submit_response(entry.first, {});
    }
    release_responses();
  }

  void release_responses() {
    gate.release_responses(now);
    requests.deliver_responses();
  }

  replication::MemoryJournalStorage storage;
  replication::JournaledList voter{storage, 1};
  RequestQueue requests{{}, [] {}};
  JournalGate gate{voter.journal, requests};
  TimePoint now;
  std::vector<Outcome> outcomes;
  std::string last_message;
};

TEST_F(JournalGateTest, ListingAndSpeculativeReadDoNotWait) {
  storage.capacity = 0;
  execute_request(control::GetCall{});
  execute_request(control::GetCall{.is_speculative = true});
  execute_request(control::ListCalls{});
  EXPECT_THAT(outcomes, ElementsAre(Outcome::ok, Outcome::ok));
}

TEST_F(JournalGateTest, FullRuntimeDirectoryLeavesTheOutcomeOpen) {
  storage.capacity = 0;
  execute_request(control::DeleteCall{});
  now += JournalGate::kTimeout;
  release_responses();
  EXPECT_THAT(outcomes, ElementsAre(Outcome::not_active));
  EXPECT_THAT(last_message, HasSubstr("No space left on device"));
}

TEST_F(JournalGateTest, ChangeIsAcknowledgedOnlyOnceTheRuntimeFileHasIt) {
  storage.capacity = 0;
  execute_request(control::CreateCall{});
  EXPECT_THAT(outcomes, IsEmpty());
  storage.capacity = SIZE_MAX;
  voter.finish_compaction();
  release_responses();
  EXPECT_THAT(outcomes, ElementsAre(Outcome::ok));
}

}  // namespace
}  // namespace pomona::relay
