#include "dataplane/packet_blocker.hpp"

#include "packet/redundancy.hpp"

namespace pomona::dataplane {
namespace {

// A sender that replays a recording repeats a digit's key after a longer pause, and with a marker.
constexpr Duration kMinReplayPause = 200ms;
// The first packet of a digit states a duration of up to one ptime.
constexpr Duration kMaxFirstDuration = 60ms;

bool has_redundancy(const std::shared_ptr<const PacketFilter>& filter, std::uint8_t payload_type) {
  return filter != nullptr && filter->redundancy_types[payload_type];
}

// Redundancy within redundancy is not examined, so it matches.
bool matches_filter(const std::shared_ptr<const PacketFilter>& filter, std::uint8_t payload_type) {
  return has_redundancy(filter, payload_type) || (filter != nullptr && filter->blocked_types[payload_type]);
}

}  // namespace

bool PacketBlocker::set_filter(const SetLeg& command, TimePoint now) {
  if (command.filter == nullptr && !legs_.contains(command.slot)) return false;
  Entry& entry = legs_[command.slot];
  if (entry.filter != nullptr) {
    entry.previous_filter = entry.filter;
    entry.change_time = now;
  }
  entry.filter = command.filter;
  return true;
}

bool PacketBlocker::may_block(LegSlot slot, std::uint8_t audio_type) const {
  const Entry& entry = legs_.at(slot);
  return audio_type < PacketFilter().blocked_types.size() &&
         (matches_filter(entry.filter, audio_type) || has_redundancy(entry.previous_filter, audio_type));
}

bool PacketBlocker::BlockedDigit::is_continued_by(const packet::RtpHeader& header, const packet::TelephoneEvent& next,
                                                  std::uint32_t clock_rate) const {
  if (header.ssrc != ssrc || next.code != event.code) return false;
  const std::uint32_t missing_duration = header.timestamp - timestamp - event.duration;
  return header.timestamp == timestamp ||
         (!event.is_end && !header.marker && Duration(1s) * missing_duration / clock_rate < kMinReplayPause);
}

bool PacketBlocker::is_blocked(LegSlot slot, const packet::RtpPacket& rtp, const PayloadTypeTable& payload_types,
                               TimePoint now) {
  Entry& entry = legs_.at(slot);
  const auto find_event = [&](const packet::RtpPacket& block) {
    const auto event = packet::parse_telephone_event(block.payload);
    return event && payload_types.get_class(block.header.payload_type).is_event ? std::optional(*event) : std::nullopt;
  };
  const bool is_redundant =
      has_redundancy(entry.filter ? entry.filter : entry.previous_filter, rtp.header.payload_type);
  const std::optional<packet::RtpPacket> primary = is_redundant ? packet::find_primary_block(rtp) : rtp;
  if (!primary) return entry.filter != nullptr;
  // The sender's timestamp for the present.
  const std::uint32_t end_timestamp =
      rtp.header.timestamp + find_event(*primary).value_or(packet::TelephoneEvent{}).duration;

  const std::optional<BlockedDigit> digit = entry.digit;
  bool has_blocked_block = false;
  const auto check_block = [&](const packet::RtpPacket& block) {
    const packet::RtpHeader& header = block.header;
    const std::uint32_t clock_rate = payload_types.get_class(header.payload_type).clock_rate;
    const std::optional<packet::TelephoneEvent> event = find_event(block);
    const bool is_repetition = header.timestamp != rtp.header.timestamp;
    const bool continues_digit = event && digit && (is_repetition || now < digit->time + kMinReplayPause) &&
                                 digit->is_continued_by(header, *event, clock_rate);
    // After a takeover, or after loss, this worker has not seen the start.
    const TimePoint start_time = now - Duration(1s) * (end_timestamp - header.timestamp) / clock_rate;
    const bool began_blocked = (event || is_repetition) && !header.marker &&
                               start_time + (is_repetition ? 0ms : kMaxFirstDuration) < entry.change_time &&
                               matches_filter(entry.previous_filter, header.payload_type);
    if (!matches_filter(entry.filter, header.payload_type) && !continues_digit && !began_blocked) return;
    has_blocked_block = true;
    if (event) entry.digit = {header.ssrc, header.timestamp, *event, now};
  };
  if (is_redundant) {
    packet::visit_blocks(rtp, check_block);
  } else {
    check_block(rtp);
  }
  return has_blocked_block;
}

}  // namespace pomona::dataplane
