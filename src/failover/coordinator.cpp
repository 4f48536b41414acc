// The coordinator's roles. coordinator_messages.cpp has its exchanges with the voters.
#include "failover/coordinator.hpp"

#include <utility>

namespace pomona::failover {
namespace {

// Of requests or their replies, on the control network.
constexpr double kMaxHealthyLoss = 0.25;
// A suspicion lasts at least this long, so that the standbys' assignments change rarely.
constexpr Duration kMediaSuspicionDuration = 1s;

}  // namespace

Coordinator::Coordinator(Config config, TimePoint now)
    : state_(std::move(config), now), codec_(state_.config.cluster_secret) {
  check_invariant(validate_config(state_.config).has_value(), "config passes validate_config");
  state_.clock_tracker.set_clock({now - state_.config.initial_group_time});
  state_.clock_tracker.invalidate_clock();
  poll_own_voter();
}

void Coordinator::handle_progress(Progress progress) {
  if (progress.journal != state_.voter.get_journal()) {
    state_.voter.set_journal(progress.journal);
    state_.links.at(state_.get_own_id()).request_heartbeat();
  }
  state_.journal_clock = progress.group_clock;
  state_.linked_voters = progress.linked_voters;
  if (progress.assignment_version == assignment_.version) state_.progress = std::move(progress);
}

void Coordinator::handle_epoch_hint(Epoch epoch, TimePoint now) {
  state_.advance_time(now);
  state_.network_epoch = std::max(state_.network_epoch, epoch);
  raise_hinted_epoch(epoch);
}

void Coordinator::raise_hinted_epoch(Epoch epoch) {
  state_.hinted_epoch = std::max(state_.hinted_epoch, epoch);
  if (active_role_ && epoch > state_.view->epoch) step_down("higher_epoch");
}

Result<> Coordinator::set_voters(std::vector<VoterAddress> voters) {
  Config config = state_.config;
  config.voters = std::move(voters);
  return validate_config(config).map([&] {
    state_.config.voters = config.voters;
    state_.update_links();
  });
}

Result<> Coordinator::start_switchover(std::optional<RelayId> successor, TimePoint now) {
  state_.advance_time(now);
  if (!active_role_) return make_error("relay {} is not active", to_underlying(state_.config.self.relay));
  return active_role_->start_lossless_switchover(successor);
}

Result<> Coordinator::recover_group(TimePoint now) {
  state_.advance_time(now);
  const bool is_waiting = election_.is_waiting_for_voters() || is_waiting_for_journals();
  if (is_waiting && state_.now < refusal_time_ + kAbsenceTimeout) {
    return make_error("another relay is still running, but {}", refusal_reason_);
  }
  return election_.start_recovery(is_waiting).map([&] {
    if (is_waiting_for_journals()) active_role_->get_log_recovery().force_start();
  });
}

void Coordinator::leave_group(ExitCondition condition) {
  state_.is_leaving = true;
  state_.exit_condition = condition;
  state_.request_heartbeats();
}

bool Coordinator::can_exit() const {
  const bool has_remaining_peer = std::ranges::any_of(state_.links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    return !is_witness(id) && id != state_.get_own_id() && link.is_known() && !link.get_relay_state().is_leaving &&
           link.get_silence(state_.get_running_time()) < kAbsenceTimeout;
  });
  return (state_.may_exit_without_successor() && !has_remaining_peer) ||
         (state_.is_leaving && !state_.is_in_view() && !forwarding_);
}

void Coordinator::learn_view(const View& view) {
  if (state_.view && std::pair(view.epoch, view.sequence) <= std::pair(state_.view->epoch, state_.view->sequence)) {
    return;
  }
  const std::optional<View> previous = std::exchange(state_.view, view);
  state_.proposal.reset();
  std::vector<int> standbys(view.standbys.size());
  std::ranges::transform(view.standbys, standbys.begin(), [](Member standby) { return to_underlying(standby.relay); });
  std::vector<VoterMember> journal_voters;
  journal_voters.reserve(view.journals.size());
  for (const auto& [id, journal] : view.journals) journal_voters.push_back({id});
  state_.add_notice(Notice::Severity::info,
                    "event=view epoch={} sequence={} cause={} active={} standbys={} journals={}",
                    to_underlying(view.epoch), view.sequence, to_string(view.cause), to_underlying(view.active.relay),
                    fmt::join(standbys, ","), format_voter_names(journal_voters));
  if (!previous || previous->voters != view.voters) {
    state_.add_notice(Notice::Severity::info, "event=voter_set voters={} next_voters={}",
                      format_voter_names(view.voters.current), format_voter_names(view.voters.next));
  }
  // Two histories can use one epoch number after all durable state was lost, so the active is compared too.
  if (!previous || previous->epoch != view.epoch || previous->active != view.active) begin_epoch(previous);
  if (active_role_) state_.counters.eviction_count += active_role_->handle_view_change();
  state_.request_heartbeats();
}

