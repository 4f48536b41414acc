#include <boost/describe/enum_to_string.hpp>

#include "lab/verdict/fault_windows.hpp"
#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

ViolationCounter select_counter(const AnomalyEvidence& record) {
  switch (record.anomaly) {
    case Anomaly::wrong_stream:
    case Anomaly::wrong_source:
    case Anomaly::unused_endpoint:
    case Anomaly::unsent_digit:
    case Anomaly::unmatched_packet:
      return record.process->node->type == NodeType::engine ? &Violations::wrong_engine_packets
                                                            : &Violations::misdelivered_packets;
    case Anomaly::repeated_digit:
    case Anomaly::changed_digit:
      return &Violations::dtmf_violations;
    case Anomaly::stale_epoch:
      return &Violations::stale_epoch_packets;
    case Anomaly::ssrc_change:
      return &Violations::ssrc_changes;
    case Anomaly::sequence_step:
    case Anomaly::late_packet:
      return &Violations::sequence_violations;
    case Anomaly::timestamp_step:
      return &Violations::timestamp_violations;
    case Anomaly::signaling_message:
      return &Violations::signaling_messages;
    case Anomaly::corrupted_packet:
      break;
  }
  return &Violations::corrupted_packets;
}

// Media and sessions take different paths to an engine, so a packet may arrive just outside its session. A fault may
// keep the session from arriving at all.
bool has_raced_with_session(const Judgment& judgment, const AnomalyEvidence& record) {
  const CallEvidence* call = judgment.evidence.find_call(get_call_number(record.stream));
  if (call == nullptr) return false;
  const std::uint32_t engine_index = record.process->node->index;
  return call->engine_index == engine_index || call->has_session_on(engine_index) ||
         std::ranges::any_of(find_fault_windows(judgment.log, *call), [&](const FaultWindow& window) {
           return window.affects_streams() && window.get_range().contains(record.time);
         });
}

// The relay rightly keeps sending to the calls that a restarted border has forgotten.
bool follows_restart(const RunLog& log, const AnomalyEvidence& record) {
  return std::ranges::any_of(log.faults, [&](const AppliedFault& applied) {
    return applied.fault.action == FaultAction::restart && applied.start_time < record.time &&
           has_target(applied, record.process->node);
  });
}

std::string format_value(Anomaly anomaly, std::int64_t value) {
  if (anomaly == Anomaly::wrong_stream) return describe_stream(static_cast<StreamId>(value));
  const bool is_endpoint = anomaly == Anomaly::wrong_source || anomaly == Anomaly::unused_endpoint;
  return is_endpoint ? pomona::to_string(decode_endpoint(value)) : std::to_string(value);
}

bool is_excused(const Judgment& judgment, const AnomalyEvidence& record) {
  switch (record.anomaly) {
    case Anomaly::sequence_step:
    case Anomaly::timestamp_step:
      return record.count == 1 && record.actual <= 0 &&
             (judgment.evidence.is_disorder_injected(record) || judgment.evidence.is_overtaken_in_bridge(record));
    case Anomaly::stale_epoch:
      // The frame passed the guard before `impair` delayed it.
      return record.count == 1 && judgment.evidence.is_disorder_injected(record);
    case Anomaly::unmatched_packet:
      return has_raced_with_session(judgment, record);
    case Anomaly::unused_endpoint:
      return follows_restart(judgment.log, record);
    default:
      return false;
  }
}

}  // namespace

void judge_packets(Judgment& judgment) {
  for (const AnomalyEvidence& record : judgment.evidence.anomalies) {
    if (is_excused(judgment, record)) continue;
    const auto describe_anomaly = [&] {
      return fmt::format("{} at {} (expected {}, actual {})", boost::describe::enum_to_string(record.anomaly, ""),
                         record.process->node->name, format_value(record.anomaly, record.expected),
                         format_value(record.anomaly, record.actual));
    };
    judgment.add_violation(select_counter(record), record.time, record.stream, describe_anomaly, record.count);
  }
}

}  // namespace pomona::lab
