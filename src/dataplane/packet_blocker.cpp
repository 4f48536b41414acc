#include "dataplane/packet_blocker.hpp"

#include "packet/redundancy.hpp"

namespace pomona::dataplane {
namespace {

// A sender that replays a recording repeats a digit's key after a longer pause, and with a marker.
constexpr Duration kMinReplayPause = 200ms;
// The first packet of a digit states a duration of up to one ptime.
constexpr Duration kMaxFirstDuration = 60ms;

bool matches_filter(const PacketFilter* filter, const packet::RtpPacket& rtp) {
  if (filter == nullptr) return false;
  if (!filter->redundancy_types[rtp.header.payload_type]) return filter->blocked_types[rtp.header.payload_type];
  return packet::has_block(rtp.payload, [filter](std::uint8_t payload_type) {
    return filter->blocked_types[payload_type] || filter->redundancy_types[payload_type];
  });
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
  const PacketFilter* const filter = legs_.at(slot).filter.get();
  return filter != nullptr && audio_type < filter->blocked_types.size() &&
         (filter->blocked_types[audio_type] || filter->redundancy_types[audio_type]);
}

bool PacketBlocker::is_blocked(LegSlot slot, const packet::RtpPacket& rtp, PayloadClass payload_class, TimePoint now) {
  Entry& entry = legs_.at(slot);
  const bool is_filtered = matches_filter(entry.filter.get(), rtp);
  const auto event = packet::parse_telephone_event(rtp.payload);
  if (!payload_class.is_event || !event) return is_filtered;

  const packet::RtpHeader& header = rtp.header;
  const std::optional<BlockedDigit>& digit = entry.digit;
  const bool continues_digit = digit && digit->ssrc == header.ssrc && digit->timestamp == header.timestamp &&
                               digit->code == event->code && now < digit->time + kMinReplayPause;
  // After a takeover, or after loss, this worker has not seen the digit's start.
  const TimePoint start_time = now - Duration(1s) * event->duration / payload_class.clock_rate;
  const bool began_blocked = !header.marker && start_time + kMaxFirstDuration < entry.change_time &&
                             matches_filter(entry.previous_filter.get(), rtp);
  if (!is_filtered && !continues_digit && !began_blocked) return false;
  entry.digit = {header.ssrc, header.timestamp, event->code, now};
  return true;
}

}  // namespace pomona::dataplane
