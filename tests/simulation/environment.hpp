// What the simulated nodes share: time, the network with its guarded media segment, the disks and the checker.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "guard/epoch_filter.hpp"
#include "tests/simulation/checker.hpp"
#include "tests/simulation/digit_source.hpp"
#include "tests/simulation/network.hpp"
#include "tests/simulation/sbc_pool.hpp"
#include "tests/simulation/topology.hpp"
#include "tests/simulation/voter_files.hpp"

namespace pomona::simulation {

using Frame = std::vector<std::uint8_t>;

inline constexpr Duration kMaxDuplicateDelay = 2s;

// The clocks of one boot of a host, as offsets from the scheduler's time.
struct HostClocks {
  Duration monotonic_offset{};
  Duration wall_offset{};

  Duration get_wall_clock_offset() const { return wall_offset - monotonic_offset; }
};

class Environment {
 public:
  Environment(Scheduler& simulation_scheduler, Topology cluster_topology);

  // `transmit_delay` has passed since a relay's last check of the frame. Like network delay, it is beyond its control.
  void send_frame(HostIndex source, Frame frame, Duration transmit_delay = {});
  // Over the control network.
  void send_heartbeat(Endpoint source, Endpoint destination, const std::string& payload);
  void record_chosen_view(std::size_t group, const failover::View& view);
  void record_active(std::size_t group, Epoch epoch, failover::Member active);
  // For a group in which no voter has any trace of its history.
  void forget_views(std::size_t group);
  const HostClocks& get_clocks(HostIndex host) const { return clocks_.at(host); }
  void reboot_clocks(HostIndex host);
  Duration draw_sync_duration(const VoterFiles& files) {
    return disk_random.draw_duration(max_sync_duration) + files.vote.sync_delay;
  }
  // Posts `handle_result` to `thread` once the vote is synced, unless its process ends first.
  void write_vote(Thread& thread, GroupId group, const failover::Vote& vote,
                  const std::function<void(Result<>)>& handle_result);
  // With duplicate_probability, repeats a client's request within kMaxDuplicateDelay, unless the group may lose changes
  // by then. It could not tell that copy from a new request.
  void schedule_duplicate(std::size_t group, const Task& send_request);

  Scheduler& scheduler;
  const Topology topology;
  Network network{scheduler};
  Checker checker{scheduler};
  SbcPool sbcs{topology, scheduler.derive_stream("sbcs")};
  // By host.
  std::vector<std::function<void(const Frame&)>> frame_receivers;
  std::map<Endpoint, std::function<void(Endpoint source, std::string payload)>> heartbeat_receivers;
  RandomStream disk_random = scheduler.derive_stream("disks");
  std::map<HostIndex, std::map<GroupId, VoterFiles>> voter_files;
  // Pairs of a relay and a witness that its configuration omits.
  std::multiset<std::pair<HostIndex, HostIndex>> omitted_witnesses;
  // By group: the newest that a relay knows the voters to have chosen.
  std::vector<failover::View> chosen_views;
  // By call and leg.
  std::map<std::pair<CallNumber, std::size_t>, DigitSource> digit_sources;
  // By group: when it last was without any listed journal.
  std::map<std::size_t, TimePoint> state_loss_times;
  // A firewall on the media network, which leaves replication and engine control with only the control network.
  bool drops_link_datagrams = false;
  double duplicate_probability = 0;
  // Until then, all engines suppress their audio.
  TimePoint silent_until;
  bool changes_source_during_digits = true;
  std::function<void(std::size_t group)> handle_view_change;
  // An active reports that its log may lack changes.
  std::function<void(std::size_t group, Epoch)> handle_incomplete_start;
  // For the refusal of a request other than a setup.
  std::function<void(std::size_t group, const control::Response&, TimePoint request_time)> check_refusal =
      [this](std::size_t, const control::Response& response, TimePoint) { checker.check_refusal(response); };
  Duration max_sync_duration = 100us;
  // RTP that the guard has dropped.
  std::uint64_t fenced_packet_count = 0;

 private:
  // Returns whether a relay's `frame` passes the guard, and if so shows it to the checker.
  bool admit_relay_frame(std::size_t group, const Frame& frame, Duration transmit_delay);

  // By host: how far its time source is off.
  std::vector<Duration> wall_clock_errors_;
  std::vector<HostClocks> clocks_;
  // By group.
  std::map<std::size_t, std::map<Epoch, failover::Member>> actives_;
  guard::EpochFilter guard_;
  // The switch's MAC table.
  absl::flat_hash_map<MacAddress, HostIndex> learned_hosts_;
};

}  // namespace pomona::simulation
