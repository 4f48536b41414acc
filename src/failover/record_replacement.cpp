#include "failover/record_replacement.hpp"

#include "failover/reconfiguration.hpp"

namespace pomona::failover {
namespace {

constexpr Duration kReplacementTimeout = 3 * kAbsenceTimeout;

}  // namespace

std::optional<Result<>> RecordReplacement::poll_outcome(bool is_needed) {
  const std::optional<Record>& stored = state_.tracker.get_value()->record;
  const Incarnation self = state_.config.self.incarnation;
  const TimePoint change_time = state_.tracker.get_change_time();
  const bool needs_challenge = stored && !stored->is_challenged;
  if (needs_challenge && change_time > start_time_) {
    if (stored->id.author == self) return Result<>{};
    return make_error("a running relay maintains the group's record in etcd, although this relay may not reach it");
  }
  if (!is_needed) return make_error("the group has an active or enough voters again");
  if (state_.check_deadline(start_time_ + kReplacementTimeout)) {
    return make_error("etcd has not confirmed a write within {:.0f} ms", to_milliseconds(kReplacementTimeout));
  }
  if (needs_challenge) {
    Record challenge = *stored;
    challenge.id = {stored->id.generation + 1, self};
    challenge.is_challenged = true;
    state_.tracker.request_write(std::move(challenge));
  } else if (state_.check_deadline(std::max(start_time_, change_time) + kAbsenceTimeout)) {
    state_.tracker.request_write(make_replacement_record(state_));
  }
  return std::nullopt;
}

}  // namespace pomona::failover
