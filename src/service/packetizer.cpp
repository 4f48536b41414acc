#include "service/packetizer.hpp"

#include "audio/prompt_player.hpp"

namespace pomona::service {

Packetizer::Packetizer(std::unique_ptr<audio::AudioCodec> codec, int sample_rate, const codec::CodecType& type,
                       std::uint8_t payload_type, const proto::Leg& leg)
    : codec_(std::move(codec)),
      sample_rate_(sample_rate),
      clock_rate_(type.clock_rate),
      frame_sample_count_(count_ticks(type.frame_duration, sample_rate)),
      packet_sample_count_(
          frame_sample_count_ *
          std::max<std::int64_t>(audio::SampleDuration(audio::count_packet_samples(leg)) / type.frame_duration, 1)),
      header_{.payload_type = payload_type} {}

void Packetizer::append_samples(std::span<const std::int16_t> samples, std::uint32_t timestamp, bool marker,
                                Sender send_packet) {
  if (has_waiting_samples()) {
    const auto gap = static_cast<std::int32_t>(timestamp - header_.timestamp - to_ticks(waiting_samples_.size()));
    const std::int64_t missing_count = std::int64_t{gap} * sample_rate_ / clock_rate_;
    // A smaller overlap is a slow clock, whose audio is continuous all the same.
    if (missing_count < -sample_rate_ / 4 || std::cmp_greater(missing_count, count_padding_samples())) {
      flush_samples(send_packet);
    } else if (missing_count > 0) {
      waiting_samples_.resize(waiting_samples_.size() + missing_count);
      if (waiting_samples_.size() == packet_sample_count_) flush_samples(send_packet);
    }
  }
  for (std::size_t offset = 0; offset < samples.size();) {
    if (!has_waiting_samples()) {
      header_.timestamp = timestamp + to_ticks(offset);
      header_.marker = marker && offset == 0;
    }
    const auto part =
        samples.subspan(offset, std::min(packet_sample_count_ - waiting_samples_.size(), samples.size() - offset));
    offset += part.size();
    waiting_samples_.insert(waiting_samples_.end(), part.begin(), part.end());
    if (waiting_samples_.size() == packet_sample_count_) flush_samples(send_packet);
  }
}

void Packetizer::flush_samples(Sender send_packet) {
  if (!has_waiting_samples()) return;
  waiting_samples_.resize(waiting_samples_.size() + count_padding_samples());
  const std::vector<std::uint8_t> payload = codec_->encode_samples(waiting_samples_);
  const Duration duration = to_duration(std::ssize(waiting_samples_), sample_rate_);
  waiting_samples_.clear();
  send_packet(header_, payload, duration);
}

std::size_t Packetizer::count_padding_samples() const {
  return (frame_sample_count_ - waiting_samples_.size() % frame_sample_count_) % frame_sample_count_;
}

Result<std::unique_ptr<Packetizer>> create_packetizer(const codec::CodecTable& codecs, const PayloadFormat& format,
                                                      const proto::Leg& leg, int sample_rate) {
  const codec::CodecType* const type = find_codec_type(codecs, format);
  if (type == nullptr) return make_error("it has no codec {}/{}", format.name, format.clock_rate);
  return type->create_codec(format, sample_rate).map([&](std::unique_ptr<audio::AudioCodec> codec) {
    return std::make_unique<Packetizer>(std::move(codec), sample_rate, *type, format.payload_type, leg);
  });
}

}  // namespace pomona::service
