// Judges whether a leg still has its endpoint, and the packets that reach it from other sources. It only reports and
// mutes: a leg's endpoint changes through SetLeg alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "dataplane/flow_table.hpp"

namespace pomona::dataplane {

class SourceMonitor {
 public:
  explicit SourceMonitor(WorkerContext& context) : context_(context) {}

  void set_candidates(const SetLeg& command);
  // Returns whether `leg` has to wait for a packet once it has `command`. Call it before the leg changes.
  bool update_confirmation(const Leg& leg, const SetLeg& command, bool has_same_remote);
  // For a packet from the endpoint of a leg that awaits one.
  void confirm_source(Leg& leg);
  // Ends the muting by check_holder, if that is due.
  void expire_muting(Leg& leg);
  void remove_leg(LegSlot slot);

  // Returns whether `media`, which `source` has sent to the RTP port of `leg`, is to be forwarded.
  bool handle_packet(Leg& leg, Endpoint source, Bytes media);
  // `holder` is the leg of `command`.
  void check_holder(Leg& holder, const CheckHolder& command);
  // Returns the source of the leg's last WrongSource, unless the leg's own endpoint has sent since.
  std::optional<Endpoint> find_wrong_source(const Leg& leg) const;

 private:
  // The RTP that `source` has sent since the leg's own endpoint last sent anything.
  struct Burst {
    Endpoint source;
    TimePoint last_packet_time = TimePoint::min();
    Duration duration{};
  };

  struct Sources {
    std::array<Burst, SetLeg::kCandidateCount> candidates;
    Endpoint offered_remote;
    // The most recent source that no SDP has named.
    Burst unsignaled;
    Endpoint reported_source;
    // An earlier packet does not confirm the leg.
    TimePoint challenge_end_time = TimePoint::min();
    // Set while only check_holder makes the leg await a packet.
    std::optional<TimePoint> muting_end_time;
  };

  void extend_burst(Burst& burst, Leg& leg) const;

  WorkerContext& context_;
  // Few legs have an entry.
  absl::flat_hash_map<LegSlot, Sources> sources_;
};

}  // namespace pomona::dataplane
