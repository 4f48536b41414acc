#include "failover/follower_set.hpp"

#include "failover/heartbeat_codec.hpp"

namespace pomona::failover {
namespace {

// The active leaves this fraction of each grant unused, so that its clock may run 1% slower than the standby's.
constexpr int kClockDriftDivisor = 100;

}  // namespace

std::size_t FollowerSet::handle_view_change() {
  std::size_t eviction_count = 0;
  for (auto& [relay, follower] : followers_) {
    if (follower.stage == FollowerStage::listed && !state_.get_view().has_standby(follower.member)) {
      demote_follower(follower);
      ++eviction_count;
    }
  }
  for (const Member standby : state_.get_view().standbys) {
    FollowerState& follower = add_follower(standby);
    follower.stage = FollowerStage::listed;
    // A standby whose own proposal lost grants again only once it has learned this view.
    follower.granted_at = state_.get_running_time();
  }
  return eviction_count;
}

FollowerSet::FollowerState& FollowerSet::add_follower(Member member) {
  FollowerState& follower = followers_[member.relay];
  if (follower.member != member) {
    follower = {};
    follower.member = member;
  }
  return follower;
}

void FollowerSet::demote_follower(FollowerState& follower) {
  const Timers& timers = state_.config.timers;
  const bool is_flapping =
      follower.demoted_at && state_.get_running_time() - *follower.demoted_at < timers.flap_interval;
  follower.backoff =
      is_flapping ? std::min(std::max(2 * follower.backoff, timers.min_rejoin_backoff), timers.max_rejoin_backoff)
                  : Duration::zero();
  follower.demoted_at = state_.get_running_time();
  follower.stage = FollowerStage::catching_up;
}

void FollowerSet::handle_grant(Peer& peer, const proto::Heartbeat::Grant& grant) {
  const auto entry = followers_.find(peer.get_member().relay);
  if (entry == followers_.end() || entry->second.member != peer.get_member()) {
    return;
  }
  FollowerState& follower = entry->second;
  const TimePoint sent_at = from_timestamp(grant.timestamp());
  if (sent_at <= std::max(follower.granted_heartbeat_sent_at, state_.now - kMaxGrantDuration) ||
      sent_at > peer.get_newest_echo()) {
    return;
  }
  const std::chrono::nanoseconds duration(grant.duration_ns());
  follower.granted_heartbeat_sent_at = sent_at;
  follower.lease_deadline = std::max(follower.lease_deadline, sent_at + duration - duration / kClockDriftDivisor);
  follower.granted_at = state_.get_running_time();
  peer.record_round_trip(state_.now - sent_at);
}

void FollowerSet::update_unlisted_followers() {
  const std::optional<View>& proposal = state_.tracker.get_proposal();
  for (auto& [relay, follower] : followers_) {
    if (follower.stage == FollowerStage::catching_up && !proposal && can_require(follower)) {
      follower.stage = FollowerStage::required;
      follower.required_at = state_.now;
    } else if (follower.stage == FollowerStage::required && !(proposal && proposal->has_standby(follower.member)) &&
               detect_failure(follower)) {
      demote_follower(follower);
    }
  }
  std::erase_if(followers_, [&](const auto& entry) {
    const Peer* peer = state_.find_peer(entry.second.member);
    return entry.second.stage == FollowerStage::catching_up &&
           (peer == nullptr || state_.check_timeout(peer->get_answer_time(), state_.config.timers.follower_timeout));
  });
  for (const auto& [relay, peer] : state_.peers) {
    if (!followers_.contains(relay) && state_.is_reachable(peer.get_member()) && !peer.is_leaving()) {
      add_follower(peer.get_member());
    }
  }
}

void FollowerSet::propose_standbys() {
  View view = state_.get_view();
  for (const auto& [relay, follower] : followers_) {
    if (follower.stage == FollowerStage::listed) {
      if (const auto cause = detect_failure(follower)) {
        std::erase(view.standbys, follower.member);
        state_.add_notice(Notice::Severity::warning, "event=eviction relay={} cause={}", to_underlying(relay), *cause);
      }
    } else if (follower.stage == FollowerStage::required &&
               // A proposal binds this relay to the follower until the store answers, so the store is read first.
               state_.tracker.verify_store(follower.required_at, state_.now) &&
               get_progress(follower.member).is_confirmed) {
      view.standbys.push_back(follower.member);
    }
  }
  if (view != state_.get_view()) {
    state_.tracker.propose_view(std::move(view));
  }
}

std::optional<std::string_view> FollowerSet::detect_failure(const FollowerState& follower) {
  const Timers& timers = state_.config.timers;
  const Peer* peer = state_.find_peer(follower.member);
  if (peer == nullptr) {
    return "restarted_or_removed";
  }
  if (peer->is_leaving()) {
    return "leaving";
  }
  const Duration delay = peer->get_health() > state_.health ? timers.unhealthy_delay : Duration::zero();
  const RunningTime answered_at = std::min(peer->get_answer_time(), follower.granted_at);
  if (state_.check_timeout(answered_at, timers.eviction_timeout + delay) &&
      (state_.check_timeout(peer->get_keepalive_time(), timers.eviction_timeout) ||
       state_.check_timeout(answered_at, timers.partial_silence_timeout / 2))) {
    return "silent";
  }
  if (get_progress(follower.member).lag >= update_lag_timeout() + peer->get_round_trip() + delay) {
    return "log_lag";
  }
  if (is_slower_than_a_standby(*peer)) {
    return "slow_link";
  }
  return std::nullopt;
}

bool FollowerSet::is_slower_than_a_standby(const Peer& peer) const {
  return std::ranges::any_of(followers_, [&](const auto& entry) {
    const FollowerState& other = entry.second;
    // A current grant shows that the other standby's round trip is current too.
    return other.stage == FollowerStage::listed && other.lease_deadline > state_.now &&
           state_.is_reachable(other.member) &&
           peer.get_round_trip() >
               state_.find_peer(other.member)->get_round_trip() + state_.config.timers.log_lag_timeout;
  });
}

Duration FollowerSet::update_lag_timeout() {
  const Timers& timers = state_.config.timers;
  const std::vector<Member>& standbys = state_.get_view().standbys;
  const auto is_lagging = [&](Member standby) { return get_progress(standby).lag >= timers.log_lag_timeout / 2; };
  // Standbys that lag together do not catch up at the same instant.
  if (standbys.size() > 1 && std::ranges::all_of(standbys, is_lagging)) {
    common_lag_end_time_ = state_.get_running_time() + timers.log_lag_timeout / 2;
  }
  return state_.get_running_time() < common_lag_end_time_ ? timers.common_lag_timeout : timers.log_lag_timeout;
}

bool FollowerSet::can_require(const FollowerState& follower) {
  const Timers& timers = state_.config.timers;
  if (follower.lease_deadline <= state_.now || detect_failure(follower)) {
    return false;
  }
  // Without a standby new calls are refused, which costs more than a standby that flaps.
  const Duration backoff =
      state_.get_view().standbys.empty() ? std::min(follower.backoff, timers.min_rejoin_backoff) : follower.backoff;
  if (follower.demoted_at && !state_.check_timeout(*follower.demoted_at, backoff)) {
    return false;
  }
  const Peer& peer = *state_.find_peer(follower.member);
  const FollowerProgress progress = get_progress(follower.member);
  return peer.get_health() != Health::stalled && progress.is_streaming &&
         progress.lag <= timers.caught_up_lag + peer.get_round_trip();
}

FollowerProgress FollowerSet::get_progress(Member member) const {
  const auto progress = std::ranges::find(state_.progress.followers, member, &FollowerProgress::member);
  return progress != state_.progress.followers.end() ? *progress : FollowerProgress{};
}

TimePoint FollowerSet::get_lease_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [relay, follower] : followers_) {
    if (follower.stage != FollowerStage::catching_up) {
      deadline = std::min(deadline, follower.lease_deadline);
    }
  }
  return deadline;
}

std::vector<Follower> FollowerSet::get_followers() const {
  std::vector<Follower> followers;
  followers.reserve(followers_.size());
  for (const auto& [relay, follower] : followers_) {
    followers.push_back({follower.member, follower.stage});
  }
  return followers;
}

}  // namespace pomona::failover