void Coordinator::begin_epoch(const std::optional<View>& previous_view) {
  const View& view = *state_.view;
  end_active_role();
  if (previous_view) redirect_stale_neighbors(previous_view->active);
  if (previous_view) record_new_epoch(state_, previous_view->active);
  if (view.active != state_.config.self || proposer_.get_proposed_view().value_or(view) != view) {
    proposer_.abandon_ballot();
  }
  if (view.active != state_.config.self) {
    // Only a listed standby knows that no active has brought a clock of its own in between.
    if (!state_.is_in_view()) state_.clock_tracker.invalidate_clock();
    return;
  }
  if (state_.hinted_epoch > view.epoch) return proposer_.abandon_ballot();
  last_lease_time_ = state_.get_running_time();
  active_role_.emplace(state_, election_.get_last_heartbeat_time().value_or(state_.now));
}

void Coordinator::redirect_stale_neighbors(Member previous_active) {
  const View& view = *state_.view;
  const Member self = state_.config.self;
  if (forwarding_ && forwarding_->successor != view.active) forwarding_.reset();
  if (const VoterLink* link = state_.find_link(view.active);
      link != nullptr && previous_active == self && view.active != self && !forwarding_) {
    forwarding_ = Forwarding{view.active, link->get_relay_state().media_mac, state_.now};
  }
}

void Coordinator::end_active_role() {
  if (active_role_ && active_role_->get_successor() && assignment_.switchover_phase == SwitchoverPhase::draining) {
    forwarding_ = Forwarding{*active_role_->get_successor(), assignment_.successor_mac, state_.now + kAbsenceTimeout};
  }
  active_role_.reset();
}

void Coordinator::step_down(std::string_view reason) {
  state_.add_notice(Notice::Severity::warning, "event=active_role_lost epoch={} cause={}",
                    to_underlying(state_.view->epoch), reason);
  end_active_role();
  state_.proposal.reset();
  proposer_.abandon_ballot();
}

void Coordinator::update_measurements() {
  state_.lease_duration = state_.lease_estimator.get_lease_duration(state_.get_running_time());
  std::size_t reachable_count = 0;
  std::size_t lossy_count = 0;
  for (const auto& [id, link] : state_.links) {
    if (id == state_.get_own_id() || !state_.is_reachable(&link)) continue;
    state_.lease_duration = std::max(state_.lease_duration, link.get_relay_state().lease_duration);
    ++reachable_count;
    lossy_count += link.get_control_loss() > kMaxHealthyLoss ? 1 : 0;
  }
  state_.silence_timeout = std::min(state_.lease_duration, state_.config.timers.lease_duration + kMaxLeaseExtension);
  // One lossy path does not show which of its ends is at fault.
  state_.has_lossy_control = lossy_count > 1 && lossy_count == reachable_count;
  state_.delivery = compute_delivery(state_.health, state_.media, state_.has_lossy_control);
  state_.offer = can_serve(state_) ? std::optional(state_.delivery) : std::nullopt;
  state_.link_detector.record_link(state_.media.paths[kLinkPath], state_.now, state_.get_running_time());
  if (suspects_media_fault(state_)) state_.media_suspicion_deadline = state_.now + kMediaSuspicionDuration;
}

void Coordinator::make_decisions() {
  proposer_.check_progress();
  if (proposer_.is_view_chosen()) learn_view(View(*proposer_.get_proposed_view()));
  if (active_role_) {
    const bool has_lease = state_.now < get_lease_deadline();
    if (has_lease) last_lease_time_ = state_.get_running_time();
    active_role_->make_decisions(has_lease);
    if (!election_.poll_as_active()) {
      step_down("newer_view");
    } else if (active_role_->get_log_recovery().has_lost_journal()) {
      step_down("journal_lost");
    } else if (active_role_->check_yield()) {
      step_down("cannot_commit");
      election_.abstain();
    } else if (state_.check_timeout(last_lease_time_, kAbsenceTimeout)) {
      step_down("no_lease");
    }
  }
  if (!active_role_) election_.poll_as_candidate();
}

