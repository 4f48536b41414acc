// Rewrites the RTP of successive engine sources into one stream that only moves forward. See docs/media.md.
#pragma once

#include "continuity/mapping.hpp"
#include "packet/rtp.hpp"

namespace pomona::continuity {

struct StreamParameters {
  PinToken pin_token = PinToken::none;
  std::uint32_t clock_rate = 8000;
  std::uint16_t ptime_ms = 20;
  // 0 if RFC 4733 was not negotiated.
  std::uint8_t dtmf_payload_type = 0;
  // Any value that differs between streams, so that their checkpoints do not fall due together.
  std::uint8_t stagger = 0;
};

// What all streams of the active relay have in common.
struct Context {
  StreamTime now{};
  Epoch epoch{};
  // Earlier actives sent nothing after this time. It advances until they are known to be fenced.
  StreamTime predecessor_end_time{};
};

enum class Verdict : std::uint8_t {
  forward,
  // Offer the packet again, in arrival order, after the next install_mapping() or set_parameters().
  hold,
  late_or_duplicate,
  // Audio that lags the stream by more than kMaxTimestampLag. If the lag persists, a later packet starts a new anchor.
  stale_audio,
  // The packet does not fit the stream. If the next one follows it, that one starts a new anchor.
  unconfirmed_source,
  // The rest of a digit whose start may have been sent under another timestamp.
  repeated_digit,
  malformed_event,
};

// The current source, as RTCP translation needs it. Sequence numbers are those of the output.
struct SourceView {
  Ssrc ssrc{};
  std::uint16_t sequence_offset = 0;
  std::uint32_t timestamp_offset = 0;
  std::uint32_t first_sequence = 0;
  std::uint32_t highest_sequence = 0;
  bool is_first_source = false;
  // Totals over all sources. Both are 0 until this relay has forwarded a packet.
  std::uint32_t packet_count = 0;
  std::uint32_t octet_count = 0;
};

class Stream {
 public:
  // translate_packet() touches only this many leading bytes for a packet of a steady stream.
  static constexpr std::size_t kHotSize = 40;
  static constexpr StreamTime kProposalRetryInterval = 1s;

  // A new pin token cancels the pending proposal.
  void set_parameters(const StreamParameters& parameters);
  // Installs a committed mapping, whichever relay proposed it.
  void install_mapping(const Mapping& mapping);

  // On Verdict::forward, `header` has the output's sequence number, timestamp and marker, and counts as sent.
  Verdict translate_packet(packet::RtpHeader& header, Bytes payload, const Context& context) {
    const std::uint16_t sequence_step = header.sequence_number + hot_.sequence_offset - hot_.highest_sequence;
    const std::uint16_t sequence_window = hot_.sequence_limit - hot_.highest_sequence;
    const std::uint32_t timestamp = header.timestamp + hot_.timestamp_offset;
    const std::int32_t timestamp_step = subtract_serial(timestamp, hot_.highest_timestamp);
    const std::uint32_t timestamp_limit = hot_.timestamp_limit_origin + to_ticks(context.now, hot_.clock_rate);
    // The last comparison is unsigned: it passes timestamps from 250 ms below the limit up to the limit.
    if (header.ssrc != hot_.source_ssrc || header.payload_type == hot_.event_payload_type ||
        static_cast<std::uint16_t>(context.epoch) != hot_.epoch || sequence_step == 0 ||
        sequence_step > sequence_window || timestamp_step <= 0 || timestamp_limit - timestamp > hot_.clock_rate / 4)
        [[unlikely]] {
      return translate_irregular_packet(header, payload, context);
    }
    set_audio_position(timestamp, context.now);
    emit_packet(header, hot_.highest_sequence + sequence_step, timestamp, payload.size());
    return Verdict::forward;
  }

  // Proposes a checkpoint for a stream that has fallen behind its band, and repeats an unanswered proposal. The active
  // calls it about once per second.
  void check_band(const Context& context);

  // The pinned engine has sent nothing for `duration`. If the position is inherited, proposes to stop its band at the
  // start of that outage, and holds packets until then.
  void record_outage(StreamTime duration, const Context& context);

  // May become true in translate_packet(), check_band() and record_outage().
  bool has_unsent_proposal() const { return hot_.has_unsent_proposal; }
  // Returns the mapping to commit, once. At most one is pending at a time.
  std::optional<Mapping> take_proposal(const Context& context);
  // Makes take_proposal() return the pending proposal again, for when it may have been discarded.
  void repeat_proposal() { hot_.has_unsent_proposal = local_.proposal.has_value(); }
  // Returns whether packets wait for the pending proposal.
  bool is_blocked() const { return local_.is_blocked; }
  bool has_anchor_of_earlier_pin() const { return mapping_ && mapping_->anchor.pin_token != parameters_.pin_token; }
  bool has_mapping() const { return mapping_.has_value(); }

