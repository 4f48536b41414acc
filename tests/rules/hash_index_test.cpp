#include "rules/hash_index.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "rules/endpoint_index.hpp"
#include "rules/tombstone_set.hpp"

namespace pomona::rules {
namespace {

TEST(HashIndex, AgreesWithASetUnderChurnWithDuplicateKeys) {
  for (const std::uint32_t key_count : {3, 40, 1500}) {
    HashIndex<std::uint32_t, std::uint32_t, 2> index;
    std::set<std::pair<std::uint32_t, std::uint32_t>> expected;
    std::mt19937 random(key_count);
    for (int step = 0; step < 100'000; ++step) {
      const std::uint32_t key = 1 + random() % key_count;
      const std::uint32_t value = random() % 4;
      const auto* entry = index.find_entry(key, [&](std::uint32_t other) { return other == value; });
      ASSERT_EQ(entry != nullptr, expected.erase({key, value}) == 1) << "step " << step;
      if (entry != nullptr) {
        index.erase_entry(entry);
      } else {
        index.insert_entry(key, value);
        expected.emplace(key, value);
      }
    }
    EXPECT_EQ(index.find_entry(0), nullptr);
  }
}

TEST(EndpointIndex, KeepsTheOrderOfSeveralHolders) {
  EndpointIndex index;
  const Endpoint endpoint{Ipv4Address{1}, 10};
  std::vector expected{LegSlot{7}, LegSlot{0}, LegSlot{3}};
  for (const LegSlot slot : expected) index.add_holder(endpoint, slot);
  EXPECT_TRUE(index.find_holders({endpoint.address, 11}).empty());
  for (const LegSlot slot : {LegSlot{0}, LegSlot{7}, LegSlot{3}}) {
    index.remove_holder(endpoint, slot);
    std::erase(expected, slot);
    EXPECT_TRUE(std::ranges::equal(index.find_holders(endpoint), expected));
  }
}

TEST(TombstoneSet, KeyThatIsInsertedAgainBeforeItsErasureHasTheNewDeadline) {
  TombstoneSet tombstones;
  tombstones.insert_key(7, 1s);
  EXPECT_FALSE(tombstones.contains(7, 1s));
  tombstones.insert_key(7, 5s);
  tombstones.erase_expired_keys(2s, 10);
  EXPECT_TRUE(tombstones.contains(7, 2s));
  tombstones.erase_expired_keys(5s, 10);
  EXPECT_FALSE(tombstones.contains(7, 2s));
  EXPECT_EQ(tombstones.get_queue().get_size(), 0U);
}

}  // namespace
}  // namespace pomona::rules
