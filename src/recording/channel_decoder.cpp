#include "recording/channel_decoder.hpp"

namespace pomona::recording {

codec::CodecResult create_decoder(const codec::CodecTable& codecs, const proto::Codec& codec, int sample_rate) {
  const codec::CodecType* type = find_codec_type(codecs, codec);
  if (type == nullptr) return make_error("there is no decoder");
  return type->create_codec(codec, sample_rate);
}

ChannelDecoder::ChannelDecoder(const std::vector<AudioPacket>& packets, const codec::CodecTable& codecs,
                               int sample_rate, std::chrono::microseconds start_time)
    : codecs_(codecs), sample_rate_(sample_rate) {
  const AudioPacket* first = nullptr;
  std::size_t run_index = 0;
  packets_.reserve(packets.size());
  for (const AudioPacket& packet : packets) {
    const std::int64_t clock_rate = packet.codec->clock_rate();
    const auto count_ticks = [&]() -> std::int64_t {
      return static_cast<std::int32_t>(packet.rtp.header.timestamp - first->rtp.header.timestamp);
    };
    if (first == nullptr || packet.rtp.header.ssrc != first->rtp.header.ssrc ||
        clock_rate != first->codec->clock_rate() ||
        abs(first->arrival_time + count_ticks() * 1'000'000us / clock_rate - packet.arrival_time) > kMaxDeviation) {
      first = &packet;
      ++run_index;
    }
    const std::int64_t first_index = (first->arrival_time - start_time) * sample_rate / 1s;
    packets_.push_back({run_index, first_index + count_ticks() * sample_rate / clock_rate, &packet});
  }
  std::ranges::stable_sort(packets_, {}, &PlacedPacket::get_order);
  const auto duplicates = std::ranges::unique(packets_, {}, &PlacedPacket::get_order);
  packets_.erase(duplicates.begin(), duplicates.end());
}

std::size_t ChannelDecoder::read_samples(std::span<std::int16_t> output) {
  std::ranges::fill(output, 0);
  std::size_t count = 0;
  while (count < output.size() && (!samples_.empty() || next_packet_index_ < packets_.size())) {
    std::size_t step = std::min(samples_.size(), output.size() - count);
    if (step > 0) {
      std::copy_n(samples_.begin(), step, &output[count]);
      samples_.erase(samples_.begin(), samples_.begin() + step);
    } else if (const PlacedPacket& next = packets_[next_packet_index_]; next.sample_index > sample_index_) {
      if (next.sample_index - sample_index_ > kMaxDecoderGap * sample_rate_ / 1s) decoders_.clear();
      step = std::min<std::size_t>(next.sample_index - sample_index_, output.size() - count);
    } else {
      // A packet that overlaps the previous one follows it, so no audio is lost.
      samples_ = decode_packet(*next.packet);
      ++next_packet_index_;
    }
    count += step;
    sample_index_ += static_cast<std::int64_t>(step);
  }
  return count;
}

audio::Samples ChannelDecoder::decode_packet(const AudioPacket& packet) {
  const proto::Codec& codec = *packet.codec;
  const auto [entry, is_new] = decoders_.try_emplace({codec.name(), codec.clock_rate(), codec.format_parameters()});
  if (is_new) entry->second = create_decoder(codecs_, codec, sample_rate_);
  return entry->second ? (*entry->second)->decode_payload(packet.rtp.payload) : audio::Samples();
}

}  // namespace pomona::recording
