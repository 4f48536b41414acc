#include <gmock/gmock.h>

#include "config/reader.hpp"
#include "replication/chunk_compression.hpp"
#include "replication/journal.hpp"
#include "tests/replication/memory_journal_storage.hpp"
#include "witness/journal_check.hpp"
#include "witness/witness_table.hpp"

namespace pomona::witness {
namespace {

const VirtualEndpointSpace kEndpoints{.first_address = Ipv4Address{0xC6120101}};

// A standby wrote it. Its snapshot has the calls "deleted" and "in-snapshot".
TEST(JournalSample, ReadsTheFileOfRelease03) {
  replication::MemoryJournalStorage storage;
  storage.disk_copy = config::load_file("tests/witness/samples/release-0.3.journal").value();
  WitnessTable machine({kEndpoints.get_slot_count()});
  replication::ReplicaState state({}, machine);
  replication::Journal journal(storage, replication::make_journal_config(kEndpoints));
  while (!journal.load_records(state)) continue;
  state.apply_entries(state.log.get_last_index());

  EXPECT_EQ(journal.get_status().load_error, "");
  EXPECT_FALSE(state.metadata.empty());
  ASSERT_EQ(machine.get_table().get_call_count(), 2U);
  for (const auto& [slot, id, ssrc] :
       {std::tuple(LegSlot{1}, "in-snapshot", Ssrc{2216448456}), {LegSlot{2}, "in-entry", Ssrc{3359642637}}}) {
    const rules::Rule* rule = machine.get_table().find_rule(slot);
    ASSERT_NE(rule, nullptr);
    EXPECT_EQ(rule->get_id(), id);
    EXPECT_EQ(rule->legs[0].ssrc, ssrc);
  }
}

TEST(JournalSample, CompactionCompressesTheCallsOnlyOnceThatIsAllowed) {
  replication::MemoryJournalStorage storage;
  storage.disk_copy = config::load_file("tests/witness/samples/release-0.3.journal").value();
  for (const bool allows_compression : {false, true, false}) {
    WitnessTable machine({kEndpoints.get_slot_count()});
    replication::ReplicaState state({}, machine);
    replication::Journal journal(storage, replication::make_journal_config(kEndpoints));
    while (!journal.load_records(state)) continue;
    state.apply_entries(state.commit_index = state.log.get_last_index());
    EXPECT_EQ(journal.get_status().load_error, "");
    EXPECT_NE(machine.get_table().find_rule("in-snapshot"), nullptr);
    EXPECT_NE(machine.get_table().find_rule("in-entry"), nullptr);

    if (allows_compression) journal.allow_compression();
    for (TimePoint now; now != TimePoint::max(); journal.write_entries(state, false))
      now = journal.compact_file(state, now);
    storage.disk_copy = storage.read_current_file().value();
    storage.remove_file(replication::JournalStorage::File::current);
    EXPECT_EQ(storage.disk_copy.find("\x28\xb5\x2f\xfd") != std::string::npos, allows_compression);
  }
}

TEST(JournalSample, MalformedCompressedChunkIsAnError) {
  WitnessTable machine({kEndpoints.get_slot_count()});
  const std::string frame = replication::compress_chunk(std::string(1000, 'a'));
  EXPECT_THAT(machine.restore_chunk(frame.substr(0, frame.size() - 1)).error(), testing::HasSubstr("is malformed"));
  const std::string large_frame = replication::compress_chunk(std::string(replication::kMaxPayloadSize + 1, 'a'));
  EXPECT_THAT(machine.restore_chunk(large_frame).error(), testing::HasSubstr("no size of at most"));
}

TEST(JournalSample, OnlyEndpointsThatKeepItsCallsAreAccepted) {
  replication::MemoryJournalStorage storage;
  storage.disk_copy = config::load_file("tests/witness/samples/release-0.3.journal").value();
  const Ipv4Address address = kEndpoints.first_address;
  EXPECT_NO_THROW(check_journal(storage, kEndpoints));
  EXPECT_NO_THROW(check_journal(storage, {.first_address = address, .address_count = 32}));
  for (const VirtualEndpointSpace& endpoints : {VirtualEndpointSpace{.first_address = address, .address_count = 8},
                                                {.first_address = address + 1},
                                                {.first_address = address, .first_port = 8192},
                                                {.first_address = address, .port_count = 128}}) {
    EXPECT_THAT([&] { check_journal(storage, endpoints); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("the journal has 2 calls")));
  }
}

}  // namespace
}  // namespace pomona::witness
