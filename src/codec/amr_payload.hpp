// The RTP payload of AMR and AMR-WB (RFC 4867 section 4), for one channel, without CRC, sorting or interleaving.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <vector>

#include "common/bytes.hpp"

namespace pomona::codec {

// A frame in the storage format (section 5.3), which the libraries use: a header byte and up to 477 bits.
using AmrFrame = std::array<std::uint8_t, 64>;
// 240 ms, the largest maxptime of 3GPP TS 26.114.
using AmrFrames = boost::container::static_vector<AmrFrame, 12>;

// A frame of speech has the number of its mode. Higher types are silence descriptors, or have no data.
constexpr int get_frame_type(const AmrFrame& frame) { return frame[0] >> 3 & 15; }

struct AmrLayout {
  bool is_wideband = false;
  bool is_octet_aligned = false;
};

// Returns no frames if `payload` is invalid. A damaged or lost frame becomes one without data.
AmrFrames parse_amr_payload(Bytes payload, AmrLayout layout);
// The payload requests no mode.
std::vector<std::uint8_t> write_amr_payload(const AmrFrames& frames, AmrLayout layout);

}  // namespace pomona::codec
