// A worker's per-leg work outside the packet path: commands, proposals and the periodic sweep.
#pragma once

#include <deque>
#include <queue>

#include "dataplane/packet_blocker.hpp"
#include "dataplane/sbc_monitor.hpp"
#include "dataplane/source_monitor.hpp"

namespace pomona::dataplane {

class LegManager {
 public:
  // Frames that a leg no longer holds go to the front of `backlog`.
  LegManager(WorkerContext& context, FlowTable& table, NeighborTable& neighbors, SbcMonitor& sbcs, FramePool& pool,
             FrameList& backlog)
      : context_(context), table_(table), neighbors_(neighbors), sbcs_(sbcs), pool_(pool), backlog_(backlog) {
    proposal_slots_.reserve(context.config.endpoint_space.get_slot_count());
  }

  void set_leg(const SetLeg& command);
  // Ignores the legs of other workers.
  void set_pins(const SetPins& command);
  void set_mapping(const SetMapping& command);
  void report_final_statistics(LegSlot slot);
  void clear_leg(LegSlot slot);
  void clear_legs();
  void check_holder(const CheckHolder& command);
  SourceMonitor& get_source_monitor() { return sources_; }
  PacketBlocker& get_blocker() { return blocker_; }
  void report_orphan_packet(LegSlot slot, Ipv4Address source);
  LegStatistics get_statistics(LegSlot slot) const;

  // Returns the number under which the peer of a direct leg receives `payload_type`.
  std::uint8_t map_payload_type(const Leg& leg, std::uint8_t payload_type) const {
    return leg.inbound.maps_payload_types ? payload_type_maps_.at(*leg.slot).map_payload_type(payload_type)
                                          : payload_type;
  }

  // Returns the record of the leg's virtual IP at its next hop.
  Neighbor::AddressUse& get_address_use(const Leg& leg);

  // Makes release_due_frames() release the leg's held frames no later than `time`.
  void schedule_release(Leg& leg, continuity::StreamTime time);
  // Call these two only while forwarding.
  void release_due_frames();
  Duration get_release_delay() const;
  void release_all_held_frames();

  void queue_proposal(Leg& leg);
  // Until `end_time`, an anchor that no packet waits for is not proposed: it would delay the pins of a re-pin.
  void defer_local_anchors(TimePoint end_time) { deferral_end_time_ = end_time; }
  // Emits the queued proposals for which the event queue has space, but local anchors only at a limited rate.
  void send_proposals();
  bool has_queued_proposals() const { return !proposal_slots_.empty(); }

  // Visits the legs that are due, to check their windows and report the idle ones. Call it only while forwarding.
  void sweep_legs();
  // Stops the inherited windows of the legs whose engines have reported an outage since the previous call, and of
  // those whose mappings have arrived after such a report.
  void apply_media_outages();

 private:
  static constexpr Duration kSweepPeriod = kIdleReportInterval / 2;

  Leg* find_leg(LegSlot slot) const { return table_.contains(slot) ? table_.find_leg(slot) : nullptr; }
  Epoch get_active_epoch() const { return context_.role.is_active ? context_.role.epoch : Epoch{}; }
  bool is_behind_gateway(const Leg& leg) const;
  // Adds `change` to the count of WorkerChannel that includes `leg`.
  void update_leg_counts(const Leg& leg, int change);
  void release_next_hops(const Leg& leg);
  void release_held_frames(Leg& leg);
  void send_proposal(Leg& leg);
  void sweep_leg(Leg& leg);
  void report_idle_leg(const Leg& leg);
  // Returns the start of the outage that the engine of `leg` has reported in this epoch, if any.
  std::optional<TimePoint> find_media_end_time(const Leg& leg) const;
  void apply_media_outage(Leg& leg);

  WorkerContext& context_;
  FlowTable& table_;
  NeighborTable& neighbors_;
  SbcMonitor& sbcs_;
  FramePool& pool_;
  FrameList& backlog_;
  PacketBlocker blocker_;
  SourceMonitor sources_{context_};
  // Few legs have an entry.
  absl::flat_hash_map<LegSlot, PayloadTypeMap> payload_type_maps_;
  // Never exceeds its initial capacity. A circular buffer would in time make all of that resident.
  std::vector<LegSlot> proposal_slots_;
  // Those of them whose local anchors no packet waits for. The next ones are proposed at deferral_end_time_.
  std::deque<LegSlot> deferred_slots_;
  TimePoint deferral_end_time_ = TimePoint::min();
  // An entry is obsolete unless its time is the leg's release_time.
  using Release = std::pair<continuity::StreamTime, LegSlot>;
  std::priority_queue<Release, std::vector<Release>, std::greater<>> releases_;
  LegSweep sweep_{kSweepPeriod, context_.now};
  // One byte per slot, which identifies the second of its latest OrphanPacket.
  MemoryRegion orphan_report_seconds_{context_.config.endpoint_space.get_slot_count()};
  std::uint32_t media_outage_count_ = 0;
  // The legs whose mappings have arrived after their engine's outage report, until the next apply_media_outages().
  std::vector<LegSlot> late_mapping_slots_;
  TimePoint sweep_time_ = context_.now;
  // Idle time counts only from here: before it, this worker may have missed packets.
  TimePoint reception_start_time_ = context_.now;
  // The same for the legs behind the gateway: when it was last down.
  TimePoint gateway_outage_time_ = TimePoint::min();
};

}  // namespace pomona::dataplane
