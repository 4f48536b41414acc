// Messages between the control state machine and the data plane. Commands take effect in the order sent.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/address.hpp"
#include "common/delivery_score.hpp"
#include "common/encoded_mapping.hpp"
#include "common/leg_quality.hpp"
#include "common/payload_type_map.hpp"
#include "common/payload_type_table.hpp"
#include "common/time.hpp"

namespace pomona::dataplane {

struct PacketFilter;

// The other leg of a direct call, which takes the place of the engine.
struct PeerLeg {
  LegSlot slot{};
  // For the RTP that goes to it.
  PayloadTypeMap payload_types;
};

// Creates or changes a leg. A change keeps the leg's mapping and statistics.
struct SetLeg {
  LegSlot slot{};
  // Slot of the call's first leg. It selects the tunnel port at the engine, so that one queue gets all of a call.
  LegSlot first_slot{};
  // Within its pair.
  std::uint8_t leg_index = 0;
  // Unspecified while the leg is detached or not yet signaled: nothing is accepted from or sent to the SBC side.
  Endpoint remote;
  Endpoint remote_rtcp;
  bool rtcp_mux = false;
  // False while the SBC has asked not to receive RTP. RTCP still flows.
  bool sends_rtp_to_remote = true;
  Ssrc ssrc{};
  // Of the RTP toward the SBC, and of that from it.
  PayloadTypeTable payload_types;
  PayloadTypeTable remote_payload_types;
  std::uint16_t ptime_ms = 20;
  // PinToken::none while the call is unpinned.
  PinToken pin_token = PinToken::none;
  EngineIndex engine{};
  std::uint32_t idle_timeout_s = 60;
  // Nothing is sent to the SBC until a packet from `remote` or `remote_rtcp` has arrived, which SourceConfirmed
  // reports.
  bool awaits_source = false;
  // If it changes, awaits_source begins anew, and the packets of the next kCandidateDuration do not count.
  std::uint8_t challenge_number = 0;
  // Signaled endpoints that may replace `remote`, or unspecified ones. Their RTP is dropped; see CandidateHeard.
  static constexpr std::size_t kCandidateCount = 2;
  std::array<Endpoint, kCandidateCount> candidates{};
  // That of a pending re-offer. Its RTP is forwarded, but nothing is sent to it.
  Endpoint offered_remote;
  // Set in a direct call. `pin_token` is then the direct token of both legs, and `engine` is ignored.
  std::optional<PeerLeg> peer;
  // With `peer`: datagrams of any content go there unchanged.
  bool is_opaque = false;
  // Null unless some RTP from the SBC is blocked.
  std::shared_ptr<const PacketFilter> filter;
};

// Changes only the pins of legs, which costs a fraction of a SetLeg each. It ignores a leg that has a peer.
struct SetPins {
  struct Entry {
    LegSlot slot{};
    EngineIndex engine{};
    PinToken pin_token = PinToken::none;
  };
  std::vector<Entry> entries;
};

struct ClearLeg {
  LegSlot slot{};
};

// Installs a committed mapping, on standbys too. It follows the leg's SetLeg.
struct SetMapping {
  LegSlot slot{};
  EncodedMapping mapping;
};

// Removes every leg and engine, before a snapshot is installed.
struct ClearAll {};

// Sets an engine's tunnel address; address 0 removes the engine.
struct SetEngine {
  EngineIndex engine{};
  Ipv4Address address{};
};

// Replaces the list of engines that do not count as reachable: they neither have calls nor accept any, or they have no
// link to this relay.
struct SetDrainedEngines {
  // In ascending order.
  std::vector<EngineIndex> engines;
};

// The calls of a silent engine are about to be re-pinned. For a short time, their RTP waits for that.
struct ExpectRepin {
  EngineIndex engine{};
};

// A leg's first audio waits for the commit of its anchor, unless the control thread has made no progress for this long.
// It exceeds the duration of an ordinary takeover, after which the successor therefore knows that none has been sent.
inline constexpr std::chrono::milliseconds kControlStallTimeout = 30ms;

struct SetRole {
  // An active announces the virtual IPs and forwards. Other nodes stay silent on the virtual IPs.
  bool is_active = false;
  Epoch epoch{};
  // Set on the previous active, from the start of a switchover or after a takeover: the relay to pass received frames
  // to.
  std::optional<MacAddress> successor;
  // The previous active handed over, so the frames that it forwarded are current. Otherwise they date from a canceled
  // switchover.
  bool follows_switchover = false;
  // This relay became active without having followed the previous active as a listed standby.
  bool is_recovery = false;
  // Earlier actives sent nothing after this time, or after the submission of this command if that is earlier.
  TimePoint election_time = TimePoint::max();
  // By its own group clock, the previous active had no recent stall of kControlStallTimeout before this time.
  GroupTime earliest_stall_time = GroupTime::min();

