#include "recording/part_reader.hpp"

#include "packet/rtcp.hpp"
#include "packet/udp.hpp"
#include "recording/pcap_format.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::recording {
namespace {

// That of a telephone-event. A keepalive (RFC 6263) has at most as many bytes, and no frame of speech has so few.
constexpr std::size_t kMaxSilentPayloadSize = 4;
constexpr std::uint8_t kComfortNoisePayloadType = 13;
// rtpengine adds this line to the metadata after it has closed the pcap file.
constexpr std::string_view kRtpengineTrailer = "\ncall start time:";

// What arrives at one port of the engine.
struct Stream {
  std::size_t leg_index = 0;
  Formats formats;
};

using Streams = std::map<std::uint16_t, Stream>;

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Applies `line` if it is an a=rtpmap or a=fmtp line. The agent also writes those outside any session description.
void read_format_line(std::string_view line, Formats& formats) {
  const bool is_map = remove_prefix(line, "a=rtpmap:");
  const auto payload_type =
      is_map || remove_prefix(line, "a=fmtp:") ? parse_integer<std::uint8_t>(take_word(line)) : std::nullopt;
  if (!payload_type) return;
  if (!is_map) {
    if (formats.contains(*payload_type))
      formats[*payload_type]->set_format_parameters(std::string(trim_whitespace(line)));
    return;
  }
  const auto codec = std::make_shared<proto::Codec>();
  codec->set_name(std::string(take_field(line, '/')));
  codec->set_clock_rate(parse_integer<std::uint32_t>(take_field(line, '/')).value_or(0));
  codec->set_channel_count(parse_integer<std::uint8_t>(line).value_or(0));
  if (codec->clock_rate() >= sdp::kMinClockRate) formats[*payload_type] = codec;
}

// Returns the port of an m=audio line.
std::optional<std::uint16_t> read_port(std::string_view line) {
  return remove_prefix(line, "m=audio ") ? parse_integer<std::uint16_t>(take_word(line)) : std::nullopt;
}

void read_announcement(std::string_view text, Streams& streams) {
  // The binary header ends with the payload's type.
  constexpr std::size_t kHeaderSize = 8;
  text.remove_prefix(std::min(text.size(), kHeaderSize));
  std::optional<std::uint16_t> port;
  Formats formats;
  while (!text.empty()) {
    const std::string_view line = take_field(text, '\n');
    if (!port) port = read_port(line);
    read_format_line(line, formats);
  }
  for (std::size_t index = 0; index < kMaxLegCount; ++index) {
    if (port != get_rtp_port(index)) continue;
    // A party may still send the previous codec.
    formats.merge(streams[*port].formats);
    streams[*port] = {index, formats};
  }
}

void add_static_formats(Formats& formats) {
  for (const sdp::CodecInfo& codec : sdp::kCodecs) {
    if (codec.payload_type < sdp::kFirstDynamicPayloadType) {
      formats.emplace(codec.payload_type, std::make_shared<proto::Codec>(sdp::to_proto(codec)));
    }
  }
}

// The file has each SDP as rtpengine has rewritten it, so leg 0, the offerer, sends to the port of an answer.
Streams read_rtpengine_metadata(std::string_view text) {
  Streams streams;
  // Those of the label.
  Formats common_formats;
  Formats* formats = &common_formats;
  std::size_t leg_index = 0;
  // The client's metadata follows, which could resemble any line.
  text = text.substr(0, text.find(kRtpengineTrailer));
  while (!text.empty()) {
    const std::string_view line = take_field(text, '\n');
    if (line.starts_with("Label:")) formats = &common_formats;
    if (line.starts_with("SDP mode: ")) leg_index = line.ends_with("answer") ? 0 : 1;
    if (const auto port = read_port(line)) {
      // The agent's further offers come from either party.
      formats = &streams.try_emplace(*port, Stream{leg_index}).first->second.formats;
    }
    read_format_line(line, *formats);
  }
  // An answer need not list every offered format that the offerer sends.
  for (const auto& [port, stream] : streams) common_formats.insert(stream.formats.begin(), stream.formats.end());
  add_static_formats(common_formats);
  for (auto& [port, stream] : streams) stream.formats.insert(common_formats.begin(), common_formats.end());
  return streams;
}

}  // namespace

