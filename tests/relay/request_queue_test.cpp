#include "relay/request_queue.hpp"

#include <gmock/gmock.h>

namespace pomona::relay {
namespace {

TEST(RequestQueue, KeepsOrderWakesOnceAndRefusesOverflowAtOnce) {
  int wake_count = 0;
  RequestQueue queue({.capacity = 3}, [&] { ++wake_count; });
  std::vector<std::string> responses;
  for (const std::string id : {"a", "b", "c", "d"}) {
    queue.submit_request(
        control::GetCall{id},
        [&, id](const control::Response& response) { responses.push_back(id + ":" + response.message); }, {});
  }
  EXPECT_EQ(wake_count, 1);

  RequestQueue::Batch batch;
  for (const bool expects_more : {true, false}) {
    EXPECT_EQ(queue.take_requests(2, {}, batch), expects_more);
    for (const auto& [id, request] : batch)
      queue.queue_response(id, {.message = std::get<control::GetCall>(request).id});
  }
  EXPECT_EQ(responses.size(), 1U);
  queue.deliver_responses();
  EXPECT_THAT(responses, testing::ElementsAre("d:the request queue is full", "a:a", "b:b", "c:c"));
  EXPECT_EQ(queue.get_counters().outcome_counts[to_underlying(control::Outcome::overloaded)], 1U);
}

TEST(RequestQueue, RefusesOnlyOrdinarySetupsWhileTheBacklogIsOld) {
  RequestQueue queue({.burst_size = 2, .max_setup_delay = 100ms}, [] {});
  const auto is_refused = [&](control::Request request, Duration time) {
    const auto has_response = std::make_shared<bool>();
    queue.submit_request(
        std::move(request), [=](const control::Response&) { *has_response = true; }, TimePoint{time});
    return *has_response;
  };
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(is_refused(control::CreateCall{}, 0ms));
  RequestQueue::Batch batch;
  queue.take_requests(1, {}, batch);
  EXPECT_FALSE(is_refused(control::CreateCall{}, 100ms));
  EXPECT_TRUE(is_refused(control::CreateCall{}, 101ms));

  control::CreateCall emergency_setup;
  emergency_setup.call.is_emergency = true;
  EXPECT_FALSE(is_refused(emergency_setup, 101ms));
  EXPECT_FALSE(is_refused(control::DeleteCall{"a"}, 101ms));
  while (queue.take_requests(1, TimePoint{102ms}, batch)) continue;
  EXPECT_FALSE(is_refused(control::CreateCall{}, 102ms));
}

TEST(RequestQueue, TeardownWaitsBrieflyForAnotherRequest) {
  int wake_count = 0;
  RequestQueue queue({}, [&] { ++wake_count; });
  const auto count_taken_requests = [&](Duration time) {
    RequestQueue::Batch batch;
    queue.take_requests(10, TimePoint{time}, batch);
    return batch.size();
  };
  queue.submit_request(control::DeleteCall{"a"}, {}, {});
  EXPECT_EQ(count_taken_requests(0ms), 0U);
  EXPECT_EQ(count_taken_requests(RequestQueue::kTeardownDelay), 1U);
  EXPECT_EQ(wake_count, 0);

  queue.submit_request(control::DeleteCall{"b"}, {}, TimePoint{1s});
  queue.submit_request(control::CreateCall{}, {}, TimePoint{1s});
  EXPECT_EQ(count_taken_requests(1s), 2U);
  EXPECT_EQ(wake_count, 1);
}

}  // namespace
}  // namespace pomona::relay
