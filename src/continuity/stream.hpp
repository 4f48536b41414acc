// Rewrites the RTP of successive engine sources into one stream that only moves forward. See docs/design/continuity.md.
#pragma once

#include "common/payload_type_table.hpp"
#include "continuity/digit_mapper.hpp"
#include "continuity/steady_state.hpp"

namespace pomona::continuity {

struct StreamParameters {
  PinToken pin_token = PinToken::none;
  PayloadTypeTable payload_types;
  std::uint16_t ptime_ms = 20;
  // Any value that differs between streams, so that their checkpoints do not fall due together.
  std::uint8_t stagger = 0;
  // Signaling has stopped the stream.
  bool is_on_hold = false;
};

// What all streams of the active relay have in common.
struct Context {
  StreamTime now{};
  Epoch epoch{};
  // Earlier actives sent nothing after this time.
  StreamTime predecessor_end_time{};
  // The group clock of the previous epoch's active was at most this far ahead of this relay's. Empty if that is not
  // known, which makes its positions unusable.
  std::optional<StreamTime> predecessor_clock_lead;
  // A standby receives this relay's positions.
  bool reports_positions = false;
  // The previous active handed over.
  bool follows_switchover = false;
  // Steady packets do not wait for missing ones. An overload leaves gaps in all streams, and waiting would sustain it.
  bool is_overloaded = false;
  // From this time on the control thread counts as stalled, and a leg's first audio does not wait for a commit.
  StreamTime control_stall_time{};
  // That may have applied to the previous active shortly before predecessor_end_time.
  bool may_predecessor_have_stalled = true;
};

enum class Verdict : std::uint8_t {
  forward,
  // Offer the packet again after the next install_mapping() or set_parameters(), in the order of precedes_packet().
  hold,
  // The same, but also after the next packet that is forwarded, and at get_retry_time().
  wait,
  late_or_duplicate,
  // Part of a backlog, and more than kMaxTimestampLag late.
  stale_audio,
  // The packet does not fit the stream, and no other one has followed it.
  unconfirmed_source,
  // The rest of a digit whose start may have been sent under another timestamp.
  repeated_digit,
  malformed_event,
};

// The current source, as RTCP translation needs it. Sequence numbers are those of the output.
struct SourceView {
  Ssrc ssrc{};
  std::uint32_t sequence_offset = 0;
  std::uint32_t timestamp_offset = 0;
  std::uint32_t first_sequence = 0;
  std::uint32_t highest_sequence = 0;
  // Its SSRC has not changed since this relay became active.
  bool is_first_source = false;
  // Totals over all sources. Both are 0 until this relay has forwarded a packet.
  std::uint32_t packet_count = 0;
  std::uint32_t octet_count = 0;
};

// The output under all actives. After a takeover, highest_sequence may be an upper bound.
struct OutputView {
  std::uint32_t initial_sequence = 0;
  std::uint32_t highest_sequence = 0;
  std::uint32_t clock_rate = 0;
  // 0 while highest_sequence is only a bound.
  std::uint32_t packets_per_second = 0;
};

class Stream {
 public:
  // translate_steady_packet() touches only this many leading bytes.
  static constexpr std::size_t kHotSize = sizeof(SteadyState);
  // report_position() touches at most this many, for a steady stream.
  static constexpr std::size_t kReportSize = 304;
  static constexpr StreamTime kProposalRetryInterval = 1s;

  // For both, `active_epoch` is 0 unless this relay is active. A new pin token cancels the pending proposal.
  void set_parameters(const StreamParameters& parameters, Epoch active_epoch = {});
  void set_pin(PinToken pin_token, Epoch active_epoch);
  // Installs a committed mapping, whichever relay proposed it.
  void install_mapping(const Mapping& mapping);

