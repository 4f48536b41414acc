#include "recording/pcap_format.hpp"

#include <fmt/format.h>

#include <cstring>

#include "common/payload_formats.hpp"
#include "common/time.hpp"
#include "engine/file_names.hpp"
#include "packet/pcap.hpp"
#include "packet/udp.hpp"

namespace pomona::recording {
namespace {

using packet::PcapFileHeader;
using packet::PcapRecordHeader;

// An announcement omits the attributes beyond it, so that it stays a valid UDP datagram.
constexpr std::size_t kMaxAnnouncementSize = 16 << 10;

// Version 1 and the type "deletion", no authentication, a message identifier, a source address, and the o= line.
constexpr auto kDeletion = std::string_view("\x24\0\0\0\0\0\0\0application/sdp\0o=- 0 0 IN IP4 0.0.0.0\r\n", 48);

// A client's text must not add lines to the SDP.
std::string_view cut_at_line_end(std::string_view text) { return text.substr(0, text.find_first_of("\r\n")); }

}  // namespace

Bytes get_pcap_header() {
  static constexpr PcapFileHeader kHeader;
  return {reinterpret_cast<const std::uint8_t*>(&kHeader), sizeof(kHeader)};
}

std::size_t get_record_size(std::size_t udp_payload_size) {
  return sizeof(PcapRecordHeader) + packet::kIpv4HeaderSize + packet::kUdpHeaderSize + udp_payload_size;
}

void write_record(std::uint8_t* output, std::chrono::system_clock::time_point time, Endpoint source,
                  Endpoint destination, Bytes udp_payload) {
  const auto size = static_cast<std::uint32_t>(get_record_size(udp_payload.size()) - sizeof(PcapRecordHeader));
  const PcapRecordHeader header{static_cast<std::uint32_t>(time.time_since_epoch() / 1s),
                                static_cast<std::uint32_t>(time.time_since_epoch() % 1s / 1us), size, size};
  std::memcpy(output, &header, sizeof(header));
  output = packet::write_ipv4_header(output + sizeof(header), {source.address, destination.address},
                                     size - packet::kIpv4HeaderSize);
  std::ranges::copy(udp_payload, packet::write_udp_header(output, source.port, destination.port, udp_payload.size()));
}

bool visit_packets(Bytes file, absl::FunctionRef<void(Bytes)> visit_packet) {
  return visit_timed_packets(file, [&](std::chrono::microseconds /*time*/, Bytes packet) { visit_packet(packet); });
}

bool visit_timed_packets(Bytes file, absl::FunctionRef<void(std::chrono::microseconds, Bytes)> visit_packet) {
  if (!to_string_view(file).starts_with(to_string_view(get_pcap_header()))) return false;
  PcapRecordHeader header{};
  for (file = file.subspan(sizeof(PcapFileHeader)); file.size() >= sizeof(header);
       file = file.subspan(sizeof(header) + header.captured_size)) {
    std::memcpy(&header, file.data(), sizeof(header));
    if (header.captured_size > file.size() - sizeof(header)) return false;
    visit_packet(header.seconds * 1s + header.microseconds * 1us, file.subspan(sizeof(header), header.captured_size));
  }
  return file.empty();
}

std::string make_announcement(const proto::Call& call, const proto::Leg& leg, Endpoint destination) {
  std::string payload_types;
  std::string attributes;
  for (const PayloadFormat& format : PayloadFormats(leg, LegDirection::from_sbc)) {
    std::string lines =
        fmt::format("a=rtpmap:{} {}/{}{}\r\n", format.payload_type, cut_at_line_end(format.name), format.clock_rate,
                    format.channel_count > 0 ? fmt::format("/{}", format.channel_count) : "");
    if (!format.format_parameters.empty())
      lines += fmt::format("a=fmtp:{} {}\r\n", format.payload_type, cut_at_line_end(format.format_parameters));
    if (attributes.size() + lines.size() > kMaxAnnouncementSize) continue;
    payload_types += fmt::format(" {}", format.payload_type);
    attributes += lines;
  }
  const std::string_view metadata = cut_at_line_end(call.service().engine_parameters()).substr(0, kMaxAnnouncementSize);
  // Version 1, no authentication, a message identifier and the source address.
  std::array<std::uint8_t, 8> header{0x20};
  packet::store_big_endian(&header[2],
                           static_cast<std::uint16_t>(std::hash<std::string>()(attributes) ^ destination.port));
  packet::store_big_endian(&header[4], destination.address);
  return fmt::format(
      "{0}application/sdp{1}v=0\r\no=- {2} 0 IN IP4 {3}\r\ns={4}\r\n{7}c=IN IP4 {3}\r\nt=0 0\r\n"
      "m=audio {2} RTP/AVP{5}\r\n{6}{8}\r\n",
      to_string_view(header), '\0', destination.port, to_string(destination.address), engine::encode_call_id(call.id()),
      payload_types, attributes, metadata.empty() ? "" : fmt::format("i={}\r\n", metadata), kEndRecordAttribute);
}

std::vector<std::uint8_t> make_end_record(std::chrono::system_clock::time_point time) {
  std::vector<std::uint8_t> record(get_record_size(kDeletion.size()));
  write_record(record.data(), time, {{}, kSapPort}, {{}, kSapPort}, to_bytes(kDeletion));
  return record;
}

bool is_deletion(Bytes sap_packet) { return to_string_view(sap_packet) == kDeletion; }

}  // namespace pomona::recording
