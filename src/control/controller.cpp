#include "control/controller.hpp"

#include <algorithm>
#include <utility>

#include "common/prefetch.hpp"
#include "control/prefetch.hpp"

namespace pomona::control {
namespace {

using failover::Role;
using failover::SwitchoverPhase;

constexpr Duration kStandbyProbeInterval = 50ms;
// Of an active without calls. Engine timeouts count rounds, so they lengthen in proportion.
constexpr Duration kIdleProbeInterval = 10ms;
// Time for the last frames of an active that hands over to pass the guard before the successor announces its epoch.
constexpr Duration kSwitchoverFlightTime = 3ms;
// Standbys learn of a commit from the next entry, or from a message of its own if no entry follows within this time.
constexpr Duration kCommitNoticeDelay = 2ms;
// Requests that are waiting, uncommitted or draining. More are refused, ordinary setups first.
constexpr std::size_t kMaxPendingRequestCount = 65536;
constexpr std::size_t kMaxPendingRequestCountForSetup = 32768;
// Bounds the size of a log entry.
constexpr std::size_t kMaxRequestsPerEntry = 128;
constexpr std::size_t kMaxCommandsPerEntry = 4096;
// Bounds the time that waiting requests take from one round.
constexpr std::size_t kMaxRetriesPerRound = 512;

// Returns whether applying or encoding `transaction` takes longer than a round trip to the standbys.
bool is_large(const Transaction& transaction) { return transaction.dataplane_commands.size() >= 1024; }

}  // namespace

Controller::Controller(Config config, Effects& effects) : config_(std::move(config)), effects_(effects) {}

void Controller::handle_assignment(const failover::Assignment& assignment, TimePoint now) {
  replica_.apply_committed_entries();
  append_transaction(now);
  const failover::Assignment previous = std::exchange(assignment_, assignment);
  const bool changes_role = assignment.role != previous.role || assignment.epoch != previous.epoch;
  if (changes_role && previous.role == Role::active) step_down();
  if (assignment.clock != previous.clock) effects_.send_to_dataplane(dataplane::SetGroupClock{assignment.clock});
  replica_.handle_assignment(assignment, now);
  append_transaction(now);

  if (changes_role && assignment.role == Role::active) {
    tokens_.emplace(config_.secret, config_.replication.group, assignment.epoch);
    responses_.hold_responses();
  }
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
  state_.advance_time(assignment_.clock.to_group_time(now));
  retry_waiting_requests(now);
}

void Controller::handle_request(RequestId id, Request request, TimePoint now) {
  const std::size_t pending_count =
      waiting_requests_.size() + uncommitted_response_count_ + responses_.get_held_count();
  const std::size_t max_count = is_ordinary_setup(request) ? kMaxPendingRequestCountForSetup : kMaxPendingRequestCount;
  if (pending_count >= max_count || (executor_ && replica_.is_backlogged())) {
    counters_.refused_call_count += std::holds_alternative<CreateCall>(request) ? 1 : 0;
    return effects_.send_response(id, {.outcome = Outcome::overloaded, .message = "too many requests are pending"});
  }
  state_.advance_time(assignment_.clock.to_group_time(now));
  WaitingRequest waiting{id, std::move(request), now + config_.admission_timeout};
  if (!try_request(waiting, now)) waiting_requests_.push_back(std::move(waiting));
}

void Controller::handle_requests(std::span<std::pair<RequestId, Request>> requests, TimePoint now) {
  prefetch_requests(state_.get_table(), responses_, requests);
  for (auto& [id, request] : requests) handle_request(id, std::move(request), now);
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
  if (!executor_) return;

  state_.advance_time(assignment_.clock.to_group_time(now));
  if (const auto* proposal = std::get_if<dataplane::MappingProposal>(&event);
      proposal != nullptr && !executor_->repin_anchors.offer_proposal(*proposal)) {
    executor_->deferred_proposals.push_back(*proposal);
    if (proposal->is_urgent) commit_deferred_mappings(now);
  }
  // An SBC sends nothing before it has the response, so a delayed one restarts the idle timers.
  if (const auto* report = std::get_if<dataplane::LegIdle>(&event);
      report != nullptr && now >= responses_.get_last_delay_time(now) + config_.idle_timeout) {
    executor_->calls.handle_idle_leg(*report, now);
  }
  if (const auto* reply = std::get_if<dataplane::ProbeReply>(&event); reply != nullptr && dataplane_role_.is_active &&
                                                                      reply->sequence_number >= first_active_probe_ &&
                                                                      reply->epoch == assignment_.epoch) {
    if (reply->has_crossed_guard) responses_.resume_responses(now);
    executor_->engines.handle_probe_reply(*reply, now);
  }
  if (state_.get_command_count() >= kMaxCommandsPerEntry) append_transaction(now);
}

Result<> Controller::handle_peer_message(std::string_view message, TimePoint now) {
  return replica_.handle_message(message, now);
}

Result<> Controller::handle_engine_message(ConnectionId connection, std::string_view message, TimePoint now) {
  state_.advance_time(assignment_.clock.to_group_time(now));
  return engine_links_.handle_message(connection, message);
}

TimePoint Controller::poll(TimePoint now) {
  if (replica_.has_unapplied_entries()) {
    send_peer_messages(now);
    effects_.flush_peer_messages();
    replica_.apply_committed_entries();
  }
  state_.advance_time(assignment_.clock.to_group_time(now));
  update_dataplane_role(now);
  if (now >= next_round_time_ || !state_.get_transaction().responses.empty()) commit_deferred_mappings(now);
  if (now >= next_round_time_) run_round(now);
  if (now >= switchover_confirmation_time_) {
    switchover_confirmation_time_ = TimePoint::max();
    replica_.confirm_switchover();
  }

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
  send_peer_messages(now);
  responses_.send_drained_responses(now);
  engine_outbox_.send_due_messages(now);

  if (failover::Progress progress = replica_.get_progress(now); progress != progress_) {
    progress_ = progress;
    effects_.report_progress(std::move(progress));
  }
  if (replica_.has_sendable_chunk()) return now;
  return std::min({next_round_time_, switchover_confirmation_time_, std::max(now, get_repin_batch_time())});
}

bool Controller::has_committed_transaction() const {
  return !uncommitted_transactions_.empty() &&
         uncommitted_transactions_.front().log_index <= replica_.get_commit_index();
}

Status Controller::get_status() const {
  const rules::RuleTable& table = state_.get_table();
  Status status{.is_serving = dataplane_role_.is_active,
                .call_count = table.get_call_count(),
                .unpinned_call_count = table.get_unpinned_calls().rules.size(),
                .free_slot_count = table.get_slots().get_free_count(),
                .admissible_cost =
                    get_admissible_cost(table, placement::CapacityPlan(table.get_engines()), config_.reserve_policy),
                .counters = counters_};
  for (const rules::Engine& engine : table.get_engines()) {
    if (!engine.is_present()) continue;
    status.engines.push_back({.name = engine.record.name(),
                              .failure_domain = engine.record.failure_domain(),
                              .media_address = Ipv4Address{engine.record.media_address()},
                              .is_up = engine.record.is_up(),
                              .is_connected = engine_links_.is_connected(engine),
                              .is_draining = engine.is_emptying(),
                              .capacity = engine.record.capacity(),
                              .quota = engine.record.quota(),
                              .load = static_cast<std::uint32_t>(engine.calls.load),
                              .call_count = static_cast<std::uint32_t>(engine.calls.rules.size())});
  }
  return status;
}

void Controller::step_down() {
  executor_.reset();
  engine_links_.deactivate_links();
  // The table holds the uncommitted entries, so the data plane must get them too, but only once it is silent.
  if (std::exchange(dataplane_role_.is_active, false)) effects_.send_to_dataplane(dataplane_role_);
  const Response redirect = make_redirect();
  responses_.replace_held_responses(redirect);
  for (Transaction& transaction : std::exchange(uncommitted_transactions_, {})) {
    for (const PendingResponse& pending : transaction.responses) effects_.send_response(pending.request, redirect);
    follow_transaction(std::move(transaction));
  }
  uncommitted_response_count_ = 0;
  repin_window_ = {};
  if (assignment_.role != Role::active) {
    report_event({.type = Event::Type::step_down, .cause = std::string(to_string(assignment_.cause))});
  }
}

void Controller::update_executor() {
  const bool may_execute =
      assignment_.role == Role::active && assignment_.switchover_phase != SwitchoverPhase::draining;
  if (may_execute && !executor_) {
    executor_ = std::make_unique<Executor>(CallService(config_, state_, responses_, engine_links_, *tokens_, counters_),
                                           EngineSupervisor(config_, state_, engine_links_, *tokens_));
    engine_links_.activate_links(assignment_.epoch);
  } else if (!may_execute && executor_) {
    executor_.reset();
    engine_links_.deactivate_links();
  }
}

void Controller::update_dataplane_role(TimePoint now) {
  dataplane::SetRole role{.is_active = executor_ && replica_.is_established(), .epoch = assignment_.epoch};
  if (assignment_.switchover_phase == SwitchoverPhase::draining ||
      assignment_.switchover_phase == SwitchoverPhase::passing_on) {
    role.successor = assignment_.successor_mac;
  }
  // An unhealthy active does not wait for switchover_retry_delay, so it may have overtaken frames that it passed on.
  role.follows_switchover = assignment_.cause == failover::EpochCause::switchover;
  role.previous_active_mac = assignment_.previous_active_mac;
  if (role == dataplane_role_) return;
  dataplane_role_ = role;
  effects_.send_to_dataplane(role);
  if (!role.is_active) return;

  first_active_probe_ = last_probe_ + 1;
  next_round_time_ = now;
  if (std::exchange(last_served_epoch_, role.epoch) != role.epoch) {
    report_event({.type = Event::Type::takeover,
                  .cause = std::string(to_string(assignment_.cause)),
                  .call_count = state_.get_table().get_call_count(),
                  .duration = now - assignment_.previous_active_heard_at});
  }
}

Duration Controller::get_probe_interval() const {
  const auto engine_count = std::ranges::count_if(state_.get_table().get_engines(), &rules::Engine::is_present);
  return config_.engine_health.compute_probe_interval(engine_count);
}

Duration Controller::get_round_interval() const {
  if (assignment_.role != Role::active) return kStandbyProbeInterval;
  const bool is_idle = state_.get_table().get_call_count() == 0 && waiting_requests_.empty();
  return std::max(get_probe_interval(), is_idle ? kIdleProbeInterval : Duration{});
}

void Controller::run_round(TimePoint now) {
  // Wake-up latency does not accumulate over the rounds of a timeout, but the rounds that a stall skipped are lost.
  const Duration interval = get_round_interval();
  next_round_time_ = std::max(next_round_time_, now - interval / 4) + interval;
  responses_.send_due_barrier();
  effects_.send_to_dataplane(dataplane::SendProbes{++last_probe_});
  if (dataplane_role_.is_active) {
    // Otherwise a call that is moved in the entry that creates it never reaches the engine that its response names.
    engine_links_.encode_session_changes();
    const Duration probe_interval = get_probe_interval();
    if (!replica_.is_backlogged()) executor_->engines.finish_round(probe_interval, now);

    const rules::RuleTable& table = state_.get_table();
    const placement::CapacityPlan plan(table.get_engines());
    // Without an engine nothing can confirm the fence, and the previous active has nothing to forward.
    if (std::ranges::none_of(table.get_engines(), [](const auto& engine) { return engine.record.is_up(); })) {
      responses_.resume_responses(now);
    }
    proto::Demand demand;
    std::uint64_t load = table.get_unpinned_calls().load + waiting_requests_.size();
    for (const rules::Engine& engine : table.get_engines()) load += engine.calls.load;
    demand.set_load(load);
    demand.set_reserve(placement::compute_reserve(table.get_engines(), config_.reserve_policy));
    demand.set_quota(plan.get_total_quota());
    demand.set_engine_count(plan.get_engine_count());
    if (get_repin_batch_time() != TimePoint::max()) engine_links_.defer_activation();
    engine_links_.finish_round(demand, probe_interval, !waiting_requests_.empty());
  }
  retry_waiting_requests(now);
}

TimePoint Controller::get_repin_batch_time() const {
  const bool has_work = executor_ && (executor_->engines.has_planned_moves() || !executor_->repin_anchors.is_empty());
  return has_work && !replica_.is_backlogged() ? repin_window_.get_next_batch_time() : TimePoint::max();
}

void Controller::append_repin_batch(TimePoint now) {
  if (executor_->engines.has_planned_moves()) {
    for (const rules::Engine& engine : state_.get_table().get_engines()) {
      if (!executor_->engines.has_silent_calls(engine)) continue;
      effects_.send_to_dataplane(dataplane::ExpectRepin{engine.get_index()});
    }
  }
  // Pins go first: a call has no audio without one, while an anchor is needed only by the second packet.
  std::size_t size = executor_->engines.execute_planned_moves(RepinWindow::kBatchSize);
  if (size == 0) size = executor_->repin_anchors.take_proposals(RepinWindow::kBatchSize, executor_->deferred_proposals);
  commit_deferred_mappings(now);
  // Every move and anchor may have become obsolete.
  if (state_.get_command_count() > 0) {
    repin_window_.record_batch(size, now);
    state_.get_transaction().repin_batch_size = size;
  }
  append_transaction(now);
}

void Controller::commit_mapping(const dataplane::MappingProposal& proposal) {
  const rules::Rule* rule = state_.get_table().find_rule(proposal.slot);
  if (proposal.epoch != assignment_.epoch || rule == nullptr || rule->pin.token != proposal.pin_token ||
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
  };
  process_with_prefetch(std::span(executor_->deferred_proposals), prefetch_rule, [&](const auto& proposal) {
    commit_mapping(proposal);
    if (state_.get_command_count() >= kMaxCommandsPerEntry) append_transaction(now);
  });
  executor_->deferred_proposals.clear();
}

bool Controller::try_request(const WaitingRequest& request, TimePoint now) {
  const bool may_wait = now < request.deadline;
  if (!executor_) {
    // During a switchover, a redirect would name the relay that is about to stop being the active.
    if (may_wait && (assignment_.switchover_phase == SwitchoverPhase::draining ||
                     assignment_.switchover_phase == SwitchoverPhase::receiving)) {
      return false;
    }
    effects_.send_response(request.id, make_redirect());
    return true;
  }

  executor_->calls.set_has_standby(replica_.has_standby());
  PendingResponse pending = executor_->calls.execute_request(request.request);
  const Outcome outcome = pending.response.outcome;
  if (may_wait &&
      (outcome == Outcome::no_standby ||
       (outcome == Outcome::no_capacity && (executor_->engines.request_capacity(now) || may_gain_quota())))) {
    return false;
  }
  if (is_refusal(outcome)) {
    ++counters_.refused_call_count;
    executor_->calls.record_refusal(request.request);
  }
  pending.request = request.id;
  executor_->engines.add_engine_errors(pending.response.calls, now);
  if (const auto* read = std::get_if<GetCall>(&request.request); read != nullptr && read->is_speculative) {
    responses_.send_response(std::move(pending));
    return true;
  }
  // Reads and refusals wait for a commit too, so a deposed active cannot answer from its stale table.
  std::vector<PendingResponse>& responses = state_.get_transaction().responses;
  responses.push_back(std::move(pending));
  ++uncommitted_response_count_;
  if (responses.size() >= kMaxRequestsPerEntry) append_transaction(now);
  return true;
}

void Controller::retry_waiting_requests(TimePoint now) {
  // The oldest has the earliest deadline, and what makes it wait applies to most of the others.
  for (std::size_t count = 0; !waiting_requests_.empty() && (count < kMaxRetriesPerRound || !executor_); ++count) {
    if (!try_request(waiting_requests_.front(), now)) return;
    waiting_requests_.pop_front();
  }
}

bool Controller::may_gain_quota() const {
  const auto is_other_group = [&](const GroupPrefix& entry) { return entry.group != config_.replication.group; };
  const auto is_shared = [](const rules::Engine& engine) {
    return engine.accepts_calls() && engine.record.quota() < engine.record.capacity();
  };
  return std::ranges::any_of(config_.group_prefixes, is_other_group) ||
         std::ranges::any_of(state_.get_table().get_engines(), is_shared);
}

Response Controller::make_redirect() const {
  Response response{.outcome = Outcome::not_active, .message = "this relay is not the active"};
  // The view can name an earlier incarnation of this relay.
  if (assignment_.active &&
      (assignment_.active->relay != config_.replication.self.relay || assignment_.role == Role::active)) {
    response.active_relay = assignment_.active->relay;
  }
  return response;
}

void Controller::append_transaction(TimePoint now) {
  Transaction& transaction = state_.get_transaction();
  if (!executor_) return follow_transaction(std::exchange(transaction, {}));
  // The sessions of a re-pin are encoded while the standbys confirm it.
  if (!is_large(transaction)) engine_links_.encode_session_changes();
  if (state_.get_command_count() == 0 && transaction.responses.empty() && transaction.events.empty() &&
      transaction.engine_messages.empty() && !is_large(transaction)) {
    return;
  }
  commit_notice_time_ = now + kCommitNoticeDelay;
  transaction.log_index = replica_.append_entry(state_.take_entry(), now);
  if (is_large(transaction)) {
    send_peer_messages(now);
    effects_.flush_peer_messages();
    engine_links_.encode_session_changes();
  }
  uncommitted_transactions_.push_back(std::exchange(transaction, {}));
}

void Controller::send_peer_messages(TimePoint now) {
  for (replication::OutgoingMessage& message : replica_.take_messages(now < commit_notice_time_)) {
    effects_.send_to_peer(message.destination, std::move(message.payload));
  }
}

void Controller::release_transaction(Transaction& transaction, TimePoint now) {
  // The data plane goes first: it must know a pin before the engine's first packet under it arrives.
  for (dataplane::Command& command : transaction.dataplane_commands) effects_.send_to_dataplane(std::move(command));
  for (PendingEngineMessage& message : transaction.engine_messages) {
    engine_outbox_.send_message(std::move(message), now);
  }
  uncommitted_response_count_ -= transaction.responses.size();
  responses_.add_transaction(transaction);
  if (transaction.repin_batch_size > 0) {
    repin_window_.record_commit(transaction.repin_batch_size, responses_.send_barrier(/*is_urgent=*/true));
  }
  for (auto& [event, start_time] : transaction.events) {
    if (start_time) event.duration = now - *start_time;
    report_event(std::move(event));
  }
}

void Controller::follow_transaction(Transaction transaction) {
  Transaction local_effects{.dataplane_commands = std::move(transaction.dataplane_commands),
                            .released_endpoints = std::move(transaction.released_endpoints)};
  release_transaction(local_effects, {});
}

void Controller::report_event(Event event) {
  event.epoch = assignment_.epoch;
  if (event.type == Event::Type::takeover) ++counters_.takeover_count;
  if (event.type == Event::Type::engine_down) ++counters_.engine_failure_count;
  if (event.type == Event::Type::repin) counters_.repinned_call_count += event.call_count;
  if (event.type == Event::Type::call_reaped) ++counters_.reaped_call_count;
  if (event.type == Event::Type::call_failed) ++counters_.failed_call_count;
  if (event.type == Event::Type::call_detached) ++counters_.detached_leg_count;
  effects_.report_event(std::move(event));
}

}  // namespace pomona::control
