#include "common/prefetch.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace pomona {
namespace {

TEST(Prefetch, ProcessesEveryItemInOrderAfterPrefetchingIt) {
  for (std::size_t item_count = 0; item_count <= 3 * kPrefetchBurstSize + 1; ++item_count) {
    std::vector<std::size_t> items(item_count);
    std::iota(items.begin(), items.end(), 0);
    std::vector<std::size_t> prefetched_items;
    std::vector<std::size_t> processed_items;
    process_with_prefetch(
        std::span(items), [&](std::size_t item) { prefetched_items.push_back(item); },
        [&](std::size_t item) {
          EXPECT_LT(item, prefetched_items.size());
          processed_items.push_back(item);
        });
    EXPECT_EQ(prefetched_items, items);
    EXPECT_EQ(processed_items, items);
  }
}

}  // namespace
}  // namespace pomona
