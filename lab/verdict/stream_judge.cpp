#include "lab/verdict/fault_windows.hpp"
#include "lab/verdict/interruptions.hpp"
#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

// Judges the streams of one acknowledged call.
class StreamJudge {
 public:
  StreamJudge(Judgment& judgment, const CallEvidence& call)
      : judgment_(judgment), report_(judgment.report), call_(call), windows_(find_fault_windows(judgment.log, call)) {}

  // Returns the number of packets lost outside the recovery windows.
  std::uint64_t judge_stream(StreamId stream) {
    for (const FaultWindow& window : windows_) {
      if (!window.affects_streams()) continue;
      FaultReport& fault = report_.faults[window.fault_index];
      ++fault.affected_streams;
      fault.shared_streams += std::ranges::any_of(windows_, [&](const FaultWindow& other) {
        return &other != &window && other.affects_streams() && other.get_range().overlaps(window.get_range());
      });
    }
    std::uint64_t lost_packet_count = 0;
    for (const Interruption& interruption :
         find_interruptions(judgment_.log, judgment_.evidence, call_, windows_, stream)) {
      const std::vector<TimePoint> unexplained_losses = attribute_losses(interruption);
      lost_packet_count += unexplained_losses.size();
      if (interruption.has_stale_sender) {
        judgment_.add_violation(&Violations::wrong_engine_packets, interruption.range.end, stream,
                                [] { return "audio came from an engine that the call had left"; });
      }
      judge_forbidden_losses(stream, unexplained_losses);
      if (call_.profile.is_full_rate()) {
        judge_gap(stream, interruption);
      } else if (!interruption.loss_times.empty()) {
        judge_scaled_losses(stream, interruption, unexplained_losses);
      }
    }
    measure_steps(stream);
    return lost_packet_count;
  }

 private:
  // An interruption that outlasts a fault's deadline is reported under a fault with a later deadline, if there is one.
  // One that exceeds a fault's limit is reported under an overlapping fault whose limit allows it, if there is one.
  // A fault that must affect no stream gets only the interruptions that no other fault explains.
  bool is_reported_under(const FaultWindow& window, const Interruption& interruption) const {
    if (!window.affects_streams()) {
      return std::ranges::none_of(windows_, [&](const FaultWindow& other) {
        return other.affects_streams() && other.get_range().overlaps(interruption.range);
      });
    }
    const auto allows_gap = [&](const FaultWindow& other) {
      return other.get_range().overlaps(interruption.range) && interruption.range.end <= other.deadline &&
             interruption.gap <= other.max_recovery;
    };
    if (interruption.gap > window.max_recovery && std::ranges::any_of(windows_, allows_gap)) return false;
    return interruption.range.end <= window.deadline || std::ranges::none_of(windows_, [&](const FaultWindow& other) {
             return other.affects_streams() && !other.bounds_each_gap && other.start_time <= window.deadline &&
                    other.deadline > window.deadline;
           });
  }

  // Adds the losses to their faults, and returns those outside the recovery windows.
  std::vector<TimePoint> attribute_losses(const Interruption& interruption) {
    std::vector<TimePoint> unexplained_losses;
    for (const TimePoint time : interruption.loss_times) {
      bool is_explained = false;
      for (const FaultWindow& window : windows_) {
        if (!window.get_range().contains(time)) continue;
        if (is_reported_under(window, interruption)) ++report_.faults[window.fault_index].lost_packets;
        is_explained |= window.affects_streams();
      }
      if (!is_explained) unexplained_losses.push_back(time);
    }
    return unexplained_losses;
  }

  // A fault with max_recovery_ms = 0 must not cost a single packet.
  void judge_forbidden_losses(StreamId stream, std::span<const TimePoint> unexplained_losses) {
    const auto is_forbidden = [&](TimePoint time) {
      // With or without a fault, the first packets of a call race with its rule and its session.
      if (time <= call_.response_time + kMaxUnaffectedGap) return false;
      return std::ranges::any_of(windows_, [&](const FaultWindow& window) {
        return !window.affects_streams() &&
               TimeRange{window.start_time - kMaxFlightTime, window.deadline}.contains(time);
      });
    };
    const auto first_loss = std::ranges::find_if(unexplained_losses, is_forbidden);
    if (first_loss == unexplained_losses.end()) return;
    judgment_.add_violation(&Violations::recovery_deadline_misses, *first_loss, stream, [&] {
      return fmt::format("{} packets lost although max_recovery_ms is 0, {}",
                         std::ranges::count_if(unexplained_losses, is_forbidden), describe_call());
    });
  }

