#include "control/engines/failure_queue.hpp"

#include <absl/strings/ascii.h>

namespace pomona::control {
namespace {

constexpr std::size_t kMaxFailureReasonSize = 200;

}  // namespace

void FailureQueue::add_failure(const proto::SessionFailure& report) {
  if (report.first_leg_slot() >= table_.get_slots().slot_count) return;
  const rules::Rule* rule = table_.find_rule(LegSlot{report.first_leg_slot()});
  if (rule == nullptr || !rule->pin.is_set() || rule->pin.token != PinToken{report.pin_token()}) return;
  // The report has no version, but an engine sends the receipt for a description before any failure of it.
  if (!sessions_.has_receipt(rule->pin.engine, rule->revision)) return;
  std::string reason = report.reason().substr(0, kMaxFailureReasonSize);
  std::ranges::replace_if(reason, std::not_fn(absl::ascii_isprint), '?');
  entries_[rule->get_first_slot()] = {rule->pin, rule->version, std::move(reason)};
}

std::optional<FailureQueue::Failure> FailureQueue::take_failure() {
  while (!entries_.empty()) {
    const auto node = entries_.extract(entries_.begin());
    Entry& entry = node.mapped();
    const rules::Rule* rule = table_.find_rule(node.key());
    if (rule != nullptr && rule->pin == entry.pin && rule->version == entry.version) {
      return Failure{rule, std::move(entry.reason)};
    }
  }
  return std::nullopt;
}

}  // namespace pomona::control