  bool operator==(const SetRole&) const = default;
};

// Makes the memory resident that holds frames during a switchover. Later commands wait until that is done, or
// until a SetRole is submitted.
struct PrefaultFramePool {};

struct SetGroupClock {
  GroupClock clock;
};

// Answered by BarrierReached once no worker can transmit another packet under the state before this command.
struct Barrier {
  std::uint64_t sequence_number = 0;
  // The answer wakes the control thread, instead of waiting for its next poll.
  bool is_urgent = true;
};

// A path that holds packets for longer looks like one that has lost them. It is below the 2 s that a proxy waits.
inline constexpr Duration kPathCheckTimeout = 1500ms;

// Answered by PathChecked for each of `addresses`, once a probe that was sent after this command has been answered: by
// that SBC, or by its next hop if it answers none. The timeout is kPathCheckTimeout, or 1.5 round trips if that is
// longer, and counts from the first unanswered probe.
struct CheckPaths {
  // Increases with each command.
  std::uint64_t number = 0;
  std::vector<Ipv4Address> addresses;
};

// A worker has sent an echo request to an address behind the gateway that has not answered the previous one. Dataplane
// passes this event to the workers as a command, and not to the control thread.
struct SbcProbed {
  Ipv4Address address{};
  // When that worker last had any packet from there.
  TimePoint heard_time;
};

// Sends one health probe to every engine.
struct SendProbes {
  std::uint64_t sequence_number = 0;
};

// Sent in each probe round until the previous active is known to be fenced. FenceConfirmed may answer it.
struct CheckFence {};

// Always answered by LegStatisticsReply.
struct QueryLegStatistics {
  std::uint64_t query_id = 0;
  LegSlot slot{};
};

// Twice the drain interval, so that the last packets of an ended call do not count.
inline constexpr Duration kCandidateDuration = 200ms;

// An event: a candidate of the leg has sent RTP for another kCandidateDuration, and the leg's `remote` has sent
// nothing.
struct CandidateHeard {
  LegSlot slot{};
  Ssrc ssrc{};
  Endpoint source;
  // Set in the answer to CheckHolder.
  std::optional<LegSlot> silent_holder;
};

// Exceeds the pauses of a sender with silence suppression.
inline constexpr Duration kHolderTimeout = 2s;

// Answered by `report` if the leg in `slot`, which holds report.source, is silent: it has received nothing for
// kHolderTimeout, or has failed to confirm itself. A leg counts as heard when it got that endpoint, and at the
// activation. After a shorter silence, the leg sends nothing until its next packet, or until kHolderTimeout after the
// last check.
struct CheckHolder {
  LegSlot slot{};
  CandidateHeard report;
};

// The port of a relay's own media address that carries replication and engine control while TCP is stalled.
inline constexpr std::uint16_t kLinkPort = 7298;

// A UDP payload on kLinkPort, or on the ng port of a virtual IP. The latter is reassembled and fragmented.
struct ControlDatagram {
  Endpoint local;
  Endpoint remote;
  std::string payload;
  // In a reply, the request. It goes to the successor if this relay can no longer answer; `payload` may then be empty.
  std::string request;
  // A reply repeats that of its request, which is not forwarded any later.
  TimePoint request_deadline = TimePoint::max();
};

using Command = std::variant<SetLeg, SetPins, ClearLeg, SetMapping, ClearAll, SetEngine, ExpectRepin, SetRole,
                             PrefaultFramePool, SetGroupClock, Barrier, SendProbes, QueryLegStatistics, ControlDatagram,
                             SetDrainedEngines, CheckHolder, CheckFence, CheckPaths, SbcProbed>;

// Asks for a new anchor or checkpoint to be committed. SetMapping answers it, unless `epoch`, `ssrc` or `pin_token`
// is no longer current; then a SetRole, ClearLeg or SetLeg is on its way.
struct MappingProposal {
  Epoch epoch{};
  LegSlot slot{};
  Ssrc ssrc{};
  PinToken pin_token{};
  EncodedMapping mapping;
  // Audio in progress waits for it. Otherwise it waits for the next request or probe round, and wakes no thread.
  bool is_urgent = true;
};

struct BarrierReached {
  std::uint64_t sequence_number = 0;
};

// Ends all checks of `address` up to `number`. It does not wake the control thread.
struct PathChecked {
  Ipv4Address address{};
  std::uint64_t number = 0;
};

// An engine's authenticated answer to SendProbes. It does not wake the control thread.
struct ProbeReply {
  EngineIndex engine{};
  Incarnation incarnation{};
  std::uint64_t sequence_number = 0;
  // Highest epoch that the engine has seen for this group.
  Epoch epoch{};
  // Media packets of this group that the engine has processed. Only its changes have meaning.
  std::uint64_t consumed_packet_count = 0;
  // The probe came from a virtual IP, which a guard passes only under the epoch that it knows.
  bool has_crossed_guard = false;
  ProbeLoss loss;
  // The previous probe was sent, and has had no reply. Sequence numbers do not show that: a late worker skips some.
  bool follows_lost_probe = false;
};

// Reported by the active at least once per kIdleReportInterval for each leg whose SBC side has sent nothing for
// idle_timeout_s, while that SBC was reachable. Becoming active, and a SetLeg that changes `remote` or idle_timeout_s,
// restart the timer. So does a gap in the evidence that the SBC is reachable, up to the hold timeout.
struct LegIdle {
  LegSlot slot{};
  Ssrc ssrc{};
  // The timeout expired at expiry_time, and the leg was still silent at check_time.
  TimePoint expiry_time;
  TimePoint check_time;
  // Whether this relay has ever had RTP from the leg's SBC, or any relay from the engine for that leg.
  bool has_received = false;
  // An outage may be the cause of the silence. Such a report is made only until the leg has awaits_source.
  bool is_sbc_unreachable = false;
};
inline constexpr Duration kIdleReportInterval = 2s;

// Reported by the active about once per second, until a SetLeg clears awaits_source. It does not wake the control
// thread.
struct SourceConfirmed {
  LegSlot slot{};
  Ssrc ssrc{};
  std::uint8_t challenge_number = 0;
};

inline constexpr Duration kWrongSourceDuration = 2s;

// `source`, which no SDP has named, has sent RTP for kWrongSourceDuration, and the leg's `remote` has sent nothing.
// Reported once, until another source has been.
struct WrongSource {
  LegSlot slot{};
  Ssrc ssrc{};
  Endpoint source;
};

// A packet from `source` has reached a slot without a leg. The active reports it once per second and slot, and does not
// wake the control thread.
struct OrphanPacket {
  LegSlot slot{};
  Ipv4Address source{};
};

// A next hop or an SBC has answered a probe, which took at least `round_trip_time`. It does not wake the control
// thread.
struct NextHopDelay {
  Ipv4Address address{};
  bool is_gateway = false;
  Duration round_trip_time{};
};

struct LegStatistics {
  // RTP from the SBC. The counts include those that earlier actives have reported.
  std::uint64_t received_packet_count = 0;
  std::uint64_t received_byte_count = 0;
  std::uint64_t lost_packet_count = 0;
  double jitter_ms = 0;
  // What the SBC's latest RTCP report says of the RTP to it. The first is 0 if this relay has received none.
  std::uint32_t reported_expected_count = 0;
  std::uint32_t reported_lost_count = 0;
  double reported_jitter_ms = 0;
  // RTP to the SBC.
  std::uint64_t sent_packet_count = 0;
  // That of the last WrongSource, unless the leg's `remote` has sent since.
  std::optional<Endpoint> wrong_source;
  LegQuality quality;
};

// What each ClearLeg leaves for Dataplane::take_final_statistics, on standbys too.
struct FinalLegStatistics {
  LegSlot slot{};
  Ssrc ssrc{};
  LegStatistics statistics;
};

struct LegStatisticsReply {
  std::uint64_t query_id = 0;
  LegSlot slot{};
  LegStatistics statistics;
};

// An authenticated announcement named an epoch above that of the last SetRole.
struct HigherEpochSeen {
  Epoch epoch{};
};

// The next hop of an SBC has answered a frame of `epoch`, which a guard passes only once it knows that epoch.
struct FenceConfirmed {
  Epoch epoch{};
};

using Event = std::variant<MappingProposal, BarrierReached, ProbeReply, LegIdle, SourceConfirmed, LegStatisticsReply,
                           HigherEpochSeen, OrphanPacket, NextHopDelay, ControlDatagram, CandidateHeard, WrongSource,
                           FenceConfirmed, PathChecked, SbcProbed>;

}  // namespace pomona::dataplane
