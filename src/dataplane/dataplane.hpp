// The relay's packet path: a flow table and one worker per queue of a port. It starts no threads.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include "control/dataplane_messages.hpp"
#include "dataplane/config.hpp"
#include "dataplane/counters.hpp"
#include "dataplane/path_monitor.hpp"
#include "dataplane/vote_channel.hpp"
#include "port/port.hpp"

namespace pomona::dataplane {

struct PacketLoad {
  // Of one CPU.
  double share = 0;
  // Larger batches would not lower `share`: the worker has a backlog, or it is the kernel's cost per packet.
  bool is_confirmed = false;
};

class Dataplane {
 public:
  // Workers call both functions, concurrently. `wake_control_thread` must not block, and must cause a later call of
  // poll_events(); it is not called again before that. `port` must outlive this object.
  Dataplane(DataplaneConfig config, port::Port& port, std::function<TimePoint()> read_clock,
            std::function<void()> wake_control_thread);
  ~Dataplane();

  // The next six are for the control thread. They never block.

  // Queues `command`. A sleeping worker sees it only after flush_commands().
  void submit_command(const Command& command);
  // Wakes the workers that have commands. Call it once after each batch of submit_command().
  void flush_commands();
  // Appends the pending events to `events`, and passes on commands that did not fit in a worker's queue earlier.
  void poll_events(std::vector<Event>& events);

  // Returns the share of the busiest worker, or CPU that forwards in the kernel, that packets have recently taken. Call
  // it every kLoadWindow. Only run_worker measures a worker.
  PacketLoad measure_load();

  // Replaces DataplaneConfig::peer_media_addresses.
  void set_peer_media_addresses(const std::vector<Ipv4Address>& addresses);
  // Replaces DataplaneConfig::control_sources.
  void set_control_sources(const std::vector<Ipv4Prefix>& sources);

  // The next two are for the thread of worker `worker_index`.

  // Polls and sleeps until a stop is requested: the whole body of a std::jthread.
  void run_worker(std::size_t worker_index, const std::stop_token& stop_token);
  // Handles one bounded batch of commands, frames and timers without blocking. Returns how long the worker may sleep
  // unless a frame or command arrives; zero if it must be polled again at once.
  Duration poll_worker(std::size_t worker_index);

  // Appends what each ClearLeg has left. It is for one thread, which no worker wakes.
  void take_final_statistics(std::vector<FinalLegStatistics>& statistics);

  // The rest are for any thread.

  std::size_t get_worker_count() const;
  // Permits transmission from the virtual IPs until `deadline`, while the last SetRole is active under `epoch`.
  // Replaces the previous lease. TimePoint::max() suits an active with no standby. Calls must not overlap. In a
  // switchover, let the lease run until a Barrier after SetRole is reached, or the batch in progress is lost.
  void set_lease(Epoch epoch, TimePoint deadline);
  bool has_lease(Epoch epoch, TimePoint now) const;
  // Returns the earliest of the workers' latest poll times. An idle worker polls every kMaxWorkerSleep.
  TimePoint get_progress_time() const;
  // Returns whether a round trip over the media link completed within media_link_timeout, no transmit queue
  // has been blocked for that long, and a second MAC is not refused. Time during which the workers were stalled does
  // not count.
  bool is_media_link_up() const;
  // Returns whether the gateway is down, some legs are behind it, and none is on-link.
  bool is_cut_off_by_gateway() const;
  // What the kernel reports about the port's link. Without a carrier, the media link is down.
  void set_carrier(bool has_carrier);
  bool has_carrier() const;
  SecondMacState get_second_mac_state() const;
  // The group's active has found the virtual MAC frozen at another port.
  bool announces_own_mac() const;
  Counters get_counters() const;
  const MediaPaths& get_media_paths() const;
  VoteChannel& get_vote_channel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

inline constexpr Duration kMaxWorkerSleep = 10ms;

}  // namespace pomona::dataplane
