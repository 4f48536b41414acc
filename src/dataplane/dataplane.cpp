#include "dataplane/dataplane.hpp"

#include <deque>
#include <thread>

#include "common/cpu_time.hpp"
#include "dataplane/cycle_pacer.hpp"
#include "dataplane/worker.hpp"

namespace pomona::dataplane {
namespace {

// A standby's workers apply table updates when they next poll, unless this many accumulate.
constexpr std::uint64_t kCommandsPerWake = 256;

// In bytes: by how much the backlog of a worker may grow while that worker takes no command.
constexpr std::size_t kMaxStalledBacklogSize = std::size_t{256} << 20;

bool is_table_update(const Command& command) {
  return std::holds_alternative<SetLeg>(command) || std::holds_alternative<ClearLeg>(command) ||
         std::holds_alternative<SetMapping>(command) || std::holds_alternative<SetGroupClock>(command) ||
         std::holds_alternative<SbcProbed>(command);
}

// The control thread's end of one worker's queues.
class WorkerLink {
 public:
  WorkerLink(WorkerChannel& channel, port::Queue& queue) : channel_(channel), queue_(queue) {}

  void submit_command(const Command& command) {
    if (const auto* role = std::get_if<SetRole>(&command)) is_active_ = role->is_active;
    if (backlog_.empty() && channel_.commands.push(command)) {
      needs_wake_ |= is_active_ || !is_table_update(command) || ++deferred_command_count_ % kCommandsPerWake == 0;
    } else {
      backlog_.push_back(command);
      const auto* datagram = std::get_if<ControlDatagram>(&command);
      if (stalled_size_)
        *stalled_size_ +=
            sizeof(Command) + (datagram != nullptr ? datagram->payload.size() + datagram->request.size() : 0);
    }
  }

  void request_wake() { needs_wake_ = true; }

  void flush_commands() {
    const std::size_t previous_count = backlog_.size();
    for (; !backlog_.empty() && channel_.commands.push(backlog_.front()); backlog_.pop_front()) needs_wake_ = true;
    const bool is_stalled = !backlog_.empty() && backlog_.size() == previous_count;
    stalled_size_ = is_stalled ? std::optional(stalled_size_.value_or(0)) : std::nullopt;
    // No command may be dropped. A restart replaces the worker, and spares the host's memory.
    check_invariant(stalled_size_ <= kMaxStalledBacklogSize,
                    "a worker takes a command before 256 MiB more wait for it");
    if (channel_.has_command_backlog == backlog_.empty()) channel_.has_command_backlog = !backlog_.empty();
    if (std::exchange(needs_wake_, false)) queue_.wake();
  }

  bool has_backlog() const { return !backlog_.empty(); }

 private:
  WorkerChannel& channel_;
  port::Queue& queue_;
  // Commands for which the worker's queue had no space.
  std::deque<Command> backlog_;
  // Set while the worker takes none of them: the bytes that have been added since.
  std::optional<std::size_t> stalled_size_;
  std::uint64_t deferred_command_count_ = 0;
  bool is_active_ = false;
  bool needs_wake_ = false;
};

// A queue uses all of its memory in time. This makes it resident now, so that no takeover has to.
template <typename Element>
void prefault_queue(boost::lockfree::spsc_queue<Element>& queue) {
  while (queue.push(Element{})) {
  }
  queue.reset();
}

std::uint64_t load_count(std::uint64_t& counter) { return std::atomic_ref(counter).load(std::memory_order_relaxed); }

}  // namespace

struct Dataplane::State {
  SharedState shared;
  std::vector<std::unique_ptr<Worker>> workers;
  // The rest belongs to the control thread.
  std::vector<WorkerLink> links;
  // How many barriers each worker has reached.
  std::vector<std::uint64_t> barrier_counts;
  KernelLoadMeter kernel_load_meter;

