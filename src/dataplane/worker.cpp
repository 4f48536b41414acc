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

Worker::Worker(SharedState& shared, std::size_t worker_index) : context_{shared, worker_index} {
  if (port::KernelForwarder* const forwarder = shared.port.get_kernel_forwarder()) {
    kernel_flows_.emplace(context_, *forwarder, table_, legs_, engines_, neighbors_, link_monitor_);
  }
}

Duration Worker::poll_queues(WorkerLoadMeter* load_meter) {
  SharedState& shared = context_.shared;
  WorkerChannel& channel = context_.channel;
  const TimePoint previous_poll_time = std::exchange(context_.now, shared.read_clock());
  const Duration poll_interval = context_.now - previous_poll_time;
  remaining_discard_time_ -= std::min({poll_interval, kMaxDiscardTimePerPoll, remaining_discard_time_});
  if (poll_interval > kMaxStallDelay) remaining_discard_time_ = kMaxDiscardDuration;
  channel.progress_time.store(context_.now, std::memory_order_relaxed);

  const auto read_meter_clock = [&] { return load_meter != nullptr ? shared.read_clock() : context_.now; };
  const std::size_t command_count = std::min(channel.commands.read_available(), kMaxCommandsPerPoll);
  const bool has_applied_commands = apply_commands();
  if (load_meter != nullptr && has_applied_commands) {
    load_meter->record_commands(command_count, read_meter_clock() - context_.now);
  }
  channel.bindings.consume_all([&](const NeighborBinding& binding) {
    if (binding.mac == MacAddress{}) return sbcs_.record_echo_reply(binding.address);
    sbcs_.record_reply(binding.address);
    const NeighborIndex index = neighbors_.learn_binding(binding, backlog_);
    if (kernel_flows_) kernel_flows_->update_neighbor(index);
  });
  transmitter_.retransmit_held_frames();
  const Disposition disposition = get_disposition();
  const bool is_forwarding = disposition == Disposition::forward;
  if (is_forwarding) begin_forwarding();
  if (context_.is_first_worker() && shared.is_probe_requested && shared.is_probe_requested.exchange(false)) {
    apply_command(SendProbes{});
  }

  repin_hold_.release_due_frames();
  replay_backlog(disposition);
  receive_reassembled_frames(disposition);
  const TimePoint receive_time = read_meter_clock();
  receive_frames(disposition);
  const bool has_direct_frames = exchange_direct_frames(disposition);
  const Duration receive_duration = read_meter_clock() - receive_time;

  vote_socket_.send_datagrams();
  control_socket_.send_datagrams(is_forwarding);
  if (context_.now >= next_timer_time_) run_timers(is_forwarding);
  arp_handler_.publish_results();
  if (is_forwarding) legs_.send_proposals();
  if (std::exchange(context_.has_new_events, false) ||
      (channel.has_command_backlog && channel.commands.read_available() < WorkerChannel::kCommandCapacity / 2)) {
    wake_control_thread();
  }
  const TimePoint flush_time = read_meter_clock();
  transmitter_.flush_frames();
  if (kernel_flows_) update_kernel_flows();
  if (load_meter != nullptr && is_forwarding && last_batch_size_ > 0) {
    load_meter->record_frames(last_batch_size_, receive_duration + (read_meter_clock() - flush_time));
    load_meter->record_queue_age(context_.now -
                                 std::max(link_monitor_.get_empty_queue_time(), context_.activation_time));
  }

  if (has_applied_commands || has_direct_frames || last_batch_size_ > 0 || !unhandled_frames_.empty() ||
      (disposition != Disposition::hold && !backlog_.is_empty()))
    return {};
  const bool is_waiting =
      is_forwarding ? legs_.has_queued_proposals() || transmitter_.has_held_frames() : context_.role.is_active;
  if (is_waiting || channel.commands.read_available() > 0) return kRetryInterval;
  if (is_forwarding && link_monitor_.is_measuring_silence()) return std::min(legs_.get_release_delay(), kTimerInterval);
  return is_forwarding ? std::min(legs_.get_release_delay(), kMaxWorkerSleep) : kMaxWorkerSleep;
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
  // The active has passed on no frame yet, and has sent later packets than any that the switch has flooded here.
  pool_.drop_frames(backlog_, DropReason::not_active);
  // One packet of 20 ms of G.711 in each direction.
  constexpr std::size_t kBytesPerLeg = 512;
  pool_.start_prefault(table_.get_entries().size() * kBytesPerLeg);
}

void Worker::apply_command(const SetEngine& command) {
  engines_.set_engine(command);
  if (kernel_flows_) kernel_flows_->update_engine(command.engine);
}

