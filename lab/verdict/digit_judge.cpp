// Only a digit that overlaps an outage may be shortened or lost. The checkers find those that are doubled or changed.
#include <fmt/format.h>

#include "lab/verdict/interruptions.hpp"
#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

// An engine that was cut off or paused still sends digits after the call has left it.
bool is_from_serving_sender(const CallEvidence& call, const DigitRecord& digit) {
  if (get_direction(digit.stream) == Direction::to_engine) return true;
  const std::span<const LegEvidence> receivers = call.find_receivers(digit.stream);
  if (receivers.empty()) return false;
  std::uint16_t sender = receivers.front().first_reception.sender;
  for (const GapEvidence& gap : call.gaps) {
    if (gap.stream == digit.stream && gap.next.send_time <= digit.end_time) sender = gap.next.sender;
  }
  return sender == digit.sender;
}

// Returns the period in which the fault of `window` may cost a digit, if there is one.
std::optional<TimeRange> find_outage(const Judgment& judgment, const FaultWindow& window) {
  const Fault& fault = judgment.log.faults[window.fault_index].fault;
  if (fault.action == FaultAction::impair && fault.network != FaultNetwork::control &&
      fault.impairment.loss + fault.impairment.reorder > 0) {
    return window.get_range();
  }
  if (window.bounds_each_gap || !window.affects_streams()) return std::nullopt;
  const auto entry = judgment.outage_end_times.find(window.fault_index);
  return TimeRange{window.get_range().start,
                   entry == judgment.outage_end_times.end() ? window.deadline : entry->second};
}

// Covers a drain, a switchover, and a failover that no fault caused.
bool overlaps_interruption(const Judgment& judgment, const CallEvidence& call, std::span<const FaultWindow> windows,
                           const DigitRecord& digit) {
  const auto is_excuse = [&](const Interruption& interruption) {
    // On a sparse or silent stream, a fault's own interruption extends far beyond its outage.
    const bool is_due_to_fault = std::ranges::any_of(windows, [&](const FaultWindow& window) {
      return find_outage(judgment, window) && interruption.packet_range.contains(window.start_time) &&
             window.get_range().contains(digit.start_time);
    });
    return (interruption.changes_path || !interruption.loss_times.empty()) && !is_due_to_fault &&
           interruption.packet_range.overlaps({digit.start_time, digit.end_time});
  };
  return std::ranges::any_of(find_interruptions(judgment.log, judgment.evidence, call, windows, digit.stream),
                             is_excuse) ||
         std::ranges::any_of(call.find_receivers(digit.stream), &LegEvidence::has_unrecorded_loss);
}

void judge_incomplete_digit(Judgment& judgment, const DigitRecord& digit) {
  const CallEvidence* call = judgment.evidence.find_call(get_call_number(digit.stream));
  if (call == nullptr || call->outcome != SetupOutcome::acknowledged) return;
  // The teardown may overtake the last packets.
  if (digit.start_time < std::max(call->response_time, judgment.log.start_time) ||
      digit.end_time > std::min(call->get_lifetime().end, judgment.log.end_time) - kMaxUnaffectedGap ||
      !is_from_serving_sender(*call, digit)) {
    return;
  }
  const std::vector<FaultWindow> windows = find_fault_windows(judgment.log, *call);
  for (const FaultWindow& window : windows) {
    const std::optional<TimeRange> outage = find_outage(judgment, window);
    if (!outage || !outage->overlaps({digit.start_time, digit.end_time})) continue;
    ++judgment.report.faults[window.fault_index].incomplete_digits;
    return;
  }
  if (overlaps_interruption(judgment, *call, windows, digit)) return;
  judgment.add_violation(&Violations::dtmf_violations, digit.start_time, digit.stream, [&] {
    return fmt::format("a digit until {:.3f} s was shortened or lost outside every outage",
                       judgment.to_scenario_seconds(digit.end_time));
  });
}

}  // namespace

void judge_digits(Judgment& judgment) {
  for (const LegEvidence& leg : judgment.evidence.legs) {
    judgment.report.media.sent_digits += leg.sent_digit_count;
    judgment.report.media.received_digits += leg.received_digit_count;
  }
  const DigitRecord* received = nullptr;
  for (const DigitRecord& digit : judgment.evidence.digits) {
    if (!digit.is_sent) {
      received = &digit;
    } else if (received == nullptr || received->stream != digit.stream || received->start_time != digit.start_time) {
      judge_incomplete_digit(judgment, digit);
    }
  }
}

}  // namespace pomona::lab
