// The values that the heartbeat thread and the control thread exchange. Each direction must preserve order; safety
// does not depend on the delay.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"
#include "failover/view.hpp"

namespace pomona::failover {

enum class Role : std::uint8_t {
  joining,  // no standby; follows the active if one is known, or has won the epoch and lacks the log
  standby,  // listed in the view
  active,
};

enum class FollowerStage : std::uint8_t {
  catching_up,  // receives the log; nothing waits for it
  required,     // commits wait for it; the view may list its journal
  listed,       // required, and a standby in the view
};

enum class SwitchoverPhase : std::uint8_t {
  none,
  // On the successor, while still a standby: hold frames for the virtual IPs, then report is_switchover_ready.
  receiving,
  // On the active: stop taking commands, wait until the log is committed, make the data plane forward frames to the
  // successor, then report is_switchover_ready. A return to `none` in the active role cancels the switchover.
  draining,
  // On the previous active, after a switchover or takeover: forward frames, for neighbors with a stale ARP cache.
  forwarding,
};

std::string_view to_string(Role role);

struct Follower {
  VoterProcess member;
  FollowerStage stage = FollowerStage::catching_up;

  bool operator==(const Follower&) const = default;
};

struct LogSource {
  VoterProcess process;
  JournalId journal{};

  bool operator==(const LogSource&) const = default;
};

// What the control thread has to be. A relay can be active in two successive epochs.
struct Assignment {
  // Increases by one with every change.
  std::uint64_t version = 0;
  Role role = Role::joining;
  Epoch epoch{};
  // Empty while no view is known, and on a previous active that has seen a higher epoch but not its view.
  std::optional<Member> active;
  // Only in the active role. Ordered by voter.
  std::vector<Follower> followers;
  GroupClock clock;
  SwitchoverPhase switchover_phase = SwitchoverPhase::none;
  // Valid in the phases `draining` and `forwarding`.
  RelayId successor{};
  MacAddress successor_mac{};
  EpochCause cause = EpochCause::unknown;
  // Only in the active role: when the previous active was last heard, or the start of the epoch if it never was.
  TimePoint last_heartbeat_time;
  // Of the view. The active uses no log command or field of a higher level.
  FeatureLevel feature_level{};
  // Those that are configured or that a view still names, without this relay. Commits may need a link to each.
  std::vector<VoterAddress> voters;
  // Set while this relay has won the epoch, and fetches the log before it becomes active.
  std::optional<LogSource> log_source;
  // On a standby: it or the active suspects a fault of its media paths, so probe the engines as often as an active
  // does.
  bool verifies_media = false;

  // The rest applies only in the active role.
  // The own journal that is known to be complete. If it turns out to be lost, the relay does not serve.
  JournalId journal{};
  // No listed journal was available, so the log may lack the last committed entries. Constant within an epoch.
  bool may_lack_commits = false;
  // Nor was a quorum of intact journals, so it may also lack acknowledged changes.
  bool may_lack_changes = false;
  // Each entry that commits is in the journals of a quorum.
  bool commits_to_journals = false;
  // Nothing commits, because the view lists a journal that no follower has, or lists no quorum yet.
  bool awaits_journal = false;
  // A response waits until a quorum of these has synced its entry to disk. Below feature level 2, followers report no
  // sync, so it is empty unless the view has only one voter.
  std::optional<VoterSets> sync_voters;

  bool operator==(const Assignment&) const = default;
};

struct FollowerProgress {
  VoterProcess member;
  // It has a complete state and receives the log.
  bool is_streaming = false;
  // Commits wait for it, and its journal holds every committed entry.
  bool is_confirmed = false;
  // Age of the oldest entry that it has not confirmed, without the control thread's own stalls.
  Duration lag{};
  // Enough engines are connected to it for a standby.
  bool reaches_engines = false;

  bool operator==(const FollowerProgress&) const = default;
};

// The control thread's state after it has handled the assignment `assignment_version`.
struct Progress {
  std::uint64_t assignment_version = 0;
  std::vector<FollowerProgress> followers;
  bool is_switchover_ready = false;
  // Only in the active role: calls are silent, were just refused or cannot be drained, and a further engine might serve
  // them.
  bool has_engine_shortage = false;
  // Only in the active role: the log has the entries that begin the epoch, such as those for may_lack_changes.
  bool has_begun_epoch = false;
  // Only in the active role: the first entry of the epoch has committed.
  bool is_established = false;
  // The voters to which this relay has an open link for the log, in ascending order.
  std::vector<VoterId> linked_voters;
  // Equals Assignment::sync_voters once a quorum of those has synced the log as it was when they were assigned.
  std::optional<VoterSets> synced_voters;
  JournalReport journal;
  // As the journal has it, or the source of a fetch. It is updated together with JournalReport::last_index.
  std::optional<GroupClock> group_clock;
  // The messages of all fetches so far.
  std::uint64_t fetched_message_count = 0;
  // The log equals that of Assignment::log_source.
  bool has_fetched_log = false;

  bool operator==(const Progress&) const = default;
};

}  // namespace pomona::failover
