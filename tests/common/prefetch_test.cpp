#include "common/prefetch.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace pomona {
namespace {

TEST(Prefetch, ProcessesEveryItemInOrderAfterPrefetchingItTwice) {
  for (std::size_t item_count = 0; item_count <= 3 * kPrefetchBurstSize + 1; ++item_count) {
    std::vector<std::size_t> items(item_count);
    std::iota(items.begin(), items.end(), 0);
    std::vector<int> prefetch_counts(item_count);
    std::vector<std::size_t> processed_items;
    process_with_prefetch(
        std::span(items), [&](std::size_t item) { ++prefetch_counts[item]; },
        [&](std::size_t item) {
          EXPECT_EQ(prefetch_counts[item], 2);
          processed_items.push_back(item);
        });
    EXPECT_EQ(prefetch_counts, std::vector<int>(item_count, 2));
    EXPECT_EQ(processed_items, items);
  }
}

}  // namespace
}  // namespace pomona