  // Returns false if the next packet needs translate_irregular_packet(), whatever it is. Reads only the hot bytes.
  bool has_fast_path(const Context& context) const {
    return hot_.epoch == static_cast<std::uint16_t>(context.epoch) &&
           hot_.sequence_limit != static_cast<std::uint16_t>(hot_.highest_sequence);
  }
  // Returns true for Verdict::forward, and false if the packet needs translate_irregular_packet().
  bool translate_steady_packet(packet::RtpHeader& header, std::size_t payload_size, const Context& context) {
    SteadyPacket packet{to_underlying(header.ssrc), header.timestamp, header.sequence_number,
                        static_cast<std::uint16_t>(payload_size), header.payload_type};
    if (hot_.epoch != static_cast<std::uint16_t>(context.epoch) ||
        !continuity::translate_steady_packet(hot_, packet, context.now.count(), context.predecessor_end_time.count(),
                                             context.is_overloaded)) [[unlikely]] {
      return false;
    }
    header.sequence_number = packet.sequence_number;
    header.timestamp = packet.timestamp;
    return true;
  }
  // On Verdict::forward, `header` has the output's sequence number, timestamp and marker, and counts as sent.
  Verdict translate_irregular_packet(packet::RtpHeader& header, Bytes payload, StreamTime arrival_time,
                                     const Context& context);
  // For the latest Verdict::wait.
  StreamTime get_retry_time(StreamTime now) const { return local_.retry_time.extend_near(now); }

  // Returns a state with which another forwarder can translate packets, or nullopt if all need this object. On a
  // standby, context.epoch is 0, and the state resumes the stream after a takeover.
  std::optional<SteadyState> export_steady_state(const Context& context);
  // Takes back a state that has translated a packet under context.epoch. No other call may come between the two.
  void import_steady_state(const SteadyState& state, const Context& context);

  // Proposes a checkpoint for a stream that has fallen behind its window, and repeats an unanswered proposal. The
  // active calls it about once per second.
  void check_window(const Context& context);

  // The active calls it once per kPositionInterval, and from then on keeps the stream within the result's limits.
  // It reports once more, with `is_final`, when it stops for a switchover.
  std::optional<PositionReport> report_position(const Context& context, bool is_final = false);
  // Stores a report from the active of `epoch`, on a standby. Returns false if it is obsolete.
  bool receive_position(const PositionReport& report, Epoch epoch);
  void prefetch_received_position() const { __builtin_prefetch(&received_position_); }

  // The pinned engine has sent nothing for `duration`. If the position is inherited, proposes to stop its window at the
  // start of that outage, and holds packets until then.
  void record_outage(StreamTime duration, const Context& context);

  // May become true in translate_irregular_packet(), check_window() and record_outage().
  bool has_unsent_proposal() const { return local_.has_unsent_proposal; }
  // Returns the mapping to commit, once. At most one is pending at a time.
  std::optional<Mapping> take_proposal(const Context& context);
  // Makes take_proposal() return the pending proposal again, for when it may have been discarded.
  void repeat_proposal() { local_.has_unsent_proposal = local_.proposal.has_value(); }
  // Returns whether all packets are held for the pending proposal.
  bool is_blocked() const { return local_.is_blocked; }
  // Returns whether audio may already be sent under the pending proposal.
  bool has_local_anchor() const { return local_.has_local_anchor; }
  // Returns whether any packet waits for the pending proposal.
  bool is_proposal_awaited() const { return local_.is_blocked || local_.has_packet_waiting_for_commit; }
  // Returns whether a relay has committed a mapping for a packet. The initial window does not count.
  bool has_mapping() const { return mapping_ && mapping_->window != Window::initial; }
  bool is_event_type(std::uint8_t payload_type) const {
    return parameters_.payload_types.get_class(payload_type).is_event;
  }

  // Returns whether this relay, under `context`, sent this packet or a later one, and its successor may not
  // know that.
  bool is_late_or_duplicate(const packet::RtpHeader& header, const Context& context) const;

  // Returns whether some relay has sent a packet with a higher sequence number, and no lower timestamp, than `header`.
  bool precedes_sent_packet(const packet::RtpHeader& header, const Context& context);

  // Returns whether a packet under `pin_token`, which a new pin has just replaced, ends the digit in progress. Senders
  // may send all end packets at once, so the new source would have none.
  bool ends_digit_of_earlier_pin(const packet::RtpPacket& rtp, PinToken pin_token, const Context& context) const;

  std::optional<SourceView> find_source(const Context& context);
  std::optional<OutputView> find_output(const Context& context);

