// One worker's legs, by slot.
#pragma once

#include "continuity/rtcp_translator.hpp"
#include "dataplane/neighbor_table.hpp"
#include "dataplane/reception_statistics.hpp"

namespace pomona::dataplane {

// All that an RTP packet from the SBC touches.
struct InboundFlow {
  PinToken pin_token = PinToken::none;
  Ipv4Address remote_address{};
  std::uint32_t clock_rate = 0;
  std::uint16_t remote_port = 0;
  EngineIndex engine{};
  std::uint16_t engine_port = 0;
  std::uint8_t leg_index = 0;
  std::uint8_t dtmf_payload_type = 0;
  // The latest epoch in which a packet came straight from the SBC, not through the previous active.
  Epoch confirmed_epoch{};
  // Set by each packet and cleared by each sweep.
  bool has_received = false;
  ReceptionStatistics statistics;
};

// With the first Stream::kHotSize bytes of Leg::stream, all that an RTP packet from the engine touches.
struct OutboundFlow {
  PinToken pin_token = PinToken::none;
  Ipv4Address remote_address{};
  Ssrc ssrc{};
  // 0 while the SBC receives no RTP.
  std::uint16_t remote_port = 0;
  NeighborIndex next_hop = NeighborIndex::none;
  EngineIndex engine{};
  // Since the last sweep.
  std::uint16_t sent_packet_count = 0;
};

struct alignas(kCacheLineSize) Leg {
  InboundFlow inbound;
  OutboundFlow outbound;
  continuity::Stream stream;

  // Empty while this entry is free.
  std::optional<LegSlot> slot;
  // Where RTCP goes; unspecified while the leg is detached.
  Endpoint remote_rtcp;
  NeighborIndex rtcp_next_hop = NeighborIndex::none;
  bool rtcp_mux = false;
  // The slot is in the queue of proposals to send.
  bool is_proposal_queued = false;
  continuity::RtcpTranslator rtcp_translator;
  // Engine frames that wait for a mapping to commit.
  FrameList held_frames;
  std::uint32_t idle_timeout_s = 0;
  std::uint32_t swept_sent_packet_count = 0;
  TimePoint activity_time;
};

// An odd number of lines spreads the hot ones over all cache sets.
static_assert(sizeof(Leg) == 7 * kCacheLineSize);
static_assert(sizeof(InboundFlow) == kCacheLineSize);
static_assert(sizeof(OutboundFlow) + continuity::Stream::kHotSize == kCacheLineSize);

// Slots are allocated first-in first-out, so in time all are used. Legs are therefore stored densely, behind an index
// of 4 bytes per slot, and memory follows the peak number of legs.
class FlowTable {
 public:
  explicit FlowTable(std::uint32_t slot_count)
      : slot_count_(slot_count),
        entry_numbers_(slot_count * sizeof(std::uint32_t)),
        entries_(slot_count * sizeof(Leg)) {
    entry_numbers_.prefault_range(0, entry_numbers_.get_size());
    free_entry_numbers_.reserve(slot_count);
  }

  bool contains(LegSlot slot) const { return to_underlying(slot) < slot_count_; }

  // The rest require contains(slot).
  void prefetch_index(LegSlot slot) const { __builtin_prefetch(&get_entry_number(slot)); }

  Leg* find_leg(LegSlot slot) const {
    const std::uint32_t entry_number = get_entry_number(slot);
    return entry_number != 0 ? entries_.get_pointer<Leg>() + (entry_number - 1) : nullptr;
  }

  Leg& find_or_add_leg(LegSlot slot);
  void remove_leg(Leg& leg);

  // Includes free entries.
  std::span<Leg> get_entries() const { return {entries_.get_pointer<Leg>(), entry_count_}; }

 private:
  // One more than the entry's index, or 0.
  std::uint32_t& get_entry_number(LegSlot slot) const {
    return entry_numbers_.get_pointer<std::uint32_t>()[to_underlying(slot)];
  }

  std::uint32_t slot_count_;
  std::uint32_t entry_count_ = 0;
  MemoryRegion entry_numbers_;
  MemoryRegion entries_;
  std::vector<std::uint32_t> free_entry_numbers_;
};

}  // namespace pomona::dataplane
