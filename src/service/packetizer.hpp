#pragma once

#include <absl/functional/function_ref.h>

#include "codec/codec_table.hpp"
#include "packet/rtp.hpp"

namespace pomona::service {

constexpr std::int64_t count_ticks(Duration duration, std::int64_t rate) { return duration / 1us * rate / 1'000'000; }
constexpr Duration to_duration(std::int64_t tick_count, std::int64_t rate) {
  return 1us * (tick_count * 1'000'000 / rate);
}

// Encodes audio into packets of one format and duration. Each has the timestamp of its first sample, so there is no
// queue: only the samples that do not fill a packet wait.
class Packetizer {
 public:
  // Takes a header without SSRC and sequence number, a payload and its duration.
  using Sender = absl::FunctionRef<void(packet::RtpHeader, Bytes, Duration)>;

  // `codec` works at `sample_rate`. The packets have as many whole frames of `type` as fit in the ptime of `leg`, and
  // at least one.
  Packetizer(std::unique_ptr<audio::AudioCodec> codec, int sample_rate, const codec::CodecType& type,
             std::uint8_t payload_type, const proto::Leg& leg);

  // `timestamp` is that of the first of `samples`, on the clock of the output.
  void append_samples(std::span<const std::int16_t> samples, std::uint32_t timestamp, bool marker, Sender send_packet);
  // Sends the waiting samples, padded with silence to a whole frame.
  void flush_samples(Sender send_packet);
  // See AudioCodec::follow_payload.
  void follow_payload(Bytes payload) { codec_->follow_payload(payload); }

  bool has_waiting_samples() const { return !waiting_samples_.empty(); }
  int get_sample_rate() const { return sample_rate_; }
  std::size_t get_packet_sample_count() const { return packet_sample_count_; }
  std::uint32_t to_ticks(std::int64_t sample_count) const { return sample_count * clock_rate_ / sample_rate_; }

 private:
  std::size_t count_padding_samples() const;

  std::unique_ptr<audio::AudioCodec> codec_;
  int sample_rate_;
  std::uint32_t clock_rate_;
  std::size_t frame_sample_count_;
  std::size_t packet_sample_count_;
  // Of the packet that `waiting_samples_` begin.
  packet::RtpHeader header_;
  audio::Samples waiting_samples_;
};

// Returns a packetizer for `format`, which `leg` receives, or why `codecs` cannot encode it.
Result<std::unique_ptr<Packetizer>> create_packetizer(const codec::CodecTable& codecs, const PayloadFormat& format,
                                                      const proto::Leg& leg, int sample_rate);

}  // namespace pomona::service