  // Returns whether worker `index` was the last to reach its next barrier.
  bool record_barrier(std::size_t index) {
    const std::uint64_t barrier_count = ++barrier_counts[index];
    return std::ranges::min(barrier_counts) == barrier_count;
  }
};

Dataplane::Dataplane(DataplaneConfig config, port::Port& port, std::function<TimePoint()> read_clock,
                     std::function<void()> wake_control_thread)
    : state_(new State{{std::move(config), port, std::move(read_clock), std::move(wake_control_thread)}}) {
  SharedState& shared = state_->shared;
  set_peer_media_addresses(shared.config.peer_media_addresses);
  set_control_sources(shared.config.control_sources);
  for (std::size_t index = 0; index < port.get_queue_count(); ++index) {
    prefault_queue(shared.channels[index].commands);
    prefault_queue(shared.channels[index].events);
    prefault_queue(shared.channels[index].final_statistics);
    for (auto& batches = shared.channels[index].direct_batches; batches.size() < port.get_queue_count();) {
      batches.emplace_back(WorkerChannel::kDirectBatchCapacity);
    }
    shared.channels[index].progress_time = shared.read_clock();
    state_->workers.push_back(std::make_unique<Worker>(shared, index));
    state_->links.emplace_back(shared.channels[index], port.get_queue(index));
    state_->barrier_counts.push_back(0);
  }
}

Dataplane::~Dataplane() = default;

void Dataplane::submit_command(const Command& command) {
  std::vector<WorkerLink>& links = state_->links;
  const auto route_command = [&]<typename Body>(const Body& body) {
    if constexpr (requires { body.slot; }) {
      links[get_steering_bucket(body.slot) % links.size()].submit_command(command);
    } else if constexpr (std::is_same_v<Body, ControlDatagram> || std::is_same_v<Body, CheckPaths>) {
      links[0].submit_command(command);
    } else if constexpr (std::is_same_v<Body, SendProbes>) {
      state_->shared.probe_sequence_number = body.sequence_number;
      state_->shared.is_probe_requested = true;
      links[0].request_wake();
    } else if constexpr (std::is_same_v<Body, SetRole>) {
      state_->shared.may_prefault = false;
      SetRole role = body;
      role.election_time = std::min(role.election_time, state_->shared.read_clock());
      for (WorkerLink& link : links) link.submit_command(role);
    } else {
      if constexpr (std::is_same_v<Body, PrefaultFramePool>) state_->shared.may_prefault = true;
      for (WorkerLink& link : links) link.submit_command(command);
    }
  };
  std::visit(route_command, command);
}

void Dataplane::flush_commands() {
  state_->shared.control_progress_time = state_->shared.read_clock();
  for (WorkerLink& link : state_->links) link.flush_commands();
}

void Dataplane::poll_events(std::vector<Event>& events) {
  SharedState& shared = state_->shared;
  shared.control_progress_time = shared.read_clock();
  // An exchange, unlike a store, also acquires the events of every worker that found the flag set.
  shared.is_control_wake_pending.exchange(false);
  for (std::size_t index = 0; index < get_worker_count(); ++index) {
    shared.channels[index].events.consume_all([&](Event& event) {
      if (const auto* datagram = std::get_if<ControlDatagram>(&event)) {
        shared.queued_datagram_size -= datagram->payload.size();
      }
      if (const auto* notice = std::get_if<SbcProbed>(&event)) return submit_command(*notice);
      if (!std::holds_alternative<BarrierReached>(event) || state_->record_barrier(index)) {
        events.push_back(std::move(event));
      }
    });
    if (state_->links[index].has_backlog()) state_->links[index].flush_commands();
  }
}

PacketLoad Dataplane::measure_load() {
  SharedState& shared = state_->shared;
  PacketLoad load;
  if (const port::KernelForwarder* const forwarder = shared.port.get_kernel_forwarder()) {
    load = {state_->kernel_load_meter.finish_window(shared.read_clock(), forwarder->read_cpu_counters()), true};
  }
  for (const WorkerChannel& channel : shared.channels) {
    if (const double share = channel.load; share > load.share) load = {share, channel.has_backlog};
  }
  return load;
}

void Dataplane::take_final_statistics(std::vector<FinalLegStatistics>& statistics) {
  for (WorkerChannel& channel : state_->shared.channels) channel.final_statistics.pop(std::back_inserter(statistics));
}

void Dataplane::set_peer_media_addresses(const std::vector<Ipv4Address>& addresses) {
  for (std::size_t index = 0; index < kMaxPeerCount; ++index) {
    state_->shared.peer_media_addresses[index] = index < addresses.size() ? addresses[index] : Ipv4Address{};
  }
}

void Dataplane::set_control_sources(const std::vector<Ipv4Prefix>& sources) {
  state_->shared.control_sources = std::make_shared<const std::vector<Ipv4Prefix>>(sources);
  ++state_->shared.control_source_version;
}

void Dataplane::run_worker(std::size_t worker_index, const std::stop_token& stop_token) {
  SharedState& shared = state_->shared;
  port::Queue& queue = shared.port.get_queue(worker_index);
  WorkerChannel& channel = shared.channels[worker_index];
  const Counters& counters = channel.counters;
  WorkerLoadMeter load_meter(shared.read_clock());
  CyclePacer pacer(shared.config.batch_interval);
  const std::stop_callback wake_on_stop(stop_token, [&] { queue.wake(); });
  while (!stop_token.stop_requested()) {
    const TimePoint start_time = shared.read_clock();
    Duration timeout{};
    while (timeout == Duration::zero() && !stop_token.stop_requested()) {
      timeout = state_->workers[worker_index]->poll_queues(&load_meter);
      if (!load_meter.is_window_complete(channel.progress_time)) continue;
      channel.has_backlog = load_meter.has_backlog();
      channel.load = load_meter.finish_window(shared.read_clock(), read_cpu_time(CLOCK_THREAD_CPUTIME_ID), counters);
    }
    if (const auto next_start_time = pacer.finish_cycle(start_time, counters)) {
      std::this_thread::sleep_for(*next_start_time - shared.read_clock());
    } else {
      queue.wait_for_frames(timeout);
    }
  }
}

Duration Dataplane::poll_worker(std::size_t worker_index) { return state_->workers[worker_index]->poll_queues(); }

std::size_t Dataplane::get_worker_count() const { return state_->workers.size(); }

void Dataplane::set_lease(Epoch epoch, TimePoint deadline) {
  // The port is first, so that it accepts what a worker transmits under a renewed lease.
  state_->shared.port.set_lease(epoch, deadline);
  state_->shared.permission.lease.set_deadline(epoch, deadline);
}

bool Dataplane::has_lease(Epoch epoch, TimePoint now) const { return state_->shared.permission.is_granted(epoch, now); }

TimePoint Dataplane::get_progress_time() const {
  TimePoint earliest = TimePoint::max();
  for (const WorkerChannel& channel : state_->shared.channels) {
    earliest = std::min(earliest, channel.progress_time.load());
  }
  return earliest;
}

bool Dataplane::is_media_link_up() const { return state_->shared.is_media_link_up && has_carrier(); }

void Dataplane::set_carrier(bool has_carrier) { state_->shared.has_carrier = has_carrier; }

bool Dataplane::has_carrier() const { return state_->shared.has_carrier; }

bool Dataplane::is_cut_off_by_gateway() const {
  const SharedState& shared = state_->shared;
  return shared.media_paths.is_gateway_down(shared.read_clock()) &&
         std::ranges::any_of(shared.channels, [](const auto& channel) { return channel.routed_leg_count > 0; }) &&
         std::ranges::all_of(shared.channels, [](const auto& channel) { return channel.on_link_leg_count == 0; });
}

SecondMacState Dataplane::get_second_mac_state() const { return state_->shared.second_mac_state; }

bool Dataplane::announces_own_mac() const { return state_->shared.announces_own_mac; }

const MediaPaths& Dataplane::get_media_paths() const { return state_->shared.media_paths; }

VoteChannel& Dataplane::get_vote_channel() { return state_->shared.votes; }

Counters Dataplane::get_counters() const {
  Counters totals;
  if (const port::KernelForwarder* const forwarder = state_->shared.port.get_kernel_forwarder()) {
    const port::KernelCounters kernel = forwarder->get_kernel_counters();
    totals.to_engine_packet_count = kernel.to_engine_packet_count;
    totals.to_remote_packet_count = kernel.to_remote_packet_count;
    totals.kernel_packet_count = kernel.to_engine_packet_count + kernel.to_remote_packet_count;
    totals.to_successor_frame_count = kernel.to_successor_frame_count;
    totals.received_frame_count = totals.kernel_packet_count + kernel.to_successor_frame_count;
  }
  for (WorkerChannel& channel : state_->shared.channels) {
    for (const auto member : {&Counters::received_frame_count, &Counters::to_engine_packet_count,
                              &Counters::to_remote_packet_count, &Counters::to_successor_frame_count,
                              &Counters::anchor_proposal_count, &Counters::checkpoint_proposal_count}) {
      totals.*member += load_count(channel.counters.*member);
    }
    for (std::size_t reason = 0; reason < kDropReasonCount; ++reason) {
      totals.drop_counts[reason] += load_count(channel.counters.drop_counts[reason]);
    }
  }
  return totals;
}

}  // namespace pomona::dataplane
