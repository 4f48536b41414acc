#include "control/table/replicated_table.hpp"

#include <gtest/gtest.h>

#include "tests/control/discarded_effects.hpp"

namespace pomona::control {
namespace {

TEST(ReplicatedTable, TombstonesExpireOnAHostThatIsOlderThanItsGroup) {
  constexpr std::uint64_t kKey = 7;
  const Config config{.virtual_endpoints = {.address_count = 1, .port_count = 128}};
  DiscardedEffects effects;
  ResponseQueue responses(config, effects);
  ReplicatedTable state(config, responses);
  // Before the first assignment, the group time is the host's uptime.
  state.advance_time(24h);
  state.advance_time(0s);
  state.execute_command([](proto::Command& command) { command.set_add_tombstone(kKey); });
  state.take_entry();
  EXPECT_TRUE(state.get_table().has_tombstone(kKey, state.get_time()));

  while (state.get_time() < config.tombstone_lifetime + 1s) state.advance_time(state.get_time() + 10ms);
  EXPECT_FALSE(state.get_table().has_tombstone(kKey, state.get_time()));
}

}  // namespace
}  // namespace pomona::control
