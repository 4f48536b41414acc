// The interface between this library and the engine that links it. Every call is made on the media thread
// of that Application.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "common/bytes.hpp"
#include "common/time.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp.hpp"
#include "proto/call.pb.h"

namespace pomona::engine {

// The largest RTP or RTCP packet that fits in a tunnel packet of 1,500 bytes.
inline constexpr std::size_t kMaxMediaPacketSize =
    1500 - packet::kIpv4HeaderSize - packet::kUdpHeaderSize - packet::kTunnelHeaderSize;

// Less than the peak number of sessions, so it can index an array. It is reused after stop_session.
using SessionIndex = std::uint32_t;

// How the relay names a session in tunnel headers.
struct SessionAddress {
  GroupId group{};
  PinToken pin_token{};
  std::array<LegSlot, kMaxLegCount> leg_slots{};

  packet::TunnelHeader make_header(std::size_t leg_index, packet::TunnelType type) const {
    return {type, static_cast<std::uint8_t>(leg_index), group, Epoch{}, leg_slots[leg_index], pin_token};
  }
};

struct SessionDescription {
  SessionAddress address;
  // Has 1 to kMaxLegCount legs.
  proto::Call call;
  // When the call's service started, on the local clock. It lies in the past after a re-pin.
  TimePoint start_time;
  // Changes whenever `call` does.
  std::uint64_t version = 0;
  // No client has been told that the call has this description. Otherwise a refusal can leave it without audio.
  bool is_tentative = false;
  // The session is only a trial, and records nothing. It needs the result that a recording would get.
  bool checks_recording = false;
  // How many other engines of the group would share this one's calls if it failed now. 0 if that is not known yet.
  std::uint32_t other_engine_count = 0;
  // The fraction of the engine's capacity that the work of the call's group may take.
  double group_share = 1;
};

// What the active has yet to record about the playbacks and digits of a session, by their identifiers.
struct PlaybackProgress {
  // Those that wait for a start time, each with the sample count of its file or 0.
  std::vector<std::pair<std::uint64_t, std::uint32_t>> ready_items;
  std::vector<std::uint64_t> finished_ids;

  bool is_empty() const { return ready_items.empty() && finished_ids.empty(); }
};

// The application's answer to a SessionDescription, and to all earlier versions of it.
struct SessionResult {
  SessionAddress address;
  // No description has 0, so such a result only lists `recording_paths`.
  std::uint64_t version = 0;
  // Why the session cannot be served. The client sees it.
  std::optional<std::string> error;
  // Every file that the session has recorded to on this engine, oldest first. An empty one stands for lost packets.
  std::vector<std::string> recording_paths;
  // When the prompt began to play, if that was later than SessionDescription::start_time.
  std::optional<TimePoint> prompt_start_time;
  PlaybackProgress playback_progress;
};

// What the library checks and fills in for each packet of a group.
struct GroupState {
  GroupId id{};
  Epoch epoch{};
  // The only accepted source of media, and its destination. 0 until an active has probed.
  Ipv4Address relay_address{};
  // No media is sent from this time on.
  TimePoint expiry_time;
};

struct MediaPacket {
  SessionIndex session = 0;
  // Its leg_index is less than the session's leg count. Its payload, RTP or RTCP, has not been validated.
  packet::TunnelPacket tunnel;
};

class MediaOutput {
 public:
  virtual ~MediaOutput() = default;

  // Queues a packet of `size` bytes toward the SBC, under `header` with the epoch filled in. Returns its buffer, which
  // must be filled before the next call, or nullptr if no active relay is known or `size` exceeds kMaxMediaPacketSize.
  virtual std::uint8_t* allocate_packet(const packet::TunnelHeader& header, std::size_t size) = 0;

  // Answers start_session or update_session, as soon as the outcome is known, if Application::can_refuse. Call it again
  // when `result` changes, and once per second while it has an error. ResultReporter implements this.
  virtual void report_result(SessionResult result) = 0;

  void send_packet(const packet::TunnelHeader& header, Bytes bytes) {
    if (std::uint8_t* buffer = allocate_packet(header, bytes.size())) std::ranges::copy(bytes, buffer);
  }
};

// No function may block: the same thread answers the relays' health probes.
class Application {
 public:
  virtual ~Application() = default;

  // Returns false if the application serves every such call, so that the client need not wait for a SessionResult.
  // Any thread may call it.
  virtual bool can_refuse(const proto::Call& /*call*/) const { return false; }
  // Returns how much of the capacity `call` takes, which can exceed the cost that the relays count. It is called only
  // if can_refuse is true, and likewise by any thread.
  virtual std::uint32_t compute_work(const proto::Call& call) const { return call.cost(); }
  virtual void start_session(SessionIndex session, const SessionDescription& description, TimePoint now) = 0;
  virtual void update_session(SessionIndex session, const SessionDescription& description, TimePoint now) = 0;
  virtual void stop_session(SessionIndex session, TimePoint now) = 0;

  virtual void handle_packets(std::span<const MediaPacket> packets, TimePoint now, MediaOutput& output) = 0;
  // For diagnostics: reports, on arrival, a packet that names no session. The library holds or drops it.
  virtual void handle_unmatched_packet(const packet::TunnelPacket& /*tunnel*/, TimePoint /*now*/) {}
  // For an application that forwards packets without the library: follows each probe and each change of epoch.
  virtual void handle_group_state(const GroupState& /*group*/, TimePoint /*now*/) {}
  // Called at least once per tick interval.
  virtual void handle_tick(TimePoint now, MediaOutput& output) = 0;

  // While this is false the library reports no progress, so the relays re-pin the engine's calls.
  virtual bool is_healthy(TimePoint now) const = 0;
};

}  // namespace pomona::engine