  void judge_gap(StreamId stream, const Interruption& interruption) {
    raise_maximum(report_.series.worst_gap_ms[judgment_.get_series_index(interruption.range.start)], interruption.gap);
    std::vector<FaultWindow> windows;
    for (const FaultWindow& window : windows_) {
      if (!interruption.range.overlaps({window.start_time, window.deadline})) continue;
      if (is_reported_under(window, interruption))
        raise_maximum(report_.faults[window.fault_index].worst_gap_ms, interruption.gap);
      if (window.affects_streams()) windows.push_back(window);
      if (!interruption.loss_times.empty()) {
        TimePoint& end_time = judgment_.outage_end_times[window.fault_index];
        end_time = std::max(end_time, std::min(interruption.range.end, window.deadline));
      }
    }
    if (windows.empty()) raise_maximum(report_.media.worst_unaffected_gap_ms, interruption.gap);
    if (windows.empty() ? interruption.gap <= kMaxUnaffectedGap : meets_deadline(interruption, windows)) return;
    judgment_.add_violation(
        windows.empty() ? &Violations::unaffected_stream_gaps : &Violations::recovery_deadline_misses,
        interruption.range.start, stream, [&] {
          return fmt::format("gap of {:.1f} ms until {:.3f} s, {} packets lost, {}", to_milliseconds(interruption.gap),
                             judgment_.to_scenario_seconds(interruption.range.end), interruption.loss_times.size(),
                             describe_call());
        });
  }

  bool meets_deadline(const Interruption& interruption, std::span<const FaultWindow> windows) const {
    std::optional<TimeRange> recovery;
    for (const FaultWindow& window : windows) {
      if (window.bounds_each_gap) {
        if (interruption.gap <= window.max_recovery) return true;
      } else if (recovery && window.start_time <= recovery->end) {
        // A later fault extends the deadline only if it had not passed already.
        recovery->end = std::max(recovery->end, window.deadline);
      } else if (!recovery || window.start_time - interruption.range.start <= kMaxUnaffectedGap) {
        // This is the first fault, or until this fault the gap was an ordinary short one across the earlier deadline.
        recovery = {window.start_time, window.deadline};
      }
    }
    if (!recovery || interruption.gap > recovery->end - recovery->start) return false;
    const Duration gap_before_fault = interruption.gap - (interruption.range.end - recovery->start);
    if (gap_before_fault > kMaxUnaffectedGap) return false;
    // A stream that has recovered may have an ordinary short gap across the deadline.
    return interruption.range.end <= recovery->end + call_.profile.get_ptime() || interruption.gap <= kMaxUnaffectedGap;
  }

  // Returns whether `outage` lies within the gap that a takeover or a re-pin may cause, and that gap begins well after
  // the deadline of `window`. Had the audio been missing since the deadline, other streams would have lost packets in
  // between.
  bool is_due_to_later_failover(TimeRange outage, const FaultWindow& window) const {
    const auto explains_outage = [&](TimePoint time) {
      const TimePoint earliest_loss_time = std::max(time, outage.end) - kMaxUnaffectedGap;
      return std::min(time, outage.start) >= earliest_loss_time &&
             earliest_loss_time > window.deadline + kMaxUnaffectedGap;
    };
    const std::span<const LegEvidence> sessions = call_.find_sessions();
    for (std::size_t index = 1; index < sessions.size(); ++index) {
      // Leaving the failed engine, or a session that started too late, is a late recovery of this call alone.
      const LegEvidence& previous = sessions[index - 1];
      if (!has_target(judgment_.log.faults[window.fault_index], previous.process->node) &&
          previous.lifetime.start <= window.deadline && previous.lifetime.end >= outage.start - kMaxUnaffectedGap &&
          explains_outage(sessions[index].lifetime.start)) {
        return true;
      }
    }
    return std::ranges::any_of(judgment_.evidence.takeover_times, [&](const auto& entry) {
      const auto& [group_and_epoch, time] = entry;
      return group_and_epoch.first == call_.group_index && explains_outage(time);
    });
  }