 private:
  struct InputPacket {
    packet::RtpHeader& header;
    Bytes payload;
    StreamTime arrival_time;
    std::uint32_t clock_rate;

    Arrival get_arrival() const { return {header, arrival_time}; }
  };

  // Unreplicated state that is valid for one epoch.
  struct LocalState {
    Epoch epoch{};
    // The position is a bound on what an earlier active has sent, not that of a packet.
    bool is_position_inherited : 1 = false;
    // That bound comes from `received_position_`.
    bool is_position_reported : 1 = false;
    // The position is that of a packet.
    bool has_sent_packet : 1 = false;
    // An earlier active has used offsets that are not replicated; see Timing::relay.
    bool lacks_offsets : 1 = false;
    bool lacks_octet_count : 1 = false;
    // The previous active has handed over, its last packet is not known, and this relay has sent no audio yet.
    bool lacks_final_report : 1 = false;
    // Packets may take the fast path.
    bool is_steady : 1 = false;
    bool is_blocked : 1 = false;
    bool has_packet_waiting_for_commit : 1 = false;
    bool has_unsent_proposal : 1 = false;
    // Audio may be sent under the anchor of the pending proposal, whose offsets are in `hot_`.
    bool has_local_anchor : 1 = false;
    // This relay has proposed an anchor, and sent no audio since.
    bool is_anchor_unused : 1 = false;
    // That anchor is the first of its source.
    bool is_source_new : 1 = false;
    // This relay has proposed a DigitAnchor for a new digit, and sent no event since.
    bool is_digit_anchor_unused : 1 = false;
    // Its value for the installed mapping, while a proposal is pending.
    bool is_installed_digit_unused : 1 = false;
    bool has_proposed_digit : 1 = false;
    // This relay has proposed an anchor whose SSRC differs from that of an earlier one.
    bool has_replaced_source : 1 = false;
    // This relay has replaced the inherited anchor by another one of the same source.
    bool has_replaced_inherited_anchor : 1 = false;
    // Rises with each correction of the source's clock, and falls by one per check_window().
    std::uint8_t correction_score = 0;
    // Of the latest audio packet that did not take the fast path.
    std::uint8_t payload_size_units = 0;
    // The lead over the checkpoint of the recent audio packet that was delayed least.
    ShortLead peak_lead{};
    std::uint16_t proposal_count = 0;
    // The positions that this relay has reported under the installed mapping.
    PositionList positions;
    ShortTime retry_time;
    ShortTime proposal_time;
    // The audio time at the previous check_window(), if the timestamps were then behind the window.
    std::optional<ShortTime> lagging_audio_time;
    PacketSequencer sequencer;
    DigitMapper digits;
    // That of the anchor which the latest source replaced, if has_replaced_source. Otherwise these two are those of the
    // inherited anchor, if has_replaced_inherited_anchor.
    std::uint32_t previous_timestamp_offset = 0;
    std::uint32_t previous_first_timestamp = 0;
    // The active_epoch with which the pin was set. Unlike the rest, it outlasts the epoch.
    Epoch pin_epoch{};
    std::optional<Mapping> proposal;
  };

  // A source may skip this many sequence numbers and keep its anchor.
  static constexpr std::int32_t kMaxSequenceStep = 1000;
  // A timestamp that leads the checkpoint by more is not explained by jitter.
  static constexpr StreamTime kMaxTimestampLead = 400ms;
  // An older timestamp suggests restarted counters. It allows for the longest event at 8 kHz.
  static constexpr StreamTime kMaxTimestampAge = 10s;
  // A checkpoint falls due at this lead, which leaves the rest of the window as time to commit it.
  static constexpr StreamTime kTimestampThreshold = kTimestampWindow / 2;
  // With the lease that precedes a takeover, this covers the longest wait for a reordered packet.
  static constexpr StreamTime kMaxDelayAcrossTakeover = 45ms;
  // At this correction_score, a stream changes to Timing::relay. It changes back at 0.
  static constexpr std::uint8_t kMaxCorrectionScore = 35;

