// The result of a run. Members have the names and units of the report's JSON keys (see docs/testing/checker.md).
#pragma once

#include <boost/describe/class.hpp>
#include <boost/json/fwd.hpp>
#include <string>
#include <vector>

namespace pomona::lab {

struct Violations {
  std::uint64_t lost_calls = 0;
  std::uint64_t wrong_engine_packets = 0;
  std::uint64_t misdelivered_packets = 0;
  std::uint64_t stale_epoch_packets = 0;
  std::uint64_t ssrc_changes = 0;
  std::uint64_t sequence_violations = 0;
  std::uint64_t timestamp_violations = 0;
  std::uint64_t signaling_messages = 0;
  std::uint64_t capacity_overruns = 0;
  std::uint64_t recovery_deadline_misses = 0;
  std::uint64_t unaffected_stream_gaps = 0;
  std::uint64_t unjustified_refusals = 0;
  std::uint64_t unanswered_requests = 0;
  std::uint64_t corrupted_packets = 0;
  std::uint64_t dtmf_violations = 0;
  std::uint64_t wrong_responses = 0;
  std::uint64_t late_standbys = 0;
  std::uint64_t recording_violations = 0;
  std::uint64_t excess_loss = 0;

  bool operator==(const Violations&) const = default;
};
BOOST_DESCRIBE_STRUCT(Violations, (),
                      (lost_calls, wrong_engine_packets, misdelivered_packets, stale_epoch_packets, ssrc_changes,
                       sequence_violations, timestamp_violations, signaling_messages, capacity_overruns,
                       recovery_deadline_misses, unaffected_stream_gaps, unjustified_refusals, unanswered_requests,
                       corrupted_packets, dtmf_violations, wrong_responses, late_standbys, recording_violations,
                       excess_loss))

struct ViolationExample {
  // The name of a member of Violations.
  std::string counter;
  double at_s = 0;
  // Names the node, call and stream.
  std::string description;
};

struct FaultReport {
  double at_s = 0;
  std::string action;
  std::string target;
  std::vector<std::string> nodes;
  double max_recovery_ms = 0;
  std::uint64_t affected_streams = 0;
  double worst_gap_ms = 0;
  std::uint64_t lost_packets = 0;
  // The affected streams that another fault affects at the same time.
  std::uint64_t shared_streams = 0;
  // At the SBCs. The lead is how far a timestamp step exceeded the elapsed time.
  std::uint64_t largest_sequence_step = 0;
  double largest_timestamp_lead_ms = 0;
  // The digits that overlapped the outage, and were shortened or lost.
  std::uint64_t incomplete_digits = 0;
  // With a max_evacuation_ms: from the start of the fault to the last audio packet that it dropped.
  double evacuation_ms = 0;
};

struct LatencyReport {
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};

// Packets that `impair` faults hit.
struct ImpairmentReport {
  std::uint64_t dropped = 0;
  std::uint64_t reordered = 0;
  std::uint64_t duplicated = 0;
};

struct MediaReport {
  double forwarded_packets_per_s = 0;
  double loss_fraction = 0;
  LatencyReport latency_ms;
  double worst_unaffected_gap_ms = 0;
  std::uint64_t unrecorded_gaps = 0;
  std::uint64_t sent_digits = 0;
  std::uint64_t received_digits = 0;
  std::uint64_t recorded_packets = 0;
  ImpairmentReport impaired_packets;
};

struct SetupReport {
  double acknowledged_per_s = 0;
  std::uint64_t refused = 0;
  LatencyReport latency_ms;
  // Without the setups of the 500 ms after each relay fault.
  LatencyReport steady_latency_ms;
  LatencyReport refusal_latency_ms;
  // The share of the calls whose SBCs have different home groups.
  double cross_group_fraction = 0;
};

struct LoadReport {
  // False if the machine could not generate the requested load.
  bool generated = true;
  double skipped_packet_fraction = 0;
  double late_setup_fraction = 0;
  double longest_sender_stall_ms = 0;
};

// Each series has one value per `interval_s`, from t = 0.
struct TimeSeries {
  double interval_s = 0;
  std::vector<double> packets_per_s;
  std::vector<double> worst_gap_ms;
  std::vector<double> calls;
  // Cost units in use, by engine index.
  std::vector<std::vector<double>> engine_load;
};

struct Report {
  // There is no violation, and the load was generated.
  bool passed = false;
  std::uint64_t peak_calls = 0;
  Violations violations;
  // A few per counter.
  std::vector<ViolationExample> examples;
  std::vector<FaultReport> faults;
  MediaReport media;
  SetupReport setups;
  LoadReport load;
  TimeSeries series;

  // Returns 0 if the run passed. Returns 3 if the load was not generated and an overloaded machine can explain every
  // violation (gaps, deadlines, refusals, timeouts), and otherwise 1.
  int get_exit_code() const;
};

boost::json::object to_json(const Report& report);

}  // namespace pomona::lab
