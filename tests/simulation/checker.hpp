// Checks the promises from what borders and engines send and receive. It never reads a relay's state.
#pragma once

#include <optional>
#include <set>

#include "control/requests.hpp"
#include "tests/simulation/continuity_checker.hpp"
#include "tests/simulation/digit_checker.hpp"

namespace pomona::simulation {

// Allows for thread wake-ups, and for a packet that waits for its anchor.
inline constexpr Duration kJitter = 3ms;

// What the present faults leave of the liveness promises. The safety promises always apply.
struct Expectations {
  Duration max_gap = Duration::max();
  bool forbids_loss = false;
  bool forbids_refusals = false;
  // A move is a change of the source, so it may then cost the rest of a digit.
  bool has_switchover = false;
  bool has_drain = false;
};

enum class Outage : std::uint8_t { engines, voters, disks };

// Returns the outage that the text of a refusal names.
std::optional<Outage> find_outage(std::string_view message);

class Checker {
 public:
  explicit Checker(Scheduler& scheduler) : scheduler_(scheduler) {}

  // A gap that is running counts from now.
  void set_expectations(Expectations expectations);
  const Expectations& get_expectations() const { return expectations_; }

  // Records a successful response that describes the call, whose legs have the SBC endpoints `remotes`.
  void record_acknowledgment(CallNumber call, const std::vector<Endpoint>& remotes, const control::CallRecord& record,
                             bool has_ssrcs);
  // The border has stopped sending; it is about to delete the call or to lose its teardown.
  void record_call_end(CallNumber call);
  // With `is_drained`, the acknowledgment promises that no packet follows it. Otherwise none may follow the drain
  // interval.
  void record_deletion(CallNumber call, bool is_drained);
  // Says whether the present faults can cut an active off from all engines, or from every voter that has the log.
  void set_permits_outages(bool permits_outages) { permits_outages_ = permits_outages; }
  // An active has installed a mapping of that leg.
  void record_mapping(CallNumber call, std::size_t leg) {
    calls_[call].legs.at(leg).mapping_time = scheduler_.get_time();
  }
  // The next two take the time since which the group may have lost its log entries.
  // No node knows the counters of a leg whose mapping has changed since then.
  void record_mapping_loss(CallNumber call, TimePoint durable_time);
  // A call that was deleted since then may be listed again, but must still send nothing.
  void record_deletion_loss(CallNumber call, TimePoint durable_time);
  // Copies of its setup may arrive after the tombstone of the first has expired, and create the call again.
  void record_overdue_setup(CallNumber call) { calls_[call].has_overdue_setup = true; }
  // The call may be gone. A pending request may create it again, with other virtual endpoints and SSRCs.
  void record_call_loss(CallNumber call) { calls_[call].is_lost = true; }
  // The sender has given the relay a reason to hold the packet that is due now for up to `delay`.
  void record_sender_delay(CallNumber call, std::size_t leg, Duration delay);
  // See bridged_call.hpp.
  void record_bridge(CallNumber call) { calls_[call].is_bridged = true; }
  // A move onto an engine or off it may cost each stream the packets of one ptime.
  void record_move_start(CallNumber number);
  void record_move_end(CallNumber call) { calls_[call].move_end_time = scheduler_.get_time() + 4 * kPtime; }
  void record_reaping(CallNumber call);
  void record_stored_epoch(std::size_t group, std::uint16_t epoch);
  void forget_epochs(std::size_t group);

