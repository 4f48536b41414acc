// Feeds one direction of a bridge a sequence of formats, packets and pauses, each preceded by a type and a size byte.
#include "native/codecs.hpp"
#include "recording/pcap_format.hpp"
#include "service/forwarder.hpp"

namespace pomona {
namespace {

struct CheckingOutput final : engine::MediaOutput {
  std::uint8_t* allocate_packet(const packet::TunnelHeader& /*header*/, std::size_t size) override {
    check_invariant(size <= engine::kMaxMediaPacketSize, "a packet fits in the tunnel");
    buffer = std::vector<std::uint8_t>(size);
    return buffer.data();
  }
  void report_result(engine::SessionResult /*result*/) override {}

  std::vector<std::uint8_t> buffer;
};

// The payload type is the index of the format. `bytes` are a selector, the ptime and the format parameters.
void add_format(proto::Leg& leg, Bytes bytes) {
  static constexpr std::array<std::pair<const char*, int>, 14> kFormats{{{"PCMU", 8000},
                                                                         {"PCMA", 8000},
                                                                         {"G722", 8000},
                                                                         {"G729", 8000},
                                                                         {"opus", 48000},
                                                                         {"AMR", 8000},
                                                                         {"AMR-WB", 16000},
                                                                         {"EVS", 16000},
                                                                         {"red", 8000},
                                                                         {"CN", 8000},
                                                                         {"CN", 16000},
                                                                         {"telephone-event", 8000},
                                                                         {"telephone-event", 48000},
                                                                         {"PCMU", 0}}};
  const int index = leg.has_codec() ? 1 + leg.other_codecs_size() : 0;
  if (index == 4) return leg.Clear();
  proto::Codec& codec = index == 0 ? *leg.mutable_codec() : *leg.add_other_codecs();
  const auto& [name, clock_rate] = kFormats[bytes[0] % kFormats.size()];
  codec.set_name(name);
  codec.set_clock_rate(clock_rate);
  codec.set_payload_type(index);
  codec.set_format_parameters(std::string(to_string_view(bytes.subspan(2))));
  leg.set_ptime_ms(bytes[1]);
}

// `bytes` are flags, the step of the timestamp and the payload.
std::vector<std::uint8_t> make_next_packet(packet::RtpHeader& header, Bytes bytes) {
  header.payload_type = bytes[0] & 3;
  header.marker = (bytes[0] & 4) != 0;
  header.sequence_number += std::array{1, 1, 2, -1}[bytes[0] >> 3 & 3];
  header.ssrc = static_cast<Ssrc>(std::max(bytes[0] >> 5, 5));
  header.timestamp += 80 * static_cast<std::int8_t>(bytes[1]);
  std::vector<std::uint8_t> result(packet::kRtpHeaderSize + bytes.size() - 2);
  std::ranges::copy(bytes.subspan(2), packet::write_rtp_header(result.data(), header));
  return result;
}

}  // namespace
}  // namespace pomona

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  static const codec::CodecTable kCodecs = native::list_codecs();
  TimePoint now{1h};
  service::Forwarder forwarder(now);
  std::array<proto::Leg, 2> legs;
  CheckingOutput media_output;
  const engine::SessionAddress address;
  const service::LegOutput output{media_output, address, 1};
  packet::RtpHeader header;
  for (Bytes input(data, size); input.size() >= 4;) {
    const std::uint8_t type = input[0] % 8;
    const Bytes bytes = input.subspan(2, std::clamp<std::size_t>(input[1], 2, input.size() - 2));
    packet::TunnelHeader tunnel{.epoch = static_cast<Epoch>(input[0] >> 7)};
    input = input.subspan(2 + bytes.size());
    if (type < 2) {
      add_format(legs[type], bytes);
      forwarder.set_legs(kCodecs, legs[0], legs[1]);
      recording::make_announcement({}, legs[type], {});
    } else if (type == 2) {
      forwarder.handle_timer(now += bytes[0] * 1ms, output);
    } else if (type < 5) {
      tunnel.type = type == 3 ? packet::TunnelType::rtp : packet::TunnelType::rtcp;
      forwarder.handle_packet({tunnel, bytes}, now, output);
    } else {
      forwarder.handle_packet({tunnel, make_next_packet(header, bytes)}, now, output);
    }
    std::ignore = forwarder.get_status();
  }
  return 0;
}
