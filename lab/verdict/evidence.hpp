// The records of all processes of a run, joined by call.
#pragma once

#include <map>

#include "lab/node/run_log.hpp"
#include "lab/traffic/records.hpp"
#include "lab/traffic/stream_schedule.hpp"

namespace pomona::lab {

inline bool has_target(const AppliedFault& fault, const NodePlan* node) {
  return std::ranges::count(fault.targets, node) > 0;
}

// Returns whether a pause or stall_media fault kept `node` from sending at some time in `range`.
bool is_suspended(const RunLog& log, const NodePlan* node, TimeRange range);

struct ProcessEvidence {
  const NodePlan* node = nullptr;
  // When a fault killed the process.
  TimePoint end_time = kNever;
  // Disjoint and sorted periods in which the process sent late, other than through a fault.
  std::vector<TimeRange> stalls;

  Duration measure_stalls(TimeRange range) const;
};

// One leg at its border, or in one engine session.
struct LegEvidence {
  const ProcessEvidence* process = nullptr;
  StreamId received_stream{};
  std::uint32_t cost = 0;
  TimeRange lifetime;
  TimePoint first_send_time;
  Reception first_reception;
  Reception last_reception;
  std::uint32_t sent_digit_count = 0;
  std::uint32_t received_digit_count = 0;
  // Audio was lost in a gap beyond the limit on GapRecords.
  bool has_unrecorded_loss = false;

  bool is_at_engine() const { return get_direction(received_stream) == Direction::to_engine; }
};

struct GapEvidence : GapRecord {
  const ProcessEvidence* process = nullptr;
};

struct AnomalyEvidence : AnomalyRecord {
  const ProcessEvidence* process = nullptr;
};

struct CallEvidence : CallRecord {
  const ProcessEvidence* process = nullptr;
  // By received stream, then by start time.
  std::span<const LegEvidence> legs;
  // By stream, then by arrival.
  std::span<const GapEvidence> gaps;

  // From the acknowledgment to the teardown.
  TimeRange get_lifetime() const { return {response_time, std::min(end_time, process->end_time)}; }
  std::span<const LegEvidence> find_receivers(StreamId stream) const;
  // Returns the first leg of each engine session.
  std::span<const LegEvidence> find_sessions() const {
    return find_receivers(make_stream_id(profile.call, 0, Direction::to_engine));
  }
  bool has_session_on(std::uint32_t engine_index) const;
};

class Evidence {
 public:
  explicit Evidence(const RunLog& log);
  Evidence(const Evidence&) = delete;
  Evidence& operator=(const Evidence&) = delete;

  // Returns nullptr for an unknown call.
  const CallEvidence* find_call(CallNumber number) const;

  // Returns whether `impair` dropped or reordered the audio packet that `tag` describes with an approximate time.
  bool is_loss_injected(const PayloadTag& tag) const;
  // The same for any audio packet of `stream` that was sent in `range`.
  bool is_loss_injected(StreamId stream, TimeRange range) const;
  // Returns whether `impair` reordered or duplicated the packet of `anomaly` between the relay and the border.
  bool is_disorder_injected(const AnomalyRecord& anomaly) const;
  // Returns whether the lab's bridge let later frames overtake that packet there.
  bool is_overtaken_in_bridge(const AnomalyRecord& anomaly) const;
  // Returns whether the packet arrived after a later one.
  bool has_arrived_late(const PayloadTag& tag) const;

  std::vector<ProcessEvidence> processes;
  std::vector<CallEvidence> calls;
  std::vector<LegEvidence> legs;
  std::vector<AnomalyEvidence> anomalies;
  // By stream and start time. The receptions of a digit precede its sending.
  std::vector<DigitRecord> digits;
  // By group index and epoch: the earliest send time of a packet that followed one of another epoch.
  std::map<std::pair<std::uint32_t, std::uint16_t>, TimePoint> takeover_times;
  // When `impair` dropped an audio packet, in no order.
  std::vector<TimePoint> audio_drop_times;
  // Indexed by ImpairmentEffect.
  std::array<std::uint64_t, 4> impaired_packet_counts{};

 private:
  // Sorted pairs of a packet's identity, whose counters wrap, and a time.
  using PacketIndex = std::vector<std::pair<std::uint64_t, TimePoint>>;

  void load_process(const RunLog& log, const NodeRecords& records, ProcessEvidence& process);

  void load_sessions(const RunLog& log);

  // Of the engines that keep a session log instead of records.
  std::map<const NodePlan*, ProcessEvidence> engine_processes_;
  std::vector<GapEvidence> gaps_;
  PacketIndex injected_losses_;
  // By stream and send time.
  PacketIndex injected_loss_times_;
  PacketIndex injected_disorders_;
  PacketIndex overtaken_packets_;
  PacketIndex late_arrivals_;
};

}  // namespace pomona::lab
