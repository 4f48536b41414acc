// What the simulated nodes share: time, the network with its guarded media segment, the view store and the checker.
#pragma once

#include "failover/view.hpp"
#include "failover/view_store.hpp"
#include "guard/epoch_filter.hpp"
#include "tests/simulation/checker.hpp"
#include "tests/simulation/digit_source.hpp"
#include "tests/simulation/network.hpp"
#include "tests/simulation/topology.hpp"

namespace pomona::simulation {

using Frame = std::vector<std::uint8_t>;

struct StoredView {
  std::optional<std::string> value;
  // Every value written, for restoring a backup.
  std::vector<std::string> history;
  // The view that was written last, even if a backup has replaced it since.
  failover::View latest_view;
};

class Environment {
 public:
  Environment(Scheduler& simulation_scheduler, Topology cluster_topology);

  // `transmit_delay` has passed since a relay's last check of the frame. Like network delay, it is beyond its control.
  void send_frame(HostIndex source, Frame frame, Duration transmit_delay = {});
  // `handle_result` runs at most once. As with etcd, a request whose outcome is unknown may still take effect later.
  void send_store_request(HostIndex source, std::size_t group, const failover::StoreRequest& request,
                          const std::function<void(failover::StoreResult)>& handle_result);

  Scheduler& scheduler;
  const Topology topology;
  Network network{scheduler};
  Checker checker{scheduler};
  // By host.
  std::vector<std::function<void(const Frame&)>> frame_receivers;
  // By group.
  std::vector<StoredView> stored_views;
  // By call and leg.
  std::map<std::pair<CallNumber, std::size_t>, DigitSource> digit_sources;
  bool changes_source_during_digits = true;
  std::function<void(std::size_t group)> handle_view_change;
  Duration max_store_delay = 3ms;
  // RTP that the guard has dropped.
  std::uint64_t fenced_packet_count = 0;

 private:
  // Returns whether a relay's `frame` passes the guard, and if so shows it to the checker.
  bool admit_relay_frame(std::size_t group, const Frame& frame, Duration transmit_delay);
  failover::StoreResult execute_store_request(std::size_t group, const failover::StoreRequest& request);

  guard::EpochFilter guard_;
  // The switch's MAC table, indexed by the last byte of the MAC.
  std::array<std::optional<HostIndex>, 256> learned_hosts_{};
};

}  // namespace pomona::simulation
