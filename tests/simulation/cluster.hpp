#pragma once

#include "tests/simulation/border.hpp"
#include "tests/simulation/engine_process.hpp"
#include "tests/simulation/state_loss_tracker.hpp"
#include "tests/simulation/witness_process.hpp"

namespace pomona::simulation {

// Starts every node of a topology, restarts nodes on request, and keeps them connected.
class Cluster {
 public:
  Cluster(Scheduler& scheduler, Topology topology);

  // The next three take the host of a relay, an engine or a witness.
  Process& get_process(HostIndex host) const;
  void kill_process(HostIndex host);
  // Does nothing if the host's process is alive. A reboot loses the runtime files and any unsynced write.
  void start_process(HostIndex host, bool is_reboot = false);

  // Applies `change` to the files of each voter on `host`, whose process is dead.
  void change_files(HostIndex host, const std::function<void(VoterFiles&)>& change);

  RelayProcess& get_relay(HostIndex host) const { return *relays_.at(host); }
  EngineProcess& get_engine(std::size_t index) const { return *engines_.at(index); }
  WitnessProcess& get_witness(HostIndex host) const { return *witnesses_.at(host); }
  Border& get_border(std::size_t group = 0) { return borders_.at(group); }
  void reset_connections(HostIndex host);

  // The next three go by the view that was chosen last.
  HostIndex get_active_host(std::size_t group = 0) const;
  std::vector<HostIndex> list_standby_hosts(std::size_t group = 0) const;
  // Returns the number of processes in the view that are alive.
  std::size_t count_table_holders(std::size_t group) const;

  // Every group has all its relays, voters and journals in the view and all its engines up, and every call has media.
  bool is_settled() const;
  void trace_status() const;
  // With a further `cost`, less than its share of the largest engine would be free for `group`. `crashed_engine_index`
  // does not count, unless that leaves only one engine, for which a relay keeps no reserve.
  bool is_share_full(std::size_t group, std::uint32_t cost, std::optional<std::size_t> crashed_engine_index) const;

  Environment environment;
  StateLossTracker state_losses{*this};

 private:
  Duration maintain_connections();
  void maintain_connection(RelayProcess& relay, HostIndex voter_host);
  bool is_group_settled(std::size_t group) const;

  std::deque<RelayProcess> relay_processes_;
  std::deque<EngineProcess> engine_processes_;
  std::deque<WitnessProcess> witness_processes_;
  std::map<HostIndex, WitnessProcess*> witnesses_;
  RelayProcess::RelayTable relays_;
  std::vector<EngineProcess*> engines_;
  std::deque<Border> borders_;
  std::map<std::pair<HostIndex, HostIndex>, std::shared_ptr<Connection>> peer_connections_;
};

}  // namespace pomona::simulation
