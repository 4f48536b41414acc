#include "common/slab.hpp"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(SlabDeathTest, KeyOfAnExtractedValueDoesNotNameItsSuccessor) {
  Slab<int> slab;
  const std::uint64_t first_key = slab.insert_value(1);
  const std::uint64_t second_key = slab.insert_value(2);
  EXPECT_EQ(slab.extract_value(first_key), 1);
  const std::uint64_t third_key = slab.insert_value(3);
  EXPECT_DEATH(slab.extract_value(first_key), "extracted once");
  EXPECT_EQ(slab.extract_value(second_key), 2);
  EXPECT_EQ(slab.extract_value(third_key), 3);
}

}  // namespace
}  // namespace pomona
