#include "control/calls/call_service.hpp"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <bit>

#include "common/bytes.hpp"
#include "common/media_controls.hpp"
#include "common/media_settings.hpp"
#include "continuity/mapping.hpp"
#include "control/calls/media_controls.hpp"
#include "control/calls/playback_progress.hpp"
#include "control/endpoints/candidate_arbiter.hpp"
#include "control/endpoints/endpoint_claims.hpp"
#include "placement/codec_requirements.hpp"

namespace pomona::control {
namespace {

// Short, so that calls are spread one by one at a low setup rate.
constexpr GroupTime kAllowanceLifetime = 10ms;
// Linux retransmits the data of a closed socket for about 100 s.
constexpr std::chrono::seconds kMaxSetupDelay = 120s;

template <typename... Arguments>
Response make_failure(Outcome outcome, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {.outcome = outcome, .message = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Response make_not_found(std::string_view id) {
  return make_failure(Outcome::not_found, "call {:?} does not exist", id);
}

Response make_no_capacity(const rules::CallDescription& call) {
  return make_failure(Outcome::no_capacity, "the engines have no free capacity for cost {}", call.cost);
}

Response make_media_outage_refusal() { return make_failure(Outcome::no_capacity, "no engine processes media"); }

Response make_repeated_refusal(const rules::CallDescription& call) {
  return make_failure(Outcome::overloaded, "this request for call {:?} was refused before", call.get_id());
}

std::uint64_t get_refusal_key(Fingerprint fingerprint) { return ~to_underlying(fingerprint); }

// Records that a teardown found no call with the tombstone key `id_key`, whose setup may thus still be on its way.
// Snapshots hold the result, so the function must not change.
std::uint64_t compute_overtaken_setup_key(std::uint64_t id_key) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return std::rotl((std::rotl(id_key * kMultiplier, 32) + 5) * kMultiplier, 32);
}

// Records that the ng call `id` was deleted through HTTP, which does not know the tags of its dialogs.
std::uint64_t compute_all_dialogs_key(std::string_view id) {
  return rules::compute_tombstone_key(fmt::format("{}\ndialogs", id));
}

// Takes a tenth of the time that parsing the call does.
bool has_signaling_state(const rules::SerializedCall& call) {
  using google::protobuf::internal::WireFormatLite;
  const Bytes bytes = to_bytes(call.get_bytes());
  google::protobuf::io::CodedInputStream input(bytes.data(), static_cast<int>(bytes.size()));
  for (std::uint32_t tag = input.ReadTag(); tag != 0 && WireFormatLite::SkipField(&input, tag); tag = input.ReadTag()) {
    if (WireFormatLite::GetTagFieldNumber(tag) == proto::Call::kSignalingStateFieldNumber) return true;
  }
  return false;
}

bool has_opaque_leg(const auto& legs) {
  return std::ranges::any_of(legs, [](const rules::LegDescription& leg) { return leg.is_opaque; });
}

std::vector<Endpoint> list_endpoints(const rules::Rule& rule) {
  std::vector<Endpoint> endpoints;
  for (const rules::Leg& leg : rule.legs) endpoints.insert(endpoints.end(), {leg.remote, leg.remote_rtcp});
  return endpoints;
}

bool restarts_service(const proto::Service& previous, const proto::Service& service) {
  return previous.type() != service.type() || previous.prompt() != service.prompt();
}

// It lets the leg's first audio precede the commit of its anchor.
void set_initial_mapping(const rules::LegDescription& description, const ReplicatedTable& state, proto::LegState& leg) {
  const EncodedMapping mapping = continuity::encode_mapping(
      continuity::make_initial_mapping(Ssrc{leg.ssrc()}, description.payload_types.get_default_clock_rate(),
                                       description.ptime_ms, rules::get_epoch(state.get_table().get_revision()),
                                       std::chrono::floor<continuity::StreamTime>(state.get_time())));
  leg.set_mapping(mapping.data(), mapping.size());
}

}  // namespace

std::uint64_t get_admissible_cost(const rules::RuleTable& table, const EngineLinks& links,
                                  placement::ReservePolicy policy, std::uint32_t new_call_cost) {
  if (links.is_admission_suspended()) return 0;
  return std::max<std::int64_t>(
      placement::compute_spare_cost(table.get_engines(), policy, table.get_unpinned_calls().load, new_call_cost), 0);
}

CallService::CallService(const Config& config, ReplicatedTable& state, const ResponseQueue& responses,
                         const EngineLinks& links, TokenGenerator& tokens, ClaimService& claims,
                         PacketAdmission& packet_admission, Counters& counters)
    : config_(config),
      state_(state),
      table_(state.get_table()),
      responses_(responses),
      links_(links),
      tokens_(tokens),
      claims_(claims),
      packet_admission_(packet_admission),
      counters_(counters) {}

PendingResponse CallService::execute_request(const Request& request) {
  return std::visit([this](const auto& body) { return execute(body); }, request);
}

void CallService::record_refusal(const Request& request) {
  Fingerprint fingerprint = Fingerprint::none;
  if (const auto* setup = std::get_if<CreateCall>(&request)) fingerprint = setup->fingerprint;
  if (const auto* update = std::get_if<UpdateCall>(&request)) fingerprint = update->fingerprint;
  if (fingerprint != Fingerprint::none) state_.add_tombstone(get_refusal_key(fingerprint));
}

bool CallService::takes_reserve(const rules::Rule& rule) const {
  if (rule.is_emergency || !rule.pin.is_set() || rule.revision >= links_.get_reduction_revision()) return false;
  const rules::Engine& engine = table_.get_engine(rule.pin.engine);
  return engine.calls.load > engine.record.quota() ||
         placement::compute_spare_cost(table_.get_engines(), config_.reserve_policy, table_.get_unpinned_calls().load) <
             0;
}

void CallService::revert_change(const rules::Rule& rule, const proto::UndoRecord& undo) {
  if (undo.fingerprint() != 0) state_.add_tombstone(get_refusal_key(Fingerprint{undo.fingerprint()}));
  if (undo.previous_call().empty()) {
    ++counters_.refused_call_count;
    state_.get_sbc_limiter().revert_setup(rule);
    state_.erase_rule(rule, proto::END_CAUSE_REFUSED);
  } else {
    UpdateCall update{.call = rules::parse_call_description(undo.previous_call())};
    update.claims = list_restoring_claims(rule, update.call);
    update_rule(rule, update, select_route(update.call, &rule).value_or(Route{}), &undo);
  }
  for (const proto::UndoRecord::DetachedLeg& leg : undo.detached_legs()) reattach_leg(leg);
}

void CallService::reattach_leg(const proto::UndoRecord::DetachedLeg& detached) {
  const rules::Rule* rule = table_.find_rule(rules::CallKey{detached.call_key()});
  if (rule == nullptr || get_client_version(rule->version) != get_client_version(detached.call_version())) return;
  const rules::CallDescription call = rules::parse_call_description(rule->call.get_bytes());
  const int index = rule->get_leg_index(LegSlot{detached.slot()});
  const rules::Leg& leg = rule->legs[index];
  proto::PutRule state;
  rules::encode_rule(*rule, state);
  apply_endpoint_claim(table_, *rule, leg, leg, EndpointClaim::wait, *state.mutable_legs(index));
  state.mutable_legs(index)->set_is_unconfirmed(leg.is_unconfirmed);
  state.mutable_legs(index)->set_awaits_groups(leg.awaits_groups);
  state.set_version(rule->version + kRollbackVersionStep);
  put_rule(std::move(state), call, {rule->pin, rule->direct_token}, Fingerprint::none);
}

PendingResponse CallService::execute(const CreateCall& request) {
  const rules::CallDescription& call = request.call;
  const rules::Rule* rule = table_.find_rule(call.get_id());
  if (was_refused(request.fingerprint)) return {.response = make_repeated_refusal(call)};
  if (is_duplicate(request.fingerprint)) return describe_result(Outcome::duplicate, rule);
  if (rule != nullptr) {
    if (rule->call.get_bytes() == call.serialized.get_bytes()) return describe_result(Outcome::ok, rule);
    return {.response = make_failure(Outcome::conflict, "call {:?} exists with another description", call.get_id())};
  }
  if (request.fingerprint == Fingerprint::none && has_tombstone(rules::compute_tombstone_key(call.get_id()))) {
    return {.response = make_failure(Outcome::deleted, "call {:?} was deleted less than {} s ago", call.get_id(),
                                     config_.tombstone_lifetime.count())};
  }
  if (is_late_setup(request) ||
      (request.fingerprint == Fingerprint::none &&
       has_tombstone(compute_overtaken_setup_key(rules::compute_tombstone_key(call.get_id()))))) {
    return {.response = make_failure(Outcome::deleted, "call {:?} has ended", call.get_id())};
  }
  if (auto failure = check_controls(call, nullptr, table_, feature_level_)) return {.response = std::move(*failure)};
  if (auto failure = check_opaque_streams(call, nullptr)) return {.response = std::move(*failure)};
  if (auto failure = check_endpoints(call, nullptr)) return {.response = std::move(*failure)};
  if (durability_refusal_) return {.response = *durability_refusal_};
  const bool is_direct = can_be_direct(call, nullptr);
  if (has_media_outage_ && !is_direct) return {.response = make_media_outage_refusal()};
  if (const Result<> result = state_.get_sbc_limiter().check_setup(call, state_.get_time()); !result) {
    return {.response = {.outcome = Outcome::overloaded, .message = result.error()}};
  }
  const std::uint64_t packet_rate = table_.get_packet_rate() + rules::compute_packet_rate(call.legs, is_direct);
  if (const Result<> result = call.is_emergency ? Result<>{} : packet_admission_.check_setup(packet_rate); !result) {
    return {.response = {.outcome = Outcome::overloaded, .message = result.error()}};
  }
  const std::optional<Route> route = select_route(call, nullptr);
  if (!route) return {.response = make_no_capacity(call)};

  proto::PutRule state;
  if (auto failure = allocate_legs(call, state)) return {.response = std::move(*failure)};
  const bool may_be_copy = request.call_key != 0 && has_tombstone(request.call_key);
  if (may_be_copy && !apply_waiting_setup(table_, call, state)) {
    return {.response = make_failure(Outcome::deleted, "call {:?} has ended", call.get_id())};
  }
  EndpointClaims claims;
  claims.fill(may_be_copy ? EndpointClaim::wait : EndpointClaim::take);
  if (auto failure = claims_.acquire_endpoints(call, nullptr, to_claim_modes(claims), state)) {
    return {.response = std::move(*failure)};
  }
  state.set_version(1);
  state.set_creation_epoch(to_underlying(rules::get_epoch(table_.get_revision())));
  state.set_creation_time_us(state_.get_time().count());
  state.set_service_start_time_us(state_.get_time().count());
  ++counters_.created_call_count;
  state_.get_sbc_limiter().record_setup(call);
  PendingResponse result = put_rule(std::move(state), call, *route, request.fingerprint);
  // No engine can refuse it, but the lack of a fence still can.
  if (is_direct && !responses_.is_holding()) result.undo.reset();
  if (may_be_copy) challenge_holders(*table_.find_rule(call.get_id()), claims, result);
  return result;
}

PendingResponse CallService::execute(const UpdateCall& request) {
  const rules::CallDescription& call = request.call;
  const rules::Rule* rule = table_.find_rule(call.get_id());
  if (was_refused(request.fingerprint)) return {.response = make_repeated_refusal(call)};
  if (is_duplicate(request.fingerprint)) {
    // The original may have changed an endpoint, and may still be draining.
    PendingResponse result = describe_result(Outcome::duplicate, rule);
    result.waits_for_drain |= request.waits_for_drain;
    if (request.waits_for_drain) result.drain_endpoints.reset();
    return result;
  }
  if (rule == nullptr) return {.response = make_not_found(call.get_id())};
  if (rule->version != request.expected_version) {
    return {.response = make_failure(Outcome::version_mismatch, "call {:?} has version {}, not {}", call.get_id(),
                                     get_client_version(rule->version), get_client_version(request.expected_version))};
  }
  if (call.request_order && call.request_order < rule->get_request_order()) {
    return {.response = make_failure(Outcome::conflict, "request_order: {} is lower than the call's, which is {}",
                                     *call.request_order, rule->request_order)};
  }
  if (std::ranges::any_of(request.dialog_keys, [this](std::uint64_t key) { return key != 0 && has_tombstone(key); })) {
    return {.response = make_failure(Outcome::deleted, "this dialog of call {:?} has ended", call.get_id())};
  }
  if (rule->get_engine_legs().size() != std::min(call.legs.size(), kMaxLegCount)) {
    return {.response = make_failure(Outcome::invalid, "legs: the call has {}, and that cannot change to {}",
                                     rule->legs.size(), call.legs.size())};
  }
  if (auto failure = check_controls(call, rule, table_, feature_level_)) return {.response = std::move(*failure)};
  if (auto failure = check_opaque_streams(call, rule)) return {.response = std::move(*failure)};
  if (auto failure = check_endpoints(call, rule)) return {.response = std::move(*failure)};
  if (auto failure = request.offered_call ? check_endpoints(*request.offered_call, rule) : std::nullopt) {
    return {.response = std::move(*failure)};
  }
  const std::optional<UpdateCall> swapped = prefer_held_endpoint(table_, *rule, request);
  const UpdateCall& update = swapped ? *swapped : request;
  if (has_media_outage_ && rule->is_direct() && update.call.needs_engine)
    return {.response = make_media_outage_refusal()};
  const std::optional<Route> route = select_route(update.call, rule);
  if (!route) return {.response = make_no_capacity(call)};
  PendingResponse result = update_rule(*rule, update, *route);
  if (result.response.outcome == Outcome::ok)
    challenge_holders(*table_.find_rule(call.get_id()), update.claims, result);
  return result;
}

void CallService::challenge_holders(const rules::Rule& rule, const EndpointClaims& claims, PendingResponse& result) {
  for (const LegSlot slot : list_challenged_legs(table_, rule, claims)) {
    challenge_leg(state_, slot, feature_level_);
    if (!std::exchange(result.waits_for_drain, true)) result.drain_endpoints = list_endpoints(rule);
  }
}

PendingResponse CallService::update_rule(const rules::Rule& rule, const UpdateCall& request, Route route,
                                         const proto::UndoRecord* undo) {
  const rules::CallDescription& call = request.call;
  proto::PutRule state;
  rules::encode_rule(rule, state);
  if (undo != nullptr && undo->previous_leg_count() != 0) {
    while (std::cmp_greater(state.legs_size(), undo->previous_leg_count())) state.mutable_legs()->RemoveLast();
  }
  const std::uint32_t previous_leg_count = state.legs_size();
  if (auto failure = allocate_legs(call, state)) return {.response = std::move(*failure)};
  bool releases_endpoint = false;
  std::uint32_t suspended_leg_mask = 0;
  for (int index = 0; index < state.legs_size(); ++index) {
    const rules::Leg& leg = rule.get_leg_or_unused(index);
    const rules::LegDescription& description = call.get_leg_or_unused(index);
    apply_endpoint_claim(table_, rule, leg, description, request.claims[index], *state.mutable_legs(index));
    if (leg.is_detached || leg.is_unconfirmed) suspended_leg_mask |= 1U << index;
    // Unlike a request, a revert does not show that the call still has the endpoint.
    if (undo != nullptr) {
      const bool was_suspended = (undo->suspended_leg_mask() & 1U << index) != 0;
      state.mutable_legs(index)->set_is_unconfirmed(leg.is_unconfirmed ||
                                                    (was_suspended && description.remote != leg.remote));
    }
    releases_endpoint |=
        leg.holds_endpoint() && (description.remote != leg.remote || description.remote_rtcp != leg.remote_rtcp);
  }
  // A revert cannot wait, so it leaves a leg pending if its claims have been released.
  if (auto failure = undo == nullptr ? claims_.acquire_endpoints(call, &rule, to_claim_modes(request.claims), state)
                                     : std::nullopt) {
    return {.response = std::move(*failure)};
  }
  const proto::Call previous = parse_call(rule.call);
  const proto::Call next = parse_call(call.serialized);
  if (undo != nullptr) {
    state.set_version(rule.version - 1 + kRollbackVersionStep);
    state.set_service_start_time_us(undo->previous_service_start_time_us());
  } else {
    state.set_version(rule.version + 1);
    if (restarts_service(previous.service(), next.service()))
      state.set_service_start_time_us(state_.get_time().count());
  }
  const bool changes_media =
      serialize_media_settings(previous) != serialize_media_settings(next) || adds_media(previous, next);
  // The other engine may refuse the update, so the call moves only after a trial. The end of a recording cannot wait.
  const bool is_held = undo == nullptr && changes_media && feature_level_ >= FeatureLevel::release_0_3_1 &&
                       !rule.is_direct() && rule.pin.is_set() && route.pin.is_set() && route.pin != rule.pin &&
                       table_.get_engine(rule.pin.engine).record.is_up() &&
                       (next.service().record() || !previous.service().record());
  if (is_held) route.pin = rule.pin;
  const GroupTime previous_service_start_time = rule.service_start_time;
  std::string previous_call(rule.call.get_bytes());
  std::vector<Endpoint> endpoints = list_endpoints(rule);
  PendingResponse result = put_rule(std::move(state), call, route, request.fingerprint);
  result.undo->set_previous_call(std::move(previous_call));
  result.undo->set_suspended_leg_mask(suspended_leg_mask);
  if (is_held) result.undo->set_held_pin_token(to_underlying(rule.pin.token));
  if (rule.legs.size() > previous_leg_count && feature_level_ >= FeatureLevel::release_0_3_1)
    result.undo->set_previous_leg_count(previous_leg_count);
  result.undo->set_previous_service_start_time_us(previous_service_start_time.count());
  // With the same settings, an engine that refuses its call would refuse it without the update, too.
  const bool is_refusable = rule.is_direct() ? rule.pin.is_set() : changes_media;
  if (!is_refusable) result.undo.reset();
  result.response.calls.front().description = call.serialized.get_bytes();
  if (releases_endpoint && request.waits_for_drain) {
    std::ranges::copy(list_endpoints(*table_.find_rule(call.get_id())), std::back_inserter(endpoints));
    result.waits_for_drain = true;
    result.drain_endpoints = std::move(endpoints);
  }
  return result;
}

PendingResponse CallService::execute(const DeleteCall& request) {
  const rules::Rule* rule = table_.find_rule(request.id);
  PendingResponse result;
  if (is_duplicate(request.fingerprint)) {
    result = describe_result(Outcome::duplicate, rule);
  } else {
    if (request.fingerprint != Fingerprint::none) {
      state_.add_tombstone(to_underlying(request.fingerprint));
    } else {
      add_id_tombstones(request.id, rule);
    }
    if (rule == nullptr) {
      result.response = make_not_found(request.id);
    } else {
      if (request.waits_for_drain) result.drain_endpoints = list_endpoints(*rule);
      state_.erase_rule(
          *rule, request.fingerprint == Fingerprint::none ? proto::END_CAUSE_API_DELETE : proto::END_CAUSE_NG_DELETE);
      ++counters_.deleted_call_count;
    }
  }
  for (const std::uint64_t key : request.tombstone_keys) state_.add_tombstone(key);
  // Also for an unknown call: this may be a retry while the first attempt is still draining.
  result.waits_for_drain = request.waits_for_drain;
  return result;
}

void CallService::add_id_tombstones(std::string_view id, const rules::Rule* rule) {
  const std::uint64_t id_key = rules::compute_tombstone_key(id);
  if (rule == nullptr && !has_tombstone(id_key))
    state_.add_tombstone(compute_overtaken_setup_key(id_key), kMaxSetupDelay);
  state_.add_tombstone(id_key);
  if (rule != nullptr && has_signaling_state(rule->call)) {
    state_.add_tombstone(compute_all_dialogs_key(id));
  }
}

PendingResponse CallService::execute(const GetCall& request) {
  if (std::exchange(encoder_placement_version_, table_.get_placement_version()) != table_.get_placement_version())
    missing_encoder_mask_ = placement::find_missing_encoders(table_.get_engines());
  const rules::Rule* rule = table_.find_rule(request.id);
  const bool admits_opaque_streams = config_.admits_direct_calls(feature_level_);
  if (rule == nullptr) {
    PendingResponse result{.response =
                               request.precedes_setup ? describe_new_call(request) : make_not_found(request.id)};
    result.response.admits_opaque_streams = admits_opaque_streams;
    result.response.missing_encoder_mask = missing_encoder_mask_;
    return result;
  }
  return {.response = {.calls = {describe_call(*rule)},
                       .admits_opaque_streams = admits_opaque_streams,
                       .missing_encoder_mask = missing_encoder_mask_},
          .waits_for_drain = request.waits_for_drain,
          .includes_statistics = request.includes_statistics,
          .call_key = rule->get_key(),
          // Such a read stands for the repetition of an update.
          .waits_for_acceptance = request.waits_for_drain,
          .is_repetition = request.waits_for_drain};
}

PendingResponse CallService::execute(const ListCalls& request) const {
  Response response;
  const std::uint32_t page_size = std::clamp(request.limit, 1U, kMaxPageSize);
  for (std::uint32_t slot = request.cursor; slot < table_.get_slots().first_unused_slot; ++slot) {
    const rules::Rule* rule = table_.find_rule(LegSlot{slot});
    if (rule == nullptr || rule->get_first_slot() != LegSlot{slot}) continue;
    const proto::UndoRecord* undo = table_.find_undo_record(LegSlot{slot});
    if (undo != nullptr && undo->previous_call().empty()) continue;
    if (response.calls.size() == page_size) {
      response.next_cursor = slot;
      break;
    }
    CallRecord& call = response.calls.emplace_back(describe_call(*rule));
    if (undo == nullptr) continue;
    call.description = undo->previous_call();
    --call.version;
  }
  return {.response = std::move(response)};
}

PendingResponse CallService::execute(const SetEngineDraining& request) {
  Response response = make_failure(Outcome::not_found, "engine {:?} does not exist", request.name);
  for (const rules::Engine& engine : table_.get_engines()) {
    if (!engine.is_present() || engine.record.name() != request.name) continue;
    state_.execute_command([&](proto::Command& command) {
      *command.mutable_put_engine() = engine.record;
      command.mutable_put_engine()->set_is_draining(request.is_draining);
    });
    response = {};
  }
  return {.response = std::move(response)};
}

PendingResponse CallService::execute(const DeclareGroupGone& request) {
  return {.response = claims_.declare_group_gone(request.group)};
}

void CallService::store_playback_report(proto::PlaybackReport report) {
  if (report.first_leg_slot() >= config_.virtual_endpoints.get_slot_count()) return;
  const rules::Rule* rule = table_.find_rule(LegSlot{report.first_leg_slot()});
  if (rule == nullptr || !rule->pin.is_set() || rule->pin.token != PinToken{report.pin_token()}) return;
  // A tentative change needs its engine's verdict, so the call must not become direct yet. The engine repeats its
  // report.
  if (table_.find_undo_record(rule->get_first_slot()) != nullptr) report.clear_finished_ids();
  store_playback_progress(*rule, report);
}

void CallService::expire_playbacks() {
  constexpr std::size_t kMaxCallCount = 32;
  const std::vector<rules::Rule*>& rules = table_.get_unpinned_calls().rules;
  for (std::size_t count = 0; count < std::min(kMaxCallCount, rules.size()); ++count) {
    const rules::Rule& rule = *rules[expiry_index_++ % rules.size()];
    if (table_.find_undo_record(rule.get_first_slot()) != nullptr) continue;
    const auto report = list_finished_media(parse_call(rule.call), state_.get_time() - rule.creation_time);
    if (!report.finished_ids().empty()) store_playback_progress(rule, report);
  }
}

void CallService::store_playback_progress(const rules::Rule& rule, const proto::PlaybackReport& report) {
  proto::Call call = parse_call(rule.call);
  if (!apply_playback_report(report, state_.get_time() - rule.creation_time, call)) return;
  proto::PutRule state;
  rules::encode_rule(rule, state);
  state.set_version(rule.version + kRollbackVersionStep);
  const rules::CallDescription description = call;
  const Route route =
      can_be_direct(description, &rule) ? *select_route(description, &rule) : Route{rule.pin, rule.direct_token};
  put_rule(std::move(state), description, route, Fingerprint::none);
}

void CallService::confirm_leg(const dataplane::SourceConfirmed& report) {
  const rules::Rule* rule = table_.find_rule(report.slot);
  if (rule == nullptr) return;
  const rules::Leg& leg = rule->get_leg(report.slot);
  if (leg.ssrc != report.ssrc || !leg.is_unconfirmed || leg.challenge_number != report.challenge_number) return;
  state_.execute_command([&](proto::Command& command) { command.set_confirm_leg(to_underlying(report.slot)); });
}

void CallService::handle_idle_leg(const dataplane::LegIdle& report, TimePoint now) {
  const rules::Rule* rule = table_.find_rule(report.slot);
  if (rule == nullptr || rule->get_leg(report.slot).ssrc != report.ssrc) return;
  if (now - idle_legs_start_time_ > 2 * dataplane::kIdleReportInterval) {
    idle_legs_.clear();
    idle_legs_start_time_ = now;
  }
  idle_legs_[{report.slot, report.ssrc}] = report;
  // An earlier report says nothing about the time after its check_time: that leg may have resumed.
  const auto is_idle_simultaneously = [&](const rules::Leg& leg) {
    const auto entry = idle_legs_.find({leg.slot, leg.ssrc});
    return entry != idle_legs_.end() && entry->second.check_time >= report.expiry_time &&
           entry->second.expiry_time <= report.check_time;
  };
  if (!std::ranges::all_of(rule->legs, is_idle_simultaneously)) return;
  const auto has_received = [&](const rules::Leg& leg) { return idle_legs_.at({leg.slot, leg.ssrc}).has_received; };
  if (rule->liveness == proto::LIVENESS_MAY_BE_RINGING && std::ranges::none_of(rule->legs, has_received) &&
      report.check_time < report.expiry_time - config_.idle_timeout + config_.get_answer_timeout()) {
    return;
  }
  const auto is_unreachable = [&](const rules::Leg& leg) {
    return idle_legs_.at({leg.slot, leg.ssrc}).is_sbc_unreachable;
  };
  if (std::ranges::any_of(rule->legs, is_unreachable)) return mute_idle_call(*rule);
  state_.get_transaction().events.push_back({{.type = Event::Type::call_reaped,
                                              .subject = std::string(rule->get_id()),
                                              .cause = "idle_timeout",
                                              .call_count = 1}});
  state_.add_tombstone(rules::compute_tombstone_key(rule->get_id()));
  state_.erase_rule(*rule, proto::END_CAUSE_IDLE_TIMEOUT);
}

void CallService::mute_idle_call(const rules::Rule& rule) {
  std::vector<LegSlot> slots;
  for (const rules::Leg& leg : rule.legs) {
    if (leg.direction == proto::SENDRECV && leg.holds_endpoint() && !leg.is_unconfirmed) slots.push_back(leg.slot);
  }
  for (const LegSlot slot : slots) {
    state_.execute_command([&](proto::Command& command) { command.set_mark_unconfirmed(to_underlying(slot)); });
  }
}

std::optional<Response> CallService::check_endpoints(const rules::CallDescription& call,
                                                     const rules::Rule* rule) const {
  const bool is_ordered = find_new_request_order(call, rule).has_value();
  for (int index = 0; index < std::ssize(call.legs); ++index) {
    const rules::LegDescription& leg = call.legs[index];
    const Endpoint remote = leg.remote;
    if (!remote.is_specified()) continue;
    const rules::Leg* current = rule != nullptr ? &rule->get_leg_or_unused(index) : nullptr;
    for (const Endpoint endpoint : {remote, leg.remote_rtcp}) {
      if (config_.virtual_endpoints.contains(endpoint.address)) {
        return make_failure(Outcome::invalid, "legs[{}].remote: {} is a virtual endpoint", index, to_string(endpoint));
      }
      if (may_serve_address(config_, table_, endpoint.address)) continue;
      const std::optional<GroupId> owner = find_owner_group(config_.group_prefixes, endpoint.address);
      // A call in progress stays here when its SBC is assigned to another group.
      const auto has_same_owner = [&](const rules::Leg& other) {
        return other.remote.is_specified() &&
               (owner ? find_owner_group(config_.group_prefixes, other.remote.address) == owner
                      : other.remote.address == endpoint.address);
      };
      if (rule != nullptr && (endpoint == current->remote_rtcp || std::ranges::any_of(rule->legs, has_same_owner))) {
        continue;
      }
      Response response =
          make_failure(Outcome::wrong_group, "legs[{}].remote: {} belongs to {}", index, to_string(endpoint),
                       owner ? fmt::format("group {}", to_underlying(*owner)) : "no group");
      response.owner_group = owner;
      return response;
    }
    if (index > 0 && remote == call.legs[0].remote && !(leg.shares_endpoint && call.legs[0].shares_endpoint)) {
      return make_failure(Outcome::invalid, "legs[{}].remote: {} is also the first leg's", index, to_string(remote));
    }
    if (!is_ordered) continue;
    for (const Endpoint endpoint : {remote, leg.remote_rtcp}) {
      if (rule != nullptr && (endpoint == current->remote || endpoint == current->remote_rtcp)) continue;
      if (const rules::Rule* holder = find_newer_holder(call, leg, endpoint)) {
        return make_failure(Outcome::conflict, "legs[{}].remote: {} belongs to the newer call {:?}", index,
                            to_string(endpoint), holder->get_id());
      }
    }
  }
  return std::nullopt;
}

std::optional<Response> CallService::check_opaque_streams(const rules::CallDescription& call,
                                                          const rules::Rule* rule) const {
  if (!has_opaque_leg(call.legs) || config_.admits_direct_calls(feature_level_) ||
      (rule != nullptr && has_opaque_leg(rule->legs))) {
    return std::nullopt;
  }
  return make_failure(Outcome::invalid, "legs: {}", kOpaqueStreamRequirement);
}

std::optional<Response> CallService::allocate_legs(const rules::CallDescription& call, proto::PutRule& state) {
  const std::ptrdiff_t count = std::ssize(call.legs) - state.legs_size();
  if (count > 0 && !orphan_streams_.skip_used_slots(call, count)) {
    return make_failure(Outcome::no_ports, "every virtual port is in use or in quarantine");
  }
  for (int position = 0; position < count; ++position) {
    const auto is_available = [&](LegSlot slot) {
      return std::ranges::count(state.legs(), to_underlying(slot), &proto::LegState::slot) == 0 &&
             !orphan_streams_.would_accept_stream(call, slot);
    };
    std::optional<LegSlot> slot;
    // In one steering bucket, the two legs of a pair have one worker, which forwards a direct call in one pass. Release
    // 0.3.0 would move the bypassed slots behind the quarantined ones.
    if (state.legs_size() % 2 == 1 && feature_level_ >= FeatureLevel::release_0_3_1) {
      const std::uint32_t bucket = get_steering_bucket(LegSlot{state.legs().rbegin()->slot()});
      slot = table_.get_slots().search_free_slots(state_.get_time(), [&](LegSlot candidate) {
        return get_steering_bucket(candidate) == bucket && is_available(candidate);
      });
    }
    if (!slot) slot = table_.get_slots().search_free_slots(state_.get_time(), is_available);
    proto::LegState& leg = *state.add_legs();
    leg.set_slot(to_underlying(slot.value()));
    leg.set_ssrc(to_underlying(tokens_.generate_ssrc()));
    const rules::LegDescription& description = call.legs[state.legs_size() - 1];
    // A relay of release 0.2 cannot decode this mapping.
    if (feature_level_ >= FeatureLevel::release_0_3 && !description.is_opaque)
      set_initial_mapping(description, state_, leg);
  }
  return std::nullopt;
}

const rules::Rule* CallService::find_newer_holder(const rules::CallDescription& call, const rules::LegDescription& leg,
                                                  Endpoint endpoint) const {
  if (rules::is_default_rtcp_endpoint(endpoint, leg.remote)) return nullptr;
  for (const LegSlot slot : table_.find_endpoint_holders(endpoint)) {
    const rules::Rule& holder = *table_.find_rule(slot);
    const rules::Leg& other = holder.get_leg(slot);
    if (leg.shares_endpoint && other.shares_endpoint) break;
    if (holder.get_id() != call.get_id() && holder.get_request_order() > call.request_order &&
        !rules::is_default_rtcp_endpoint(endpoint, other.remote)) {
      return &holder;
    }
  }
  return nullptr;
}

bool CallService::can_be_direct(const rules::CallDescription& call, const rules::Rule* rule) const {
  if (call.legs[0].is_opaque) return true;
  return !call.needs_engine && (config_.admits_direct_calls(feature_level_) || (rule != nullptr && rule->is_direct()));
}

std::optional<CallService::Route> CallService::select_route(const rules::CallDescription& call,
                                                            const rules::Rule* rule) {
  PinToken direct_token = rule != nullptr ? rule->direct_token : PinToken::none;
  // Opaque datagrams on their way must not be taken for RTP, and RTP that returns is a new source.
  if (direct_token != PinToken::none && rule->legs[0].is_opaque != call.legs[0].is_opaque)
    direct_token = tokens_.generate_pin_token();
  if (can_be_direct(call, rule)) {
    // An earlier token could match an anchor that an engine's uncommitted first packet has already passed.
    return Route{.direct_token = direct_token != PinToken::none ? direct_token : tokens_.generate_pin_token()};
  }
  // To the engines, a direct call is a new one.
  const std::optional<rules::Pin> pin = admit_call(call, direct_token != PinToken::none ? nullptr : rule);
  return pin ? std::optional(Route{*pin, direct_token}) : std::nullopt;
}

std::optional<rules::Pin> CallService::admit_call(const rules::CallDescription& call, const rules::Rule* rule) {
  if (rule != nullptr && !needs_playing_engine(call, *rule, table_)) {
    if (!rule->pin.is_set() || call.cost <= rule->cost) return rule->pin;
    allowance_.cost = 0;
    const rules::Engine& engine = table_.get_engine(rule->pin.engine);
    if (engine.calls.load - rule->cost + call.cost <= engine.record.quota()) return rule->pin;
  }
  if (call.cost > allowance_.cost || allowance_.placement_version != table_.get_placement_version() ||
      state_.get_time() >= allowance_.expiry_time) {
    // Like an emergency call, a call in progress may use the reserve.
    if (!renew_allowance(call, /*may_use_reserve=*/rule != nullptr || call.is_emergency)) return std::nullopt;
  }
  allowance_.cost -= call.cost;
  return rules::Pin{allowance_.engine, tokens_.generate_pin_token()};
}

bool CallService::renew_allowance(const rules::CallDescription& call, bool may_use_reserve) {
  const std::uint32_t cost = call.cost;
  placement::CapacityPlan plan(table_.get_engines());
  const std::uint64_t admissible_count =
      get_admissible_cost(table_, links_, config_.reserve_policy, cost) / std::max(cost, 1U);
  if (admissible_count == 0 && !may_use_reserve) return false;
  const auto assign_calls = [&](Responsiveness minimum) {
    return plan.assign_calls(
        call.serialized, cost, std::max<std::uint64_t>(admissible_count, 1),
        [&](EngineIndex engine) { return links_.get_responsiveness(table_.get_engine(engine)) >= minimum; });
  };
  auto allocation = assign_calls(Responsiveness::prompt);
  // After a takeover every engine is unconfirmed for a round trip, which must not refuse a call that may not wait.
  const bool may_wait = config_.admission_timeout >= config_.engine_health.min_timeout;
  if (!allocation) allocation = assign_calls(may_wait ? Responsiveness::late : Responsiveness::unconfirmed);
  if (!allocation) return false;
  allowance_ = {allocation->engine, allocation->call_count * cost, table_.get_placement_version(),
                state_.get_time() + kAllowanceLifetime};
  return true;
}

PendingResponse CallService::put_rule(proto::PutRule state, const rules::CallDescription& call, Route route,
                                      Fingerprint fingerprint) {
  const LegSlot first_slot{state.legs(0).slot()};
  state.set_engine(to_underlying(route.pin.engine));
  state.set_pin_token(to_underlying(route.pin.token));
  state.set_direct_token(to_underlying(route.direct_token));
  state_.put_rule(state, call);
  if (fingerprint != Fingerprint::none) state_.add_tombstone(to_underlying(fingerprint));
  const rules::Rule& rule = *table_.find_rule(first_slot);
  const std::vector<DetachedLeg> detached_legs = claim_endpoints(state_, rule);
  PendingResponse result = describe_result(Outcome::ok, &rule);
  result.is_repetition = false;
  proto::UndoRecord& undo = result.undo.emplace();
  undo.set_slot(to_underlying(first_slot));
  undo.set_fingerprint(to_underlying(fingerprint));
  for (const DetachedLeg& leg : detached_legs) {
    proto::UndoRecord::DetachedLeg& entry = *undo.add_detached_legs();
    entry.set_call_key(to_underlying(leg.call_key));
    entry.set_call_version(leg.call_version);
    entry.set_slot(to_underlying(leg.slot));
  }
  return result;
}

Response CallService::describe_new_call(const GetCall& request) const {
  if (durability_refusal_) return *durability_refusal_;
  const auto has_quota = [](const rules::Engine& engine) { return engine.record.is_up() && engine.record.quota() > 0; };
  if (has_media_outage_ || std::ranges::none_of(table_.get_engines(), has_quota)) {
    return config_.admits_direct_calls(feature_level_) ? make_not_found(request.id) : make_media_outage_refusal();
  }
  // After a takeover or a pause of this relay, the engines are up but take no call until they have answered again.
  const auto is_unconfirmed = [&](const rules::Engine& engine) {
    return engine.accepts_calls() && links_.get_responsiveness(engine) == Responsiveness::unconfirmed;
  };
  if (std::ranges::any_of(table_.get_engines(), is_unconfirmed)) {
    return make_failure(Outcome::overloaded, "an engine has yet to answer this relay");
  }
  return make_not_found(request.id);
}

bool CallService::is_late_setup(const CreateCall& request) const {
  const auto was_deleted = [this](std::uint64_t key) { return key != 0 && has_tombstone(key); };
  if (request.dialog_key != 0 && has_tombstone(compute_all_dialogs_key(request.call.get_id()))) return true;
  return was_deleted(request.dialog_key) || was_deleted(request.early_dialog_key);
}

bool CallService::was_refused(Fingerprint fingerprint) const {
  return fingerprint != Fingerprint::none && has_tombstone(get_refusal_key(fingerprint));
}

bool CallService::is_duplicate(Fingerprint fingerprint) const {
  return fingerprint != Fingerprint::none && has_tombstone(to_underlying(fingerprint));
}

PendingResponse CallService::describe_result(Outcome outcome, const rules::Rule* rule) const {
  PendingResponse result{.response = {.outcome = outcome}};
  if (rule == nullptr) return result;
  result.response.calls.push_back(summarize_call(*rule));
  result.call_key = rule->get_key();
  result.waits_for_acceptance = true;
  result.is_repetition = true;
  result.waits_for_drain = std::ranges::any_of(rule->legs, [&](const rules::Leg& leg) {
    return responses_.is_draining(leg.remote) || responses_.is_draining(leg.remote_rtcp);
  });
  if (result.waits_for_drain) result.drain_endpoints = list_endpoints(*rule);
  return result;
}

CallRecord CallService::describe_call(const rules::Rule& rule) const {
  CallRecord record = summarize_call(rule);
  record.description = rule.call.get_bytes();
  for (const proto::RecordingPart& part : rule.recordings)
    record.recordings.push_back({part.engine_name(), part.path()});
  return record;
}

CallRecord CallService::summarize_call(const rules::Rule& rule) const {
  CallRecord record{.id = std::string(rule.get_id()),
                    .version = rule.version,
                    .age = std::max(state_.get_time() - rule.creation_time, GroupTime{})};
  record.is_direct = rule.is_direct();
  if (rule.pin.is_set() && !rule.is_direct()) record.engine_name = table_.get_engine(rule.pin.engine).record.name();
  for (const rules::Leg& leg : rule.legs) {
    record.legs.push_back({config_.virtual_endpoints.get_endpoint(leg.slot), leg.ssrc, leg.is_detached});
  }
  return record;
}

}  // namespace pomona::control
