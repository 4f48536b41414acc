#pragma once

#include <deque>
#include <map>
#include <vector>

#include "common/clock_tracker.hpp"
#include "failover/lease_estimator.hpp"
#include "failover/link_failure_detector.hpp"
#include "failover/voter.hpp"
#include "failover/voter_link.hpp"

namespace pomona::failover {

// When a relay that is leaving its group may exit.
enum class ExitCondition : std::uint8_t {
  // No peer depends on it, or none can replace it. In the second case only the journals keep the calls.
  no_dependent_peer,
  // No peer depends on it. So the last holder of the table stays and keeps its lease, even if all relays leave at once.
  unlisted,
};

// What a relay knows about its group in any role. The coordinator writes the inputs here, and the roles decide on them.
struct GroupState {
  GroupState(Config initial_config, TimePoint start_time);

  // Makes `links` those to the voters that are configured or that a view names.
  void update_links();
  // Returns the addresses of the other voters that satisfy `predicate`.
  std::vector<VoterAddress> list_addresses(const std::function<bool(VoterId)>& predicate) const;
  std::vector<VoterId> list_configured_voters() const;
  void request_heartbeats();
  void advance_time(TimePoint time);
  RunningTime get_running_time() const { return running_clock.get_time(); }
  // Each returns whether the time has come. If not, it schedules a poll for then.
  bool check_timeout(RunningTime start, Duration timeout);
  bool check_deadline(TimePoint deadline);

  VoterId get_own_id() const { return to_voter_id(config.self.relay); }
  bool is_in_view() const { return view && (view->active == config.self || view->has_standby(config.self)); }
  // Requires a view.
  bool keeps_journals() const { return view->feature_level >= FeatureLevel::release_0_3; }
  bool may_exit_without_successor() const { return is_leaving && exit_condition == ExitCondition::no_dependent_peer; }

  // Return null unless the configuration has that voter, and the given incarnation is the one that answers.
  const VoterLink* find_link(VoterId id) const;
  const VoterLink* find_link(VoterMember member) const;
  const VoterLink* find_link(VoterProcess process) const;
  // `link` may be null. It has answered within silence_timeout.
  bool is_reachable(const VoterLink* link) const;
  // Stricter: not even two requests are unanswered.
  bool is_responsive(const VoterLink* link) const;
  // It is reachable, and its disk has not failed.
  bool is_writable(const VoterLink* link) const;
  // More tolerant than is_reachable: any silence may be scheduling noise.
  bool is_running(const VoterLink& link) const;
  // Returns RelayState::connected_voters and RelayState::media_voters of this relay.
  std::vector<VoterId> list_connected_voters() const;
  std::vector<VoterId> list_media_voters() const;
  // Of the reachable voters.
  Duration get_longest_round_trip() const;
  // Returns whether any other voter has received a request from `relay` after `time`.
  bool was_relay_seen(RelayId relay, TimePoint time) const;
  // Returns the highest level that the known view has, or that every voter has reported.
  FeatureLevel compute_feature_level() const;
  // Returns a view of the epoch after that of `previous`, with `active` and the other standbys and journals that are
  // responsive.
  View make_successor_view(View previous, Member active, EpochCause cause) const;

  template <typename... Arguments>
  void add_notice(Notice::Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    notices.push_back({severity, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  Config config;
  TimePoint now;
  RunningClock running_clock;
  // This relay's own.
  Voter voter;
  // To all voters, including `voter`.
  std::map<VoterId, VoterLink> links;
  // The newest that is known to have been chosen.
  std::optional<View> view;
  // The active's change of `view`. While it is set, either of the two may be the chosen one.
  std::optional<View> proposal;
  LeaseEstimator lease_estimator{config.timers};
  // The longest that this relay or a reachable one asks for, without the round trip.
  Duration lease_duration;
  // A voter that is silent for this long is unreachable. It follows the lease, up to kMaxLeaseExtension.
  Duration silence_timeout = lease_duration;
  ClockTracker clock_tracker;
  // The latest Progress::group_clock and Progress::linked_voters.
  std::optional<GroupClock> journal_clock;
  std::vector<VoterId> linked_voters;
  // The highest epoch that engines, announcements, journals or Vote::min_epoch have named.
  Epoch hinted_epoch{};
  // The highest of those that no voter has named. Relays that have recovered the group without this one may be using
  // it.
  Epoch network_epoch{};
  // The latest epoch in which the control thread was told to be active.
  Epoch last_active_epoch{};
  Health health = Health::healthy;
  MediaMeasurement media;
  // The control network loses requests to every other voter.
  bool has_lossy_control = false;
  Delivery delivery;
  // See VoteRequest::offer.
  std::optional<Delivery> offer;
  LinkFailureDetector link_detector;
  // Until then, this relay suspects a fault of its media paths. See Assignment::verifies_media.
  TimePoint media_suspicion_deadline = TimePoint::min();
  // Of the media interface. Its loss is no noise, and the switch floods every call until the virtual MAC moves.
  bool has_carrier = true;
  // When the latest epochs began that a handover caused, oldest first. Planned switchovers are not among them.
  std::deque<TimePoint> handover_times;
  // The relays that have handed over during the present fault. Each active continues the list of its predecessor.
  std::vector<VoterId> tried_relays;
  Counters counters;
  bool is_leaving = false;
  ExitCondition exit_condition{};
  // Empty until the control thread has handled the newest assignment, so that no decision rests on an older one.
  Progress progress;

  // Collected for the next Effects.
  std::vector<Notice> notices;
  TimePoint next_deadline;
};

}  // namespace pomona::failover
