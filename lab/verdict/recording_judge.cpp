// A recording is whole, has only its own call, and has every audio packet that reached an SBC.
#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

using RecordedPackets = std::vector<std::pair<std::uint32_t, std::uint16_t>>;

void judge_leg(Judgment& judgment, const CallEvidence& call, const LegEvidence& leg, const RecordedPackets& recorded) {
  const StreamId source = get_source_stream(call.profile, leg.received_stream);
  std::uint64_t missing_count = 0;
  std::uint16_t index = leg.first_reception.packet_index;
  const auto check_packets_until = [&](const Reception& last) {
    for (const auto end = static_cast<std::uint16_t>(last.packet_index + 1); index != end; ++index)
      missing_count += std::ranges::binary_search(recorded, std::pair(to_underlying(source), index)) ? 0 : 1;
  };
  for (const GapEvidence& gap : call.gaps) {
    if (gap.stream != leg.received_stream) continue;
    check_packets_until(gap.previous);
    index = gap.next.packet_index;
  }
  check_packets_until(leg.last_reception);
  if (missing_count == 0) return;
  judgment.add_violation(&Violations::recording_violations, leg.lifetime.start, leg.received_stream,
                         [&] { return fmt::format("{} packets that arrived are in no recording", missing_count); });
}

}  // namespace

void judge_recordings(Judgment& judgment) {
  RecordedPackets recorded;
  for (const RecordingFile& file : judgment.log.recordings) {
    const CallNumber call{file.call_number};
    const bool is_foreign = std::ranges::any_of(
        file.packets, [call](const auto& packet) { return get_call_number(StreamId{packet.first}) != call; });
    if (is_foreign || !file.is_whole) {
      judgment.add_violation(
          &Violations::recording_violations, judgment.log.end_time, make_stream_id(call, 0, Direction::to_engine),
          [&] { return is_foreign ? "its recording has another call's audio" : "its recording is malformed"; });
    }
    recorded.insert(recorded.end(), file.packets.begin(), file.packets.end());
  }
  std::ranges::sort(recorded);
  judgment.report.media.recorded_packets = recorded.size();
  for (const CallEvidence& call : judgment.evidence.calls) {
    for (const LegEvidence& leg : call.legs) {
      // Without a record of each gap, it is not known which packets arrived.
      if (call.profile.is_recorded && leg.last_reception.has_arrived() && !leg.has_unrecorded_loss)
        judge_leg(judgment, call, leg, recorded);
    }
  }
}

}  // namespace pomona::lab
