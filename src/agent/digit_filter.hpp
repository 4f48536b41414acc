#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "agent/backend.hpp"
#include "agent/route.h"
#include "agent/tone_progress.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

// Corrects the RFC 4733 events between one party and a transcoder.
//
// rtpengine discards audio from the start of a digit until its end packet, or for 10 s, so the filter supplies an end
// packet that was lost. It also converts durations where the party's events have another clock rate than the engine's.
class DigitFilter {
 public:
  // What the engine makes of the party's events.
  enum class Output : std::uint8_t { none, events, tones };

  // Audio ends a digit that has had no packet for this long. RFC 4733 recommends one every 50 ms.
  static constexpr Duration kDigitTimeout = 60ms;
  // The silence between two tones that ITU-T Q.24 requires a detector to recognize.
  static constexpr Duration kTonePause = 40ms;
  // How long input waits for the engine to forward an event, beyond the audio that it has yet to send.
  static constexpr Duration kConfirmationTimeout = 200ms;

  // `route` must have its payload types, and outlive the filter. Makes the kernel leave the events that need the filter
  // to the agent.
  DigitFilter(const Party& party, const EngineFormats& formats, Output output, PartyRoute& route);

  // Takes a packet after translate_input, and returns what the engine gets instead. It may be empty. It may also repeat
  // the previous sequence number, so that the engine only records it.
  Bytes filter_input(MutableBytes packet, std::uint8_t party_payload_type, TimePoint now);
  // Takes a packet before translate_output. Returns whether the transcoder has made it of an event of the other party.
  bool filter_output(MutableBytes packet) const;

  // If later packets overtake an event between rtpengine's threads, it sends that event under a new timestamp, and so
  // doubles a digit. So the party's input waits until each event has left the engine.
  //
  // Call this with each result of filter_input that is not empty.
  void expect_event(Bytes packet, TimePoint now);
  void confirm_event() { confirmation_deadline_.reset(); }
  bool awaits_confirmation(TimePoint now) const { return confirmation_deadline_ && now < *confirmation_deadline_; }

  // Returns whether filter_input needs the audio too.
  bool has_open_digit() const { return digit_ && !digit_->event.is_end; }

 private:
  struct ClockRates {
    std::uint32_t source;
    std::uint32_t destination;
  };

  struct Digit {
    // Of its latest packet.
    packet::RtpHeader header;
    packet::TelephoneEvent event;
    TimePoint time;
    int later_audio_count = 0;
    bool has_timed_out = false;
  };

  // Rewrites the duration of the event in `rtp`, which was parsed from `packet`, and returns the event.
  static std::optional<packet::TelephoneEvent> convert_event(MutableBytes packet, const packet::RtpPacket& rtp,
                                                             ClockRates rates);
  // Returns the packet that replaces the first one of a digit, or nothing if the engine needs no pause before it.
  Bytes make_pause_packet(packet::RtpHeader header, const packet::TelephoneEvent& event, std::uint32_t clock_rate);
  Bytes filter_audio(MutableBytes packet, const packet::RtpHeader& header, TimePoint now);
  // Returns an end packet for the digit so far, and drops its later packets.
  Bytes end_digit(std::uint16_t sequence_number);

  const PartyRoute* route_;
  Output output_;
  // By the payload type of the events before translation.
  std::map<std::uint8_t, ClockRates> input_rates_;
  std::map<std::uint8_t, ClockRates> output_rates_;
  // The engine's payload type for events that follow opaque audio, by the party's.
  std::map<std::uint8_t, std::uint8_t> opaque_event_types_;
  std::bitset<kPayloadTypeCount> opaque_types_;
  std::bitset<kPayloadTypeCount> transcoded_types_;
  // After a timeout, it stays until the engine sends events again.
  std::optional<TimePoint> confirmation_deadline_;
  std::optional<Digit> digit_;
  ToneProgress tone_progress_;
  // Of the last audio that the engine got outside a digit.
  std::optional<Ssrc> audio_ssrc_;
  std::array<std::uint8_t, packet::kRtpHeaderSize + packet::kTelephoneEventSize> end_packet_{};
};

}  // namespace pomona::agent
