// One worker's ARP cache. Requests name this relay's media address, so standbys keep it resolved too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "dataplane/transmitter.hpp"

namespace pomona::dataplane {

// `none` is a valid index, of an entry that never resolves.
enum class NeighborIndex : std::uint16_t { none = 0 };

struct Neighbor {
  // A neighbor's use of one virtual IP.
  struct AddressUse {
    std::uint32_t leg_count = 0;
    // The latest epoch in which it sent media for that IP to this relay's MAC.
    Epoch confirmed_epoch{};
  };

  MacAddress mac{};
  bool is_resolved = false;
  Ipv4Address address{};
  std::uint32_t reference_count = 0;
  // Received frames that wait for `mac`.
  FrameList held_frames;
  TimePoint next_request_time = TimePoint::min();
  Duration request_interval{};
  // Until then, an engine's probe reply shows that `mac` is right. Worker 0 only.
  TimePoint verification_deadline = TimePoint::min();
  // It is an engine that has answered a probe, so ARP only proposes `candidate_mac`. Worker 0 only.
  bool is_engine = false;
  std::optional<MacAddress> candidate_mac;
  TimePoint last_announcement_time = TimePoint::min();
  // Indexed by virtual IP; empty until the first leg.
  std::vector<AddressUse> address_uses;
};

class NeighborTable {
 public:
  NeighborTable(WorkerContext& context, FramePool& pool, Transmitter& transmitter)
      : context_(context), pool_(pool), transmitter_(transmitter) {}

  // Returns the next hop toward `destination`, and keeps it resolved until release_neighbor(). Returns
  // NeighborIndex::none for address 0, and if all 65,535 entries are in use.
  NeighborIndex acquire_next_hop(Ipv4Address destination);
  void release_neighbor(NeighborIndex index);

  Neighbor& get_neighbor(NeighborIndex index) { return neighbors_[to_underlying(index)]; }

  // Returns the entry that acquire_next_hop has made for `destination`, or that of NeighborIndex::none.
  const Neighbor& find_next_hop(Ipv4Address destination) const;

  // Returns the neighbor's MAC. If that is not yet known, holds `received_frame` and returns nullptr.
  const MacAddress* resolve_or_hold(NeighborIndex index, Bytes received_frame) {
    Neighbor& neighbor = get_neighbor(index);
    if (neighbor.is_resolved) [[likely]] {
      return &neighbor.mac;
    }
    hold_frame(neighbor, received_frame);
    return nullptr;
  }

  // The engine at `engine_address`, which has this next hop, has answered a probe.
  void mark_verified(NeighborIndex index, Ipv4Address engine_address);
  // The engine has answered a probe that was sent to its candidate_mac.
  void adopt_candidate(NeighborIndex index);
  // Returns false if `binding` contradicts a verified MAC. ARP is not authenticated, so any host could otherwise divert
  // an engine's media. The neighbor is then asked again, in case it has really moved, or the MAC becomes its candidate.
  bool admit_binding(const NeighborBinding& binding);
  // Updates an existing entry, and moves the frames that waited for it to the front of `backlog`.
  // Returns its index, or NeighborIndex::none.
  NeighborIndex learn_binding(const NeighborBinding& binding, FrameList& backlog);
  // Called for each ARP reply to this relay. `min_arrival_time` keeps a stall of this worker out of the delay.
  void report_reply_delay(Ipv4Address sender, TimePoint min_arrival_time);
  // Tells the control thread of a round trip to `address` that is slow enough to matter.
  void report_delay(Ipv4Address address, Duration delay);
  // Sends the requests that are due, for a bounded number of entries.
  void refresh_neighbors();
  // Makes the request to the on-link `address` due now, unless an earlier one is still unanswered.
  void advance_refresh(Ipv4Address address);
  void send_request(const Neighbor& neighbor, const MacAddress& destination);

  // Visits up to `max_count` entries in rotation, starting after `cursor`.
  template <typename Visitor>
  void visit_neighbors(std::size_t& cursor, std::size_t max_count, Visitor visit_neighbor) {
    for (std::size_t count = std::min(max_count, neighbors_.size() - 1); count > 0; --count) {
      cursor = cursor % (neighbors_.size() - 1) + 1;
      visit_neighbor(neighbors_[cursor]);
    }
  }

 private:
  NeighborIndex add_neighbor(Ipv4Address address);
  void hold_frame(Neighbor& neighbor, Bytes frame);
  void send_due_request(Neighbor& neighbor);
  std::optional<Duration> find_recent_request_age(const Neighbor& neighbor) const;

  WorkerContext& context_;
  FramePool& pool_;
  Transmitter& transmitter_;
  // An entry without references stays until its index is needed, so that the next call finds it resolved.
  std::vector<Neighbor> neighbors_ = std::vector<Neighbor>(1);
  absl::flat_hash_map<Ipv4Address, NeighborIndex> indexes_;
  std::size_t refresh_cursor_ = 0;
};

}  // namespace pomona::dataplane
