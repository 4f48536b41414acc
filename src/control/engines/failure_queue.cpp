#include "control/engines/failure_queue.hpp"

#include <absl/strings/ascii.h>

#include "control/engines/refusal_history.hpp"

namespace pomona::control {
namespace {

constexpr std::size_t kMaxFailureReasonSize = 200;
// Above twice the interval at which an engine repeats a SessionFailure.
constexpr GroupTime kRecordingErrorLifetime = 2500ms;

}  // namespace

void FailureQueue::add_failure(const proto::SessionFailure& report) {
  if (report.first_leg_slot() >= table_.get_slots().slot_count) return;
  const rules::Rule* rule = table_.find_rule(LegSlot{report.first_leg_slot()});
  if (rule == nullptr) return;
  const auto [pin, revision] = sessions_.get_deciding_session(*rule);
  if (!pin.is_set() || pin.token != PinToken{report.pin_token()}) return;
  // The report has no version, but an engine sends the receipt for a description before any failure of it.
  if (!sessions_.has_receipt(pin.engine, revision)) return;
  std::string reason = report.reason().substr(0, kMaxFailureReasonSize);
  std::ranges::replace_if(reason, std::not_fn(absl::ascii_isprint), '?');
  const bool has_audio = is_recording_error(reason);
  if (has_audio) {
    recording_errors_.at(to_underlying(pin.engine)) = {table_.get_engine(pin.engine).record.incarnation(),
                                                       state_.get_time()};
  }
  const LegSlot slot = rule->get_first_slot();
  const bool can_wait = has_audio && table_.find_undo_record(slot) == nullptr;
  entries_.erase({!can_wait, slot});
  entries_[{can_wait, slot}] = {pin, rule->version, std::move(reason)};
}

std::optional<FailureQueue::Failure> FailureQueue::take_failure() {
  while (!entries_.empty()) {
    const auto node = entries_.extract(entries_.begin());
    Entry& entry = node.mapped();
    const rules::Rule* rule = table_.find_rule(node.key().second);
    if (rule != nullptr && sessions_.get_deciding_session(*rule).first == entry.pin && rule->version == entry.version) {
      return Failure{rule, entry.pin.engine, std::move(entry.reason)};
    }
  }
  return std::nullopt;
}

bool FailureQueue::fails_recordings(const rules::Engine& engine) const {
  const RecordingError& error = recording_errors_.at(engine.record.index());
  return error.engine_incarnation == engine.record.incarnation() &&
         state_.get_time() < error.time + kRecordingErrorLifetime;
}

}  // namespace pomona::control
