#include "continuity/rtcp_translator.hpp"

namespace pomona::continuity {
namespace {

using packet::kRtcpHeaderSize;
using packet::kRtcpReportBlockSize;
using packet::load_big_endian;
using packet::RtcpPacket;
using packet::RtcpType;
using packet::store_big_endian;

constexpr std::size_t kSsrcSize = 4;
constexpr std::uint8_t kGenericNackFormat = 1;

// Writers return the end of what they wrote.
std::uint8_t* write_packet(const RtcpPacket& part, std::uint8_t* output) {
  return std::ranges::copy(part.body, packet::write_rtcp_header(output, part.type, part.count, part.body.size())).out;
}

// The CNAME is derived from `ssrc`, so it is the same under every engine and relay.
std::uint8_t* write_source_description(Ssrc ssrc, std::uint8_t* output) {
  constexpr std::uint8_t kCnameItem = 1;
  constexpr std::uint8_t kCnameSize = 8;
  std::array<std::uint8_t, kMaxRtcpGrowth> body{0, 0, 0, 0, kCnameItem, kCnameSize};
  store_big_endian(body.data(), ssrc);
  fmt::format_to(&body[kSsrcSize + 2], "{:08x}", to_underlying(ssrc));
  return write_packet({RtcpType::source_description, 1, body}, output);
}

void subtract_sequence_offset(std::uint8_t* field, const SourceView& source) {
  store_big_endian<std::uint16_t>(field, load_big_endian<std::uint16_t>(field) - source.sequence_offset);
}

// RFC 4585 section 6.2.1. Other feedback is for video or congestion control, and is dropped.
std::uint8_t* write_nack(const RtcpPacket& part, Ssrc ssrc, const SourceView& source, std::uint8_t* output) {
  if (part.count != kGenericNackFormat || part.body.size() < 2 * kSsrcSize ||
      load_big_endian<Ssrc>(&part.body[kSsrcSize]) != ssrc) {
    return output;
  }
  std::uint8_t* const end = write_packet(part, output);
  std::uint8_t* const media_ssrc = output + kRtcpHeaderSize + kSsrcSize;
  store_big_endian(media_ssrc, source.ssrc);
  for (std::uint8_t* item = media_ssrc + kSsrcSize; item < end; item += 4) subtract_sequence_offset(item, source);
  return end;
}

// RFC 3611 section 4.
std::uint8_t* write_extended_report(const RtcpPacket& part, Ssrc ssrc, const SourceView& source, std::uint8_t* output) {
  constexpr std::uint8_t kVoipMetricsBlock = 7;
  std::uint8_t* const end = write_packet(part, output);
  for (std::uint8_t* block = output + kRtcpHeaderSize + kSsrcSize; block < end;) {
    const std::ptrdiff_t size = 4 + 4 * load_big_endian<std::uint16_t>(block + 2);
    const bool has_sequence_range = (block[0] >= 1 && block[0] <= 3) || block[0] == 6;
    const bool has_ssrc = has_sequence_range || block[0] == kVoipMetricsBlock;
    if (size > end - block || (has_ssrc && size < 12)) return output;
    if (has_ssrc && load_big_endian<Ssrc>(block + 4) == ssrc) {
      store_big_endian(block + 4, source.ssrc);
      if (has_sequence_range) {
        subtract_sequence_offset(block + 8, source);
        subtract_sequence_offset(block + 10, source);
      }
    }
    block += size;
  }
  return end;
}

bool has_whole_words(const RtcpPacket& part) { return !part.body.empty() && part.body.size() % 4 == 0; }

}  // namespace

std::size_t RtcpTranslator::translate_to_remote(const packet::RtcpCompound& compound, Ssrc ssrc,
                                                const std::optional<SourceView>& source, std::uint8_t* output) {
  select_source(source);
  std::uint8_t* cursor = output;
  bool has_description = false;
  for (const RtcpPacket part : compound) {
    if (part.is_report()) {
      cursor = write_report_to_remote(part, ssrc, source, cursor);
    } else if (part.type == RtcpType::source_description && !has_description) {
      has_description = true;
      cursor = write_source_description(ssrc, cursor);
    } else if (part.type >= RtcpType::application && part.type <= RtcpType::extended_report && has_whole_words(part)) {
      std::uint8_t* const sender_ssrc = cursor + kRtcpHeaderSize;
      cursor = write_packet(part, cursor);
      store_big_endian(sender_ssrc, ssrc);
    }
  }
  return cursor - output;
}

std::size_t RtcpTranslator::translate_to_engine(const packet::RtcpCompound& compound, Ssrc ssrc,
                                                const std::optional<SourceView>& source, std::uint8_t* output) {
  select_source(source);
  std::uint8_t* cursor = output;
  for (const RtcpPacket part : compound) {
    if (!has_whole_words(part)) continue;
    if (part.is_report()) {
      cursor = write_report_to_engine(part, ssrc, source, cursor);
    } else if (part.type >= RtcpType::source_description && part.type <= RtcpType::application) {
      cursor = write_packet(part, cursor);
    } else if (part.type == RtcpType::transport_feedback && source) {
      cursor = write_nack(part, ssrc, *source, cursor);
    } else if (part.type == RtcpType::extended_report && source) {
      cursor = write_extended_report(part, ssrc, *source, cursor);
    }
  }
  return cursor - output;
}

void RtcpTranslator::select_source(const std::optional<SourceView>& source) {
  if (!source || source->ssrc == source_ssrc_) return;
  *this = {};
  source_ssrc_ = source->ssrc;
}

// A sender report that cannot be mapped becomes a receiver report. The blocks describe the SBC's stream, which the
// relay does not rewrite.
std::uint8_t* RtcpTranslator::write_report_to_remote(const RtcpPacket& report, Ssrc ssrc,
                                                     const std::optional<SourceView>& source, std::uint8_t* output) {
  const std::uint8_t* const input = report.body.data();
  const bool is_mapped = source && source->packet_count != 0 && load_big_endian<Ssrc>(input) == source->ssrc;
  const RtcpType type = is_mapped ? report.type : RtcpType::receiver_report;
  const Bytes blocks = report.body.subspan(get_report_prefix_size(report.type), report.count * kRtcpReportBlockSize);
  const std::size_t prefix_size = get_report_prefix_size(type);
  std::uint8_t* const body = packet::write_rtcp_header(output, type, report.count, prefix_size + blocks.size());
  store_big_endian(body, ssrc);
  if (type == RtcpType::sender_report) {
    const auto ntp_time = load_big_endian<std::uint64_t>(input + 4);
    store_big_endian(body + 4, ntp_time);
    store_big_endian(body + 12, load_big_endian<std::uint32_t>(input + 12) + source->timestamp_offset);
    store_big_endian(body + 16, source->packet_count);
    store_big_endian(body + 20, source->octet_count);
    latest_report_time_ = static_cast<std::uint32_t>(ntp_time >> 16);
    if (first_report_time_ == 0) first_report_time_ = latest_report_time_;
  }
  return std::ranges::copy(blocks, body + prefix_size).out;
}

// Keeps only the blocks that describe packets of the current source.
std::uint8_t* RtcpTranslator::write_report_to_engine(const RtcpPacket& report, Ssrc ssrc,
                                                     const std::optional<SourceView>& source, std::uint8_t* output) {
  const std::size_t prefix_size = get_report_prefix_size(report.type);
  std::uint8_t* cursor = std::ranges::copy(report.body.first(prefix_size), output + kRtcpHeaderSize).out;
  std::uint8_t block_count = 0;
  for (std::size_t index = 0; source && index < report.count; ++index) {
    const Bytes block = report.get_report_block(index);
    const auto sequence = extend_sequence(load_big_endian<std::uint16_t>(&block[10]), source->highest_sequence);
    const std::int32_t packet_index = subtract_serial(sequence, source->first_sequence);
    if (load_big_endian<Ssrc>(block.data()) != ssrc || packet_index < 0) continue;
    std::ranges::copy(block, cursor);
    store_big_endian(cursor + 8, get_later_serial(sequence - source->sequence_offset, 0));
    translate_report_block(cursor, *source);
    cursor += kRtcpReportBlockSize;
    ++block_count;
  }
  packet::write_rtcp_header(output, report.type, block_count, prefix_size + block_count * kRtcpReportBlockSize);
  return cursor;
}

// Translates the SSRC, loss and round-trip fields.
void RtcpTranslator::translate_report_block(std::uint8_t* block, const SourceView& source) {
  constexpr std::uint32_t kCumulativeLossMask = 0xff'ffff;
  store_big_endian(block, source.ssrc);

  auto loss = load_big_endian<std::uint32_t>(block + 4);
  if (source.is_first_source) {
    // An earlier active's baseline is not known, and any other than 0 could lower the total that it has reported.
    loss_baseline_ = 0;
  } else if (!has_loss_baseline_) {
    // This report spans the source change, so none of its loss is attributed to the new source.
    loss &= kCumulativeLossMask;
    loss_baseline_ = loss;
    has_loss_baseline_ = true;
  }
  store_big_endian(block + 4, (loss & ~kCumulativeLossMask) | ((loss - loss_baseline_) & kCumulativeLossMask));

  const auto report_time = load_big_endian<std::uint32_t>(block + 16);
  if (first_report_time_ == 0 || report_time - first_report_time_ > latest_report_time_ - first_report_time_) {
    store_big_endian<std::uint64_t>(block + 16, 0);
  }
}

}  // namespace pomona::continuity