  // Returns whether this relay, while active under `epoch`, sent this packet or a later one.
  bool is_late_or_duplicate(const packet::RtpHeader& header, Epoch epoch) const;

  std::optional<SourceView> find_source(const Context& context);

 private:
  struct HotState {
    Ssrc source_ssrc{};
    std::uint32_t timestamp_offset = 0;
    std::uint32_t clock_rate = 0;
    // The timestamp at which a checkpoint falls due, at group time 0.
    std::uint32_t timestamp_limit_origin = 0;
    std::uint32_t highest_sequence = 0;
    // The latest audio packet's timestamp, and the low 32 bits of its time.
    std::uint32_t highest_timestamp = 0;
    std::uint32_t audio_time = 0;
    std::uint32_t octet_count = 0;
    std::uint16_t sequence_offset = 0;
    // The last sequence number that needs no further check. Equal to highest_sequence if every packet needs one.
    std::uint16_t sequence_limit = 0;
    std::uint16_t epoch = 0;
    std::uint8_t event_payload_type = 0;
    bool has_unsent_proposal = false;
  };
  static_assert(sizeof(HotState) == kHotSize);

  // The latest RFC 4733 packet sent.
  struct SentDigit {
    DigitAnchor anchor;
    std::uint32_t time = 0;
    std::uint16_t duration = 0;
    std::uint8_t code = 0;
    bool is_end = false;
  };

  // The latest digit that a source took over from another one, whose packets may still arrive.
  struct SplitDigit {
    // What is known of the superseded source.
    enum class Origin : std::uint8_t {
      // There is no such digit under this pin.
      none,
      // Packets of the digit were sent from it.
      known,
      // No packet has arrived from it, so it may have any SSRC.
      any_source,
      // The same, but a later digit has begun. Only a source that was in use before the split still counts.
      earlier_source,
      // The digit came from the pin's first source, which explains its missing start. It counts only until its end.
      pin_start,
      // A packet that may be from it was dropped.
      suspected,
    };

    // Hashes of the superseded source's values. Until one of its packets arrives, the SSRC is the previous digit's.
    std::uint16_t ssrc_hash = 0;
    std::uint16_t timestamp_hash = 0;
    // Of the first packet from the source that took over.
    std::uint16_t duration = 0;
    std::uint8_t code = 0;
    Origin origin = Origin::none;

    bool matches_packet(const packet::RtpHeader& header, packet::TelephoneEvent event) const;
  };

  // The latest packet that did not fit, and the output position when it arrived.
  struct Candidate {
    std::uint16_t input_sequence = 0;
    std::uint16_t output_sequence = 0;
  };

  // The stale audio packet that lagged least. All members are milliseconds modulo 2^16.
  struct StaleAudio {
    std::uint16_t lead = 0;
    std::uint16_t time = 0;
    // HotState::audio_time when it arrived.
    std::uint16_t audio_time = 0;
  };

  // Unreplicated state that is valid for one epoch.
  struct LocalState {
    Epoch epoch{};
    // The latest output position at which a digit was in progress, or may have been under an earlier active.
    std::uint32_t digit_sequence = 0;
    std::optional<Mapping> proposal;
    std::optional<SentDigit> digit;
    std::uint16_t digit_input_sequence = 0;
    SplitDigit split_digit;
    std::optional<Candidate> candidate;
    std::optional<StaleAudio> stale_audio;
    // Low bits of HotState::audio_time at the previous check_band(), if the timestamps were then behind the band.
    std::optional<std::uint16_t> lagging_audio_time;
    // Milliseconds modulo 2^16.
    std::uint16_t proposal_time = 0;
    // An earlier active may have sent packets of this stream.
    bool has_predecessor : 1 = false;
    // A re-pin has followed `digit`, so its source has ended, even if the next one has the same SSRC.
    bool is_digit_of_earlier_pin : 1 = false;
    // This relay has proposed a new DigitAnchor, and sent no event since.
    bool is_digit_anchor_unused : 1 = false;
    // The position is the top of an earlier active's band, not that of a packet.
    bool is_position_inherited : 1 = false;
    bool is_blocked : 1 = false;
    bool needs_marker : 1 = false;
  };

  // A source may skip this many sequence numbers and keep its anchor.
  static constexpr std::int32_t kMaxSequenceStep = 1000;
  // A timestamp that leads the checkpoint by more is not explained by jitter.
  static constexpr StreamTime kMaxTimestampLead = 400ms;
  // A checkpoint falls due at this lead, which leaves the rest of the band as time to commit it.
  static constexpr StreamTime kTimestampThreshold = kTimestampBand / 2;
  // A packet is taken for a reordered one only if it is at most this late.
  static constexpr StreamTime kMaxReorderDelay = 500ms;
  // MAX_MISORDER of RFC 3550.
  static constexpr std::int32_t kMaxMisorder = 100;

