#include "engine/hold_buffer.hpp"

namespace pomona::engine {

bool HoldBuffer::hold_packet(const packet::TunnelPacket& packet, TimePoint now) {
  if (packet_count_ >= kMaxPacketCount) return false;
  Entry& entry = get_entry(packet.header.pin_token, now);
  if (entry.is_deleted || entry.packets.size() >= kMaxPacketCountPerToken) return false;
  entry.packets.push_back({packet.header, {packet.payload.begin(), packet.payload.end()}});
  ++packet_count_;
  return true;
}

std::vector<HoldBuffer::Packet> HoldBuffer::take_packets(PinToken pin_token) {
  auto node = entries_.extract(pin_token);
  if (node.empty()) return {};
  packet_count_ -= node.mapped().packets.size();
  return std::move(node.mapped().packets);
}

void HoldBuffer::mark_deleted(PinToken pin_token, TimePoint now) { get_entry(pin_token, now).is_deleted = true; }

std::size_t HoldBuffer::expire_packets(TimePoint now) {
  std::size_t dropped_count = 0;
  for (; !expiry_queue_.empty() && expiry_queue_.front().first <= now; expiry_queue_.pop_front()) {
    const PinToken pin_token = expiry_queue_.front().second;
    const auto entry = entries_.find(pin_token);
    if (entry != entries_.end() && entry->second.expiry_time <= now) dropped_count += take_packets(pin_token).size();
  }
  return dropped_count;
}

HoldBuffer::Entry& HoldBuffer::get_entry(PinToken pin_token, TimePoint now) {
  const auto [entry, is_new] = entries_.try_emplace(pin_token, Entry{.expiry_time = now + kHoldTime});
  if (is_new) expiry_queue_.emplace_back(entry->second.expiry_time, pin_token);
  return entry->second;
}

}  // namespace pomona::engine