  StreamTime get_ptime() const { return StreamTime{parameters_.ptime_ms}; }
  std::uint32_t get_ticks_per_packet() const { return std::max(to_ticks(get_ptime(), get_clock_rate()), 1U); }
  ShortTime get_audio_time() const { return StreamTime{hot_.audio_time}; }
  void set_audio_position(std::uint32_t timestamp, StreamTime time) {
    hot_.highest_timestamp = timestamp;
    hot_.audio_time = time.count();
    hot_.clock_rate = get_clock_rate();
  }

  // stream.cpp: sources, order and proposals.
  bool is_anchored() const;
  bool has_anchor_of_earlier_pin() const {
    return has_mapping() && mapping_->anchor.pin_token != parameters_.pin_token;
  }
  bool is_source_of_earlier_pin(Ssrc ssrc) const;
  bool is_current_source(Ssrc ssrc) const;
  bool is_previous_source(Ssrc ssrc) const;
  std::uint32_t get_clock_rate() const;
  std::uint32_t get_sequence_offset() const;
  RtpCounters map_counters(const packet::RtpHeader& header) const;
  bool precedes_source_change(const packet::RtpHeader& header, StreamTime arrival_time) const;
  bool is_aligned(RtpCounters counters, StreamTime now) const;
  bool is_overtaken_by_backlog(RtpCounters counters, StreamTime now) const;
  Verdict wait_until(StreamTime time);
  std::optional<Verdict> wait_for_predecessors(const InputPacket& packet, std::int32_t sequence_step, StreamTime now);
  void emit_packet(InputPacket& packet, RtpCounters counters);
  Mapping copy_mapping() const;
  void start_above_position(Mapping& mapping);
  void propose_mapping(Mapping mapping, const Context& context, std::optional<RtpCounters> next_packet = {});
  void clear_proposal();

  // stream_audio.cpp: anchors and the source's clock.
  Verdict translate_audio(InputPacket& packet, const Context& context);
  Verdict translate_anchored_audio(InputPacket& packet, const Context& context);
  Verdict send_anchored_audio(InputPacket& packet, RtpCounters counters, const Context& context);
  bool is_late_audio(RtpCounters counters, StreamTime now) const;
  bool is_lagging(std::uint32_t timestamp, StreamTime now) const;
  bool has_slow_clock(const InputPacket& packet, std::uint32_t timestamp) const;
  bool has_fast_clock(const InputPacket& packet, RtpCounters counters) const;
  bool fits_timestamp(std::uint32_t timestamp, StreamTime now) const;
  std::uint32_t get_next_timestamp(StreamTime time) const;
  std::uint32_t correct_timestamp(const InputPacket& packet, RtpCounters counters, StreamTime now);
  void count_correction();
  Verdict start_source(InputPacket& packet, const Context& context);
  Verdict restart_if_confirmed(const InputPacket& packet, const Context& context);
  Verdict correct_clock(const InputPacket& packet, std::uint32_t timestamp, const Context& context);
  Verdict propose_anchor(const Arrival& arrival, std::uint32_t clock_rate, const Context& context,
                         bool keeps_lag = false);
  void emit_audio(InputPacket& packet, RtpCounters counters);

  // stream_local_anchor.cpp: audio that precedes the commit of its anchor.
  bool permits_local_anchor() const;
  bool may_use_local_anchor(const InputPacket& packet) const;
  bool may_precede_local_anchor_audio(StreamTime arrival_time, const Context& context) const;
  Verdict start_local_anchor(InputPacket& packet, const Context& context);
  std::optional<Verdict> wait_for_first_anchor(const Context& context);
  Verdict translate_with_local_anchor(InputPacket& packet, const Context& context);
  bool is_bounded_by_commit(RtpCounters counters, StreamTime now) const;

  // stream_window.cpp: checkpoints and the limits of the output.
  std::optional<Verdict> wait_for_window(const InputPacket& packet, RtpCounters counters, const Context& context);
  RtpCounters add_headroom(RtpCounters counters, StreamTime now) const;
  bool has_event_surplus() const;
  std::uint32_t get_max_packet_rate() const;
  Checkpoint make_checkpoint(RtpCounters counters, StreamTime now) const;
  void advance_checkpoint(RtpCounters counters, const Context& context);
  Checkpoint make_stopped_checkpoint(std::uint32_t sequence, StreamTime now) const;
  void propose_checkpoint(const Checkpoint& checkpoint, const Context& context);
  std::int32_t get_sequence_threshold() const;
  RtpCounters get_thresholds(StreamTime now) const;
  void open_steady_state(SteadyState& state, RtpCounters limits, StreamTime now) const;
  void update_fast_path(StreamTime now);
  void expect_timestamp_step(std::uint32_t step);
  void disable_fast_path();

