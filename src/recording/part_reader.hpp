// Reads the audio packets of one file of a recording, as pomona-engine or rtpengine behind the agent has written it.
#pragma once

#include <array>
#include <map>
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
  // It has a name and a clock rate. Packets of one declaration share it. Null if its part has not declared it by then.
  std::shared_ptr<const proto::Codec> codec;
};

// By the leg that has sent them, in the order of arrival.
using LegPackets = std::array<std::vector<AudioPacket>, kMaxLegCount>;

// By payload type.
using Formats = std::map<std::uint8_t, std::shared_ptr<proto::Codec>>;

struct PartSummary {
  // The Unix times of its first and last record, apart from the end record.
  std::optional<std::chrono::microseconds> first_time;
  std::chrono::microseconds last_time{};
  // Its engine is still writing it, or has not written all of it. A file of release 0.3.0 shows that only if it ends
  // within a packet.
  bool is_unfinished = false;
  // By leg: the last declaration of each payload type.
  std::array<Formats, kMaxLegCount> formats;
};

// Appends the RTP packets of `pcap` to `packets`. `rtpengine_metadata` is the content of that engine's metadata file,
// or empty.
Result<PartSummary> read_part(Bytes pcap, std::string_view rtpengine_metadata, LegPackets& packets);

// Gives each of one leg's `packets` without a codec the one that `declarations` agree on, or that of its static payload
// type. Then leaves only the packets with audio. Returns the number of removed ones that may have had audio, by their
// payload type.
std::map<int, std::size_t> select_audio_packets(std::vector<AudioPacket>& packets,
                                                std::span<const Formats> declarations);

}  // namespace pomona::recording
