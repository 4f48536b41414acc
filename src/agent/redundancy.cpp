#include "agent/redundancy.hpp"

#include "agent/payload_mapping.hpp"
#include "packet/redundancy.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

PayloadTypes list_unwrapped_types(const CallRequest& request, std::size_t sender_index) {
  const Codecs& sent_codecs = request.parties[sender_index].sent_codecs;
  const Codecs& accepted_codecs = request.parties[1 - sender_index].accepted_codecs;
  const auto keeps_type = [&](const proto::Codec& codec) {
    return !is_voice_codec(codec) || std::ranges::any_of(accepted_codecs, [&](const proto::Codec& accepted) {
      return accepted.payload_type() == codec.payload_type() && has_same_encoding(accepted, codec);
    });
  };
  PayloadTypes types;
  for (const proto::Codec& codec : sent_codecs) {
    if (is_redundancy(codec) && (needs_transcoding(request) || !contains_encoding(accepted_codecs, codec) ||
                                 !std::ranges::all_of(sent_codecs, keeps_type))) {
      types.insert(codec.payload_type() % kPayloadTypeCount);
    }
  }
  return types;
}

std::optional<std::vector<std::uint8_t>> unwrap_redundancy(Bytes packet, const PayloadTypes& types) {
  if (types.empty()) return std::nullopt;
  auto rtp = packet::parse_rtp(packet);
  if (!rtp || !types.contains(rtp->header.payload_type)) return std::nullopt;
  const std::optional<packet::RtpPacket> primary = packet::find_primary_block(*rtp);
  if (!primary) return std::nullopt;
  std::vector<std::uint8_t> result(packet::kRtpHeaderSize);
  packet::write_rtp_header(result.data(), primary->header);
  // The marker and a payload type from 64 to 95 would make it RTCP.
  if (has_rtcp_type(result.data()) != 0) return std::nullopt;
  std::ranges::copy(primary->payload, std::back_inserter(result));
  return result;
}

}  // namespace pomona::agent
