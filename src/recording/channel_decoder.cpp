#include "recording/channel_decoder.hpp"

namespace pomona::recording {
namespace {

constexpr Duration kMaxBacklog = 30s;
// A backlog starts an anchor for each kMaxDeviation.
constexpr std::size_t kMaxCandidateCount = kMaxBacklog / ChannelDecoder::kMaxDeviation + 4;
// An engine has read its backlog, and received the next packet, within this time.
constexpr Duration kMaxBurstDuration = 100ms;
// The packets of this time show how late their anchor was. The drift of the sender's clock is still negligible.
constexpr Duration kDelayWindow = 10s;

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

// Returns how much longer `anchor` was on its way than `packet`, which has the same source.
std::chrono::microseconds measure_delay(const AudioPacket& anchor, const AudioPacket& packet) {
  return anchor.arrival_time + count_ticks(anchor, packet) * 1'000'000us / anchor.codec->clock_rate() -
         packet.arrival_time;
}

std::chrono::microseconds measure_deviation(const AudioPacket& anchor, const AudioPacket& packet) {
  return has_same_source(anchor, packet) ? abs(measure_delay(anchor, packet)) : std::chrono::microseconds::max();
}

// Returns whether `anchor` was delayed until `next_anchor` arrived, or longer. Otherwise the timestamps have jumped.
bool starts_backlog(const AudioPacket& anchor, const AudioPacket& next_anchor) {
  if (&anchor >= &next_anchor || !has_same_source(anchor, next_anchor) || count_ticks(anchor, next_anchor) <= 0)
    return false;
  const std::chrono::microseconds delay = measure_delay(anchor, next_anchor);
  return anchor.arrival_time + kMaxBurstDuration > next_anchor.arrival_time && delay > 0s && delay <= kMaxBacklog;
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
  // A stall at the source's first packet has no earlier anchor.
  for (std::size_t index = anchors.size(); index > 1; --index) {
    if (starts_backlog(*anchors[index - 2], *anchors[index - 1])) anchors[index - 2] = anchors[index - 1];
  }
  return anchors;
}

// Returns, for each of `anchors`, how much later it has arrived than the quickest packet that follows its clock.
std::map<const AudioPacket*, std::chrono::microseconds> measure_anchor_delays(
    const std::vector<AudioPacket>& packets, const std::vector<const AudioPacket*>& anchors) {
  std::map<const AudioPacket*, std::chrono::microseconds> delays;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const AudioPacket& anchor = *anchors[index];
    if (packets[index].arrival_time > anchor.arrival_time + kDelayWindow) continue;
    delays[&anchor] = std::max(delays[&anchor], measure_delay(anchor, packets[index]));
  }
  return delays;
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
  const auto delays = measure_anchor_delays(packets, anchors);
  packets_.reserve(packets.size());
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const AudioPacket& anchor = *anchors[index];
    const std::int64_t sample_index = (anchor.arrival_time - delays.at(&anchor) - start_time) * sample_rate / 1s +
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
  if (!entry->second) return {};
  audio::DecodedPayload decoded =
      stream_decoder_.decode_packet(**entry->second, packet.rtp, codec.clock_rate(), sample_rate_);
  if (decoded.is_background_noise) std::ranges::fill(decoded.samples, 0);
  return std::move(decoded.samples);
}

}  // namespace pomona::recording
