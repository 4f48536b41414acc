#include <vector>

#include "continuity/quality_meter.hpp"
#include "continuity/rtcp_translator.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using continuity::RtcpTranslator;
  const auto compound = packet::parse_rtcp({data, size});
  if (!compound) return 0;
  RtcpTranslator translator;
  const continuity::SourceView source{.sequence_offset = 7, .highest_sequence = 100, .packet_count = 1};
  continuity::QualityMeter meter;
  meter.record_sent_rtcp({data, size}, 1s);
  meter.record_received_rtcp(*compound, size, Ssrc{}, continuity::OutputView{51, 100, 8000}, 2s);
  const continuity::ReceiverReport& report = meter.get_receiver_report();
  check_invariant(meter.get_quality().round_trip_ms.maximum <= 1000, "a round trip is at most the elapsed time");
  check_invariant(report.lost_packet_count <= report.expected_packet_count && report.expected_packet_count <= 50,
                  "a receiver report describes only packets that were sent");
  for (const auto translate : {&RtcpTranslator::translate_to_remote, &RtcpTranslator::translate_to_engine}) {
    std::vector<std::uint8_t> output(size + continuity::kMaxRtcpGrowth);
    output.resize((translator.*translate)(*compound, Ssrc{}, source, output.data()));
    check_invariant(output.empty() || packet::parse_rtcp(output), "translated RTCP is valid");
  }
  return 0;
}
