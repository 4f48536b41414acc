#include <boost/describe/enum_to_string.hpp>

#include "lab/verdict/fault_windows.hpp"
#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

StreamId get_first_stream(const CallEvidence& call) {
  return make_stream_id(call.profile.call, 0, Direction::to_engine);
}

void judge_defect(Judgment& judgment, const CallEvidence& call) {
  ViolationCounter counter = &Violations::wrong_responses;
  if (call.defect == CallDefect::unanswered_request) counter = &Violations::unanswered_requests;
  if (call.defect == CallDefect::call_not_found || call.defect == CallDefect::endpoints_changed) {
    counter = &Violations::lost_calls;
  }
  judgment.add_violation(counter, call.defect_time, get_first_stream(call), [&] {
    return fmt::format("{} at {} (HTTP status {}, setup sent at {:.3f} s)",
                       boost::describe::enum_to_string(call.defect, ""), call.process->node->name,
                       call.defect_http_status, judgment.to_scenario_seconds(call.request_time));
  });
}

// The engine that the acknowledgment names must get the call, unless a fault or the teardown comes first.
void judge_first_engine(Judgment& judgment, const CallEvidence& call) {
  const TimeRange setup_range{call.request_time, call.response_time + kMaxUnaffectedGap};
  if (call.engine_index == CallRecord::kNoEngine || call.has_session_on(call.engine_index) ||
      std::min(call.get_lifetime().end, judgment.log.end_time) < setup_range.end) {
    return;
  }
  for (const FaultWindow& window : find_fault_windows(judgment.log, call)) {
    if (window.affects_streams() && window.get_range().overlaps(setup_range)) return;
  }
  judgment.add_violation(call.find_sessions().empty() ? &Violations::lost_calls : &Violations::wrong_engine_packets,
                         call.response_time, get_first_stream(call), [&] {
                           return fmt::format("acknowledged on engine-{}, which got no session", call.engine_index);
                         });
}

// A stream goes to one engine at a time. Only reordering can make two sessions overlap, and only briefly.
void judge_session_overlap(Judgment& judgment, const CallEvidence& call) {
  const LegEvidence* previous = nullptr;
  for (const LegEvidence& leg : call.legs) {
    if (!leg.is_at_engine() || !leg.last_reception.has_arrived()) continue;
    if (previous != nullptr && previous->received_stream == leg.received_stream) {
      const TimeRange previous_range{previous->first_reception.send_time, previous->last_reception.send_time};
      if (previous_range.get_overlap({leg.first_reception.send_time, leg.last_reception.send_time}) >
          kMaxUnaffectedGap) {
        judgment.add_violation(
            &Violations::wrong_engine_packets, leg.first_reception.arrival_time, leg.received_stream, [&] {
              return fmt::format("both {} and {} received it", previous->process->node->name, leg.process->node->name);
            });
      }
    }
    previous = &leg;
  }
}

}  // namespace

void judge_calls(Judgment& judgment) {
  for (const CallEvidence& call : judgment.evidence.calls) {
    if (call.defect != CallDefect::none) {
      judge_defect(judgment, call);
    } else if (call.outcome == SetupOutcome::acknowledged) {
      judge_first_engine(judgment, call);
    }
    judge_session_overlap(judgment, call);
  }
}

}  // namespace pomona::lab
