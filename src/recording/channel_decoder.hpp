// Turns the recorded packets of one leg into continuous audio.
#pragma once

#include <map>

#include "codec/codec_table.hpp"
#include "codec/stream_decoder.hpp"
#include "recording/part_reader.hpp"

namespace pomona::recording {

// A packet's time follows from its RTP timestamp, so jitter and reordering leave no trace, and lost or omitted packets
// leave silence. It follows from the arrivals only where the source starts or changes.
class ChannelDecoder {
 public:
  // Timestamps that deviate further from the arrival times have jumped.
  static constexpr Duration kMaxDeviation = 500ms;
  // After a longer gap, which exceeds that of Opus's silence suppression, the decoders start anew.
  static constexpr Duration kMaxDecoderGap = 500ms;

  // Sample 0 is that of `start_time`. `packets` and `codecs` must outlive this.
  ChannelDecoder(const std::vector<AudioPacket>& packets, const codec::CodecTable& codecs, int sample_rate,
                 std::chrono::microseconds start_time);

  // The result is negative if a late packet belongs before `start_time`.
  std::optional<std::int64_t> find_first_sample_index() const {
    return packets_.empty() ? std::nullopt : std::optional(packets_.front().sample_index);
  }
  // Selects the first sample that read_samples returns.
  void set_sample_index(std::int64_t sample_index) { sample_index_ = sample_index; }

  // Fills `output` with the next samples. Returns how many of them precede the end of the audio.
  std::size_t read_samples(std::span<std::int16_t> output);

 private:
  struct PlacedPacket {
    // The first sample and the index of the run of consecutive packets whose timestamps follow one clock.
    std::pair<std::int64_t, std::size_t> run;
    std::int64_t sample_index = 0;
    const AudioPacket* packet = nullptr;

    auto get_order() const { return std::pair(run, sample_index); }
  };

  audio::Samples decode_packet(const AudioPacket& packet);

  const codec::CodecTable& codecs_;
  const int sample_rate_;
  std::vector<PlacedPacket> packets_;
  std::size_t next_packet_index_ = 0;
  // Of the next output sample.
  std::int64_t sample_index_ = 0;
  // Decoded, and not yet read.
  audio::Samples samples_;
  // By name, clock rate and parameters, so a decoder keeps its state from one part to the next.
  std::map<std::tuple<std::string_view, std::uint32_t, std::string_view>, codec::CodecResult> decoders_;
  codec::StreamDecoder stream_decoder_;
};

// Fails for a codec that `codecs` cannot decode.
codec::CodecResult create_decoder(const codec::CodecTable& codecs, const proto::Codec& codec, int sample_rate);

}  // namespace pomona::recording
