#include <fmt/format.h>

#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kMaxConfirmationTime = 5s;

// Returns whether a fault stops `node`, or cuts or impairs one of its links, at `time`.
bool has_fault(const RunLog& log, const NodePlan& node, TimePoint time) {
  return std::ranges::any_of(log.faults, [&](const AppliedFault& applied) {
    return applied.start_time <= time && time < applied.end_time &&
           (has_target(applied, &node) ||
            (node.type != NodeType::segment && std::ranges::count(applied.peers, &node) > 0));
  });
}

// A relay can be confirmed if it and its segment work, and a majority of the voters can change the view.
bool is_available(const Judgment& judgment, const NodePlan& relay, TimePoint time) {
  const GroupPlan& group = judgment.plan.groups[relay.groups.front()];
  const auto is_working = [&](const NodePlan& node) { return !has_fault(judgment.log, node, time); };
  const std::size_t voter_count = group.relays.size() + group.witnesses.size();
  const std::size_t working_count =
      std::ranges::count_if(group.relays, is_working) + std::ranges::count_if(group.witnesses, is_working);
  return is_working(relay) && is_working(group.segment) && 2 * working_count > voter_count;
}

// Returns the longest part of `range` throughout which `relay` is available.
TimeRange find_longest_availability(const Judgment& judgment, const NodePlan& relay, TimeRange range) {
  std::vector<TimePoint> change_times{range.start, range.end};
  for (const AppliedFault& applied : judgment.log.faults) {
    for (const TimePoint time : {applied.start_time, applied.end_time}) {
      if (range.contains(time)) change_times.push_back(time);
    }
  }
  std::ranges::sort(change_times);
  TimeRange longest{range.start, range.start};
  TimePoint start_time = range.start;
  for (std::size_t index = 1; index < change_times.size(); ++index) {
    const TimePoint end_time = change_times[index];
    if (!is_available(judgment, relay, change_times[index - 1])) start_time = end_time;
    if (end_time - start_time > longest.end - longest.start) longest = {start_time, end_time};
  }
  return longest;
}

}  // namespace

void judge_standbys(Judgment& judgment) {
  const RunLog& log = judgment.log;
  for (const UnlistedPeriod& period : log.unlisted_periods) {
    const TimeRange range{std::max(period.start_time, log.start_time), std::min(period.end_time, log.end_time)};
    if (range.end <= range.start) continue;
    const TimeRange availability = find_longest_availability(judgment, *period.relay, range);
    if (availability.end - availability.start <= kMaxConfirmationTime) continue;
    judgment.add_violation(&Violations::late_standbys, availability.start, kNoStream, [&] {
      return fmt::format("{} was available, but not a confirmed standby until {:.3f} s", period.relay->name,
                         judgment.to_scenario_seconds(availability.end));
    });
  }
}

}  // namespace pomona::lab