  // A frame from a virtual IP of `group` has passed the guard.
  void check_epoch(std::size_t group, std::uint16_t epoch);
  // RTP or RTCP toward an SBC has passed the guard; the network may still lose, duplicate or reorder it.
  void check_continuity(std::size_t group, Bytes packet, std::uint16_t epoch, TimePoint send_time);
  // The same kind of packet was lost on the relay's own link, or dropped by the guard.
  void record_lost_packet(Bytes packet);
  // A stall of the network has held the packet for `hold_duration`.
  void check_border_packet(Endpoint source, Endpoint destination, Bytes packet, Duration hold_duration);
  void check_engine_packet(CallNumber session_call, std::size_t leg, Bytes packet);
  // A listing that was requested at `request_time` has the call.
  void check_listed_call(CallNumber call, TimePoint request_time);
  // For a request other than a setup, which may be refused only for an Outage.
  void check_refusal(const control::Response& response) const;
  // Checks the gaps that no packet has ended yet.
  void check_running_gaps() const;

  // Returns the longest time for which a stream of a live call has had no packet.
  Duration get_longest_silence() const;
  std::uint64_t get_packet_count() const { return packet_count_; }

 private:
  struct Stream {
    TimePoint last_arrival;
    Tag last_tag;
    TimePoint last_event_time = TimePoint::min();
    // The part of the running gap that the sender has caused.
    Duration sender_delay{};
    TimePoint sender_delay_end;

    TimePoint get_silence_start() const { return last_arrival + sender_delay; }
  };

  struct Leg {
    control::LegRecord record;
    // From the first response that states it, or from the first packet.
    std::optional<Ssrc> ssrc;
    // Of the last packet, if that preceded the acknowledgment.
    std::optional<Ssrc> early_ssrc;
    TimePoint mapping_time = TimePoint::min();
    Stream to_border;
    Stream to_engine;
    ContinuityChecker continuity;
    DigitChecker digits;
  };

  struct Call {
    std::array<Leg, kMaxLegCount> legs;
    // 0 until the setup is acknowledged.
    std::size_t leg_count = 0;
    // From then on, no packet may reach the border.
    TimePoint drain_deadline = TimePoint::max();
    // The acknowledgment of its teardown has waited for the drain.
    bool is_drained = false;
    bool is_lost = false;
    bool has_overdue_setup = false;
    bool is_bridged = false;
    TimePoint move_end_time = TimePoint::min();
    // The moves that have followed each other without a pause.
    std::uint32_t move_count = 0;
    // Absent if the deletion has not been acknowledged, or if no node can know of it any more.
    std::optional<TimePoint> deletion_time;
    // Set if it was reaped before its setup was acknowledged.
    std::optional<TimePoint> reap_time;
  };

  struct EpochTimes {
    // When the store accepted the next epoch. The active of this one cannot commit from then on.
    TimePoint replacement_time = TimePoint::max();
    // After the replacement, frames count only until the first silence that makes the engines stop.
    TimePoint last_frame_time;
  };

  void record_arrival(const Tag& tag, Stream& stream, std::string_view receiver);
  void check_move_loss(const Tag& tag, const Stream& stream) const;
  // Returns the time for which a move of `call` may have interrupted `stream`.
  Duration get_move_allowance(CallNumber call, const Stream& stream) const;
  // Returns the time by which a switchover or a drain may delay the next packet beyond Expectations::max_gap.
  Duration get_wait_allowance(CallNumber call, const Stream& stream) const;
  void check_gap(CallNumber call, const Stream& stream, std::string_view receiver) const;
  std::string format_history(CallNumber call, const Stream& stream) const;

  Scheduler& scheduler_;
  Expectations expectations_;
  bool permits_outages_ = true;
  TimePoint expectations_time_;
  std::map<CallNumber, Call> calls_;
  std::set<CallNumber> live_calls_;
  // The call that was last acknowledged with each SBC endpoint and each virtual endpoint.
  std::map<Endpoint, std::pair<CallNumber, std::size_t>> endpoint_owners_;
  std::map<std::size_t, std::uint16_t> highest_epochs_;
  // By group and epoch.
  std::map<std::pair<std::size_t, std::uint16_t>, EpochTimes> epoch_times_;
  std::uint64_t packet_count_ = 0;
};

}  // namespace pomona::simulation
