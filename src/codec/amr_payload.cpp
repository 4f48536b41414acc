#include "codec/amr_payload.hpp"

namespace pomona::codec {
namespace {

constexpr int kReserved = -1;
// By frame type: 3GPP TS 26.101 and TS 26.201, table 1a.
constexpr std::array<int, 16> kNarrowbandBitCounts{
    95, 103, 118, 134, 148, 159, 204, 244, 39, kReserved, kReserved, kReserved, kReserved, kReserved, kReserved, 0};
constexpr std::array<int, 16> kWidebandBitCounts{132, 177, 253,       285,       317,       365,       397, 461,
                                                 477, 40,  kReserved, kReserved, kReserved, kReserved, 0,   0};
constexpr std::uint8_t kNoModeRequest = 0xf0;
constexpr std::size_t kModeRequestBitCount = 4;
// An entry of the table of contents has the layout of a frame's header byte, without its two padding bits.
constexpr std::size_t kEntryBitCount = 6;
constexpr std::uint8_t kFollowingFrameBit = 0x80;
constexpr std::uint8_t kQualityBit = 0x04;
constexpr std::uint8_t kNoDataHeader = 15 << 3 | kQualityBit;

int count_bits(const AmrFrame& frame, AmrLayout layout) {
  return (layout.is_wideband ? kWidebandBitCounts : kNarrowbandBitCounts)[get_frame_type(frame)];
}

// Returns the position after a field of `bit_count` bits at `position`.
std::size_t skip_field(std::size_t position, std::size_t bit_count, AmrLayout layout) {
  return position + (layout.is_octet_aligned ? (bit_count + 7) / 8 * 8 : bit_count);
}

// The bits of `target` must be 0.
void copy_bits(Bytes source, std::size_t source_position, MutableBytes target, std::size_t target_position,
               std::size_t bit_count) {
  for (const std::size_t end = source_position + bit_count; source_position < end;
       ++source_position, ++target_position) {
    const int bit = source[source_position / 8] >> (7 - source_position % 8) & 1;
    target[target_position / 8] |= bit << (7 - target_position % 8);
  }
}

}  // namespace

AmrFrames parse_amr_payload(Bytes payload, AmrLayout layout) {
  AmrFrames frames;
  std::size_t position = skip_field(0, kModeRequestBitCount, layout);
  const auto read_field = [&](MutableBytes target, std::size_t bit_count) {
    if (position + bit_count > 8 * payload.size()) return false;
    copy_bits(payload, position, target, 0, bit_count);
    position = skip_field(position, bit_count, layout);
    return true;
  };
  while (frames.empty() || (frames.back()[0] & kFollowingFrameBit) != 0) {
    if (frames.size() == AmrFrames::static_capacity || !read_field(frames.emplace_back(AmrFrame{}), kEntryBitCount))
      return {};
  }
  for (AmrFrame& frame : frames) {
    const int bit_count = count_bits(frame, layout);
    if (bit_count == kReserved || !read_field(MutableBytes(frame).subspan(1), bit_count)) return {};
    frame[0] = bit_count > 0 && (frame[0] & kQualityBit) != 0 ? frame[0] & ~kFollowingFrameBit : kNoDataHeader;
  }
  // Section 4.5.1: a payload whose size does not match its table of contents is discarded.
  return (position + 7) / 8 == payload.size() ? frames : AmrFrames();
}

std::vector<std::uint8_t> write_amr_payload(const AmrFrames& frames, AmrLayout layout) {
  std::vector<std::uint8_t> payload{kNoModeRequest};
  payload.resize(1 + frames.size() * sizeof(AmrFrame));
  std::size_t position = skip_field(0, kModeRequestBitCount, layout);
  const auto write_field = [&](Bytes source, std::size_t bit_count) {
    copy_bits(source, 0, payload, position, bit_count);
    position = skip_field(position, bit_count, layout);
  };
  for (const AmrFrame& frame : frames) {
    const std::uint8_t entry = frame[0] | (&frame != &frames.back() ? kFollowingFrameBit : 0);
    write_field({&entry, 1}, kEntryBitCount);
  }
  for (const AmrFrame& frame : frames) write_field(Bytes(frame).subspan(1), count_bits(frame, layout));
  payload.resize((position + 7) / 8);
  return payload;
}

}  // namespace pomona::codec
