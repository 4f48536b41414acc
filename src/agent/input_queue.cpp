#include "agent/input_queue.hpp"

#include <algorithm>
#include <cstring>

#include "packet/rtp.hpp"

namespace pomona::agent {
namespace {

constexpr std::size_t kMaxPacketCount = 20;
// A step back is a restart if the old numbering stops for kRestartDelay, and kMinRestartCount packets with consecutive
// numbers arrive within kRestartTimeout. Late packets can have consecutive numbers too, but their stream continues.
constexpr Duration kRestartDelay = 100ms;
constexpr Duration kRestartTimeout = 250ms;
constexpr int kMinRestartCount = 3;

}  // namespace

void InputQueue::add_packet(const packet::TunnelPacket& tunnel, TimePoint now) {
  if (tunnel.payload.size() < kMinRoutedPacketSize) return;
  if (entries_.size() == kMaxPacketCount) entries_.erase(entries_.begin());
  Entry& entry = entries_.emplace_back(Entry{tunnel.header, {tunnel.payload.begin(), tunnel.payload.end()}, now});
  entry.sequence_number = packet::load_big_endian<std::uint16_t>(&entry.payload[2]);
  if (entry.payload.size() >= packet::kRtpHeaderSize)
    std::memcpy(&entry.ssrc, &entry.payload[kSsrcOffset], sizeof(entry.ssrc));
}

void InputQueue::release_packets(Route& route, TimePoint now,
                                 const std::function<void(std::size_t, Bytes)>& send_packet) {
  const auto update_party = [&](std::size_t index, auto end) {
    route.parties[index].has_waiting_packets = static_cast<std::uint32_t>(
        std::any_of(entries_.begin(), end, [&](const Entry& entry) { return entry.header.leg_index == index; }));
  };
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    update_party(entry->header.leg_index, entry);
    route.has_input = 1;
    PartyRoute& party = route.parties[entry->header.leg_index];
    InputAction action = translate_input(&party, entry->payload.data(), entry->payload.size(), entry->ssrc,
                                         to_underlying(entry->header.epoch), now.time_since_epoch() / 1ns);
    if (action == kInputForward) send_packet(entry->header.leg_index, entry->payload);
    action = action == kInputWait ? resolve_wait(*entry, party, now) : kInputDrop;
    if (action == kInputDrop) entries_.erase(entry);
    entry = action == kInputWait ? std::next(entry) : entries_.begin();
  }
  for (std::size_t index = 0; index < kRoutePartyCount; ++index) update_party(index, entries_.end());
}

InputAction InputQueue::resolve_wait(Entry& entry, PartyRoute& party, TimePoint now) const {
  Numbering& numbering = *select_numbering(&party, entry.ssrc);
  const auto starts_stream = [&](const Entry& other) {
    return other.header.leg_index == entry.header.leg_index &&
           classify_input(&party, other.ssrc, other.sequence_number) == kOrderNewStream;
  };
  // A new stream ends every wait of the old one.
  const Duration delay = std::ranges::any_of(entries_, starts_stream) ? kRestartTimeout : now - entry.arrival_time;
  std::uint16_t next_number = entry.sequence_number;
  if (classify_input(&party, entry.ssrc, entry.sequence_number) == kOrderBehind) {
    if (!entry.overtaking_number) entry.overtaking_number = numbering.highest_number;
    // A restart may have overtaken the last packet before it.
    const bool has_continued = static_cast<std::uint16_t>(numbering.highest_number - *entry.overtaking_number) > 1;
    if (has_continued) return kInputDrop;
    if (delay < kRestartDelay || !starts_sequence(entry)) return delay < kRestartTimeout ? kInputWait : kInputDrop;
    party.previous_numbering = numbering;
  } else {
    if (delay < kMaxReorderingDelay) return kInputWait;
    const auto get_gap = [&](std::uint16_t number) -> std::uint16_t { return number - numbering.highest_number - 1; };
    for (const Entry& other : entries_) {
      if (other.has_same_source(entry)) next_number = std::ranges::min(next_number, other.sequence_number, {}, get_gap);
    }
    // The next packet is already in a later entry.
    if (get_gap(next_number) == 0) return kInputWait;
  }
  skip_to_number(&numbering, next_number);
  return kInputForward;
}

bool InputQueue::starts_sequence(const Entry& entry) const {
  for (int step = 1; step < kMinRestartCount; ++step) {
    const auto is_successor = [&](const Entry& other) {
      return other.has_same_source(entry) &&
             other.sequence_number == static_cast<std::uint16_t>(entry.sequence_number + step);
    };
    // The last one must arrive after `entry`, which excludes late packets in reverse order.
    const Entry* const first = step + 1 == kMinRestartCount ? &entry : entries_.data();
    if (std::none_of(first, entries_.data() + entries_.size(), is_successor)) return false;
  }
  return true;
}

}  // namespace pomona::agent
