// Reads the audio packets of one file of a recording, as pomona-engine or rtpengine behind the agent has written it.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/identifiers.hpp"
#include "common/result.hpp"
#include "packet/rtp.hpp"
#include "proto/call.pb.h"

namespace pomona::recording {

struct AudioPacket {
  // Unix time, on the engine's host.
  std::chrono::microseconds arrival_time{};
  // Its payload refers to the file's content.
  packet::RtpPacket rtp;
  // It has a name and a clock rate. Packets of one declaration share it.
  std::shared_ptr<const proto::Codec> codec;
};

// By the leg that has sent them, in the order of arrival.
using LegPackets = std::array<std::vector<AudioPacket>, kMaxLegCount>;

// Appends to `packets` all of `pcap` but digits, comfort noise and undeclared payload types. `rtpengine_metadata` is
// the content of that engine's metadata file, or empty. A truncated last packet is no error.
Result<> read_part(Bytes pcap, std::string_view rtpengine_metadata, LegPackets& packets);

}  // namespace pomona::recording
