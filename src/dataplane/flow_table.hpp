// One worker's legs, by slot.
#pragma once

#include <utility>

#include "continuity/quality_meter.hpp"
#include "continuity/reception_statistics.hpp"
#include "continuity/rtcp_translator.hpp"
#include "dataplane/neighbor_table.hpp"
#include "port/xdp_layout.hpp"

namespace pomona::dataplane {

// The `engine` of the flows of a direct call. It is no index of any table.
inline constexpr EngineIndex kNoEngine{kMaxEngineCount};

// All that an RTP packet from the SBC touches.
struct InboundFlow {
  PinToken pin_token = PinToken::none;
  Ipv4Address remote_address{};
  // Of `payload_type`.
  std::uint32_t clock_rate = 0;
  std::uint16_t remote_port = 0;
  EngineIndex engine{};
  // Its tunnel port receives the packets: SetLeg::first_slot at the engine, or the peer leg.
  LegSlot target_slot{};
  // The latest epoch in which a packet came straight from the SBC, not through the previous active.
  Epoch confirmed_epoch{};
  // Of the latest audio packet; at first, a value that no packet has.
  std::uint8_t payload_type = UINT8_MAX;
  std::uint8_t leg_index : 1 = 0;
  // The peer leg has other numbers for some payload types; see LegManager::map_payload_type().
  bool maps_payload_types : 1 = false;
  // Set by each packet and cleared by Leg::record_activity().
  bool has_received = false;
  // See SetLeg::awaits_source. The next packet clears it.
  bool awaits_source : 1 = false;
  // The leg has an entry in the PacketBlocker.
  bool is_filtered : 1 = false;
  // See SetLeg::is_opaque. The leg's OutboundFlow and Stream then have no token, so they accept no RTP.
  bool is_opaque : 1 = false;
  continuity::ReceptionStatistics statistics{};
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
  // The kernel has no copy of this leg, and gets one when the worker has finished with it.
  bool is_reclaimed : 1 = false;
  bool rtcp_mux : 1 = false;
  bool sends_rtp_to_remote : 1 = false;
  // The latest SetLeg had awaits_source.
  bool needs_source_report : 1 = false;
  // The slot is in the queue of proposals to send.
  bool is_proposal_queued : 1 = false;
  // The standbys should get its QualityMeter's measurements with the next position.
  bool has_new_quality : 1 = false;
  // Of the latest SetLeg.
  std::uint8_t challenge_number = 0;
  std::uint32_t swept_sent_packet_count = 0;
  PayloadTypeTable remote_payload_types;
  continuity::RtcpTranslator rtcp_translator;
  // Engine frames that the stream holds, and SBC frames that wait for a re-pin.
  FrameList held_frames;
  std::optional<continuity::ShortTime> release_time;
  std::uint32_t idle_timeout_s = 0;
  TimePoint activity_time;

  // Returns false if `payload_type`, from the SBC, is that of an event.
  bool select_audio_type(std::uint8_t payload_type);
  bool is_direct() const { return inbound.engine == kNoEngine; }
  bool has_confirmed_source() const { return needs_source_report && !inbound.awaits_source; }
  void set_awaits_source(bool awaits_source) {
    inbound.awaits_source = awaits_source;
    outbound.remote_port = sends_rtp_to_remote && !awaits_source ? inbound.remote_port : 0;
  }
  void record_activity(TimePoint now) {
    if (std::exchange(inbound.has_received, false)) activity_time = now;
  }
};

// An odd number of lines spreads the hot ones over all cache sets.
static_assert(sizeof(Leg) == 13 * kCacheLineSize);
static_assert(sizeof(InboundFlow) == kCacheLineSize);
static_assert(sizeof(OutboundFlow) + continuity::Stream::kHotSize == kCacheLineSize);

// Gives the kernel copies of legs, which it then changes.
class LegLender {
 public:
  virtual ~LegLender() = default;

  // Brings `leg` up to date, and ends the kernel's use of it until lend_leg().
  virtual void reclaim_leg(Leg& leg) = 0;
  // The same, until the end of the current poll.
  virtual void reclaim_leg_for_poll(Leg& leg) = 0;
  virtual void lend_leg(Leg& leg) = 0;
  virtual void prefetch_leg(const Leg& leg) const = 0;
  // For a reclaimed leg. Returns whether the kernel has forwarded a later packet than one that the worker still has.
  virtual bool has_overtaken_frames(const Leg& leg, port::Direction direction) const = 0;
  // Keeps the kernel's packets to the leg in `slot`, of any worker, behind a frame of the DirectQueue. Returns false if
  // too many frames wait for that leg.
  virtual bool add_pending_frame(LegSlot slot) = 0;
};

// Slots are allocated first-in first-out, so in time all are used. Legs are therefore stored densely, behind an index
// of 4 bytes per slot, and memory follows the peak number of legs.
class FlowTable {
 public:
  explicit FlowTable(std::uint32_t slot_count)
      : slot_count_(slot_count),
        entry_numbers_(slots_per_bucket_ * kSteeringBucketCount * sizeof(std::uint32_t)),
        entries_(slot_count * sizeof(Leg)),
        meters_(slot_count * sizeof(continuity::QualityMeter)) {
    entry_numbers_.prefault_range(0, entry_numbers_.get_size());
    free_entry_numbers_.reserve(slot_count);
  }

