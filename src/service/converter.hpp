#pragma once

#include <boost/container/static_vector.hpp>

#include "codec/stream_decoder.hpp"
#include "service/digit_tracker.hpp"
#include "service/input_sequencer.hpp"
#include "service/leg_output.hpp"
#include "service/route_table.hpp"

namespace pomona::service {

// Forwards one leg's stream where the output depends on earlier packets: it transcodes, repacketizes, changes the clock
// of events, and turns them into tones.
//
// The output keeps the sender's SSRC, and its timestamps are the input's on the receiver's clock. So every engine gives
// a digit the same key, and a pause stays as long as it was.
class Converter {
 public:
  // Samples that do not fill a packet are sent after this long without further audio. It exceeds the longest ptime.
  static constexpr Duration kFlushTimeout = 130ms;

  // `routes` must outlive this object. `start_time` is when the session reached this engine.
  Converter(const RouteTable& routes, TimePoint start_time) : routes_(routes), start_time_(start_time) {
    reset_routes();
  }

  // Call it after `routes` has been replaced.
  void reset_routes();
  // `rtp` is `bytes`, parsed.
  void handle_packet(const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch, TimePoint now, const LegOutput& output);
  // Returns when handle_timer is due, or TimePoint::max().
  TimePoint get_deadline() const;
  void handle_timer(TimePoint now, const LegOutput& output);
  // Sends all packets and samples that wait.
  void flush_output(TimePoint now, const LegOutput& output);

  // Returns `timestamp` as the current codec's packets of `ssrc` would have it.
  std::uint32_t scale_timestamp(Ssrc ssrc, std::uint32_t timestamp);

 private:
  // One input packet, with all that its processing needs.
  struct Input {
    Source& source;
    packet::RtpPacket rtp;
    Epoch epoch;
    TimePoint now;
    const LegOutput& output;
  };

  struct Tone {
    // It stays with the source of its first event.
    Ssrc ssrc{};
    // On the clock of the output.
    std::uint32_t timestamp = 0;
    // How much of it has been generated.
    Duration position{};
    Epoch epoch{};
    TimePoint event_time;
    bool is_open = false;
  };

  // Where the audio that has been sent, or waits in a packetizer, ends.
  struct AudioEnd {
    Ssrc ssrc{};
    std::uint32_t timestamp = 0;
    bool is_tone = false;
  };

  void release_input(TimePoint now, const LegOutput& output);
  void process_packet(Input input, Bytes bytes);
  void process_voice(const Input& input, Bytes bytes, const Route& route);
  void send_undecoded_voice(Input input, Bytes bytes, const Route& route, std::uint32_t timestamp);
  void send_background_noise(Input input, const VoiceProcessing& processing, const audio::Samples& samples,
                             std::uint32_t timestamp);
  void process_event(const Input& input, Bytes bytes, const Route& route);
  void process_tone(const Input& input, const packet::TelephoneEvent& event, const DigitTracker::Position& digit,
                    Duration duration);
  void start_tone(const Input& input, std::uint32_t timestamp, Packetizer& packetizer);
  bool overlaps_sent_audio(Ssrc ssrc, std::uint32_t timestamp) const;
  // Returns whether a tone takes the place of the audio at `timestamp`. Otherwise ends the tone.
  bool is_covered_by_tone(const Input& input, std::uint32_t timestamp);

  std::uint32_t scale_timestamp(const Source& source, std::uint32_t timestamp) const;
  void append_samples(const Input& input, Packetizer& packetizer, std::span<const std::int16_t> samples,
                      std::uint32_t timestamp, bool marker);
  void flush_samples(TimePoint now, const LegOutput& output);
  void send_encoded_packet(packet::RtpHeader header, Bytes payload, Duration duration, TimePoint now,
                           const LegOutput& output);
  // Sends the packet, whole unless `bytes` is empty, under the next sequence number.
  void send_input(const Input& input, Bytes bytes, std::uint8_t payload_type, std::uint32_t timestamp,
                  const SampleMap* sample_map = nullptr);
  void charge_work(Duration audio_duration, TimePoint now);
  bool is_over_budget(TimePoint now) const;

  const RouteTable& routes_;
  TimePoint start_time_;
  InputSequencer sequencer_;
  Ssrc input_ssrc_{};
  // Of the latest packet. An encoded one keeps it, because a mixer's list names who is speaking.
  boost::container::static_vector<std::uint8_t, 15 * sizeof(Ssrc)> csrc_list_;
  DigitTracker digits_;
  codec::StreamDecoder decoder_;
  // The latest decoded packet only described the background noise.
  bool is_in_pause_ = false;
  // Of the last voice packet. Null only if no voice reaches the receiver.
  const Route* voice_route_ = nullptr;
  // The one that may have waiting samples, and their source.
  Packetizer* packetizer_ = nullptr;
  Source* packetizer_source_ = nullptr;
  TimePoint flush_time_;
  Tone tone_;
  std::optional<AudioEnd> audio_end_;
  // Runs ahead of the clock while the leg causes more work than its budget.
  TimePoint budget_time_;
};

// Sends `bytes`, which is the packet `rtp`, with `header` and with `sample_map`, unless null, applied to the payload.
void send_rewritten_packet(const packet::RtpPacket& rtp, Bytes bytes, const packet::RtpHeader& header,
                           const SampleMap* sample_map, const LegOutput& output);

}  // namespace pomona::service