  // stream_source.cpp: the source and the totals, for RTCP.
  void inherit_octet_count(std::uint32_t sequence);
  std::int32_t get_octet_surplus(const Mapping& mapping) const;
  void update_octet_limit(Mapping& mapping, bool is_new_anchor) const;

  // stream_position.cpp: reported positions, and the position after a takeover.
  void enter_epoch(const Context& context);
  void inherit_position(const Context& context);
  void adopt_final_position(const Context& context);
  SteadyState make_resume_state(StreamTime takeover_time) const;
  bool can_resume_sequence(std::uint32_t sequence) const;
  bool may_repeat_sent_audio(const InputPacket& packet, const Context& context) const;
  std::optional<Verdict> check_first_audio(const InputPacket& packet, RtpCounters counters, const Context& context);
  void resume_position(std::uint32_t sequence);
  static Position make_position(const Checkpoint& checkpoint, StreamTime lead, RtpCounters highest, StreamTime now);
  RtpCounters apply_position_limits(RtpCounters limits, StreamTime now) const;
  bool is_within_positions(RtpCounters counters, StreamTime now) const;
  void raise_peak_lead(StreamTime lead);

  // stream_events.cpp: RFC 4733.
  Verdict translate_event(InputPacket& packet, const Context& context);
  bool is_late_event(const DigitPacket& packet, RtpCounters counters, StreamTime now) const;
  bool can_map_event(RtpCounters counters, StreamTime now) const;
  std::uint32_t include_digits(std::uint32_t timestamp, StreamTime now) const;
  std::uint32_t get_highest_timestamp(StreamTime now) const { return include_digits(hot_.highest_timestamp, now); }
  RtpCounters get_passed_counters(StreamTime now) const;
  std::uint32_t get_insertion_timestamp(StreamTime now) const;
  std::uint32_t select_insertion_timestamp(std::optional<std::uint32_t> segment_timestamp, StreamTime now) const;
  bool is_inherited_digit_overtaken(const DigitPacket& packet) const;
  bool precedes_fixed_digit(const packet::RtpHeader& audio, std::uint32_t max_delay) const;
  bool is_unanchored_source(Ssrc ssrc) const;
  std::optional<std::uint32_t> find_inherited_timestamp(const DigitPacket& packet, StreamTime now) const;
  std::optional<std::uint32_t> find_unanchored_timestamp(const DigitPacket& packet, StreamTime now) const;
  std::optional<std::uint32_t> find_anchored_timestamp(const DigitPacket& packet) const;
  std::optional<std::uint32_t> map_digit_timestamp(const DigitPacket& packet, StreamTime now) const;
  bool is_derivable(const DigitAnchor& digit, bool is_inserted) const;
  bool has_reserved_sequence() const;
  Verdict propose_digit(const DigitAnchor& digit, bool is_new, bool is_inserted, bool has_counter_jump,
                        const Context& context);

  SteadyState hot_{};
  // The latest position that another relay has reported under the installed mapping, and that relay's epoch.
  Position received_position_;
  Epoch received_epoch_{};
  // Like the members of `mapping_`, in the one cache line that a report touches. Reports also raise `passed_`.
  RtpCounters passed_;
  std::uint16_t revision_ = 0;
  // Clear if the only report of `received_epoch_` is a final one.
  bool has_received_limits_ : 1 = false;
  // Whether the latest report is a ReportKind::upper_bound.
  bool is_reported_silent_ : 1 = false;
  // Whether it is a ReportKind::final_packet, and then its values.
  bool has_final_report_ = false;
  std::uint16_t final_sequence_offset_ = 0;
  ShortLead final_lead_{};
  std::optional<Mapping> mapping_;
  StreamParameters parameters_;
  LocalState local_;
};

}  // namespace pomona::continuity
