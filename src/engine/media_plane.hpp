// The media half of the engine protocol: probes, epoch fencing, and the tunnel in both directions. It reads no clock
// and does I/O only through Transport.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "common/cluster_secret.hpp"
#include "engine/hold_buffer.hpp"
#include "engine/link_mailbox.hpp"
#include "engine/media_commands.hpp"
#include "engine/shard_set.hpp"
#include "engine/transport.hpp"

namespace pomona::engine {

struct DropCounters {
  std::uint64_t malformed = 0;
  std::uint64_t unknown_group = 0;
  std::uint64_t wrong_source = 0;
  std::uint64_t stale_epoch = 0;
  std::uint64_t unknown_session = 0;
};

class MediaPlane final : public MediaOutput {
 public:
  // Bounds the time that a probe waits while a large batch of sessions is applied.
  static constexpr std::size_t kMaxCommandsPerTick = 128;
  // So many ticks read more packets than a transport can queue.
  static constexpr std::size_t kMaxBacklogTickCount = 256;
  // A group gets no media once no active has probed for this long. The next active learns that from its probe replies,
  // which bounds the sequence numbers that its predecessors may have sent.
  static constexpr Duration kReturnPathTimeout = 15s;
  // Media then resumes once an active has probed for this long, so that all its workers have learned of the outage.
  static constexpr Duration kResumeDelay = 50ms;

  MediaPlane(Ipv4Address media_address, const ClusterSecret& secret, Application& application);

  // Makes this plane one of `shards`, which must outlive it. Call it before any other function.
  void join_shards(ShardSet& shards, std::size_t shard_index) {
    shards_ = &shards;
    shard_index_ = shard_index;
  }

  // Queues `commands` for handle_tick.
  void submit_commands(std::vector<MediaCommand> commands);
  bool has_pending_commands() const { return !pending_commands_.empty(); }
  // Call it when every transport has been read to its end. A command that starts the recording of a running session
  // waits for that, for up to kMaxBacklogTickCount ticks: the packets before it may have been sent during a pause.
  void record_empty_transports() { remaining_backlog_tick_count_ = 0; }

  // Processes one batch from `transport`, which must outlive this object. Returns whether there was any datagram.
  // After this function and handle_tick, the caller calls transmit_datagrams on every transport.
  bool receive_packets(Transport& transport, TimePoint now);
  void handle_tick(TimePoint now);

  std::uint8_t* allocate_packet(const packet::TunnelHeader& header, std::size_t size) override;
  void report_result(SessionResult result) override { results_.push_back(std::move(result)); }
  // The caller passes them to ControlPlane::handle_session_result.
  std::vector<SessionResult> take_results() { return std::exchange(results_, {}); }

  // The control thread uses its other end.
  LinkMailbox& get_link_mailbox() { return link_mailbox_; }
  const DropCounters& get_drop_counters() const { return drops_; }

 private:
  // The sender of the newest probe of an active relay.
  struct ReturnPath {
    Transport* transport = nullptr;
    PeerAddress peer;
    // The probe's epoch and sequence number.
    std::pair<Epoch, std::uint64_t> probe_order{};
    // No media is sent after `expiry_time`. Once it has passed, only a probe after `resume_time` renews it.
    TimePoint resume_time = TimePoint::min();
    TimePoint expiry_time = TimePoint::min();
  };

  // Repeats the leg count, so that receiving a packet reads only the hash table.
  struct SessionKey {
    SessionIndex index = 0;
    std::uint8_t leg_count = 0;
    bool is_recorded = false;
  };

  // Kept after DetachGroup, so that the epoch never goes back.
  struct Group {
    GroupId id{};
    // 0 while detached.
    Incarnation incarnation{};
    Epoch epoch{};
    ReturnPath return_path;
    std::uint64_t consumed_packet_count = 0;
    absl::flat_hash_map<PinToken, SessionKey> sessions;
    HoldBuffer hold_buffer;
  };

  // Records this shard's progress, and adopts what the probes have told the first shard.
  void synchronize_shard(TimePoint now);
  void prefetch_session(const Datagram& datagram);
  Group* find_attached_group(GroupId id);
  void answer_probe(Group& group, Transport& transport, const Datagram& datagram, TimePoint now);
  void publish_group_state(const Group& group, TimePoint now);
  // Returns whether `tunnel` counts as consumed.
  bool accept_media(Group& group, const packet::TunnelPacket& tunnel, Ipv4Address source, TimePoint now);
  bool append_packet(SessionKey session, const packet::TunnelPacket& tunnel);
  void deliver_packets(TimePoint now);

  static bool starts_recording(const Group& group, const MediaCommand& command);
  void apply_command(Group& group, const AttachGroup& command, TimePoint now);
  void apply_command(Group& group, const DetachGroup& command, TimePoint now);
  void apply_command(Group& group, const RaiseEpoch& command, TimePoint now);
  void apply_command(Group& group, const SetSession& command, TimePoint now);
  void apply_command(Group& group, const DeleteSession& command, TimePoint now);

  Ipv4Address media_address_;
  Authenticator probe_key_;
  Application& application_;
  // Null in an engine with one media thread.
  ShardSet* shards_ = nullptr;
  std::size_t shard_index_ = 0;
  std::uint64_t route_version_ = 0;
  std::map<GroupId, Group> groups_;
  // Of the running receive_packets or handle_tick.
  TimePoint now_;
  Group* last_used_group_ = nullptr;
  SessionIndex index_count_ = 0;
  std::vector<SessionIndex> free_indexes_;
  std::deque<MediaCommand> pending_commands_;
  // Above 0 while the transports may hold packets that are older than a pending command.
  std::size_t remaining_backlog_tick_count_ = 0;
  std::vector<MediaPacket> packets_;
  std::vector<SessionResult> results_;
  LinkMailbox link_mailbox_;
  DropCounters drops_;
};

}  // namespace pomona::engine
