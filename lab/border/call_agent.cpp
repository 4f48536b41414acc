#include "lab/border/call_agent.hpp"

namespace pomona::lab {
namespace {

CallResponse read_response(const PipelinedResponse& response, bool describes_call) {
  return {response.status,
          describes_call && response.status / 100 == 2 ? parse_call_answer(response.body) : std::nullopt};
}

// An offer returns the callee's virtual endpoint, and an answer the caller's.
std::optional<std::size_t> find_described_leg(SipMessage message) {
  if (message != SipMessage::invite && message != SipMessage::success) return std::nullopt;
  return message == SipMessage::invite ? 1 : 0;
}

}  // namespace

struct CallAgent::Call {
  Call(RecordPool<CallRecord>& records, const CallRecord& initial_record)
      : records(records), record(records.allocate_record(initial_record)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() { records.release_record(record); }

  // Keeps the first defect.
  void record_defect(CallDefect defect, unsigned http_status) const {
    if (record.defect != CallDefect::none) return;
    record.defect_time = get_lab_time();
    record.defect_http_status = http_status;
    record.defect = defect;
  }

  // Checks a later description of the call against its acknowledgment.
  void check_answer(const CallResponse& response) const {
    if (!response.answer) return record_defect(CallDefect::unexpected_response, response.status);
    const auto matches = [](const LegAnswer& leg, const LegAnswer& later_leg) {
      return leg.virtual_endpoint == later_leg.virtual_endpoint && (!leg.ssrc || leg.ssrc == later_leg.ssrc);
    };
    if (!std::ranges::equal(answer.legs, response.answer->legs, matches))
      record_defect(CallDefect::endpoints_changed, response.status);
  }

  std::string format_id() const {
    return signaling == Signaling::http ? format_call_id(record.profile.call) : format_ng_call_id(record.profile);
  }

  RecordPool<CallRecord>& records;
  CallRecord& record;
  EndpointPool::Slots slots;
  CallAnswer answer;
  std::optional<Duration> hold_time;
  Signaling signaling = Signaling::http;
};

CallAgent::CallAgent(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border, RecordStore& store,
                     NgClient& ng_client, Handlers handlers)
    : plan_(plan),
      traffic_(plan.scenario.traffic),
      api_token_(plan.settings.api_token),
      handlers_(std::move(handlers)),
      generator_(~(plan.settings.seed * plan.borders.size() + border.index)),
      local_endpoints_(get_local_endpoints(border)),
      endpoint_pool_(border, traffic_.endpoint_reuse, plan.settings.seed << 24 | border.index),
      has_lost_teardown_(local_endpoints_.get_slot_count()),
      records_(store),
      duplicate_fraction_(traffic_.duplicate_request_fraction),
      duplicate_timer_(loop, [this] { send_due_duplicates(); }),
      ng_client_(ng_client) {
  for (const GroupPlan& group : plan.list_serving_groups(border))
    clients_.try_emplace(to_underlying(group.id), loop, plan, border, group);
}

void CallAgent::start_call(const PlannedCall& planned_call, TimePoint scheduled_time) {
  const CallProfile& profile = planned_call.profile;
  const auto call = std::make_shared<Call>(records_, CallRecord{profile, scheduled_time, get_lab_time()});
  call->record.group_index = planned_call.group_index;
  call->slots = endpoint_pool_.allocate_slots(profile.leg_count);
  if (call->slots.empty()) {
    // There are twice as many endpoints as the scenario needs, so a backlog that holds this many is the relay's fault.
    const bool is_backlogged = requesting_calls_.size() > live_calls_.size() / 2;
    call->record.outcome = is_backlogged ? SetupOutcome::failed : SetupOutcome::not_sent;
    if (is_backlogged) call->record_defect(CallDefect::unanswered_request, 0);
    return;
  }
  call->record.spans_home_groups = endpoint_pool_.spans_home_groups(call->slots);
  call->hold_time = planned_call.hold_time;
  call->signaling = planned_call.signaling;
  post_commands(*call, LegCommand::Type::prepare);
  ++outstanding_setup_count_;
  if (call->signaling != Signaling::http) {
    call->answer.legs.resize(call->slots.size());
    return send_ng_request(call, SipMessage::invite);
  }
  RequestClass request_class = RequestClass::immediate;
  boost::container::static_vector<Endpoint, kMaxLegCount> endpoints;
  for (const LegSlot slot : call->slots) {
    endpoints.push_back(local_endpoints_.get_endpoint(slot));
    if (has_lost_teardown_[to_underlying(slot)]) request_class = RequestClass::after_drain;
  }
  // Unlike a counter, the time also increases across a restart.
  const std::uint64_t request_order = call->record.request_time.time_since_epoch().count();
  const std::string body = format_setup_body(planned_call, {endpoints.data(), endpoints.size()}, request_order);
  send_request(call, request_class, format_call_request("PUT", call->format_id(), api_token_, body),
               &CallAgent::handle_setup_response);
}

void CallAgent::handle_setup_response(const CallPointer& call, const CallResponse& response, bool is_ambiguous) {
  --outstanding_setup_count_;
  CallRecord& record = call->record;
  record.response_time = last_response_time_;
  const std::optional<CallAnswer>& answer = response.answer;
  if (answer && answer->legs.size() == call->slots.size()) {
    call->answer = *answer;
    record.engine_index = answer->engine_index;
    record.outcome = SetupOutcome::acknowledged;
    for (const LegSlot slot : call->slots) has_lost_teardown_[to_underlying(slot)] = false;
    post_commands(*call, LegCommand::Type::start);
    live_calls_.emplace(record.profile.call, call);
    ++progress_.acknowledged_setup_count;
    return handlers_.handle_acknowledgment(record.profile.call, call->hold_time);
  }
  if (response.status == 503) {
    record.outcome = SetupOutcome::refused;
    ++progress_.refused_setup_count;
  } else {
    record.outcome = SetupOutcome::failed;
    call->record_defect(CallDefect::unexpected_response, response.status);
  }
  if (is_ambiguous) return send_teardown(call);
  release_endpoints(*call);
}

void CallAgent::end_call(CallNumber number) {
  const auto entry = live_calls_.extract(number);
  if (entry.empty()) return;
  const CallPointer& call = entry.mapped();
  call->record.end_time = get_lab_time();
  post_commands(*call, LegCommand::Type::end);
  if (!draw_event(traffic_.lost_teardown_fraction)) return send_teardown(call);
  for (const LegSlot slot : call->slots) has_lost_teardown_[to_underlying(slot)] = true;
  release_endpoints(*call);
}

void CallAgent::send_teardown(const CallPointer& call) {
  if (call->signaling != Signaling::http) {
    return send_ng_request(call,
                           call->record.outcome == SetupOutcome::acknowledged ? SipMessage::bye : SipMessage::failure);
  }
  send_request(call, RequestClass::after_drain, format_call_request("DELETE", call->format_id(), api_token_),
               &CallAgent::handle_teardown_response);
}

void CallAgent::handle_teardown_response(const CallPointer& call, const CallResponse& response, bool is_ambiguous) {
  call->record.teardown_response_time = last_response_time_;
  if (response.status == 404) {
    const bool must_exist = call->record.outcome == SetupOutcome::acknowledged && !is_ambiguous;
    if (must_exist) call->record_defect(CallDefect::call_not_found, response.status);
  } else if (response.status / 100 != 2) {
    // The call may still exist, so its endpoints stay allocated.
    return call->record_defect(CallDefect::unexpected_response, response.status);
  }
  release_endpoints(*call);
}

void CallAgent::verify_call(CallNumber number) {
  const auto entry = live_calls_.find(number);
  if (entry == live_calls_.end()) return;
  send_request(entry->second, RequestClass::background,
               format_call_request("GET", entry->second->format_id(), api_token_), &CallAgent::handle_query_response);
}

void CallAgent::handle_query_response(const CallPointer& call, const CallResponse& response, bool /*is_ambiguous*/) {
  if (response.status == 404) return call->record_defect(CallDefect::call_not_found, response.status);
  call->check_answer(response);
  if (call->signaling == Signaling::http || call->record.defect != CallDefect::none) return;
  call->answer = *response.answer;
  post_commands(*call, LegCommand::Type::check_ssrc);
}

void CallAgent::send_request(const CallPointer& call, RequestClass request_class, std::string text,
                             ResponseMethod handler) {
  const bool is_duplicated = draw_event(duplicate_fraction_);
  if (is_duplicated) schedule_duplicate([=, this] { send_duplicate(call, text); });
  const bool describes_call = !text.starts_with("DELETE");
  const CallNumber number = call->record.profile.call;
  requesting_calls_.emplace(number, call);
  ApiClient& client = clients_.at(call->record.group_index);
  client.send_request(request_class, std::move(text), [=, this](const PipelinedResponse& response, bool was_repeated) {
    last_response_time_ = get_lab_time();
    (this->*handler)(requesting_calls_.extract(number).mapped(), read_response(response, describes_call),
                     is_duplicated || was_repeated);
  });
}

void CallAgent::send_duplicate(const CallPointer& call, const std::string& text) {
  const bool is_deleted = call->record.teardown_response_time != kNever;
  const bool is_setup = text.starts_with("PUT");
  auto check_response = [call, is_deleted, is_setup](const PipelinedResponse& response, bool) {
    if (!is_setup || response.status / 100 != 2) return;
    if (is_deleted) call->record_defect(CallDefect::call_revived, response.status);
    if (call->record.outcome == SetupOutcome::acknowledged) call->check_answer(read_response(response, true));
  };
  clients_.at(call->record.group_index).send_request(RequestClass::background, text, std::move(check_response));
}

void CallAgent::send_ng_request(const CallPointer& call, SipMessage message) {
  const bool is_duplicated = draw_event(duplicate_fraction_);
  if (is_duplicated) schedule_duplicate([=, this] { send_ng_duplicate(call, message); });
  const CallNumber number = call->record.profile.call;
  requesting_calls_.emplace(number, call);
  ng_client_.send_request(make_cookie(number, message), make_ng_datagram(*call, message),
                          [=, this](const NgReply& reply, bool was_repeated) {
                            last_response_time_ = get_lab_time();
                            handle_ng_reply(requesting_calls_.extract(number).mapped(), reply,
                                            is_duplicated || was_repeated);
                          });
}

void CallAgent::send_ng_duplicate(const CallPointer& call, SipMessage message) {
  const bool is_deleted = call->record.teardown_response_time != kNever;
  auto check_reply = [call, is_deleted, leg_index = find_described_leg(message)](const NgReply& reply, bool) {
    if (!leg_index || !reply.virtual_endpoint) return;
    if (is_deleted) call->record_defect(CallDefect::call_revived, reply.status);
    if (call->record.outcome == SetupOutcome::acknowledged &&
        *reply.virtual_endpoint != call->answer.legs[*leg_index].virtual_endpoint) {
      call->record_defect(CallDefect::endpoints_changed, reply.status);
    }
  };
  ng_client_.send_request(make_cookie(call->record.profile.call, message), make_ng_datagram(*call, message),
                          std::move(check_reply));
}

NgSocket::Datagram CallAgent::make_ng_datagram(const Call& call, SipMessage message) const {
  const std::array endpoints{local_endpoints_.get_endpoint(call.slots[0]),
                             local_endpoints_.get_endpoint(call.slots[1])};
  return {plan_.groups[call.record.group_index].ng_endpoint,
          format_ng_request(message, call.record.profile, call.signaling, endpoints)};
}

void CallAgent::handle_ng_reply(const CallPointer& call, const NgReply& reply, bool is_ambiguous) {
  const SipMessage message = get_sip_message(reply.cookie);
  // A repeated delete gets the result of the first.
  if (message == SipMessage::bye) return handle_teardown_response(call, {reply.status}, /*is_ambiguous=*/false);
  // A refused answer may have taken effect, and then only a BYE ends the call.
  if (message == SipMessage::failure) return send_ng_request(call, SipMessage::bye);
  const std::optional<std::size_t> leg_index = find_described_leg(message);
  if (reply.status != 200 || (leg_index && !reply.virtual_endpoint)) {
    if (reply.status == 404) call->record_defect(CallDefect::call_not_found, reply.status);
    return handle_setup_response(call, {reply.status}, is_ambiguous || message != SipMessage::invite);
  }
  if (leg_index) call->answer.legs[*leg_index].virtual_endpoint = *reply.virtual_endpoint;
  if (message == SipMessage::success) return handle_setup_response(call, {reply.status, call->answer}, is_ambiguous);
  if (message == SipMessage::ringing) call->answer.engine_index = reply.engine_index;
  // Only the reply to a 180's query names the engine, which the verdict needs.
  const bool rings = message == SipMessage::invite && !call->record.profile.is_direct;
  send_ng_request(call, rings ? SipMessage::ringing : SipMessage::success);
}

void CallAgent::schedule_duplicate(std::function<void()> send_copy) {
  const double delay_ms = std::uniform_real_distribution<>()(generator_) * traffic_.duplicate_request_delay_ms;
  duplicates_.emplace(Clock::now() + from_milliseconds(delay_ms), std::move(send_copy));
  duplicate_timer_.schedule_at(duplicates_.begin()->first);
}

void CallAgent::send_due_duplicates() {
  for (; !duplicates_.empty() && duplicates_.begin()->first <= Clock::now(); duplicates_.erase(duplicates_.begin()))
    duplicates_.begin()->second();
  if (!duplicates_.empty()) duplicate_timer_.schedule_at(duplicates_.begin()->first);
}

void CallAgent::stop_duplicates() {
  duplicate_fraction_ = 0;
  duplicates_.clear();
}

void CallAgent::record_unanswered_requests() {
  for (const auto& [number, call] : requesting_calls_) call->record_defect(CallDefect::unanswered_request, 0);
}

std::vector<CallNumber> CallAgent::list_live_calls() const {
  std::vector<CallNumber> numbers;
  numbers.reserve(live_calls_.size());
  for (const auto& [number, call] : live_calls_) numbers.push_back(number);
  std::ranges::sort(numbers);
  return numbers;
}

Progress CallAgent::get_progress() const {
  Progress progress = progress_;
  progress.call_count = live_calls_.size();
  return progress;
}

void CallAgent::post_commands(const Call& call, LegCommand::Type type) const {
  for (std::size_t index = 0; index < call.slots.size(); ++index) {
    handlers_.post_command({type, static_cast<std::uint8_t>(index), call.slots[index], call.record.profile,
                            index < call.answer.legs.size() ? call.answer.legs[index] : LegAnswer{}});
  }
}

void CallAgent::release_endpoints(const Call& call) {
  if (call.record.outcome != SetupOutcome::acknowledged) post_commands(call, LegCommand::Type::cancel);
  endpoint_pool_.release_slots(call.slots);
}

bool CallAgent::draw_event(double probability) { return std::bernoulli_distribution(probability)(generator_); }

}  // namespace pomona::lab
