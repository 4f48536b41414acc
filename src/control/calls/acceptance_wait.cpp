#include "control/calls/acceptance_wait.hpp"

namespace pomona::control {
namespace {

// Long enough to load a prompt.
constexpr std::chrono::seconds kAcceptanceTimeout = 5s;

}  // namespace

void AcceptanceWait::follow_call(const rules::Rule& rule) {
  if (std::exchange(pin_, rule.pin) != rule.pin) revision_ = rule.revision;
}

std::optional<AcceptanceWait::Verdict> AcceptanceWait::find_verdict(const rules::Rule& rule, bool needs_acceptance,
                                                                    const EngineSessions& sessions,
                                                                    RefusalFinder find_refusal, TimePoint now) {
  const bool lacks_engine = needs_acceptance && !sessions.has_live_engine(pin_);
  if (!lacks_engine) {
    if (sessions.awaits_receipt(pin_, revision_)) return std::nullopt;
    if (!sessions.is_pending(pin_) && !sessions.is_held(rule)) return Verdict{};
  }
  if (!deadline_) deadline_ = now + kAcceptanceTimeout;
  std::optional<std::string> error =
      pin_.is_set() ? find_refusal(rule) : "its engine failed, and no other could take it";
  if (!error && now < *deadline_) return std::nullopt;
  if (!error) error = fmt::format("no engine accepted it within {} s", kAcceptanceTimeout.count());
  return Verdict{std::move(error), lacks_engine};
}

void update_engine_name(const rules::RuleTable& table, const rules::Rule& rule, CallRecord& call) {
  const std::string_view name =
      rule.pin.is_set() ? table.get_engine(rule.pin.engine).record.name() : std::string_view();
  call.is_direct = rule.is_direct() && !rule.pin.is_set();
  if (name == call.engine_name) return;
  call.engine_name = name;
  call.engine_error.reset();
}

}  // namespace pomona::control
