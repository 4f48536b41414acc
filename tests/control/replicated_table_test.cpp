#include "control/table/replicated_table.hpp"

#include <gmock/gmock.h>

#include "config/reader.hpp"
#include "replication/journal.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/replication/memory_journal_storage.hpp"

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

// An active of release 0.3.0 wrote it just before it aborted. It has an audio call on the slots 0 and 1, and a fax call
// on 2 and 3 that a PATCH has returned to audio.
TEST(ReplicatedTable, JournalWithALegWithoutPtimeMutesOnlyThatCall) {
  const Config config{.virtual_endpoints = {.first_address = Ipv4Address{0xC6120101}, .address_count = 16}};
  DiscardedEffects effects;
  ResponseQueue responses(config, effects);
  ReplicatedTable table(config, responses);
  replication::MemoryJournalStorage storage;
  storage.disk_copy = config::load_file("tests/control/samples/release-0.3-leg-without-ptime.journal").value();
  replication::ReplicaState state({}, table);
  replication::Journal journal(storage, replication::make_journal_config(config.virtual_endpoints));
  while (!journal.load_records(state)) continue;
  state.apply_entries(state.log.get_last_index());

  std::map<LegSlot, bool> sends_rtp_by_slot;
  for (const dataplane::Command& command : table.get_transaction().dataplane_commands) {
    const auto* leg = std::get_if<dataplane::SetLeg>(&command);
    if (leg == nullptr) continue;
    EXPECT_NE(leg->ptime_ms, 0);
    sends_rtp_by_slot[leg->slot] = leg->sends_rtp_to_remote;
  }
  EXPECT_EQ(sends_rtp_by_slot, (std::map<LegSlot, bool>{
                                   {LegSlot{0}, true}, {LegSlot{1}, true}, {LegSlot{2}, false}, {LegSlot{3}, false}}));
  ASSERT_EQ(table.get_transaction().events.size(), 1);
  const Event& event = table.get_transaction().events[0].event;
  EXPECT_EQ(event.type, Event::Type::call_failed);
  EXPECT_EQ(event.subject, table.get_table().find_rule(LegSlot{2})->get_id());
}

TEST(ReplicatedTable, AudioOnTheSecondPairSelectsTheIdleTimeout) {
  const Config config{.virtual_endpoints = {.address_count = 1, .port_count = 128}};
  DiscardedEffects effects;
  ResponseQueue responses(config, effects);
  ReplicatedTable table(config, responses);
  proto::Call call;
  call.set_id("a");
  proto::PutRule state;
  for (std::uint16_t index = 0; index < 2; ++index) {
    proto::Leg& declined = *call.add_legs();
    declined.mutable_codec()->set_clock_rate(8000);
    declined.set_ptime_ms(20);
    proto::Leg& accepted = *call.add_extra_legs();
    accepted.mutable_opaque()->set_media_type("audio");
    set_endpoint(*accepted.mutable_remote(), {Ipv4Address{300U + index}, 4000});
  }
  for (std::uint32_t slot = 0; slot < 4; ++slot) state.add_legs()->set_slot(slot);
  table.put_rule(state, call);
  EXPECT_EQ(std::get<dataplane::SetLeg>(table.get_transaction().dataplane_commands.back()).idle_timeout_s,
            config.idle_timeout.count());
}

}  // namespace
}  // namespace pomona::control
