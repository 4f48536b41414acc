#include "relay/request_queue.hpp"

#include <gmock/gmock.h>

namespace pomona::relay {
namespace {

TEST(RequestQueue, KeepsOrderWakesOnceAndRefusesOverflowAtOnce) {
  int wake_count = 0;
  RequestQueue queue(3, [&] { ++wake_count; });
  std::vector<std::string> responses;
  for (const std::string id : {"a", "b", "c", "d"}) {
    queue.submit_request(control::GetCall{id}, [&, id](const control::Response& response) {
      responses.push_back(id + ":" + response.message);
    });
  }
  EXPECT_EQ(wake_count, 1);

  RequestQueue::Batch batch;
  for (const bool expects_more : {true, false}) {
    EXPECT_EQ(queue.take_requests(2, batch), expects_more);
    for (const auto& [id, request] : batch)
      queue.queue_response(id, {.message = std::get<control::GetCall>(request).id});
  }
  EXPECT_EQ(responses.size(), 1U);
  queue.deliver_responses();
  EXPECT_THAT(responses, testing::ElementsAre("d:the request queue is full", "a:a", "b:b", "c:c"));
  EXPECT_EQ(queue.get_counters().outcome_counts[to_underlying(control::Outcome::overloaded)], 1U);
}

}  // namespace
}  // namespace pomona::relay
