#include "dataplane/worker.hpp"

#include <utility>

#include "dataplane/dataplane.hpp"

namespace pomona::dataplane {
namespace {

// Long enough to empty a full receive queue.
constexpr Duration kMaxDiscardDuration = 100ms;
// A longer poll includes a further stall, which must not end the discarding.
constexpr Duration kMaxDiscardTimePerPoll = 250us;
constexpr Duration kTimerInterval = 1ms;
// For conditions whose end wakes no worker: a missing lease and a full event queue.
constexpr Duration kRetryInterval = 500us;

}  // namespace

Duration Worker::poll_queues() {
  SharedState& shared = context_.shared;
  WorkerChannel& channel = context_.channel;
  // Read before the clock. Without a guard, earlier leases have expired by the activation.
  const Epoch fenced_epoch = context_.config.is_behind_guard ? shared.fenced_epoch.load() : active_epoch_;
  const TimePoint previous_poll_time = std::exchange(context_.now, shared.read_clock());
  if (std::exchange(fenced_epoch_, fenced_epoch) != fenced_epoch) {
    // This worker may have been stalled since worker 0 got the first probe reply.
    fence_time_ = shared.fenced_epoch == fenced_epoch ? shared.fence_time.load() : context_.now;
  }
  const Duration poll_interval = context_.now - previous_poll_time;
  remaining_discard_time_ -= std::min({poll_interval, kMaxDiscardTimePerPoll, remaining_discard_time_});
  if (poll_interval > kMaxStallDelay) remaining_discard_time_ = kMaxDiscardDuration;
  channel.progress_time.store(context_.now, std::memory_order_relaxed);

  const bool has_applied_commands = apply_commands();
  channel.bindings.consume_all([&](const NeighborBinding& binding) { neighbors_.learn_binding(binding, backlog_); });
  transmitter_.retransmit_held_frames();
  const Disposition disposition = get_disposition();
  const bool is_forwarding = disposition == Disposition::forward;
  if (is_forwarding) begin_forwarding();
  if (context_.is_first_worker() && shared.is_probe_requested && shared.is_probe_requested.exchange(false)) {
    apply_command(SendProbes{});
  }

  repin_hold_.release_due_frames();
  replay_backlog(disposition);
  receive_frames(disposition);

  control_socket_.send_datagrams(is_forwarding);
  if (context_.now >= next_timer_time_) run_timers(is_forwarding);
  arp_handler_.publish_results();
  if (is_forwarding) legs_.send_proposals();
  if (std::exchange(context_.has_new_events, false) ||
      (channel.has_command_backlog && channel.commands.read_available() < WorkerChannel::kCommandCapacity / 2)) {
    wake_control_thread();
  }
  transmitter_.flush_frames();

  if (has_applied_commands || last_batch_size_ > 0 || !unhandled_frames_.empty() ||
      (disposition != Disposition::hold && !backlog_.is_empty()))
    return {};
  const bool is_waiting =
      is_forwarding ? legs_.has_queued_proposals() || transmitter_.has_held_frames() : context_.role.is_active;
  return is_waiting || channel.commands.read_available() > 0 ? kRetryInterval : kMaxWorkerSleep;
}

bool Worker::apply_commands() {
  WorkerChannel& channel = context_.channel;
  const std::size_t command_count = std::min(channel.commands.read_available(), kMaxCommandsPerPoll);
  std::size_t index = 0;
  // A command emits at most one event.
  for (; index < command_count && channel.events.write_available() > 0; ++index) {
    if (context_.shared.may_prefault && pool_.continue_prefault()) return true;
    channel.commands.consume_one(
        [&](Command& command) { std::visit([&](auto& body) { apply_command(body); }, command); });
  }
  return index > 0;
}

void Worker::apply_command(const PrefaultFramePool& /*command*/) {
  // One packet of 20 ms of G.711 in each direction.
  constexpr std::size_t kBytesPerLeg = 512;
  pool_.start_prefault(table_.get_entries().size() * kBytesPerLeg);
}

void Worker::apply_command(const ClearAll& /*command*/) {
  legs_.clear_legs();
  engines_.clear_engines();
}

void Worker::apply_command(const SetRole& command) {
  if (command.is_active != context_.role.is_active || command.epoch != context_.role.epoch) {
    transmitter_.drop_held_frames();
    context_.activation_time = context_.now;
    announced_epoch_ = {};
    legs_.release_all_held_frames();
  }
  context_.role = command;
  transmitter_.update_epoch();
  if (command.is_active) active_epoch_ = command.epoch;
  pool_.prepend_frames(returned_frames_, backlog_);
  if (!is_replaced()) return;
  // The successor has already forwarded later packets than those that are waiting here.
  pool_.drop_frames(backlog_, DropReason::not_active);
  remaining_discard_time_ = kMaxDiscardDuration;
}

// Each poll ends with an empty transmit batch, and received frames that are held are looked up again when released. So
// only the transmitter's held frames depend on earlier state.
void Worker::apply_command(const Barrier& command) {
  transmitter_.retransmit_held_frames();
  transmitter_.flush_frames();
  transmitter_.drop_held_frames();
  context_.queue_event(BarrierReached{command.sequence_number});
  context_.has_new_events |= command.is_urgent;
}

void Worker::apply_command(const QueryLegStatistics& command) {
  context_.emit_event(LegStatisticsReply{command.query_id, command.slot, legs_.get_statistics(command.slot)});
}

Worker::Disposition Worker::get_disposition() {
  if (context_.may_transmit(context_.now)) return Disposition::forward;
  return context_.role.successor ? Disposition::pass_to_successor : Disposition::hold;
}

void Worker::begin_forwarding() {
  const auto to_stream_time = [&](TimePoint time) {
    return std::chrono::floor<continuity::StreamTime>(group_clock_.to_group_time(time));
  };
  const Epoch epoch = context_.role.epoch;
  const TimePoint predecessor_end_time = fenced_epoch_ == epoch ? fence_time_ : context_.now;
  context_.stream_context = {to_stream_time(context_.now), epoch, to_stream_time(predecessor_end_time)};
  legs_.apply_media_outages();
  if (std::exchange(announced_epoch_, epoch) == epoch) return;
  announcer_.announce_epoch();
  // A port may reorder the frames of one batch by destination.
  transmitter_.flush_frames();
  engines_.send_probes();
  transmitter_.flush_frames();
}

void Worker::run_timers(bool is_forwarding) {
  next_timer_time_ = context_.now + kTimerInterval;
  if (is_forwarding) {
    announcer_.send_due_announcements();
    legs_.sweep_legs();
  }
  pool_.expire_frames(returned_frames_, DropReason::not_active);
  neighbors_.refresh_neighbors();
  link_monitor_.check_link();
}

void Worker::wake_control_thread() {
  if (!context_.shared.is_control_wake_pending.exchange(true)) context_.shared.wake_control_thread();
}

}  // namespace pomona::dataplane
