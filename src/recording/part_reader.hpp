// Reads the audio packets of one file of a recording, as pomona-engine or rtpengine behind the agent has written it.
#pragma once

#include <array>
#include <memory>
#include <optional>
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

struct PartSummary {
  // The Unix times of its first and last record, apart from the end record.
  std::optional<std::chrono::microseconds> first_time;
  std::chrono::microseconds last_time{};
  // Its engine is still writing it, or has not written all of it. rtpengine's and release 0.3.0's files do not tell.
  bool is_unfinished = false;
};

// Appends to `packets` all of `pcap` but digits, comfort noise and undeclared payload types. `rtpengine_metadata` is
// the content of that engine's metadata file, or empty. A truncated last packet is no error.
Result<PartSummary> read_part(Bytes pcap, std::string_view rtpengine_metadata, LegPackets& packets);

}  // namespace pomona::recording
