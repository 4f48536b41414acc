#include "agent/input_queue.hpp"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "packet/rtp.hpp"

namespace pomona::agent {
namespace {

// The longest burst of both parties.
constexpr std::size_t kMaxPacketCount = kRoutePartyCount * kMaxBurstDurationMs / kMinPacketDurationMs;
// The most calls of resolve_wait per scan, since each reads all entries.
constexpr int kMaxResolveCount = 20;
// A step back is a restart if the old numbering stops for kRestartDelay, and kMinRestartCount packets with consecutive
// numbers arrive within kRestartTimeout. Late packets can have consecutive numbers too, but their stream continues.
constexpr Duration kRestartDelay = 100ms;
constexpr Duration kRestartTimeout = 250ms;
constexpr int kMinRestartCount = 3;

}  // namespace

void InputQueue::add_packet(const packet::TunnelPacket& tunnel, TimePoint now) {
  if (tunnel.payload.size() < kMinRoutedPacketSize) return;
  drop_oldest_packets(kMaxPacketCount - 1);
  Entry& entry = entries_.emplace_back(Entry{tunnel.header, {tunnel.payload.begin(), tunnel.payload.end()}, now});
  entry.sequence_number = packet::load_big_endian<std::uint16_t>(&entry.payload[2]);
  if (entry.payload.size() < packet::kRtpHeaderSize) return;
  entry.timestamp = packet::load_big_endian<std::uint32_t>(&entry.payload[kTimestampOffset]);
  std::memcpy(&entry.ssrc, &entry.payload[kSsrcOffset], sizeof(entry.ssrc));
}

void InputQueue::drop_oldest_packets(std::size_t max_count) {
  if (entries_.size() > max_count) entries_.erase(entries_.begin(), entries_.end() - static_cast<int>(max_count));
}

void InputQueue::release_packets(Route& route, TimePoint now,
                                 const std::function<void(std::size_t, Bytes)>& send_packet,
                                 std::span<DigitFilter> filters) {
  const auto update_party = [&](std::size_t index, auto end) {
    route.parties[index].has_waiting_packets = static_cast<std::uint32_t>(
        std::any_of(entries_.begin(), end, [&](const Entry& entry) { return entry.header.leg_index == index; }));
  };
  int resolve_count = 0;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const std::size_t index = entry->header.leg_index;
    update_party(index, entry);
    route.has_input = 1;
    PartyRoute& party = route.parties[index];
    DigitFilter* const filter = filters.empty() ? nullptr : &filters[index];
    const bool is_early = is_input_early(&party, now.time_since_epoch() / 1ns) != 0 ||
                          (filter != nullptr && filter->awaits_confirmation(now));
    if (is_early && entries_.size() < kMaxPacketCount) {
      ++entry;
      continue;
    }
    std::optional<Bytes> packet = translate_entry(*entry, party, filter, now);
    InputAction action = kInputDrop;
    if (!packet) action = ++resolve_count <= kMaxResolveCount ? resolve_wait(entry, party, now) : kInputWait;
    if (action == kInputWait) {
      ++entry;
      continue;
    }
    if (action == kInputForward) packet = translate_entry(*entry, party, filter, now);
    if (packet && !packet->empty()) send_packet(index, *packet);
    // The scan restarts only after a removal, so it terminates.
    entries_.erase(entry);
    entry = entries_.begin();
    resolve_count = 0;
  }
  for (std::size_t index = 0; index < kRoutePartyCount; ++index) update_party(index, entries_.end());
}

std::optional<Bytes> InputQueue::translate_entry(Entry& entry, PartyRoute& party, DigitFilter* filter, TimePoint now) {
  const std::uint8_t payload_type = entry.payload[1] % kPayloadTypeCount;
  // The kernel must not number a later packet before the filter has decided about this one.
  if (filter != nullptr) std::atomic_ref(party.filters_all_input) = 1;
  const InputAction action =
      translate_input(&party, entry.payload.data(), entry.payload.size(), entry.timestamp, entry.ssrc,
                      to_underlying(entry.header.epoch), now.time_since_epoch() / 1ns);
  Bytes packet = action == kInputForward ? entry.payload : Bytes{};
  if (filter != nullptr) {
    if (action == kInputForward) {
      const auto number = packet::load_big_endian<std::uint16_t>(&packet[2]);
      packet = filter->filter_input(entry.payload, payload_type, entry.arrival_time);
      if (packet.empty() || packet::load_big_endian<std::uint16_t>(&packet[2]) != number)
        --select_numbering(&party, entry.ssrc)->offset;
      if (!packet.empty()) filter->expect_event(packet, now);
    }
    std::atomic_ref(party.filters_all_input) = filter->has_open_digit() || filter->awaits_confirmation(now) ? 1 : 0;
  }
  return action == kInputWait ? std::nullopt : std::optional(packet);
}

InputAction InputQueue::resolve_wait(std::vector<Entry>::iterator& position, PartyRoute& party, TimePoint now) {
  Entry& entry = *position;
  const InputOrder order = classify_input(&party, entry.ssrc, entry.sequence_number);
  // It waits only for the entries before it.
  if (order == kOrderNewStream) return kInputWait;
  Numbering& numbering = *select_numbering(&party, entry.ssrc);
  const auto starts_stream = [&](const Entry& other) {
    return other.header.leg_index == entry.header.leg_index &&
           classify_input(&party, other.ssrc, other.sequence_number) == kOrderNewStream;
  };
  // A new stream ends every wait of the old one.
  const Duration delay = std::ranges::any_of(entries_, starts_stream) ? kRestartTimeout : now - entry.arrival_time;
  if (order == kOrderBehind) {
    if (!entry.overtaking_number) entry.overtaking_number = numbering.highest_number;
    // A restart may have overtaken the last packet before it.
    const bool has_continued = static_cast<std::uint16_t>(numbering.highest_number - *entry.overtaking_number) > 1;
    if (has_continued) return kInputDrop;
    if (delay < kRestartDelay || !starts_sequence(entry)) return delay < kRestartTimeout ? kInputWait : kInputDrop;
    party.previous_numbering = numbering;
  } else {
    if (delay < kMaxReorderingDelay) return kInputWait;
    const auto get_gap = [&](std::uint16_t number) -> std::uint16_t { return number - numbering.highest_number - 1; };
    const auto next = std::ranges::min_element(entries_, {}, [&](const Entry& other) {
      return std::pair(!other.has_same_source(entry), get_gap(other.sequence_number));
    });
    // The next packet is already in a later entry.
    if (get_gap(next->sequence_number) == 0) return kInputWait;
    position = next;
  }
  skip_to_number(&numbering, position->sequence_number);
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
