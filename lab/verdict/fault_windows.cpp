#include "lab/verdict/fault_windows.hpp"

namespace pomona::lab {
namespace {

// The length of the window of a fault that must affect no stream.
constexpr Duration kObservationTime = 1s;

bool has_media_sent_after(const LegEvidence& session, TimePoint time) {
  return session.last_reception.has_arrived() && session.last_reception.send_time > time;
}

// A resumed engine opens sessions whose pin has ended. New media goes on to `current`, and never reaches them.
bool is_stale_session(const LegEvidence& session, const LegEvidence& current) {
  return has_media_sent_after(current, session.lifetime.start + kMaxUnaffectedGap) &&
         !has_media_sent_after(session, session.lifetime.start);
}

// Returns when `call` left `engine`, if it was pinned there during `range`.
std::optional<TimePoint> find_pin_end_time(const CallEvidence& call, const NodePlan& engine, TimeRange range) {
  const std::span<const LegEvidence> sessions = call.find_sessions();
  // A failed engine does not learn that its session has ended, so a pin also ends with the start of the next.
  const auto get_start_time = [&](std::size_t index) {
    return index < sessions.size() ? sessions[index].lifetime.start : kNever;
  };
  std::optional<TimePoint> end_time;
  // Nor does it open the session of a call that is acknowledged before its failure is detected.
  const bool has_first_session = !sessions.empty() && sessions.front().process->node == &engine;
  if (call.engine_index == engine.index && !has_first_session &&
      range.overlaps({call.request_time, get_start_time(0)})) {
    end_time = get_start_time(0);
  }
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    std::size_t next_index = index + 1;
    while (next_index < sessions.size() && is_stale_session(sessions[next_index], sessions[index])) ++next_index;
    const TimeRange pin{index == 0 ? call.request_time : sessions[index].lifetime.start,
                        std::min(sessions[index].lifetime.end, get_start_time(next_index))};
    if (sessions[index].process->node == &engine && range.overlaps(pin)) end_time = pin.end;
  }
  return end_time;
}

// Returns until when a fault on `target` during `range` applies to `call`, if it does.
std::optional<TimePoint> find_exposure_end_time(const CallEvidence& call, const NodePlan& target, TimeRange range) {
  if (target.type == NodeType::engine) return find_pin_end_time(call, target, range);
  const NodePlan& border = *call.process->node;
  const bool applies = target.type == NodeType::border
                           ? &target == &border
                           : target.groups.front() == call.group_index ||
                                 (target.type == NodeType::segment && target.groups == border.groups);
  return applies ? std::optional(kNever) : std::nullopt;
}

}  // namespace

FaultWindow make_fault_window(const RunLog& log, std::size_t fault_index, TimePoint exposure_end_time) {
  const AppliedFault& applied = log.faults[fault_index];
  const Duration max_recovery = from_milliseconds(applied.fault.max_recovery_ms);
  const bool bounds_each_gap = applied.fault.action == FaultAction::impair ||
                               applied.fault.action == FaultAction::starve ||
                               applied.fault.action == FaultAction::drain;
  const TimePoint end_time =
      std::min(bounds_each_gap ? std::min(applied.end_time, exposure_end_time) : applied.start_time, log.end_time);
  const TimePoint deadline = end_time + (max_recovery > Duration{} ? max_recovery : kObservationTime);
  return {fault_index, applied.start_time, deadline, max_recovery, bounds_each_gap};
}

std::vector<FaultWindow> find_fault_windows(const RunLog& log, const CallEvidence& call) {
  std::vector<FaultWindow> windows;
  for (std::size_t index = 0; index < log.faults.size(); ++index) {
    const TimeRange range{log.faults[index].start_time, make_fault_window(log, index).deadline};
    if (!range.overlaps({call.request_time, call.get_lifetime().end})) continue;
    for (const NodePlan* target : log.faults[index].targets) {
      if (const std::optional<TimePoint> exposure_end_time = find_exposure_end_time(call, *target, range)) {
        windows.push_back(make_fault_window(log, index, *exposure_end_time));
        break;
      }
    }
  }
  std::ranges::sort(windows, {}, &FaultWindow::start_time);
  return windows;
}

}  // namespace pomona::lab