void Worker::apply_command(const SetDrainedEngines& command) { engines_.set_drained_engines(command); }

void Worker::apply_command(const ExpectRepin& command) {
  repin_hold_.add_engine(command.engine);
  legs_.defer_local_anchors(context_.now + RepinHold::kDuration);
  if (kernel_flows_) kernel_flows_->hold_engine(command.engine, context_.now + RepinHold::kDuration);
}

void Worker::apply_command(const ClearAll& /*command*/) {
  legs_.clear_legs();
  path_checker_.record_table_reset();
  for (std::size_t index = 0; index < engines_.get_index_limit(); ++index) {
    apply_command(SetEngine{static_cast<EngineIndex>(index)});
  }
}

void Worker::apply_command(const SetRole& command) {
  if (command.is_active != context_.role.is_active || command.epoch != context_.role.epoch) {
    if (kernel_flows_) kernel_flows_->stop_forwarding();
    if (context_.role.is_active && command.successor && command.epoch == context_.role.epoch) {
      // The report takes longer than this worker's queue can hold the kernel's frames.
      if (kernel_flows_) kernel_flows_->pass_frames_on(*command.successor);
      positions_.report_final_positions();
    }
    transmitter_.drop_held_frames();
    context_.activation_time = context_.now;
    announced_epoch_ = {};
    legs_.release_all_held_frames();
  }
  // Another relay may have been active: in a skipped epoch, or on either side of a takeover.
  const bool stays_active = context_.role.epoch == active_epoch_ && command.is_active;
  const bool is_takeover = command.epoch > context_.role.epoch && !command.follows_switchover && !stays_active;
  const bool skips_epoch = to_underlying(command.epoch) > to_underlying(context_.role.epoch) + 1;
  // The previous process on this host may have been that relay.
  const bool ends_recovery = command.is_recovery && command.is_active && command.epoch != active_epoch_;
  const bool is_queue_stale = ends_recovery || (context_.role.epoch != Epoch{} && (skips_epoch || is_takeover));
  context_.role = command;
  transmitter_.update_templates();
  if (command.is_active) active_epoch_ = command.epoch;
  pool_.prepend_frames(returned_frames_, backlog_);
  if (!is_queue_stale) return;
  // That relay has already forwarded later packets than those that are waiting here.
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
  return context_.role.successor ? Disposition::forward_to_successor : Disposition::hold;
}

void Worker::begin_forwarding() {
  const Epoch epoch = context_.role.epoch;
  context_.stream_context = {context_.to_stream_time(context_.now), epoch,
                             context_.to_stream_time(context_.role.election_time)};
  positions_.update_stream_context();
  continuity::Context& stream_context = context_.stream_context;
  stream_context.control_stall_time =
      context_.to_stream_time(context_.shared.control_progress_time) + kControlStallTimeout + 1ms;
  stream_context.may_predecessor_have_stalled =
      !stream_context.predecessor_clock_lead ||
      stream_context.predecessor_end_time + *stream_context.predecessor_clock_lead >= context_.role.earliest_stall_time;
  legs_.release_due_frames();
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
    virtual_mac_monitor_.check_virtual_mac();
    transmitter_.update_templates();
    announcer_.send_due_announcements();
    legs_.sweep_legs();
  } else if (kernel_flows_) {
    kernel_flows_->refresh_due_legs();
  }
  positions_.send_due_messages(is_forwarding);
  pool_.expire_frames(returned_frames_, DropReason::not_active);
  media_reassembler_.expire_datagrams();
  neighbors_.refresh_neighbors();
  sbcs_.send_due_probes();
  path_checker_.continue_checks();
  link_monitor_.check_link();
  receive_queue_monitor_.check_queues();
  if (!kernel_flows_) return;
  for (const auto& address : context_.shared.peer_media_addresses) kernel_flows_->add_cluster_host(address);
  for (const Endpoint voter : vote_socket_.get_voters()) kernel_flows_->add_cluster_host(voter.address);
}

void Worker::update_kernel_flows() {
  kernel_flows_->finish_poll({.has_begun_epoch = context_.role.is_active && announced_epoch_ == context_.role.epoch,
                              .is_handing_over = !context_.role.is_active && context_.role.successor && !is_replaced(),
                              .has_unsent_frames = transmitter_.has_held_frames(),
                              .has_unhandled_frames = !unhandled_frames_.empty(),
                              .waiting_frame_count = backlog_.frame_count,
                              .appended_frame_count = appended_frame_count_,
                              .backlog_age = pool_.get_first_frame_age(backlog_)});
}

void Worker::wake_control_thread() {
  if (!context_.shared.is_control_wake_pending.exchange(true)) context_.shared.wake_control_thread();
}

}  // namespace pomona::dataplane
