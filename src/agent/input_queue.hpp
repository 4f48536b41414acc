#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agent/digit_filter.hpp"
#include "common/time.hpp"
#include "packet/tunnel.hpp"

namespace pomona::agent {

// A session's newest packets from the relay that wait for its call to be ready, for an earlier packet, or for their
// turn in a burst.
class InputQueue {
 public:
  static constexpr Duration kMaxReorderingDelay = 30ms;
  // rtpengine's threads can swap packets that arrive together. Its transcoder then skips audio, or doubles a digit.
  static constexpr Duration kMinTranscoderInterval = 1500us;

  void add_packet(const packet::TunnelPacket& tunnel, TimePoint now);
  // Leaves at most `max_count` packets.
  void drop_oldest_packets(std::size_t max_count);
  // Translates the packets that need not wait any longer, and passes them to `send_packet` in sequence. `filters` is
  // empty, or has one for each party.
  void release_packets(Route& route, TimePoint now,
                       const std::function<void(std::size_t party_index, Bytes)>& send_packet,
                       std::span<DigitFilter> filters = {});
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    packet::TunnelHeader header;
    std::vector<std::uint8_t> payload;
    TimePoint arrival_time;
    std::uint32_t timestamp = 0;
    std::uint32_t ssrc = 0;
    std::uint16_t sequence_number = 0;
    // The highest sequence number of its source when the packet was first found to be behind it.
    std::optional<std::uint16_t> overtaking_number;

    bool has_same_source(const Entry& other) const {
      return header.leg_index == other.header.leg_index && ssrc == other.ssrc;
    }
  };

  // Returns what the engine gets of `entry`, which may be nothing, or std::nullopt if the entry must wait.
  static std::optional<Bytes> translate_entry(Entry& entry, PartyRoute& party, DigitFilter* filter, TimePoint now);
  // Decides about an entry that is out of sequence. For kInputForward, it moves `position` to the entry that is now the
  // next.
  InputAction resolve_wait(std::vector<Entry>::iterator& position, PartyRoute& party, TimePoint now);
  bool starts_sequence(const Entry& entry) const;

  std::vector<Entry> entries_;
};

}  // namespace pomona::agent
