#include "native/codecs.hpp"
#include "recording/channel_decoder.hpp"
#include "recording/pcap_format.hpp"

// The input is rtpengine's metadata, a zero byte, and packets that each start with a port, a size and a delay.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using namespace recording;
  static const codec::CodecTable kCodecs = native::list_codecs();
  const std::string_view text = to_string_view({data, size});
  const std::string_view metadata = text.substr(0, text.find('\0'));
  std::vector<std::uint8_t> pcap(get_pcap_header().begin(), get_pcap_header().end());
  std::chrono::system_clock::time_point time;
  for (Bytes rest = Bytes(data, size).subspan(std::min(metadata.size() + 1, size)); rest.size() >= 3;) {
    const Bytes payload = rest.subspan(3, std::min<std::size_t>(rest[1], rest.size() - 3));
    const std::array ports{kSapPort, get_rtp_port(0), get_rtp_port(1)};
    time += rest[2] * 5ms;
    pcap.resize(pcap.size() + get_record_size(payload.size()));
    write_record(&pcap[pcap.size() - get_record_size(payload.size())], time, {}, {{}, ports[rest[0] % 3]}, payload);
    rest = rest.subspan(3 + payload.size());
  }
  LegPackets packets;
  const PartSummary summary = read_part(pcap, metadata, packets).value_or(PartSummary{});
  for (auto& leg : packets) {
    select_audio_packets(leg, summary.formats);
    ChannelDecoder decoder(leg, kCodecs, audio::kSampleRate, {});
    audio::Samples block(audio::kSampleRate);
    Duration duration{};
    while (decoder.read_samples(block) == block.size()) duration += 1s;
    check_invariant(duration <= time.time_since_epoch() + 1s + leg.size() * 3s, "timestamps cannot lengthen the audio");
  }
  pcap.resize(get_pcap_header().size());
  pcap.insert(pcap.end(), data, data + size);
  std::ignore = read_part(pcap, "", packets);
  return 0;
}
