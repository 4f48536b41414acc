#pragma once

#include "control/engines/engine_sessions.hpp"
#include "control/engines/refusal_history.hpp"

namespace pomona::control {

// The wait until an engine has accepted one call, or the engines have refused it.
class AcceptanceWait {
 public:
  struct Verdict {
    // Why the call is not accepted.
    std::optional<std::string> error;
    // It needs an acceptance, and has no engine that is up.
    bool lacks_engine = false;
  };

  AcceptanceWait() = default;
  explicit AcceptanceWait(const rules::Rule& rule) : pin_(rule.pin), revision_(rule.revision) {}

  // Continues the wait on the new engine of `rule`, if it has moved.
  void follow_call(const rules::Rule& rule);
  // Returns the revision of the rule that the engine must have.
  rules::Revision get_revision() const { return revision_; }
  // Returns nothing while the engines have not decided. follow_call must precede it. With `needs_acceptance`, only an
  // engine that is up can accept the call. Otherwise a call without such an engine has nothing to wait for.
  std::optional<Verdict> find_verdict(const rules::Rule& rule, bool needs_acceptance, const EngineSessions& sessions,
                                      RefusalFinder find_refusal, TimePoint now);

 private:
  rules::Pin pin_;
  rules::Revision revision_ = 0;
  // Set once it waits for more than a receipt.
  std::optional<TimePoint> deadline_;
};

// Makes `call` name the present engine of `rule`, and drops the error of an earlier one.
void update_engine_name(const rules::RuleTable& table, const rules::Rule& rule, CallRecord& call);

}  // namespace pomona::control
