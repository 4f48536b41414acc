#include "control/controller.hpp"

#include <algorithm>
#include <utility>

#include "common/prefetch.hpp"
#include "control/endpoints/candidate_arbiter.hpp"

namespace pomona::control {
namespace {

using failover::Role;
using failover::SwitchoverPhase;

// Of a standby while no call is on an engine.
constexpr Duration kStandbyProbeInterval = 50ms;
// Otherwise its interval is this many times the active's, unless Assignment::verifies_media is set.
constexpr int kStandbyProbeIntervalFactor = 2;
// Of an active without calls. Engine timeouts count rounds, so they lengthen in proportion.
constexpr Duration kIdleProbeInterval = 10ms;
// Time for the last frames of an active that hands over to pass the guard before the successor announces its epoch.
constexpr Duration kSwitchoverFlightTime = 3ms;
// The switchover then waits this long for the responses that lack a sync. It redirects the rest, because audio waits
// too.
constexpr Duration kMaxSwitchoverSyncDelay = 7ms;
// A digit continues across a re-pin only on the relay that has seen its start. By this time after the re-pin, that
// relay has committed the digit's anchor for the new engine.
constexpr GroupTime kSwitchoverDelayAfterRepin = 100ms;
// Until then, the successor cannot tell a new engine's digit from the rest of one that its predecessor has begun.
constexpr Duration kDrainDelayAfterSwitchover = 250ms;
// Standbys learn of a commit from the next entry, or from a message of its own if no entry follows within this time.
constexpr Duration kCommitNoticeDelay = 2ms;
// See defers_entries.
constexpr Duration kMaxEntryDelay = 1ms;
// Like the time after which the silence of all engines is an outage.
constexpr Duration kFenceTimeout = 1s;
// They take about 0.5 ms.
constexpr std::size_t kMaxDeferredMessagesPerPoll = 256;

// Returns whether applying or encoding `transaction` takes longer than a round trip to the standbys.
bool is_large(const Transaction& transaction) {
  return transaction.dataplane_commands.size() + transaction.repin_batch_size >= 1024;
}

}  // namespace

Controller::Controller(Config config, Effects& effects) : config_(std::move(config)), effects_(effects) {}

Controller::ActiveState::ActiveState(Controller& owner)
    : tokens(owner.config_.secret, owner.config_.replication.group, owner.assignment_.epoch),
      sessions(owner.config_, owner.state_, owner.engine_links_),
      unsynced_responses(owner.effects_),
      acceptances(owner.state_.get_table(), sessions, owner.responses_),
      tentative_changes(owner.state_, sessions),
      outages(owner.config_, owner.state_),
      claims(owner.config_, owner.state_, owner.responses_, owner.effects_, owner.assignment_.epoch) {}

failover::Assignment Controller::defer_switchover(failover::Assignment assignment) {
  // The group time may have stepped back since the re-pin.
  const GroupTime repin_time = std::min(state_.get_last_repin_time(), state_.get_time());
  if (!deferred_assignment_) deferral_end_time_ = repin_time + kSwitchoverDelayAfterRepin;
  deferred_assignment_.reset();
  if (executor_ && assignment.switchover_phase == SwitchoverPhase::draining && state_.get_time() < deferral_end_time_) {
    deferred_assignment_ = assignment;
    assignment.switchover_phase = SwitchoverPhase::none;
  }
  return assignment;
}

void Controller::handle_assignment(const failover::Assignment& new_assignment, TimePoint now) {
  replica_.apply_committed_entries();
  append_transaction(now);
  const failover::Assignment assignment = defer_switchover(new_assignment);
  const failover::Assignment previous = std::exchange(assignment_, assignment);
  const bool changes_role = assignment.role != previous.role || assignment.epoch != previous.epoch;
  if (changes_role && previous.role == Role::active) step_down();
  advance_time(now);
  if (changes_role && assignment.role == Role::active) {
    election_time_ = now;
    responses_.hold_responses();
  }
  if (assignment.verifies_media && !previous.verifies_media) next_round_time_ = now;
  replica_.handle_assignment(assignment, now);
  append_transaction(now);
  start_serving(now);
  update_executor();
  update_dataplane_role(now);

  if (assignment.switchover_phase != previous.switchover_phase) {
    switchover_confirmation_time_ = TimePoint::max();
    switchover_barrier_.reset();
    const bool is_successor = assignment.switchover_phase == SwitchoverPhase::receiving;
    if (is_successor) effects_.send_to_dataplane(dataplane::PrefaultFramePool{});
    if (is_successor || assignment.switchover_phase == SwitchoverPhase::draining) {
      switchover_barrier_ = responses_.send_barrier(/*is_urgent=*/true);
    }
  }
  advance_time(now);
  retry_waiting_requests(now);
}

void Controller::handle_dataplane_event(const dataplane::Event& event, TimePoint now) {
  if (const auto* barrier = std::get_if<dataplane::BarrierReached>(&event)) {
    responses_.handle_barrier(barrier->sequence_number, now);
    repin_window_.handle_barrier(barrier->sequence_number);
    if (switchover_barrier_ && barrier->sequence_number >= *switchover_barrier_) {
      switchover_barrier_.reset();
      switchover_confirmation_time_ = now + kSwitchoverFlightTime;
    }
  }
  if (const auto* reply = std::get_if<dataplane::LegStatisticsReply>(&event)) responses_.handle_statistics(*reply);
  if (const auto* report = std::get_if<dataplane::NextHopDelay>(&event)) responses_.record_path_delay(*report, now);
  if (const auto* report = std::get_if<dataplane::PathChecked>(&event)) responses_.handle_path_check(*report);
  if (const auto* reply = std::get_if<dataplane::ProbeReply>(&event); reply != nullptr && !dataplane_role_.is_active) {
    // No media packet accompanies a standby's probe, so each reply counts as progress.
    if (const rules::Engine* engine = find_replying_engine(get_table(), *reply))
      standby_health_.record_reply(*engine, reply->follows_lost_probe, reply->sequence_number, now);
  }
  if (!executor_) return;

  advance_time(now);
  if (const auto* proposal = std::get_if<dataplane::MappingProposal>(&event)) {
    executor_->deferred_proposals.push_back(*proposal);
    if (proposal->is_urgent) {
      commit_deferred_mappings(now);
      send_deadline_ = now;
    }
  }
  if (const auto* report = std::get_if<dataplane::SourceConfirmed>(&event)) executor_->calls.confirm_leg(*report);
  if (const auto* report = std::get_if<dataplane::OrphanPacket>(&event)) executor_->calls.record_orphan_packet(*report);
  if (const auto* report = std::get_if<dataplane::WrongSource>(&event)) report_wrong_source(*report, state_);
  if (const auto* report = std::get_if<dataplane::CandidateHeard>(&event)) handle_candidate(*report);
  // An SBC sends nothing before it has the response, so a delayed one restarts the idle timers.
  if (const auto* report = std::get_if<dataplane::LegIdle>(&event);
      report != nullptr && !defers_requests(now) && now >= responses_.get_last_delay_time(now) + config_.idle_timeout) {
    executor_->calls.handle_idle_leg(*report, now);
  }
  if (const auto* report = std::get_if<dataplane::FenceConfirmed>(&event);
      report != nullptr && report->epoch == assignment_.epoch) {
    responses_.resume_responses(now);
  }
  if (const auto* reply = std::get_if<dataplane::ProbeReply>(&event); reply != nullptr && dataplane_role_.is_active &&
                                                                      reply->sequence_number >= first_active_probe_ &&
                                                                      reply->epoch == assignment_.epoch) {
    if (reply->has_crossed_guard) responses_.resume_responses(now);
    executor_->engines.handle_probe_reply(*reply, now);
  }
  if (state_.is_entry_full()) append_transaction(now);
}

TimePoint Controller::poll(TimePoint now) {
  poll_time_ = now;
  if (replica_.has_unapplied_entries()) {
    send_peer_messages(now);
    effects_.flush_peer_messages();
    replica_.apply_committed_entries();
  }
  advance_time(now);
  if (deferred_assignment_ && state_.get_time() >= deferral_end_time_) handle_assignment(*deferred_assignment_, now);
  start_serving(now);
  update_dataplane_role(now);
  if (!executor_ || !find_durability_refusal()) standby_loss_time_ = now;
  if (now >= next_round_time_) {
    commit_deferred_mappings(now);
    run_round(now);
  }
  if (!has_repin_priority(now)) dispatch_deferred_messages(kMaxDeferredMessagesPerPoll);
  if (executor_) decide_tentative_changes(now);
  if (executor_) active_->claims.get_node().poll(dataplane_role_.is_active && effects_.has_lease(assignment_.epoch));
  if (!state_.get_transaction().responses.empty()) commit_deferred_mappings(now);

  append_transaction(now);
  // A batch waits for one poll at most, so that the effects of a commit leave first.
  is_repin_batch_deferred_ = !is_repin_batch_deferred_ && has_committed_transaction();
  if (!is_repin_batch_deferred_ && now >= get_repin_batch_time()) append_repin_batch(now);
  while (has_committed_transaction()) {
    // The standbys then apply a re-pin while the engines start its sessions, not while its anchors wait for them.
    if (is_large(uncommitted_transactions_.front())) commit_notice_time_ = now;
    release_transaction(uncommitted_transactions_.front(), now);
    uncommitted_transactions_.pop_front();
  }
  if (!defers_entries(now)) send_peer_messages(now);
  const bool was_loading = replica_.is_loading();
  const TimePoint journal_time = replica_.poll_journal(now);
  if (was_loading) load_time_ = now;
  release_responses(now);
  confirm_switchover_if_due(now);
  if (active_) active_->claims.get_node().send_messages(active_->committed_revision);
  engine_outbox_.send_due_batches(now);

  failover::Progress progress = replica_.get_progress(now);
  progress.has_begun_epoch &= active_ != nullptr;
  progress.has_engine_shortage = has_engine_shortage(now);
  if (progress != progress_) {
    progress_ = progress;
    effects_.report_progress(std::move(progress));
  }
  if (replica_.has_sendable_chunk() || (defers_requests(now) && !has_repin_priority(now))) return now;
  const TimePoint switchover_time = switchover_confirmation_time_ > now
                                        ? switchover_confirmation_time_
                                        : switchover_confirmation_time_ + kMaxSwitchoverSyncDelay;
  return std::min(
      {next_round_time_, journal_time, switchover_time, send_deadline_, std::max(now, get_repin_batch_time())});
}

void Controller::confirm_switchover_if_due(TimePoint now) {
  const bool awaits_sync = active_ && active_->unsynced_responses.get_response_count() > 0;
  if (now - (awaits_sync ? kMaxSwitchoverSyncDelay : 0ms) < switchover_confirmation_time_) return;
  switchover_confirmation_time_ = TimePoint::max();
  // A successor that has lost its engines lets the switchover time out.
  if (assignment_.role == Role::active || get_engine_coverage() != replication::Message::FEW)
    replica_.confirm_switchover();
}

bool Controller::has_committed_transaction() const {
  return !uncommitted_transactions_.empty() &&
         uncommitted_transactions_.front().log_index <= replica_.get_commit_index();
}

void Controller::step_down() {
  executor_.reset();
  engine_links_.deactivate_links();
  // The table holds the uncommitted entries, so the data plane must get them too, but only once it is silent.
  if (std::exchange(dataplane_role_.is_active, false)) effects_.send_to_dataplane(dataplane_role_);
  const Response redirect = make_redirect();
  if (active_) {
    for (const RequestId request : active_->claims.get_waiting_requests()) effects_.send_response(request, redirect);
    active_->unsynced_responses.replace_responses(redirect);
    for (const RequestId request : active_->acceptances.list_requests()) effects_.send_response(request, redirect);
    for (const RequestId request : active_->tentative_changes.list_requests())
      effects_.send_response(request, redirect);
  }
  responses_.replace_held_responses(redirect);
  engine_outbox_.send_all_batches();
  active_.reset();
  for (Transaction& transaction : std::exchange(uncommitted_transactions_, {})) {
    for (const PendingResponse& pending : transaction.responses) effects_.send_response(pending.request, redirect);
    release_dataplane_commands(transaction);
    for (EndedCall& call : transaction.ended_calls)
      uncommitted_ended_calls_.emplace_back(transaction.log_index, std::move(call));
  }
  uncommitted_response_count_ = 0;
  repin_window_ = {};
  if (assignment_.role != Role::active) {
    report_event({.type = Event::Type::step_down, .cause = std::string(to_string(assignment_.cause))});
  }
}

void Controller::update_drained_engines() {
  std::vector<EngineIndex> engines;
  for (const rules::Engine& engine : get_table().get_engines()) {
    const bool is_drained = engine.is_emptying() && engine.calls.rules.empty();
    if (is_drained || (engine.is_present() && !engine_links_.is_connected(engine))) {
      engines.push_back(engine.get_index());
    }
  }
  if (engines == drained_engines_) return;
  drained_engines_ = engines;
  effects_.send_to_dataplane(dataplane::SetDrainedEngines{std::move(engines)});
}

void Controller::start_serving(TimePoint now) {
  if (active_ || assignment_.switchover_phase == SwitchoverPhase::draining || !replica_.can_append()) return;
  append_transaction(now);
  advance_time(now);
  active_ = std::make_unique<ActiveState>(*this);
  active_->inherits_direct_calls = get_table().get_direct_call_count() > 0;
  if (const std::optional<GroupTime> end_time = active_->outages.continue_group_time(assignment_))
    election_time_ = std::max(election_time_, now + (*end_time - state_.get_time()));
  state_.advance_revision(rules::get_first_revision(assignment_.epoch));
  active_->claims.apply_config(assignment_.feature_level);
  // Other groups learn of a grant or a revocation at its commit, and may have acknowledged a call that relies on it.
  if (assignment_.may_lack_commits) active_->claims.void_claims();
  const bool may_lack_grants = assignment_.may_lack_commits && get_table().get_claims().has_other_groups();
  active_->outages.begin_epoch(assignment_.may_lack_changes || may_lack_grants, assignment_.feature_level);
  advance_time(now);
  engine_links_.activate_links(assignment_.epoch);
  update_executor();
}

void Controller::update_executor() {
  if (!active_ || assignment_.switchover_phase == SwitchoverPhase::draining) {
    // The receipts that responses wait for then arrive before the switchover ends.
    engine_outbox_.send_all_batches();
    return executor_.reset();
  }
  if (!executor_) {
    executor_ = std::make_unique<Executor>(
        CallService(config_, state_, responses_, engine_links_, active_->tokens, active_->claims, packet_admission_,
                    counters_),
        EngineSupervisor(config_, state_, engine_links_, active_->sessions, active_->tokens));
  }
  active_->claims.apply_config(assignment_.feature_level);
  dispatch_deferred_messages();
}

void Controller::advance_time(TimePoint now) {
  const GroupClock clock{assignment_.clock.origin - state_.get_table().get_clock_offset()};
  if (std::exchange(group_clock_, clock) != clock) effects_.send_to_dataplane(dataplane::SetGroupClock{clock});
  state_.advance_time(clock.to_group_time(now));
}

void Controller::update_dataplane_role(TimePoint now) {
  const bool may_forward = executor_ && replica_.is_established() && now >= election_time_ &&
                           active_->committed_revision >= active_->outages.get_activation_revision();
  dataplane::SetRole role{.is_active = may_forward, .epoch = assignment_.epoch};
  if (assignment_.switchover_phase == SwitchoverPhase::draining ||
      assignment_.switchover_phase == SwitchoverPhase::forwarding) {
    role.successor = assignment_.successor_mac;
  }
  // An unhealthy active does not wait for switchover_retry_delay, so it may have overtaken frames that it forwarded.
  role.follows_switchover = assignment_.cause == failover::EpochCause::switchover;
  role.is_recovery = assignment_.role == Role::active && is_recovery(assignment_.cause);
  role.election_time = election_time_;
  // An active of release 0.3.0 uses a local anchor for every first packet.
  if (may_forward && assignment_.feature_level >= FeatureLevel::release_0_3_1) {
    role.earliest_stall_time =
        state_.get_stall_evidence().get_earliest_stall_time(Epoch{to_underlying(role.epoch) - 1});
  }
  if (role == dataplane_role_) return;
  dataplane_role_ = role;
  effects_.send_to_dataplane(role);
  if (!role.is_active) return;

  executor_->engines.inherit_observations(
      std::exchange(standby_health_, placement::HealthMonitor(config_.engine_health)));
  activation_time_ = now;
  first_active_probe_ = last_probe_ + 1;
  next_round_time_ = now;
  if (std::exchange(last_served_epoch_, role.epoch) != role.epoch) {
    report_event({.type = Event::Type::takeover,
                  .cause = std::string(to_string(assignment_.cause)),
                  .call_count = state_.get_table().get_call_count(),
                  .duration = now - assignment_.last_heartbeat_time});
  }
}

Duration Controller::get_probe_interval() const {
  const auto engine_count = std::ranges::count_if(state_.get_table().get_engines(), &rules::Engine::is_present);
  return config_.engine_health.compute_probe_interval(engine_count) *
         (assignment_.role == Role::active || assignment_.verifies_media ? 1 : kStandbyProbeIntervalFactor);
}

Duration Controller::get_round_interval() const {
  if (assignment_.role != Role::active) {
    const bool has_engine_calls = get_table().get_call_count() > get_table().get_direct_call_count();
    const bool probes_often = assignment_.verifies_media || (assignment_.role == Role::standby && has_engine_calls);
    return probes_often ? get_probe_interval() : kStandbyProbeInterval;
  }
  const bool is_idle = state_.get_table().get_call_count() == 0 && waiting_requests_.empty();
  return std::max(get_probe_interval(), is_idle ? kIdleProbeInterval : Duration{});
}

void Controller::run_round(TimePoint now) {
  update_drained_engines();
  // Wake-up latency does not accumulate over the rounds of a timeout, but the rounds that a stall skipped are lost.
  const Duration interval = get_round_interval();
  next_round_time_ = std::max(next_round_time_, now - interval / 4) + interval;
  responses_.send_due_barrier();
  effects_.send_to_dataplane(dataplane::SendProbes{++last_probe_});
  if (executor_) active_->outages.finish_round(effects_.has_lease(assignment_.epoch));
  if (executor_ && active_->outages.may_have_waiting_legs() &&
      active_->claims.get_node().get_membership().has_heard_all_peers())
    active_->outages.resume_waiting_legs();
  if (dataplane_role_.is_active) {
    supervise_engines(now);
  } else {
    standby_health_.finish_round(get_table().get_engines(), get_probe_interval(), now);
  }
  if (!defers_requests(now)) retry_waiting_requests(now);
}

void Controller::supervise_engines(TimePoint now) {
  const Duration probe_interval = get_probe_interval();
  const bool may_drain = !dataplane_role_.follows_switchover || now >= activation_time_ + kDrainDelayAfterSwitchover;
  // Without the lease no engine gets media, so a lack of progress says nothing about an engine.
  if (!replica_.is_backlogged() && !deferred_assignment_ && effects_.has_lease(assignment_.epoch)) {
    executor_->engines.finish_round(probe_interval, may_drain, now);
    executor_->calls.set_feature_level(assignment_.feature_level);
    executor_->calls.expire_playbacks();
  }
  // Deletions precede the QuotaCommit that they allow.
  active_->sessions.encode_changes();

  if (responses_.is_holding()) check_fence(now);
  if (get_repin_batch_time() != TimePoint::max()) engine_links_.defer_activation();
  engine_links_.finish_round(get_round_interval(), !waiting_requests_.empty());
}

void Controller::check_fence(TimePoint now) {
  // The previous active then has nothing to forward.
  if (!get_table().has_live_engine() && !active_->inherits_direct_calls) return responses_.resume_responses(now);
  effects_.send_to_dataplane(dataplane::CheckFence{});
  if (!is_fence_overdue(now)) return;
  responses_.refuse_held_responses(
      {.outcome = Outcome::overloaded, .message = "the outcome is unknown, because no engine answers the new active"});
}

bool Controller::is_fence_overdue(TimePoint now) const {
  if (get_table().has_live_engine()) return executor_->engines.has_media_outage();
  return dataplane_role_.is_active && now >= activation_time_ + kFenceTimeout;
}

TimePoint Controller::get_repin_batch_time() const {
  const bool has_work = executor_ && executor_->engines.has_planned_moves();
  return has_work && !replica_.is_backlogged() ? repin_window_.get_next_batch_time() : TimePoint::max();
}

void Controller::append_repin_batch(TimePoint now) {
  for (const rules::Engine& engine : state_.get_table().get_engines()) {
    if (!executor_->engines.has_silent_calls(engine)) continue;
    effects_.send_to_dataplane(dataplane::ExpectRepin{engine.get_index()});
  }
  const std::size_t size = executor_->engines.execute_planned_moves(RepinWindow::kBatchSize, now);
  // Every move may have become obsolete.
  if (state_.get_command_count() > 0) {
    repin_window_.record_batch(size, now);
    state_.get_transaction().repin_batch_size = size;
  }
  append_transaction(now);
}

void Controller::commit_mapping(const dataplane::MappingProposal& proposal) {
  const rules::Rule* rule = state_.get_table().find_rule(proposal.slot);
  if (proposal.epoch != assignment_.epoch || rule == nullptr || rule->get_source_token() != proposal.pin_token ||
      rule->get_leg(proposal.slot).ssrc != proposal.ssrc || replica_.is_backlogged()) {
    return;
  }
  ++counters_.mapping_commit_count;
  state_.execute_command([&](proto::Command& command) {
    rules::encode_mapping(proposal.slot, proposal.mapping, *command.mutable_set_mapping());
  });
}

void Controller::commit_deferred_mappings(TimePoint now) {
  if (!executor_) return;
  const auto prefetch_rule = [&](const dataplane::MappingProposal& proposal) {
    state_.get_table().prefetch_rule(proposal.slot);
    if (const rules::Rule* rule = state_.get_table().find_rule(proposal.slot))
      prefetch_bytes(rule->legs.data(), rule->legs.size() * sizeof(rules::Leg));
  };
  process_with_prefetch(std::span(executor_->deferred_proposals), prefetch_rule, [&](const auto& proposal) {
    commit_mapping(proposal);
    if (state_.is_entry_full()) append_transaction(now);
  });
  executor_->deferred_proposals.clear();
}

void Controller::append_transaction(TimePoint now) {
  Transaction& transaction = state_.get_transaction();
  if (!executor_) {
    release_dataplane_commands(transaction);
    report_ended_calls(transaction, /*is_on_active=*/false);
    for (PendingEvent& pending : transaction.events) report_event(std::move(pending.event));
    transaction = {};
    return;
  }
  active_->claims.get_node().finish_entry(transaction.released_endpoints);
  // The sessions of a re-pin are encoded while the standbys confirm it.
  if (!is_large(transaction)) active_->sessions.encode_changes();
  if (state_.get_command_count() == 0 && transaction.responses.empty() && transaction.events.empty() &&
      transaction.engine_messages.empty() && !is_large(transaction)) {
    return;
  }
  entry_request_count_ = 0;
  commit_notice_time_ = now + kCommitNoticeDelay;
  transaction.revision = state_.get_table().get_revision();
  transaction.append_time = now;
  transaction.log_index = replica_.append_entry(state_.take_entry(), now);
  const bool may_wait =
      !transaction.responses.empty() && transaction.repin_batch_size == 0 && transaction.events.empty();
  send_deadline_ = std::min(send_deadline_, may_wait ? now + kMaxEntryDelay : now);
  if (is_large(transaction)) {
    send_peer_messages(now);
    effects_.flush_peer_messages();
    active_->sessions.encode_changes();
  }
  uncommitted_transactions_.push_back(std::exchange(transaction, {}));
}

// Responses wait for a sync, and a voter starts one only when its running one has ended. So the entries that arrive
// meanwhile share one message, which spares each voter a write, a wake-up and a confirmation for each.
bool Controller::defers_entries(TimePoint now) {
  return executor_ && send_deadline_ != TimePoint::max() && now < send_deadline_ &&
         replica_.poll_syncs(now) < sent_index_;
}

void Controller::send_peer_messages(TimePoint now) {
  send_deadline_ = TimePoint::max();
  sent_index_ = replica_.get_last_index();
  if (assignment_.role == Role::joining) replica_.set_engine_coverage(get_engine_coverage());
  for (replication::OutgoingMessage& message : replica_.take_messages(now < commit_notice_time_)) {
    effects_.send_to_peer(message.destination, std::move(message.payload));
  }
}

// Makes `pending` wait for a drain of the endpoints of `rule`, unless that is null.
static void drain_endpoints(const rules::Rule* rule, PendingResponse& pending, ResponseQueue& responses) {
  if (rule == nullptr) return;
  std::vector<Endpoint> endpoints;
  for (const rules::Leg& leg : rule->legs) {
    for (const Endpoint remote : {leg.remote, leg.remote_rtcp}) {
      if (remote.is_specified()) endpoints.push_back(remote);
    }
  }
  for (const Endpoint remote : endpoints) responses.mark_draining(remote);
  if (!std::exchange(pending.waits_for_drain, true)) pending.drain_endpoints = endpoints;
  responses.add_drain(std::move(endpoints), {});
}

void Controller::release_transaction(Transaction& transaction, TimePoint now) {
  uncommitted_response_count_ -= transaction.responses.size();
  active_->committed_revision = transaction.revision;
  // The data plane goes first: it should know a pin before the engine's first packet under it arrives.
  release_dataplane_commands(transaction);
  for (PendingEngineMessage& message : transaction.engine_messages)
    engine_outbox_.send_message(std::move(message), now);
  // A response is final only while its tombstones stop the copies of the request that are still on their way.
  const bool is_outdated = now - transaction.append_time > Duration(config_.tombstone_lifetime) / 2;
  // After a recovery, any endpoint may be one that was draining, and whose packets a stall still holds.
  const bool may_lack_drains =
      assignment_.cause == failover::EpochCause::recovery && now < election_time_ + dataplane::kPathCheckTimeout;
  for (PendingResponse& pending : transaction.responses) {
    if (may_lack_drains && pending.waits_for_acceptance)
      drain_endpoints(get_table().find_rule(*pending.call_key), pending, responses_);
    active_->acceptances.request_barrier(pending);
    if (is_outdated) {
      effects_.send_response(pending.request, make_redirect());
    } else if (pending.waits_for_sync) {
      active_->unsynced_responses.add_response(std::move(pending), transaction.log_index, now);
    } else {
      active_->acceptances.add_response(std::move(pending));
    }
  }
  if (!executor_) engine_outbox_.send_all_batches();
  if (transaction.repin_batch_size > 0) {
    repin_window_.record_commit(transaction.repin_batch_size, responses_.send_barrier(/*is_urgent=*/true));
  }
  report_ended_calls(transaction, /*is_on_active=*/true);
  for (auto& [event, start_time] : transaction.events) {
    if (start_time) event.duration = now - *start_time;
    report_event(std::move(event));
  }
}

void Controller::release_dataplane_commands(Transaction& transaction) {
  for (dataplane::Command& command : transaction.dataplane_commands) effects_.send_to_dataplane(std::move(command));
  responses_.add_drain(std::move(transaction.released_endpoints), {});
}

}  // namespace pomona::control