  void judge_scaled_losses(StreamId stream, const Interruption& interruption,
                           std::span<const TimePoint> unexplained_losses) {
    const std::span<const TimePoint> losses = unexplained_losses.empty() ? interruption.loss_times : unexplained_losses;
    // The outage that successive losses prove.
    const TimeRange outage{losses.front(), losses.back()};
    const Duration gap = outage.end - outage.start;
    const auto has_window = [&](auto predicate) {
      return std::ranges::any_of(
          windows_, [&](const FaultWindow& window) { return window.affects_streams() && predicate(window); });
    };
    ViolationCounter counter = &Violations::recovery_deadline_misses;
    if (unexplained_losses.empty()) {
      const auto allows_outage = [&](const FaultWindow& window) {
        return window.get_range().overlaps(outage) && (!window.bounds_each_gap || gap <= window.max_recovery);
      };
      if (has_window(allows_outage)) return;
    } else {
      // A takeover or re-pin that no fault caused is judged as on a full-rate stream, not against an old deadline.
      const TimePoint previous_packet_time = interruption.loss_times.front() - call_.profile.get_interval();
      const auto is_missed = [&](const FaultWindow& window) {
        if (is_due_to_later_failover(outage, window)) return false;
        return window.deadline < outage.end && (!interruption.changes_path || window.deadline > previous_packet_time);
      };
      // Nor is the start of a call whose request was outstanding until about the deadline.
      if (outage.end <= call_.response_time + kMaxUnaffectedGap || !has_window(is_missed)) {
        if (gap <= kMaxUnaffectedGap) return;
        counter = &Violations::unaffected_stream_gaps;
      }
    }
    judgment_.add_violation(counter, outage.start, stream, [&] {
      return fmt::format("{} packets of a scaled stream lost until {:.3f} s, {}", losses.size(),
                         judgment_.to_scenario_seconds(outage.end), describe_call());
    });
  }

  void measure_steps(StreamId stream) {
    for (const GapEvidence& gap : call_.gaps) {
      if (gap.stream != stream) continue;
      const TimeRange arrivals{gap.previous.arrival_time, gap.next.arrival_time};
      const Duration delay = arrivals.end - arrivals.start - (gap.next.send_time - gap.previous.send_time);
      for (const FaultWindow& window : windows_) {
        if (!arrivals.overlaps({window.start_time, window.deadline})) continue;
        FaultReport& fault = report_.faults[window.fault_index];
        fault.largest_sequence_step = std::max<std::uint64_t>(fault.largest_sequence_step, gap.sequence_step);
        raise_maximum(fault.largest_timestamp_lead_ms, gap.timestamp_excess - std::max(delay, Duration{}));
      }
    }
  }

  std::string describe_call() const {
    std::string text =
        fmt::format("{} from {:.3f} s", call_.process->node->name, judgment_.to_scenario_seconds(call_.response_time));
    for (const LegEvidence& session : call_.find_sessions()) {
      text += fmt::format(", {} from {:.3f} s", session.process->node->name,
                          judgment_.to_scenario_seconds(session.lifetime.start));
    }
    return text;
  }

  Judgment& judgment_;
  Report& report_;
  const CallEvidence& call_;
  std::vector<FaultWindow> windows_;
};

}  // namespace

std::uint64_t judge_streams(Judgment& judgment) {
  judgment.report.series.worst_gap_ms.resize(judgment.get_series_size());
  for (const AppliedFault& applied : judgment.log.faults) {
    const Fault& fault = applied.fault;
    FaultReport entry{fault.at_s, to_string(fault.action), to_string(fault.target), {}, fault.max_recovery_ms};
    for (const NodePlan* node : applied.targets) entry.nodes.push_back(node->name);
    judgment.report.faults.push_back(std::move(entry));
  }
  std::uint64_t lost_packet_count = 0;
  for (const CallEvidence& call : judgment.evidence.calls) {
    if (call.outcome != SetupOutcome::acknowledged || !call.get_lifetime().overlaps(judgment.get_measured_range()))
      continue;
    StreamJudge judge(judgment, call);
    for (std::uint32_t leg_index = 0; leg_index < call.profile.leg_count; ++leg_index) {
      for (const Direction direction : {Direction::to_engine, Direction::to_border}) {
        // A forwarded stream is judged where it ends.
        if (direction == Direction::to_engine && call.profile.is_forwarded) continue;
        lost_packet_count += judge.judge_stream(make_stream_id(call.profile.call, leg_index, direction));
      }
    }
  }
  return lost_packet_count;
}

}  // namespace pomona::lab