Effects Coordinator::poll_effects(TimePoint now) {
  state_.advance_time(now);
  state_.next_deadline = state_.now + state_.config.timers.heartbeat_interval;
  update_measurements();
  if (std::ranges::any_of(state_.links, [](const auto& entry) { return !entry.second.is_configured; })) {
    state_.update_links();
  }
  poll_own_voter();
  make_decisions();
  while (poll_own_voter()) make_decisions();
  if (forwarding_ && ((state_.is_leaving && state_.now >= forwarding_->deadline) || get_offered_switchover_id() != 0)) {
    forwarding_.reset();
  }
  std::optional<Assignment> assignment = update_assignment();
  send_requests();
  if (const std::optional<View>& accepted = state_.voter.get_vote().view) {
    state_.voter.set_addresses(state_.list_addresses([&](VoterId id) { return accepted->voters.contains(id); }));
  }
  return {.vote = state_.voter.start_write(state_.now),
          .lease_deadline = get_lease_deadline(),
          .renewal_order = may_hold_lease() ? proposer_.make_renewal_order() : std::nullopt,
          .datagrams = std::exchange(datagrams_, {}),
          .assignment = std::move(assignment),
          .notices = std::exchange(state_.notices, {}),
          .recovery_result = election_.take_recovery_result(),
          .next_deadline = state_.next_deadline};
}

std::uint64_t Coordinator::get_offered_switchover_id() const {
  const VoterLink* active = state_.view ? state_.find_link(state_.view->active) : nullptr;
  if (active == nullptr || active->get_silence(state_.get_running_time()) >= kAbsenceTimeout) return 0;
  const RelayState& relay = active->get_relay_state();
  return relay.view && relay.view->epoch == state_.view->epoch ? relay.switchover_id : 0;
}

Assignment Coordinator::make_assignment() const {
  Assignment assignment{.version = assignment_.version, .clock = state_.clock_tracker.get_clock()};
  assignment.voters = list_voters();
  if (const std::optional<View>& view = state_.view) {
    assignment.epoch = view->epoch;
    assignment.cause = view->cause;
    assignment.feature_level = view->feature_level;
    if (active_role_ || view->active != state_.config.self) assignment.active = view->active;
    if (view->has_standby(state_.config.self)) {
      assignment.role = Role::standby;
      const VoterLink* active = state_.find_link(view->active);
      assignment.verifies_media = state_.now < state_.media_suspicion_deadline ||
                                  (active != nullptr && active->get_relay_state().suspects_media_fault &&
                                   active->get_silence(state_.get_running_time()) < kAbsenceTimeout);
      if (get_offered_switchover_id() != 0) assignment.switchover_phase = SwitchoverPhase::receiving;
    }
  }
  if (active_role_) active_role_->fill_assignment(assignment);
  if (forwarding_) {
    assignment.switchover_phase = SwitchoverPhase::forwarding;
    assignment.successor = forwarding_->successor.relay;
    assignment.successor_mac = forwarding_->successor_mac;
  }
  return assignment;
}

std::optional<Assignment> Coordinator::update_assignment() {
  Assignment assignment = make_assignment();
  if (assignment == assignment_) return std::nullopt;
  ++assignment.version;
  assignment_ = assignment;
  state_.progress = {};
  if (assignment.role == Role::active) state_.last_active_epoch = assignment.epoch;
  return assignment;
}

// Accepting a successor moves the grants to it, so the lease ends before that proposal is sent, and for good.
bool Coordinator::may_hold_lease() const {
  return active_role_ && (!state_.proposal || state_.proposal->active == state_.config.self);
}

TimePoint Coordinator::get_lease_deadline() const {
  if (!may_hold_lease()) return TimePoint::min();
  check_invariant(state_.view->active == state_.config.self && state_.view->epoch >= state_.hinted_epoch,
                  "a relay that holds a lease is the active of the highest epoch that it knows");
  return proposer_.get_lease_deadline();
}

Status Coordinator::get_status() const {
  Status status{.role = assignment_.role,
                .view = state_.view,
                .health = state_.health,
                .delivery = state_.delivery,
                .has_lease = state_.now < get_lease_deadline(),
                .lease_duration = state_.lease_duration,
                .disk_error = state_.voter.describe_disk_error(state_.now),
                .is_waiting_for_voters = election_.is_waiting_for_voters() || is_waiting_for_journals(),
                .is_switchover_in_progress = active_role_ && active_role_->get_successor(),
                .quorum = make_quorum_status(state_),
                .counters = state_.counters};
  for (const auto& [id, link] : state_.links) {
    if (is_witness(id) || id == state_.get_own_id() || !(link.is_configured || state_.is_running(link))) continue;
    const RelayState& relay = link.get_relay_state();
    status.peers.push_back({.member = link.get_member(),
                            .is_reachable = state_.is_reachable(&link),
                            .health = relay.health,
                            .round_trip = link.get_round_trip(),
                            .delivery = relay.delivery});
  }
  return status;
}

}  // namespace pomona::failover
