#include "fleet/repeater.hpp"

namespace pomona::fleet {
namespace {

constexpr GroupTime kStepInterval = 1ms;
constexpr std::uint32_t kSlotsPerStep = 1024;
constexpr std::size_t kMaxWaitingLegCount = 512;

}  // namespace

void Repeater::handle_request(GroupId sender, const Message& request) {
  if (request.session() != membership_.get_digest()) return;
  if (request.type() == Message::CONFIRM) {
    return context_.outbox.add_after_commit(sender, make_reply(request, Message::CONFIRMED));
  }
  discard_outdated_state();
  const auto has_request = [&](const Requests& requests) {
    const auto entry = requests.find(sender);
    return entry != requests.end() && entry->second.number() == request.number();
  };
  if (has_request(state_.finished_requests)) {
    context_.outbox.add_after_drain(sender, make_reply(request, Message::REPEATED));
  } else if (!has_request(state_.running_requests)) {
    state_.waiting_requests[sender] = request;
  }
}

void Repeater::continue_pass() {
  discard_outdated_state();
  if (state_.running_requests.empty()) {
    if (state_.waiting_requests.empty()) return;
    std::swap(state_.running_requests, state_.waiting_requests);
    state_.next_slot = 0;
    context_.start_session();
  }
  const GroupTime now = context_.host.get_time();
  if (now < next_step_time_) return;
  next_step_time_ = now + kStepInterval;

  const std::uint32_t slot_count = context_.table.get_slots().first_unused_slot;
  for (const std::uint32_t end_slot = std::min(state_.next_slot + kSlotsPerStep, slot_count);
       state_.next_slot < end_slot && state_.waiting_leg_count < kMaxWaitingLegCount; ++state_.next_slot) {
    const LegSlot slot{state_.next_slot};
    const rules::Rule* rule = context_.table.find_rule(slot);
    if (rule != nullptr && repeat_claims(slot, rule->get_leg(slot).ssrc)) ++state_.waiting_leg_count;
  }
  if (state_.next_slot < slot_count || state_.waiting_leg_count > 0) return;
  // The drain covers the legs that have ended without a repetition.
  for (const auto& [home, request] : std::exchange(state_.running_requests, {})) {
    context_.outbox.add_after_drain(home, make_reply(request, Message::REPEATED));
    state_.finished_requests[home] = request;
  }
}

void Repeater::discard_outdated_state() {
  if (state_.version != membership_.get_version()) state_ = {.version = membership_.get_version()};
}

bool Repeater::repeat_claims(LegSlot slot, Ssrc ssrc) {
  const rules::Rule* rule = context_.table.find_rule(slot);
  if (rule == nullptr || rule->get_leg(slot).ssrc != ssrc) return false;
  const rules::Leg& leg = rule->get_leg(slot);
  Demand demand{.kind = Demand::Kind::repetition};
  demand.add_leg(context_.claims, leg, 0, proto::CLAIM_MODE_YIELD, [&](Endpoint endpoint, GroupId home) {
    return state_.running_requests.contains(home) &&
           (!leg.is_claim_pending || context_.claims.find_own_number(endpoint, leg.shares_endpoint));
  });
  if (demand.targets.empty()) return false;
  const Verdict verdict = claimant_.acquire_endpoints(demand);
  if (verdict.is_waiting) {
    claimant_.suspend_caller([this, slot, ssrc, version = state_.version] {
      if (version == membership_.get_version() && !repeat_claims(slot, ssrc)) --state_.waiting_leg_count;
    });
  }
  claimant_.detach_lost_targets(slot, demand, verdict);
  return verdict.is_waiting;
}

}  // namespace pomona::fleet