  static std::uint32_t truncate_time(StreamTime time) { return static_cast<std::uint32_t>(time.count()); }
  static StreamTime get_elapsed_time(std::uint32_t truncated_time, StreamTime now) {
    return StreamTime{subtract_serial(truncate_time(now), truncated_time)};
  }
  // For a time in milliseconds modulo 2^16, which is not after `now`.
  static StreamTime get_age(std::uint16_t truncated_time, StreamTime now) {
    return StreamTime{static_cast<std::uint16_t>(now.count() - truncated_time)};
  }

  void set_audio_position(std::uint32_t timestamp, StreamTime time) {
    hot_.highest_timestamp = timestamp;
    hot_.audio_time = truncate_time(time);
  }

  void emit_packet(packet::RtpHeader& header, std::uint32_t sequence, std::uint32_t timestamp,
                   std::size_t payload_size) {
    hot_.highest_sequence = sequence;
    hot_.octet_count += payload_size;
    header.sequence_number = static_cast<std::uint16_t>(sequence);
    header.timestamp = timestamp;
  }

  // stream.cpp: sources and anchors.
  Verdict translate_irregular_packet(packet::RtpHeader& header, Bytes payload, const Context& context);
  Verdict translate_audio(packet::RtpHeader& header, std::size_t payload_size, StreamTime now);
  bool is_anchored() const;
  bool is_current_source(Ssrc ssrc) const;
  bool is_previous_source(Ssrc ssrc) const;
  bool confirm_source(const packet::RtpHeader& header);
  bool is_overtaken_by_backlog(std::int32_t sequence_step, std::uint32_t timestamp, StreamTime now) const;
  bool is_stale(std::uint32_t timestamp, StreamTime now) const;
  bool is_dropping_stale_audio() const;
  bool confirm_lag(StreamTime lead, StreamTime now);
  std::uint32_t map_sequence(const packet::RtpHeader& header) const;
  std::uint32_t get_next_timestamp(StreamTime now) const;
  Verdict start_source(packet::RtpHeader& header, std::size_t payload_size, StreamTime now);
  void emit_audio(packet::RtpHeader& header, std::uint32_t sequence, std::uint32_t timestamp, std::size_t payload_size,
                  StreamTime now);
  Verdict propose_anchor(const packet::RtpHeader& header, StreamTime now);
  Mapping copy_mapping() const;
  void propose_mapping(const Mapping& mapping, StreamTime now);

  // stream_band.cpp: checkpoints, and the position after a takeover.
  void enter_epoch(const Context& context);
  bool resume_position(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now);
  bool admit_to_band(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now);
  Checkpoint make_checkpoint(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now) const;
  void advance_checkpoint(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now);
  Checkpoint make_stopped_checkpoint(std::uint32_t sequence, StreamTime now) const;
  void propose_checkpoint(const Checkpoint& checkpoint);
  std::int32_t get_sequence_threshold() const;
  void enable_fast_path(StreamTime now);
  bool has_fast_path() const { return hot_.sequence_limit != static_cast<std::uint16_t>(hot_.highest_sequence); }
  void disable_fast_path() { hot_.sequence_limit = static_cast<std::uint16_t>(hot_.highest_sequence); }

  // stream_events.cpp: RFC 4733.
  Verdict translate_event(packet::RtpHeader& header, Bytes payload, const Context& context);
  bool is_repeated_event_packet(const packet::RtpHeader& header) const;
  bool may_be_within_digit() const;
  std::uint32_t get_insertion_timestamp(StreamTime now) const;
  std::optional<std::uint32_t> map_digit_timestamp(const packet::RtpHeader& header, packet::TelephoneEvent event,
                                                   StreamTime now) const;
  std::uint32_t get_highest_timestamp(StreamTime now) const;
  std::optional<std::uint32_t> choose_digit_timestamp(const packet::RtpHeader& header, packet::TelephoneEvent event,
                                                      const Context& context);
  std::optional<std::uint32_t> choose_first_timestamp(const packet::RtpHeader& header, packet::TelephoneEvent event,
                                                      const Context& context);
  bool has_digit_of_other_source(Ssrc ssrc) const;
  bool may_repeat_digit(const packet::RtpHeader& header, packet::TelephoneEvent event, const Context& context) const;
  bool continues_sent_digit(const packet::RtpHeader& header, packet::TelephoneEvent event, StreamTime now) const;
  bool may_precede_split(const packet::RtpHeader& header, packet::TelephoneEvent event) const;
  bool has_reserved_sequence() const;
  Verdict propose_digit(const DigitAnchor& digit, bool ends_anchor, StreamTime now);

  HotState hot_;
  StreamParameters parameters_;
  std::optional<Mapping> mapping_;
  LocalState local_;
};

}  // namespace pomona::continuity
