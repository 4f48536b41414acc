#include "recording/channel_decoder.hpp"

namespace pomona::recording {
namespace {

// Covers a backlog of 30 s, which starts an anchor for each kMaxDeviation.
constexpr std::size_t kMaxCandidateCount = 64;

std::int64_t count_ticks(const AudioPacket& from, const AudioPacket& to) {
  return static_cast<std::int32_t>(to.rtp.header.timestamp - from.rtp.header.timestamp);
}

bool has_same_source(const AudioPacket& left, const AudioPacket& right) {
  return left.rtp.header.ssrc == right.rtp.header.ssrc && left.codec->clock_rate() == right.codec->clock_rate();
}

bool is_copy(const AudioPacket& left, const AudioPacket& right) {
  return count_ticks(left, right) == 0 && std::ranges::equal(left.rtp.payload, right.rtp.payload);
}

// A reordered packet's sequence number would be behind too.
bool steps_back(const AudioPacket& previous, const AudioPacket& packet) {
  return has_same_source(previous, packet) && count_ticks(previous, packet) <= 0 && !is_copy(previous, packet) &&
         static_cast<std::int16_t>(packet.rtp.header.sequence_number - previous.rtp.header.sequence_number) > 0;
}

std::chrono::microseconds measure_deviation(const AudioPacket& anchor, const AudioPacket& packet) {
  if (!has_same_source(anchor, packet)) return std::chrono::microseconds::max();
  return abs(anchor.arrival_time + count_ticks(anchor, packet) * 1'000'000us / anchor.codec->clock_rate() -
             packet.arrival_time);
}

// Returns, for each packet, the one from whose arrival time its timestamp counts.
//
// A late packet may show that the timestamps have paused, or that an engine or the network has stalled. It was a stall
// if a later packet agrees with the earlier anchor again.
std::vector<const AudioPacket*> select_anchors(const std::vector<AudioPacket>& packets) {
  std::vector<const AudioPacket*> anchors;
  // The latest packet of each recent anchor, by its index, in ascending order.
  std::vector<std::size_t> candidates;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const AudioPacket& packet = packets[index];
    if (index > 0 && steps_back(packets[index - 1], packet)) candidates.clear();
    const auto get_deviation = [&](std::size_t candidate) { return measure_deviation(*anchors[candidate], packet); };
    const auto closest = std::ranges::min_element(candidates, {}, get_deviation);
    if (closest == candidates.end() ||
        get_deviation(*closest) > std::chrono::floor<std::chrono::microseconds>(ChannelDecoder::kMaxDeviation)) {
      if (candidates.size() == kMaxCandidateCount) candidates.erase(candidates.begin());
      anchors.push_back(&packet);
    } else {
      anchors.push_back(anchors[*closest]);
      for (std::size_t late_index = *closest + 1; late_index < index; ++late_index) {
        const AudioPacket& late = packets[late_index];
        if (has_same_source(late, packet) && count_ticks(packets[*closest], late) >= 0 &&
            count_ticks(late, packet) >= 0)
          anchors[late_index] = anchors.back();
      }
      candidates.erase(closest, candidates.end());
    }
    candidates.push_back(index);
  }
  return anchors;
}

}  // namespace

codec::CodecResult create_decoder(const codec::CodecTable& codecs, const proto::Codec& codec, int sample_rate) {
  const codec::CodecType* type = find_codec_type(codecs, codec);
  if (type == nullptr) return make_error("there is no decoder");
  return type->create_codec(codec, sample_rate);
}

ChannelDecoder::ChannelDecoder(const std::vector<AudioPacket>& packets, const codec::CodecTable& codecs,
                               int sample_rate, std::chrono::microseconds start_time)
    : codecs_(codecs), sample_rate_(sample_rate) {
  const std::vector<const AudioPacket*> anchors = select_anchors(packets);
  packets_.reserve(packets.size());
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const AudioPacket& anchor = *anchors[index];
    const std::int64_t sample_index = (anchor.arrival_time - start_time) * sample_rate / 1s +
                                      count_ticks(anchor, packets[index]) * sample_rate / anchor.codec->clock_rate();
    const bool continues_run = index > 0 && anchors[index - 1] == &anchor;
    packets_.push_back(
        {continues_run ? packets_.back().run : std::pair(sample_index, index), sample_index, &packets[index]});
  }
  std::ranges::stable_sort(packets_, {}, &PlacedPacket::get_order);
  const auto duplicates = std::ranges::unique(packets_, [](const PlacedPacket& left, const PlacedPacket& right) {
    return left.get_order() == right.get_order() && is_copy(*left.packet, *right.packet);
  });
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
