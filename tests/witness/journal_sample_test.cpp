#include <gtest/gtest.h>

#include "config/reader.hpp"
#include "replication/journal.hpp"
#include "rules/snapshot.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::witness {
namespace {

const VirtualEndpointSpace kEndpoints{.first_address = Ipv4Address{0xC6120101}};

struct LoadedTable final : replication::StateMachine {
  void apply_entry(std::string_view payload) override { ASSERT_TRUE(restore_chunk(payload)); }
  std::unique_ptr<replication::SnapshotSource> create_snapshot() override { return nullptr; }
  void reset_state() override {}
  Result<> restore_chunk(std::string_view chunk) override { return rules::apply_chunk(chunk, table, observer); }
  void finish_restore() override {}

  rules::RuleTable table{{kEndpoints.get_slot_count()}};
  rules::TableObserver observer;
};

// A standby wrote it. Its snapshot has the calls "deleted" and "in-snapshot".
TEST(JournalSample, ReadsTheFileOfRelease03) {
  replication::MemoryJournalStorage storage;
  storage.disk_copy = config::load_file("tests/witness/samples/release-0.3.journal").value();
  LoadedTable machine;
  replication::ReplicaState state({}, machine);
  replication::Journal journal(storage, replication::make_journal_config(kEndpoints));
  while (!journal.load_records(state)) continue;
  state.apply_entries(state.log.get_last_index());

  EXPECT_EQ(journal.get_status().load_error, "");
  EXPECT_FALSE(state.metadata.empty());
  ASSERT_EQ(machine.table.get_call_count(), 2U);
  for (const auto& [slot, id, ssrc] :
       {std::tuple(LegSlot{1}, "in-snapshot", Ssrc{2216448456}), {LegSlot{2}, "in-entry", Ssrc{3359642637}}}) {
    const rules::Rule* rule = machine.table.find_rule(slot);
    ASSERT_NE(rule, nullptr);
    EXPECT_EQ(rule->get_id(), id);
    EXPECT_EQ(rule->legs[0].ssrc, ssrc);
  }
}

}  // namespace
}  // namespace pomona::witness
