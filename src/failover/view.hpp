// The value of a group's register: its active, its standbys, its voters and their journals (docs/design/elections.md).
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/feature_level.hpp"
#include "common/identifiers.hpp"
#include "common/result.hpp"
#include "failover/voter_sets.hpp"

namespace pomona::failover {

// One process run of one relay.
struct Member {
  RelayId relay{};
  Incarnation incarnation{};

  auto operator<=>(const Member&) const = default;
};

// One process run of a relay or a witness.
struct VoterProcess {
  VoterProcess() = default;
  VoterProcess(VoterId voter, Incarnation process) : id(voter), incarnation(process) {}
  VoterProcess(Member member) : VoterProcess(to_voter_id(member.relay), member.incarnation) {}

  // Only for a relay.
  Member to_member() const { return {static_cast<RelayId>(id), incarnation}; }
  auto operator<=>(const VoterProcess&) const = default;

  VoterId id{};
  Incarnation incarnation{};
};

// Names a voter's journal for as long as that has every entry which it has confirmed. It outlasts a restart of the
// process, but not a power loss. 0 means that it is not known yet.
using JournalId = Incarnation;

// What a voter says about its journal.
struct JournalReport {
  JournalId id{};
  Incarnation process{};
  // The highest that it has followed. It confirms nothing to the active of a lower one.
  Epoch epoch{};
  // Of the last entry. A relay updates these two only when its assignment changes.
  Epoch last_epoch{};
  std::uint64_t last_index = 0;
  // It cannot store further entries.
  bool has_failed = false;
  // The disk that also holds the vote has failed a sync, or hangs. Elections ignore it, because a vote may still fit.
  bool has_disk_error = false;
  // It has had the whole log of an active at feature level 2, and has lost nothing since that it had synced. So the
  // newest log among a quorum of intact journals has every acknowledged change.
  bool is_intact = false;

  bool operator==(const JournalReport&) const = default;
};

// Why an epoch began. Heartbeats carry these values, so add new ones at the end.
enum class EpochCause : std::uint8_t {
  unknown,               // written by a later release
  bootstrap,             // the group had no view
  recovery,              // the previous view did not list the new active, or was lost
  operator_recovery,     // an operator declared the previous voters ended
  active_silent,         // the previous active's grants expired
  active_without_lease,  // the active stepped down for lack of a lease, and was elected again
  active_unhealthy,      // the active handed over to a healthier standby
  switchover,            // planned
};

std::string_view to_string(EpochCause cause);
// True if the active of an epoch with this `cause` was neither the previous active nor a standby.
bool is_recovery(EpochCause cause);

struct View {
  Epoch epoch{};
  // Increases with every change.
  std::uint64_t sequence = 0;
  EpochCause cause = EpochCause::unknown;
  Member active;
  // The relays that have every committed entry, and are ready to take over.
  std::vector<Member> standbys;
  // Every voter has reported at least this level. It never decreases.
  FeatureLevel feature_level{};
  VoterSets voters;
  // Each has every committed entry, and they are a quorum of `voters`. Empty at feature level 0, and from a founding
  // until its active has listed a quorum.
  std::map<VoterId, JournalId> journals;

  bool has_journal(VoterId voter, JournalId journal) const;
  bool has_journal_quorum() const;
  // Removes the journals of all voters that satisfy `predicate`, unless the rest would be no quorum. Returns whether it
  // has.
  bool remove_journals(const std::function<bool(VoterId)>& predicate);
  bool has_standby(Member member) const;
  // Returns whether `relay` is a member, or has the id of a voter.
  bool includes_relay(Member relay) const;
  // The standbys and the active.
  std::vector<Member> get_members() const;
  bool operator==(const View&) const = default;
};

}  // namespace pomona::failover
