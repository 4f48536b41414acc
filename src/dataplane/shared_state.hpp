// Everything that more than one thread accesses. All other data plane state belongs to one worker.
#pragma once

#include <boost/container/vector.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "common/prefetch.hpp"
#include "control/dataplane_messages.hpp"
#include "dataplane/config.hpp"
#include "dataplane/counters.hpp"
#include "dataplane/path_monitor.hpp"
#include "dataplane/transmit_permission.hpp"
#include "dataplane/vote_channel.hpp"
#include "port/port.hpp"

namespace pomona::dataplane {

struct NeighborBinding {
  Ipv4Address address{};
  MacAddress mac{};
  // It answers an ARP request for which this relay measures the round trip.
  bool is_reply = false;
};

struct alignas(8) RecentRequest {
  Ipv4Address address{};
  std::uint32_t time_ms = 0;
};

// A datagram that arrived in fragments, as one frame.
struct ReassembledFrame {
  std::vector<std::uint8_t> bytes;
  TimePoint arrival_time;
};

// The frames of direct calls that one poll of a worker has for another worker, or for itself.
struct DirectBatch {
  struct Frame {
    LegSlot slot{};
    std::uint32_t size = 0;
  };

  TimePoint poll_time;
  std::vector<Frame> frames;
  boost::container::vector<std::uint8_t> bytes;
};

struct WorkerChannel {
  static constexpr std::size_t kCommandCapacity = 8192;
  static constexpr std::size_t kEventCapacity = 8192;
  static constexpr std::size_t kBindingCapacity = 4096;
  static constexpr std::size_t kDirectBatchCapacity = 2048;
  static constexpr std::size_t kFinalStatisticsCapacity = 16384;

  boost::lockfree::spsc_queue<Command> commands{kCommandCapacity};
  boost::lockfree::spsc_queue<Event> events{kEventCapacity};
  // They bypass the control thread. A call whose statistics do not fit is recorded without them.
  boost::lockfree::spsc_queue<FinalLegStatistics> final_statistics{kFinalStatisticsCapacity};
  // From worker 0, which receives all ARP and echo replies. The latter have no MAC. A binding that does not fit is
  // requested again.
  boost::lockfree::spsc_queue<NeighborBinding> bindings{kBindingCapacity};
  // From worker 0, which receives all fragments.
  boost::lockfree::spsc_queue<ReassembledFrame> reassembled_frames{1024};
  // By the index of the sending worker.
  std::deque<boost::lockfree::spsc_queue<std::shared_ptr<DirectBatch>>> direct_batches;
  // The bytes of all those batches.
  std::atomic<std::size_t> queued_direct_size = 0;
  // The control thread has commands that did not fit, and needs a wake-up when there is space.
  std::atomic<bool> has_command_backlog = false;
  // The worker's consecutive echo requests that no peer has answered, although peers have answered other workers.
  std::atomic<int> missed_echo_count = 0;

  alignas(kCacheLineSize) std::atomic<TimePoint> progress_time{};
  // See WorkerLoadMeter.
  std::atomic<double> load = 0;
  std::atomic<bool> has_backlog = false;
  // Of the worker's legs that have a remote endpoint: those behind the gateway, and the others.
  std::atomic<int> routed_leg_count = 0;
  std::atomic<int> on_link_leg_count = 0;
  // Written by the worker and read by any thread, through std::atomic_ref.
  Counters counters;
};

struct SharedState {
  const DataplaneConfig config;
  port::Port& port;
  const std::function<TimePoint()> read_clock;
  const std::function<void()> wake_control_thread;

  std::vector<WorkerChannel> channels = std::vector<WorkerChannel>(port.get_queue_count());
  alignas(kCacheLineSize) MediaPaths media_paths;
  VoteChannel votes{port.get_queue(0)};
  alignas(kCacheLineSize) TransmitPermission permission;
  std::atomic<bool> is_control_wake_pending = false;
  std::atomic<bool> is_media_link_up = true;
  std::atomic<bool> has_carrier = true;
  std::atomic<bool> has_blocked_receive_queue = false;
  std::atomic<SecondMacState> second_mac_state = SecondMacState::untested;
  // The virtual IPs resolve to the active's own MAC instead of the virtual one. A standby follows the announcements.
  std::atomic<bool> announces_own_mac = false;
  std::atomic<std::uint32_t> echo_reply_count = 0;
  // Indexed by address, modulo the size.
  std::array<std::atomic<RecentRequest>, 1021> recent_arp_requests{};
  std::array<std::atomic<RecentRequest>, 1021> recent_echo_requests{};
  // Unused elements are 0. Workers poll it.
  std::array<std::atomic<Ipv4Address>, kMaxPeerCount> peer_media_addresses{};
  // Replaces DataplaneConfig::control_sources. Workers poll the version, which advances after each change.
  std::atomic<std::shared_ptr<const std::vector<Ipv4Prefix>>> control_sources;
  std::atomic<std::uint32_t> control_source_version = 0;
  // SendProbes bypasses the command queues, so that a large batch of commands does not make engines look silent.
  std::atomic<std::uint64_t> probe_sequence_number = 0;
  std::atomic<bool> is_probe_requested = false;
  // When the control thread last took the events or flushed its commands.
  std::atomic<TimePoint> control_progress_time{};
  // The latest epoch in which a worker's FenceCheck has sent a request.
  std::atomic<Epoch> fence_request_epoch{};
  // Cleared when a SetRole is submitted, so that a takeover does not wait for an earlier PrefaultFramePool.
  std::atomic<bool> may_prefault = false;
  // By engine: the epoch of the reply that reported an outage, and the start of that outage.
  std::array<EpochDeadline, kMaxEngineCount> media_end_times;
  // Advances after each change of `media_end_times`.
  std::atomic<std::uint32_t> media_outage_count = 0;
  // Payload bytes of the ControlDatagram events that the control thread has not yet taken.
  std::atomic<std::size_t> queued_datagram_size = 0;
};

}  // namespace pomona::dataplane
