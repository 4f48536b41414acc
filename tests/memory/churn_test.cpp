#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>

#include "tests/memory/call_churn.hpp"

namespace pomona::test {
namespace {

// Returns the size of the pages that hold allocations, which includes fragmentation.
double get_heap_size() {
  std::uint64_t epoch = 0;
  std::size_t heap_size = 0;
  std::size_t result_size = sizeof(heap_size);
  EXPECT_EQ(mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch)), 0);
  EXPECT_EQ(mallctl("stats.active", &heap_size, &result_size, nullptr, 0), 0);
  return static_cast<double>(heap_size);
}

TEST(Churn, HeapIsFlatWhileCallsAreReplacedAndIdentifiersGetLonger) {
  constexpr std::uint32_t kCallCount = 50'000;
  CallChurn churn(kCallCount, /*setups_per_s=*/2000);
  // Until every slot has been used, and the log and the tombstones have reached their limits.
  churn.run_setups(500'000);
  const double initial_size = get_heap_size();
  for (std::size_t id_size = 16; id_size <= 64; id_size += 8) churn.run_setups(kCallCount, id_size);
  EXPECT_LT(get_heap_size(), 1.02 * initial_size);
}

}  // namespace
}  // namespace pomona::test
