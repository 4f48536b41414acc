// CPU cost of committing entries on an active and two standbys, all on one thread and without a network.
#include <benchmark/benchmark.h>

#include "replication/replica.hpp"
#include "tests/replication/list_machine.hpp"

namespace pomona::replication {
namespace {

void commit_entries(benchmark::State& state) {
  const std::string payload(state.range(0), 'x');
  const std::int64_t batch_size = state.range(1);
  const std::array<failover::Member, 3> members{
      {{RelayId{0}, Incarnation{1}}, {RelayId{1}, Incarnation{2}}, {RelayId{2}, Incarnation{3}}}};
  std::array<ListMachine, 3> machines;
  std::deque<Replica> replicas;
  for (const failover::Member member : members) {
    failover::Assignment assignment{.epoch = Epoch{1}, .active = members[0]};
    if (member == members[0]) {
      assignment.role = failover::Role::active;
      assignment.followers = {{members[1], failover::FollowerStage::listed},
                              {members[2], failover::FollowerStage::listed}};
    }
    replicas.emplace_back(Config{.self = member}, machines[to_underlying(member.relay)])
        .handle_assignment(assignment, {});
  }
  double message_count = 0;
  const auto exchange_messages = [&] {
    // The entries and their confirmations, then the commit notification.
    for (const int source : {0, 1, 2, 0, 1, 2}) {
      for (const OutgoingMessage& message : replicas[source].take_messages()) {
        const Result<> result = replicas[to_underlying(message.destination)].handle_message(message.payload, {});
        check_invariant(result.has_value(), "every message is accepted");
        ++message_count;
      }
      replicas[source].apply_committed_entries();
    }
  };
  exchange_messages();  // opens the sessions
  for ([[maybe_unused]] const auto iteration : state) {
    for (std::int64_t index = 0; index < batch_size; ++index) {
      replicas[0].append_entry(payload, {});
    }
    exchange_messages();
    for (const int follower : {1, 2}) {
      check_invariant(std::ranges::count(machines[follower].values, payload) == batch_size,
                      "each standby has every entry");
      machines[follower].values.clear();
    }
  }
  state.SetItemsProcessed(state.iterations() * batch_size);
  state.SetBytesProcessed(state.items_processed() * state.range(0));
  state.counters["messages"] = {message_count, benchmark::Counter::kAvgIterations};
}

BENCHMARK(commit_entries)->ArgNames({"bytes", "batch"})->Args({200, 1})->Args({200, 64})->Args({2 << 20, 1});

}  // namespace
}  // namespace pomona::replication
