#include "lab/border/call_agent.hpp"

namespace pomona::lab {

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
  void check_answer(const PipelinedResponse& response) const {
    const std::optional<CallAnswer> later_answer = parse_call_answer(response.body);
    if (!later_answer) return record_defect(CallDefect::unexpected_response, response.status);
    if (later_answer->legs != answer.legs) record_defect(CallDefect::endpoints_changed, response.status);
  }

  RecordPool<CallRecord>& records;
  CallRecord& record;
  EndpointPool::Slots slots;
  CallAnswer answer;
  std::optional<Duration> hold_time;
};

CallAgent::CallAgent(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border, RecordStore& store,
                     Handlers handlers)
    : traffic_(plan.scenario.traffic),
      api_token_(plan.settings.api_token),
      handlers_(std::move(handlers)),
      generator_(~(plan.settings.seed * plan.borders.size() + border.index)),
      local_endpoints_(get_local_endpoints(border)),
      endpoint_pool_(border, traffic_.endpoint_reuse, plan.settings.seed << 24 | border.index),
      has_lost_teardown_(local_endpoints_.get_slot_count()),
      records_(store),
      duplicate_fraction_(traffic_.duplicate_request_fraction),
      duplicate_timer_(loop, [this] { send_due_duplicates(); }) {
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
  RequestClass request_class = RequestClass::immediate;
  boost::container::static_vector<Endpoint, kMaxLegCount> endpoints;
  for (const LegSlot slot : call->slots) {
    endpoints.push_back(local_endpoints_.get_endpoint(slot));
    if (has_lost_teardown_[to_underlying(slot)]) request_class = RequestClass::after_drain;
  }
  post_commands(*call, LegCommand::Type::prepare);
  // Unlike a counter, the time also increases across a restart.
  const std::uint64_t request_order = call->record.request_time.time_since_epoch().count();
  const std::string body = format_setup_body(planned_call, {endpoints.data(), endpoints.size()}, request_order);
  ++outstanding_setup_count_;
  send_request(call, request_class, format_call_request("PUT", profile.call, api_token_, body),
               &CallAgent::handle_setup_response);
}

void CallAgent::handle_setup_response(const CallPointer& call, const PipelinedResponse& response, bool is_ambiguous) {
  --outstanding_setup_count_;
  CallRecord& record = call->record;
  record.response_time = last_response_time_;
  const auto answer = response.status / 100 == 2 ? parse_call_answer(response.body) : std::nullopt;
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
  send_request(call, RequestClass::after_drain, format_call_request("DELETE", call->record.profile.call, api_token_),
               &CallAgent::handle_teardown_response);
}

void CallAgent::handle_teardown_response(const CallPointer& call, const PipelinedResponse& response,
                                         bool is_ambiguous) {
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
  send_request(entry->second, RequestClass::background, format_call_request("GET", number, api_token_),
               &CallAgent::handle_query_response);
}

void CallAgent::handle_query_response(const CallPointer& call, const PipelinedResponse& response,
                                      bool /*is_ambiguous*/) {
  if (response.status == 404) return call->record_defect(CallDefect::call_not_found, response.status);
  call->check_answer(response);
}

void CallAgent::send_request(const CallPointer& call, RequestClass request_class, std::string text,
                             ResponseMethod handler) {
  const bool is_duplicated = draw_event(duplicate_fraction_);
  if (is_duplicated) schedule_duplicate(call, text);
  const CallNumber number = call->record.profile.call;
  requesting_calls_.emplace(number, call);
  ApiClient& client = clients_.at(call->record.group_index);
  client.send_request(request_class, std::move(text), [=, this](const PipelinedResponse& response, bool was_repeated) {
    last_response_time_ = get_lab_time();
    (this->*handler)(requesting_calls_.extract(number).mapped(), response, is_duplicated || was_repeated);
  });
}

void CallAgent::schedule_duplicate(const CallPointer& call, const std::string& text) {
  const double delay_ms = std::uniform_real_distribution<>()(generator_) * traffic_.duplicate_request_delay_ms;
  duplicates_.emplace(Clock::now() + from_milliseconds(delay_ms), std::pair(call, text));
  duplicate_timer_.schedule_at(duplicates_.begin()->first);
}

void CallAgent::send_due_duplicates() {
  for (; !duplicates_.empty() && duplicates_.begin()->first <= Clock::now(); duplicates_.erase(duplicates_.begin())) {
    auto& [call, text] = duplicates_.begin()->second;
    const bool is_deleted = call->record.teardown_response_time != kNever;
    const bool is_setup = text.starts_with("PUT");
    auto check_response = [call = call, is_deleted, is_setup](const PipelinedResponse& response, bool) {
      if (!is_setup || response.status / 100 != 2) return;
      if (is_deleted) call->record_defect(CallDefect::call_revived, response.status);
      if (call->record.outcome == SetupOutcome::acknowledged) call->check_answer(response);
    };
    clients_.at(call->record.group_index)
        .send_request(RequestClass::background, std::move(text), std::move(check_response));
  }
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
                            type == LegCommand::Type::start ? call.answer.legs[index] : LegAnswer{}});
  }
}

void CallAgent::release_endpoints(const Call& call) {
  if (call.record.outcome != SetupOutcome::acknowledged) post_commands(call, LegCommand::Type::cancel);
  endpoint_pool_.release_slots(call.slots);
}

bool CallAgent::draw_event(double probability) { return std::bernoulli_distribution(probability)(generator_); }

}  // namespace pomona::lab
