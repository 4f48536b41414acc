#include "rules/rule_table.hpp"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <random>

#include "rules/snapshot.hpp"

namespace pomona::rules {
namespace {

class ReleaseRecorder : public TableObserver {
 public:
  void handle_rule_change(const Rule& /*rule*/, Pin /*previous_pin*/) override {}
  void handle_rule_erasure(const Rule& /*rule*/) override {}
  void handle_mapping_change(const Leg& /*leg*/) override {}
  void handle_endpoint_release(Endpoint remote) override { released_ports.push_back(remote.port); }
  void handle_engine_change(const proto::EngineRecord& /*record*/, const proto::EngineRecord& /*previous*/) override {}

  std::vector<std::uint16_t> released_ports;
};

proto::Command make_put_rule(const std::string& id, const std::vector<LegSlot>& slots, std::uint16_t remote_port) {
  proto::Call call;
  call.set_id(id);
  call.set_cost(2);
  proto::Command command;
  for (const LegSlot slot : slots) {
    proto::Endpoint& remote = *call.add_legs()->mutable_remote();
    remote.set_address(1);
    remote.set_port(remote_port++);
    command.mutable_put_rule()->add_legs()->set_slot(to_underlying(slot));
  }
  command.mutable_put_rule()->set_call(call.SerializeAsString());
  return command;
}

proto::Command make_erase_rule(LegSlot slot) {
  proto::Command command;
  command.set_erase_rule(to_underlying(slot));
  return command;
}

proto::Command make_random_command(const RuleTable& table, GroupTime now, std::mt19937& random) {
  const SlotAllocator& slots = table.get_slots();
  const LegSlot slot{static_cast<std::uint32_t>(random() % slots.slot_count)};
  const Rule* rule = table.find_rule(slot);
  proto::Command command;
  command.set_add_tombstone(random());
  const bool has_free_pair = slots.find_free_slot(0, now) && slots.find_free_slot(1, now);
  if (rule == nullptr) {
    if (!has_free_pair) return command;
    const LegSlot second_slot = slots.find_free_slot(1 + random() % 20, now).value_or(*slots.find_free_slot(1, now));
    std::vector new_slots{*slots.find_free_slot(0, now), second_slot};
    new_slots.resize(1 + random() % 2);
    return make_put_rule(std::to_string(now.count()), new_slots, 1 + random() % 60000);
  }
  switch (random() % 5) {
    case 0:
      return make_erase_rule(rule->get_first_slot());
    case 1:
      encode_mapping(slot, {static_cast<std::uint8_t>(random())}, *command.mutable_set_mapping());
      return command;
    case 2:
      command.mutable_set_pins()->add_slots(to_underlying(rule->get_first_slot()));
      command.mutable_set_pins()->add_engines(0);
      command.mutable_set_pins()->add_pin_tokens(random() % 4);
      return command;
    case 3:
      if (rule->legs.size() == 1 || rule->legs.size() == kMaxTotalLegCount || !has_free_pair) return command;
      encode_rule(*rule, *command.mutable_put_rule());
      for (const int index : {0, 1})
        command.mutable_put_rule()->add_legs()->set_slot(to_underlying(*slots.find_free_slot(index, now)));
      return command;
    default:
      return command;
  }
}

std::string serialize_table(RuleTable& table) {
  Snapshot snapshot(table);
  std::string chunks;
  while (const auto chunk = snapshot.read_chunk()) chunks += *chunk;
  return chunks;
}

TEST(RuleTable, ReleasedSlotsAreReusedInOrderAfterTheQuarantine) {
  RuleTable table({.slot_count = 2, .port_quarantine = 4s});
  ReleaseRecorder observer;
  table.apply_command(make_put_rule("a", {LegSlot{0}}, 10), 0s, observer);
  table.apply_command(make_put_rule("b", {LegSlot{1}}, 20), 0s, observer);
  table.apply_command(make_erase_rule(LegSlot{1}), 1s, observer);
  table.apply_command(make_erase_rule(LegSlot{0}), 2s, observer);
  EXPECT_EQ(table.get_slots().find_free_slot(0, 4999ms), std::nullopt);
  EXPECT_EQ(table.get_slots().find_free_slot(0, 5s), LegSlot{1});
  EXPECT_EQ(table.get_slots().find_free_slot(1, 5s), std::nullopt);
  EXPECT_EQ(table.get_slots().find_free_slot(1, 6s), LegSlot{0});
}

TEST(RuleTable, BypassedSlotsStayFirstAlsoInASnapshot) {
  RuleTable table({.slot_count = 6, .port_quarantine = 4s});
  ReleaseRecorder observer;
  table.apply_command(make_put_rule("a", {LegSlot{0}, LegSlot{3}}, 10), 1s, observer);
  table.apply_command(make_erase_rule(LegSlot{0}), 1s, observer);
  RuleTable copy({.slot_count = 6});
  ASSERT_TRUE(apply_chunk(serialize_table(table), copy, observer));
  for (const RuleTable* replica : {&table, &copy}) {
    std::vector<std::uint32_t> order;
    while (const auto slot = replica->get_slots().find_free_slot(order.size(), 2s))
      order.push_back(to_underlying(*slot));
    EXPECT_THAT(order, testing::ElementsAre(1, 2, 4, 5));
    EXPECT_EQ(replica->get_slots().get_free_count(), 6U);
  }
}

TEST(RuleTable, BypassedSlotKeepsItsQuarantine) {
  RuleTable table({.slot_count = 2, .port_quarantine = 4s});
  ReleaseRecorder observer;
  table.apply_command(make_put_rule("a", {LegSlot{0}, LegSlot{1}}, 10), 1s, observer);
  table.apply_command(make_erase_rule(LegSlot{0}), 1s, observer);
  table.apply_command(make_put_rule("b", {LegSlot{1}}, 10), 2s, observer);
  EXPECT_EQ(table.get_slots().find_free_slot(0, 4s), std::nullopt);
  EXPECT_EQ(table.get_slots().find_free_slot(0, 5s), LegSlot{0});
}

TEST(RuleTable, ChangingARemoteReleasesOnlyTheOldEndpoint) {
  RuleTable table({.slot_count = 2});
  ReleaseRecorder observer;
  for (const std::uint16_t port : {10, 10, 20})
    table.apply_command(make_put_rule("a", {LegSlot{0}}, port), 0s, observer);
  EXPECT_THAT(observer.released_ports, testing::ElementsAre(10, 11));
  EXPECT_TRUE(table.find_endpoint_holders({Ipv4Address{1}, 10}).empty());
  EXPECT_EQ(table.find_endpoint_holders({Ipv4Address{1}, 20}).size(), 1U);
  EXPECT_EQ(table.get_unpinned_calls().load, 2U);
}

TEST(RuleTableDeathTest, UnknownCommandIsFatal) {
  RuleTable table({.slot_count = 2});
  ReleaseRecorder observer;
  proto::Command command;
  table.apply_command(command, 0s, observer);
  // Field 1000, with the value 1.
  ASSERT_TRUE(command.ParseFromString("\xc0\x3e\x01"));
  EXPECT_DEATH(table.apply_command(command, 0s, observer), "only commands that this release knows");
}

TEST(RuleTable, AppliesTheMergeCommandsOfRelease02) {
  RuleTable table({.slot_count = 2});
  ReleaseRecorder observer;
  table.apply_command(make_put_rule("a", {LegSlot{0}}, 10), 0s, observer);
  table.apply_command(make_put_rule("b", {LegSlot{1}}, 20), 0s, observer);
  // put_engine and set_merge_state with the merge's fields, mark_unconfirmed and schedule_confirmation of slot 0,
  // withdraw_rule of slot 1, and rebuild_free_slots.
  proto::CommandBatch batch;
  ASSERT_TRUE(batch.ParseFromString(absl::HexStringToBytes(
      "0809121f3a1d1905000000000000003803400160016907000000000000007001a0010112227a20090400000000"
      "0000002086feffffffffffffff01280152050d030000006a01011203900100120398010012038801011203800101")));
  table.apply_batch(batch, observer);
  EXPECT_EQ(table.get_engine(EngineIndex{0}).record.quota(), 3U);
  EXPECT_EQ(table.get_clock_offset(), -250us);
  EXPECT_TRUE(table.find_rule("a")->legs[0].is_unconfirmed);
  EXPECT_EQ(table.find_rule("b"), nullptr);
  EXPECT_EQ(table.get_slots().find_free_slot(0, 1s), LegSlot{1});
  EXPECT_EQ(table.get_revision(), 8U);
}

TEST(RuleTable, TombstoneLastsForItsLifetime) {
  RuleTable table({.tombstone_lifetime = 32s});
  ReleaseRecorder observer;
  proto::Command command;
  command.set_add_tombstone(7);
  table.apply_command(command, 1s, observer);
  table.apply_command({}, 32999ms, observer);
  EXPECT_TRUE(table.has_tombstone(7, 32999ms));
  table.apply_command({}, 33s, observer);
  EXPECT_FALSE(table.has_tombstone(7, 33s));
}

TEST(RuleTable, EntryHasTheLifetimesOfItsActive) {
  RuleTable table({.slot_count = 1, .port_quarantine = 1s, .tombstone_lifetime = 2s});
  ReleaseRecorder observer;
  proto::CommandBatch batch;
  *batch.add_commands() = make_put_rule("a", {LegSlot{0}}, 10);
  *batch.add_commands() = make_erase_rule(LegSlot{0});
  batch.add_commands()->set_add_tombstone(7);
  batch.set_port_quarantine_s(60);
  batch.set_tombstone_lifetime_s(120);
  table.apply_batch(batch, observer);
  EXPECT_EQ(table.get_slots().find_free_slot(0, 59s), std::nullopt);
  EXPECT_TRUE(table.has_tombstone(7, 119s));

  proto::Command own_command;
  own_command.set_add_tombstone(8);
  table.apply_command(own_command, 0s, observer);
  EXPECT_FALSE(table.has_tombstone(8, 2s));
}

void expect_exactly_the_unused_slots_are_free(const RuleTable& table) {
  const SlotAllocator& slots = table.get_slots();
  std::vector<LegSlot> free_slots;
  std::vector<LegSlot> expected;
  for (std::uint32_t index = 0; index < slots.slot_count; ++index) {
    if (const auto slot = slots.find_free_slot(index, GroupTime::max())) free_slots.push_back(*slot);
    if (table.find_rule(LegSlot{index}) == nullptr) expected.push_back(LegSlot{index});
  }
  std::ranges::sort(free_slots);
  ASSERT_EQ(free_slots, expected);
}

std::string serialize_rules(const RuleTable& table) {
  proto::CommandBatch batch;
  for (std::uint32_t index = 0; index < table.get_slots().slot_count; ++index) {
    if (const Rule* rule = table.find_rule(LegSlot{index}))
      encode_rule(*rule, *batch.add_commands()->mutable_put_rule());
  }
  return batch.SerializeAsString();
}

// Each replica has changed its slot_count at another index of the log, and they take turns as the active.
TEST(RuleTable, ReplayWithMoreSlotsKeepsTheRulesAndTheFreeSlots) {
  constexpr TableConfig kSmallConfig{.slot_count = 64, .port_quarantine = 1s};
  constexpr TableConfig kLargeConfig{.slot_count = 128, .port_quarantine = 1s};
  for (unsigned seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    ReleaseRecorder observer;
    GroupTime now{};
    const auto change_tables = [&](RuleTable& active, RuleTable& follower) {
      proto::Command put_engine;
      put_engine.mutable_put_engine()->set_incarnation(1);
      for (int index = 0; index < 1000; ++index, now += 50ms) {
        proto::Command command = index == 0 ? put_engine : make_random_command(active, now, random);
        if (index > 0 && random() % 20 == 0 && active.get_slots().find_free_slot(1, now))
          command.set_skip_free_slots(2);
        for (RuleTable* table : {&active, &follower}) table->apply_command(command, now, observer);
        ASSERT_NO_FATAL_FAILURE(expect_exactly_the_unused_slots_are_free(follower));
      }
      ASSERT_TRUE(serialize_rules(active) == serialize_rules(follower));
    };
    RuleTable previous(kSmallConfig);
    RuleTable from_entries(kLargeConfig);
    ASSERT_NO_FATAL_FAILURE(change_tables(previous, from_entries));
    RuleTable from_snapshot(kLargeConfig);
    ASSERT_TRUE(apply_chunk(serialize_table(previous), from_snapshot, observer));
    ASSERT_NO_FATAL_FAILURE(change_tables(from_entries, from_snapshot));
    ASSERT_NO_FATAL_FAILURE(change_tables(from_snapshot, from_entries));
  }
}

TEST(RuleTable, SnapshotOfRelease03WithAUsedSlotAmongTheFreeOnesIsRepaired) {
  RuleTable table({.slot_count = 3});
  ReleaseRecorder observer;
  proto::CommandBatch batch;
  batch.add_commands()->set_restore_first_unused_slot(3);
  proto::TimedValues& free_slots = *batch.add_commands()->mutable_restore_free_slots();
  for (const int slot : {0, 1, 2, 0}) {
    free_slots.add_values(slot);
    free_slots.add_deadlines_s(0);
  }
  *batch.add_commands() = make_put_rule("a", {LegSlot{1}}, 10);
  table.apply_batch(batch, observer);
  expect_exactly_the_unused_slots_are_free(table);
}

TEST(Snapshot, HoldsTheEngineHistoryAtItsStartThroughAnyNumberOfRepins) {
  RuleTable table({.slot_count = 2});
  TableObserver observer;
  proto::Command command;
  command.mutable_put_engine()->set_incarnation(1);
  table.apply_command(command, 0s, observer);
  table.apply_command(make_put_rule("a", {LegSlot{0}}, 10), 0s, observer);
  proto::SetPins& pins = *command.mutable_set_pins();
  pins.add_slots(0);
  pins.add_engines(0);
  pins.add_pin_tokens(0);
  while (pins.pin_tokens(0) < 2 * kMaxEngineChangeCount) {
    const std::string expected = serialize_table(table);
    Snapshot snapshot(table);
    for (int count = 0; count < 3; ++count) {
      pins.set_pin_tokens(0, pins.pin_tokens(0) + 1);
      table.apply_command(command, 1s * pins.pin_tokens(0), observer);
    }
    std::string chunks;
    while (const auto chunk = snapshot.read_chunk()) chunks += *chunk;
    ASSERT_TRUE(chunks == expected) << "pin token " << pins.pin_tokens(0);
  }
}

TEST(Snapshot, HoldsTheStateAtItsStartWhileTheTableChanges) {
  const TableConfig config{.slot_count = 20000, .port_quarantine = 1s, .tombstone_lifetime = 30s};
  RuleTable source(config);
  ReleaseRecorder observer;
  std::mt19937 random(1);
  proto::Command put_engine;
  put_engine.mutable_put_engine()->set_incarnation(1);
  source.apply_command(put_engine, 0s, observer);
  GroupTime now{};
  std::vector<std::pair<proto::Command, GroupTime>> log;
  const auto change_source = [&](int command_count) {
    for (; command_count > 0; --command_count, now += 1ms) {
      log.emplace_back(make_random_command(source, now, random), now);
      source.apply_command(log.back().first, now, observer);
    }
  };

  // The first snapshots start while some slots were never used, the later ones after slots have been reused.
  for (int round = 0; round < 5; ++round) {
    change_source(5000);
    log.clear();
    const std::string expected = serialize_table(source);
    Snapshot snapshot(source);
    RuleTable copy(config);
    for (change_source(1000); const auto chunk = snapshot.read_chunk(); change_source(1000)) {
      proto::CommandBatch batch;
      ASSERT_TRUE(batch.ParseFromString(*chunk));
      for (const proto::Command& command : batch.commands()) copy.apply_command(command, 0s, observer);
    }
    ASSERT_TRUE(serialize_table(copy) == expected) << "round " << round;
    for (const auto& [command, time] : log) copy.apply_command(command, time, observer);
    ASSERT_TRUE(serialize_table(copy) == serialize_table(source)) << "round " << round;
    ASSERT_EQ(copy.get_call_count(), source.get_call_count());
  }
  EXPECT_EQ(source.get_slots().first_unused_slot, config.slot_count);
}

}  // namespace
}  // namespace pomona::rules
