#include "failover/follower_set.hpp"

#include <functional>

namespace pomona::failover {
namespace {

// An eviction that follows the previous one within this time doubles the delay before the relay is listed again.
constexpr Duration kFlapInterval = 5 * kAbsenceTimeout;

}  // namespace

std::size_t FollowerSet::handle_view_change() {
  std::size_t eviction_count = 0;
  for (auto& [relay, follower] : followers_) {
    if (follower.stage == FollowerStage::listed && !state_.view->has_standby(follower.member.to_member())) {
      demote_follower(follower);
      ++eviction_count;
    }
  }
  for (const Member standby : state_.view->standbys) add_follower(standby).stage = FollowerStage::listed;
  return eviction_count;
}

FollowerSet::FollowerState& FollowerSet::add_follower(Member member) {
  FollowerState& follower = followers_[member.relay];
  if (follower.member != VoterProcess(member)) {
    follower = {};
    follower.member = member;
  }
  return follower;
}

void FollowerSet::demote_follower(FollowerState& follower) {
  const RunningTime now = state_.get_running_time();
  const bool is_flapping = follower.demotion_time && now - *follower.demotion_time < kFlapInterval;
  follower.backoff = is_flapping ? std::clamp(2 * follower.backoff, kNoiseLimit, kAbsenceTimeout) : Duration::zero();
  follower.demotion_time = now;
  follower.stage = FollowerStage::catching_up;
}

void FollowerSet::update_unlisted_followers() {
  const std::optional<View>& proposal = state_.proposal;
  for (auto& [relay, follower] : followers_) {
    if (follower.stage == FollowerStage::catching_up && !proposal && can_require(follower)) {
      follower.stage = FollowerStage::required;
    } else if (follower.stage == FollowerStage::required &&
               !(proposal && proposal->has_standby(follower.member.to_member())) && detect_failure(follower)) {
      demote_follower(follower);
    }
  }
  std::erase_if(followers_, [&](const auto& entry) {
    const VoterLink* link = state_.find_link(entry.second.member.to_member());
    return entry.second.stage == FollowerStage::catching_up &&
           (link == nullptr || link->get_silence(state_.get_running_time()) >= kAbsenceTimeout);
  });
  for (const auto& [id, link] : state_.links) {
    if (!is_witness(id) && id != state_.get_own_id() && !followers_.contains(link.get_member().relay) &&
        link.is_configured && state_.is_reachable(&link) && !link.get_relay_state().is_leaving) {
      add_follower(link.get_member());
    }
  }
}

void FollowerSet::propose_standbys() {
  View view = *state_.view;
  view.feature_level = state_.compute_feature_level();
  for (const auto& [relay, follower] : followers_) {
    if (follower.stage == FollowerStage::listed) {
      if (const auto cause = detect_failure(follower)) {
        std::erase(view.standbys, follower.member.to_member());
        state_.add_notice(Notice::Severity::warning, "event=eviction relay={} cause={}", to_underlying(relay), *cause);
      }
    } else if (follower.stage == FollowerStage::required && get_progress(follower.member.to_member()).is_confirmed) {
      view.standbys.push_back(follower.member.to_member());
    }
  }
  if (view == state_.view) return;
  ++view.sequence;
  state_.proposal = std::move(view);
}

std::optional<std::string_view> FollowerSet::detect_failure(const FollowerState& follower) {
  const VoterLink* link = state_.find_link(follower.member.to_member());
  if (link == nullptr || !link->is_configured) return "restarted_or_removed";
  if (link->get_relay_state().is_leaving) return "leaving";
  const Duration delay = link->get_relay_state().health > state_.recent_health ? kYieldDelay : Duration::zero();
  const Duration lag = get_progress(follower.member.to_member()).lag;
  const Duration noise = std::max(link->get_longest_silence(state_.get_running_time()),
                                  std::min(link->estimate_worker_stall(state_.get_running_time()), kNoiseLimit));
  // While no commit waits for it, a silent standby may merely have a late heartbeat thread.
  const Duration timeout =
      std::max(state_.silence_timeout, lag < state_.silence_timeout / 2 ? kNoiseLimit : noise) * 3 / 2;
  if (link->get_silence(state_.get_running_time()) >= timeout + delay) return "silent";
  if (lag >= update_lag_timeout() + link->get_control_round_trip() + noise / 2 + delay) return "log_lag";
  if (is_slower_than_a_standby(*link)) return "slow_link";
  return std::nullopt;
}

bool FollowerSet::is_slower_than_a_standby(const VoterLink& link) const {
  return std::ranges::any_of(state_.view->standbys, [&](Member standby) {
    const VoterLink* other = state_.find_link(standby);
    return state_.is_responsive(other) &&
           link.get_control_round_trip() > other->get_control_round_trip() + get_stall_limit();
  });
}

// When several standbys lag and none keeps up, the cause is the load or the active itself.
Duration FollowerSet::update_lag_timeout() {
  const std::vector<Member>& standbys = state_.view->standbys;
  // Standbys that lag together do not catch up at the same instant.
  if (standbys.size() > 1 && std::ranges::all_of(standbys, std::bind_front(&FollowerSet::is_lagging, this))) {
    common_lag_end_time_ = state_.get_running_time() + kNoiseLimit / 2;
  }
  return state_.get_running_time() < common_lag_end_time_ ? std::max(kGroupFaultDelay, get_stall_limit())
                                                          : get_stall_limit();
}

bool FollowerSet::has_lagging_standby() const {
  return std::ranges::any_of(state_.view->standbys, std::bind_front(&FollowerSet::is_lagging, this));
}

bool FollowerSet::can_require(const FollowerState& follower) {
  const VoterLink* link = state_.find_link(follower.member.to_member());
  if (!state_.is_responsive(link) || detect_failure(follower)) return false;
  // Without a standby new calls are refused, which costs more than a standby that flaps.
  const Duration backoff = state_.view->standbys.empty() ? std::min(follower.backoff, kNoiseLimit) : follower.backoff;
  if (follower.demotion_time && !state_.check_timeout(*follower.demotion_time, backoff)) return false;
  const FollowerProgress progress = get_progress(follower.member.to_member());
  return link->get_relay_state().health != Health::stalled && progress.is_streaming && progress.reaches_engines &&
         progress.lag <= kNoiseLimit / 5 + link->get_control_round_trip();
}

FollowerProgress FollowerSet::get_progress(Member member) const {
  const auto progress = std::ranges::find(state_.progress.followers, VoterProcess(member), &FollowerProgress::member);
  return progress != state_.progress.followers.end() ? *progress : FollowerProgress{};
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
