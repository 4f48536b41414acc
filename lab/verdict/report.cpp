#include "lab/verdict/report.hpp"

#include <boost/json/value_from.hpp>

namespace pomona::lab {

BOOST_DESCRIBE_STRUCT(ViolationExample, (), (counter, at_s, description))
BOOST_DESCRIBE_STRUCT(FaultReport, (),
                      (at_s, action, target, nodes, max_recovery_ms, affected_streams, worst_gap_ms, lost_packets,
                       shared_streams, largest_sequence_step, largest_timestamp_lead_ms, incomplete_digits,
                       evacuation_ms))
BOOST_DESCRIBE_STRUCT(LatencyReport, (), (p50, p99, p999, max))
BOOST_DESCRIBE_STRUCT(ImpairmentReport, (), (dropped, reordered, duplicated))
BOOST_DESCRIBE_STRUCT(MediaReport, (),
                      (forwarded_packets_per_s, loss_fraction, latency_ms, worst_unaffected_gap_ms, unrecorded_gaps,
                       sent_digits, received_digits, recorded_packets, impaired_packets))
BOOST_DESCRIBE_STRUCT(SetupReport, (),
                      (acknowledged_per_s, refused, latency_ms, steady_latency_ms, refusal_latency_ms,
                       cross_group_fraction))
BOOST_DESCRIBE_STRUCT(LoadReport, (),
                      (generated, skipped_packet_fraction, late_setup_fraction, longest_sender_stall_ms))
BOOST_DESCRIBE_STRUCT(TimeSeries, (), (interval_s, packets_per_s, worst_gap_ms, calls, engine_load))
BOOST_DESCRIBE_STRUCT(Report, (), (passed, peak_calls, violations, examples, faults, media, setups, load, series))

int Report::get_exit_code() const {
  if (passed) return 0;
  const Violations explained_by_overload{.recovery_deadline_misses = violations.recovery_deadline_misses,
                                         .unaffected_stream_gaps = violations.unaffected_stream_gaps,
                                         .unjustified_refusals = violations.unjustified_refusals,
                                         .unanswered_requests = violations.unanswered_requests,
                                         .late_standbys = violations.late_standbys,
                                         .excess_loss = violations.excess_loss};
  return !load.generated && violations == explained_by_overload ? 3 : 1;
}

boost::json::object to_json(const Report& report) { return boost::json::value_from(report).as_object(); }

}  // namespace pomona::lab
