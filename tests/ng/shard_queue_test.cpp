#include "ng/shard_queue.hpp"

#include <gmock/gmock.h>

#include <future>

namespace pomona::ng {
namespace {

TEST(ShardQueue, KeepsOrderWhileConsumptionMovesBetweenThreads) {
  constexpr int kItemCount = 100'000;
  int expected_item = 0;
  std::promise<void> completion;
  ShardQueue<int> queue([&](const std::vector<int>& items) {
    for (const int item : items) EXPECT_EQ(item, expected_item++);
    if (expected_item == kItemCount) completion.set_value();
  });
  EXPECT_TRUE(queue.push_item(0, true));
  for (int item = 1; item < kItemCount; ++item) queue.push_item(item, item % 7 != 0);
  completion.get_future().wait();
  queue.close();
  EXPECT_FALSE(queue.push_item(0, true));
}

TEST(ShardQueue, ItemThatTheConsumerPushesGoesToTheQueuesThread) {
  std::promise<std::thread::id> thread_id;
  ShardQueue<int> queue([&](const std::vector<int>& items) {
    if (items.at(0) == 2) return thread_id.set_value(std::this_thread::get_id());
    EXPECT_FALSE(queue.push_item(2, true));
  });
  EXPECT_TRUE(queue.push_item(1, true));
  EXPECT_NE(thread_id.get_future().get(), std::this_thread::get_id());
}

}  // namespace
}  // namespace pomona::ng