  void set_lender(LegLender& lender) { lender_ = &lender; }

  bool contains(LegSlot slot) const { return to_underlying(slot) < slot_count_; }

  // The rest require contains(slot).
  void prefetch_index(LegSlot slot) const { __builtin_prefetch(&get_entry_number(slot)); }

  Leg* find_leg(LegSlot slot) const {
    Leg* const leg = peek_leg(slot);
    if (leg != nullptr) reclaim_leg(*leg);
    return leg;
  }

  // The steps of find_leg(), between which a loop calls prefetch_kernel_copy(). The first is like peek_leg().
  Leg* locate_leg(LegSlot slot) const {
    Leg* const leg = peek_leg(slot);
    if (lender_ != nullptr && leg != nullptr) prefetch_line(&leg->slot);
    return leg;
  }
  void reclaim_leg(Leg& leg) const {
    if (lender_ != nullptr && !leg.is_reclaimed) lender_->reclaim_leg_for_poll(leg);
  }

  // Does not reclaim the leg, so its stream position and statistics may be stale, and it must not be changed.
  Leg* peek_leg(LegSlot slot) const {
    const std::uint32_t entry_number = get_entry_number(slot);
    return entry_number != 0 ? entries_.get_pointer<Leg>() + (entry_number - 1) : nullptr;
  }

  Leg& find_or_add_leg(LegSlot slot);
  void remove_leg(Leg& leg);

  continuity::QualityMeter& get_meter(const Leg& leg) const {
    return meters_.get_pointer<continuity::QualityMeter>()[&leg - entries_.get_pointer<Leg>()];
  }

  // Reclaims `leg` only for the call of `visitor`, which must send none of its RTP.
  template <typename Visitor>
  void visit_leg(Leg& leg, Visitor& visitor) const {
    const bool is_lent = lender_ != nullptr && !leg.is_reclaimed;
    if (is_lent) lender_->reclaim_leg(leg);
    visitor(leg);
    if (is_lent) lender_->lend_leg(leg);
  }

  bool has_overtaken_frames(const Leg& leg, port::Direction direction) const {
    return lender_ != nullptr && lender_->has_overtaken_frames(leg, direction);
  }

  bool add_pending_frame(LegSlot slot) const { return lender_ == nullptr || lender_->add_pending_frame(slot); }

  void prefetch_kernel_copy(const Leg& leg) const {
    if (lender_ != nullptr && leg.slot) lender_->prefetch_leg(leg);
  }

  // Includes free entries. As with peek_leg(), none is reclaimed.
  std::span<Leg> get_entries() const { return {entries_.get_pointer<Leg>(), entry_count_}; }

 private:
  // One more than the entry's index, or 0. The order is by steering bucket, so that one worker's numbers are dense.
  std::uint32_t& get_entry_number(LegSlot slot) const {
    return entry_numbers_.get_pointer<std::uint32_t>()[get_steering_bucket(slot) * slots_per_bucket_ +
                                                       to_underlying(slot) / kSteeringBucketCount];
  }

  LegLender* lender_ = nullptr;
  std::uint32_t slot_count_;
  std::size_t slots_per_bucket_ = (slot_count_ + kSteeringBucketCount - 1) / kSteeringBucketCount;
  std::uint32_t entry_count_ = 0;
  MemoryRegion entry_numbers_;
  MemoryRegion entries_;
  // One per entry. No RTP packet touches them.
  MemoryRegion meters_;
  std::vector<std::uint32_t> free_entry_numbers_;
};

// Visits each leg of a table once per period, at an even pace.
class LegSweep {
 public:
  LegSweep(Duration period, TimePoint now) : period_(period), time_(now) {}

  void make_all_legs_due(const FlowTable& table) { due_count_ = table.get_entries().size(); }

  template <typename Visitor>
  void visit_due_legs(FlowTable& table, TimePoint now, Visitor visit_leg) {
    // The legs that fell due during a longer pause are not visited in one burst.
    constexpr Duration kMaxInterval = 20ms;
    constexpr std::size_t kLookAheadCount = 8;
    const std::span<Leg> entries = table.get_entries();
    due_count_ += entries.size() * (std::min(now - std::exchange(time_, now), kMaxInterval) / period_);
    for (; due_count_ >= 1; --due_count_) {
      if (++index_ >= entries.size()) index_ = 0;
      if (index_ + kLookAheadCount < entries.size()) {
        const Leg& next = entries[index_ + kLookAheadCount];
        prefetch_bytes(&next.stream, continuity::Stream::kReportSize);
        prefetch_line(&next.slot);
        prefetch_line(&next.inbound);
        table.prefetch_kernel_copy(entries[index_ + kLookAheadCount / 2]);
      }
      if (entries[index_].slot) table.visit_leg(entries[index_], visit_leg);
    }
  }

 private:
  std::chrono::duration<double> period_;
  TimePoint time_;
  std::size_t index_ = 0;
  // Includes a fraction.
  double due_count_ = 0;
};

}  // namespace pomona::dataplane
