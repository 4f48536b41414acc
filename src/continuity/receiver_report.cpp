#include "continuity/receiver_report.hpp"

namespace pomona::continuity {

Bytes update_receiver_report(ReceiverReport& report, const packet::RtcpCompound& compound, Ssrc ssrc,
                             const OutputView& output) {
  using packet::load_big_endian;
  // A higher value comes from a jump of the timestamps or a faulty SBC, and would dominate every mean.
  constexpr float kMaxJitterMs = 3000;
  const std::uint32_t packet_count = output.highest_sequence + 1 - output.initial_sequence;
  Bytes latest_block;
  for (const packet::RtcpPacket part : compound) {
    for (std::size_t index = 0; part.is_report() && index < part.count; ++index) {
      const Bytes block = part.get_report_block(index);
      // The SBC counts the cycles of the sequence number from its own first packet.
      const std::uint16_t distance = output.highest_sequence - load_big_endian<std::uint16_t>(&block[10]);
      if (load_big_endian<Ssrc>(block.data()) != ssrc || distance >= packet_count) continue;
      // Duplicates can make this signed 24-bit field negative.
      const std::uint32_t lost_count = std::max(boost::endian::load_big_s24(&block[5]), 0);
      report.expected_packet_count = packet_count - distance;
      report.lost_packet_count = std::min(lost_count, report.expected_packet_count);
      const float jitter_ms = 1000.0F * load_big_endian<std::uint32_t>(&block[12]) / output.clock_rate;
      if (jitter_ms <= kMaxJitterMs) report.jitter_ms = jitter_ms;
      latest_block = block;
    }
  }
  return latest_block;
}

}  // namespace pomona::continuity
