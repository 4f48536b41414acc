#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <map>
#include <optional>

#include "agent/backend.hpp"
#include "agent/route.h"
#include "agent/tone_progress.hpp"
#include "audio/audio_codec.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

// Replaces the RFC 4733 events that the engine forwards to a party without telephone-event by tones.
//
// It serves calls that are not transcoded. The tones continue the SSRC, sequence numbers and timestamps of the audio,
// which otherwise passes unchanged, and stays in the kernel between digits.
class ToneInserter {
 public:
  using SendFunction = std::function<void(MutableBytes)>;

  // Returns whether `receiver` lacks the events of `sender`, and they share G.711.
  static bool is_applicable(const Party& sender, const Party& receiver);

  // `route` is the receiver's. It must have its payload types, and outlive the inserter.
  ToneInserter(const Party& sender, const Party& receiver, const EngineFormats& formats, PartyRoute& route,
               TimePoint now);

  // Continues the digit of the inserter that served the session's previous call, if the formats of tones are the same.
  void take_state(ToneInserter& previous);

  // Takes a packet from the engine, and calls `send_packet` with each packet that the party gets instead. That function
  // must apply translate_output. `epoch` is that of the sender's last packet.
  void filter_output(MutableBytes packet, std::uint32_t epoch, TimePoint now, const SendFunction& send_packet);

 private:
  struct EventKey {
    Ssrc ssrc;
    std::uint32_t timestamp;
    std::uint8_t code;

    bool operator==(const EventKey&) const = default;
  };

  struct RecentEvent {
    EventKey key;
    // Of its latest packet.
    TimePoint time;
  };

  // The tone of the last of `recent_events_`.
  struct Tone {
    std::unique_ptr<audio::AudioCodec> encoder;
    // Of the next frame, without its sequence number.
    packet::RtpHeader header;
    // Positions in samples from the start of the digit. A long digit has several segments.
    std::int64_t segment_start = 0;
    std::int64_t position = 0;
    ToneProgress progress{};
    int later_audio_count = 0;
    bool is_open = true;
  };

  void handle_event(const packet::RtpHeader& header, const packet::TelephoneEvent& event, std::uint32_t clock_rate,
                    std::uint32_t epoch, TimePoint now, const SendFunction& send_packet);
  void start_tone(const packet::RtpHeader& header, TimePoint now, const SendFunction& send_packet);
  void send_frame(const audio::Samples& samples, TimePoint now, const SendFunction& send_packet);
  // Returns whether the tone replaces the audio with `header`.
  bool suppress_audio(const packet::RtpHeader& header, TimePoint now);
  // Makes translate_output send `header` as the successor of the last packet.
  void continue_numbering(const packet::RtpHeader& header);

  PartyRoute* route_;
  TimePoint creation_time_;
  // Of the last packet before the inserter, or 0.
  std::int64_t initial_output_time_ns_;
  std::int64_t frame_sample_count_;
  // By the engine's payload type.
  std::map<std::uint8_t, std::uint32_t> event_clock_rates_;
  // The format of the tones, by the engine's payload type of the audio before them.
  std::map<std::uint8_t, EngineFormat> tone_formats_;
  boost::circular_buffer<RecentEvent> recent_events_;
  // Empty once audio has followed it.
  std::optional<Tone> tone_;
  // When the tones so far would end in real time.
  TimePoint playback_end_time_;
  bool has_dropped_packet_ = false;
};

}  // namespace pomona::agent