Result<PartSummary> read_part(Bytes pcap, std::string_view rtpengine_metadata, LegPackets& packets) {
  // rtpengine writes the header with its first block of packets.
  if (!pcap.empty() && !to_string_view(pcap).starts_with(to_string_view(get_pcap_header()))) {
    return make_error("it is not a pcap file of raw IP packets");
  }
  Streams streams = read_rtpengine_metadata(rtpengine_metadata);
  PartSummary summary;
  bool has_end_record = false;
  const bool has_whole_records = visit_timed_packets(pcap, [&](std::chrono::microseconds time, Bytes bytes) {
    // rtpengine writes no checksums, and neither engine writes options.
    if (bytes.size() < packet::kIpv4HeaderSize) return;
    const auto udp =
        packet::parse_udp({packet::read_ipv4_header(bytes.data()), bytes.subspan(packet::kIpv4HeaderSize)});
    if (!udp) return;
    const bool is_sap = udp->destination.port == kSapPort && rtpengine_metadata.empty();
    has_end_record = is_sap && is_deletion(udp->payload);
    if (has_end_record) return;
    if (!summary.first_time) summary.first_time = time;
    summary.last_time = time;
    if (is_sap) {
      summary.is_unfinished = trim_whitespace(to_string_view(udp->payload)).ends_with(kEndRecordAttribute);
      return read_announcement(to_string_view(udp->payload), streams);
    }
    const auto stream = streams.find(udp->destination.port);
    const auto rtp = packet::parse_rtp(udp->payload);
    if (stream == streams.end() || !rtp || packet::is_rtcp(udp->payload)) return;
    const auto format = stream->second.formats.find(rtp->header.payload_type);
    packets[stream->second.leg_index].push_back(
        {time, *rtp, format != stream->second.formats.end() ? format->second : nullptr});
  });
  if (summary.first_time && streams.empty())
    return make_error("it declares no formats, and rtpengine's metadata file is missing");
  // pomona-engine starts each file with announcements.
  if (!summary.first_time) summary.is_unfinished = true;
  if (has_end_record || rtpengine_metadata.find(kRtpengineTrailer) != std::string_view::npos) {
    summary.is_unfinished = false;
  } else if (!rtpengine_metadata.empty()) {
    summary.is_unfinished = true;
  }
  if (!has_whole_records) summary.is_unfinished = true;
  for (auto& [port, stream] : streams) summary.formats[stream.leg_index].merge(stream.formats);
  return summary;
}

// A party sends a new codec before the engine has the answer that declares it, and the previous one after a move.
std::map<int, std::size_t> select_audio_packets(std::vector<AudioPacket>& packets,
                                                std::span<const Formats> declarations) {
  Formats formats;
  for (const Formats& declared_formats : declarations) {
    for (const auto& [payload_type, codec] : declared_formats) {
      std::shared_ptr<proto::Codec>& entry = formats.try_emplace(payload_type, codec).first->second;
      if (entry && !has_same_encoding(*entry, *codec)) entry.reset();
    }
  }
  add_static_formats(formats);
  std::map<int, std::size_t> unknown_packet_counts;
  for (AudioPacket& packet : packets) {
    const std::uint8_t payload_type = packet.rtp.header.payload_type;
    if (!packet.codec) packet.codec = formats[payload_type];
    if (!packet.codec && payload_type != kComfortNoisePayloadType && packet.rtp.payload.size() > kMaxSilentPayloadSize)
      ++unknown_packet_counts[payload_type];
  }
  std::erase_if(packets, [](const AudioPacket& packet) {
    return !packet.codec || has_name(*packet.codec, {kTelephoneEventName, "x-telephone-event", "CN"});
  });
  return unknown_packet_counts;
}

}  // namespace pomona::recording
