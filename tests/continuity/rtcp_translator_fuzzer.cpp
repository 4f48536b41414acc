#include <vector>

#include "continuity/receiver_report.hpp"
#include "continuity/rtcp_translator.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using continuity::RtcpTranslator;
  const auto compound = packet::parse_rtcp({data, size});
  if (!compound) return 0;
  RtcpTranslator translator;
  const continuity::SourceView source{.sequence_offset = 7, .highest_sequence = 100, .packet_count = 1};
  continuity::ReceiverReport report;
  update_receiver_report(report, *compound, Ssrc{}, {51, 100, 8000});
  check_invariant(report.lost_packet_count <= report.expected_packet_count && report.expected_packet_count <= 50,
                  "a receiver report describes only packets that were sent");
  for (const auto translate : {&RtcpTranslator::translate_to_remote, &RtcpTranslator::translate_to_engine}) {
    std::vector<std::uint8_t> output(size + continuity::kMaxRtcpGrowth);
    output.resize((translator.*translate)(*compound, Ssrc{}, source, output.data()));
    check_invariant(output.empty() || packet::parse_rtcp(output), "translated RTCP is valid");
  }
  return 0;
}
