// Passes each part of the input, behind a valid header, to an active, a follower and a relay that fetches.
#include "replication/replica.hpp"
#include "tests/replication/list_machine.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using namespace pomona::replication;
  const failover::Member self{RelayId{0}, Incarnation{1}};
  const failover::Member peer{RelayId{1}, Incarnation{2}};
  Message header;
  header.set_version(2);
  header.set_sender_incarnation(to_underlying(peer.incarnation));
  header.set_destination_incarnation(to_underlying(self.incarnation));
  header.set_epoch(1);
  header.set_session(1);
  for (const failover::Assignment& assignment : std::initializer_list<failover::Assignment>{
           {.role = failover::Role::active, .epoch = Epoch{1}, .active = self, .followers = {{peer}}},
           {.role = failover::Role::joining, .epoch = Epoch{1}, .active = peer},
           {.epoch = Epoch{1}, .active = self, .log_source = failover::LogSource{peer, self.incarnation}}}) {
    ListMachine machine;
    Replica replica({.self = self, .window_size = 500, .retention_size = 200, .catch_up_retention_size = 400}, machine);
    replica.handle_assignment(assignment, {});
    header.set_sequence(0);
    header.set_fetched_journal(assignment.log_source ? to_underlying(self.incarnation) : 0);
    for (const absl::string_view part : absl::StrSplit(std::string(data, data + size), '|')) {
      std::ignore = replica.handle_message(header.SerializeAsString() + std::string(part), {});
      header.set_sequence(header.sequence() + 1);
      if (replica.can_append()) {
        replica.append_entry(machine.values.emplace_back("entry"), {});
      }
      replica.take_messages();
      replica.apply_committed_entries();
      replica.get_progress({});
      check_invariant(replica.get_commit_index() <= replica.get_last_index(), "the commit index is within the log");
    }
  }
  return 0;
}
