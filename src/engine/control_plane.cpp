#include "engine/control_plane.hpp"

#include <algorithm>
#include <cmath>

namespace pomona::engine {

std::map<GroupId, std::uint32_t> divide_capacity(std::uint32_t capacity, const GroupTable& groups) {
  double total_weight = 0;
  for (const auto& [id, group] : groups) total_weight += group.weight;
  std::map<GroupId, std::uint32_t> shares;
  // Rounding the running sums keeps each share within 1 of its exact value.
  double weight_sum = 0;
  std::uint32_t share_sum = 0;
  for (const auto& [id, group] : groups) {
    weight_sum += group.weight;
    shares[id] = static_cast<std::uint32_t>(std::llround(weight_sum / total_weight * capacity)) - share_sum;
    share_sum += shares[id];
  }
  return shares;
}

ControlPlane::ControlPlane(Config config, std::uint64_t seed) : config_(std::move(config)), random_(seed) {}

void ControlPlane::handle_tick(TimePoint now, Effects& effects) {
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    if (is_finished(entry->first, entry->second, now)) {
      entry->second.membership.detach(effects);
      entry = groups_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (const auto& [id, group] : config_.groups) {
    if (!groups_.contains(id)) {
      groups_.emplace(id, Group{Membership(config_, id, run_id_, Incarnation{generate_identifier()}, effects)});
    }
    groups_.at(id).membership.set_relays(group.relays, effects);
  }
  update_offers(effects);
}

void ControlPlane::handle_connected(RelayAddress relay, Effects& effects) {
  groups_.at(relay.group).membership.handle_connected(relay.endpoint, effects);
}

void ControlPlane::handle_disconnected(RelayAddress relay) {
  groups_.at(relay.group).membership.handle_disconnected(relay.endpoint);
}

void ControlPlane::handle_message(RelayAddress relay, const proto::RelayMessage& message, TimePoint now,
                                  Effects& effects) {
  groups_.at(relay.group).membership.handle_message(relay.endpoint, message, now, effects);
  if (message.has_activate() || message.has_quota_commit()) handle_tick(now, effects);
  // The relay needs the quota that these sessions leave before it learns of their acceptance.
  if (message.has_session_batch()) update_offers(effects);
}

void ControlPlane::set_groups(GroupTable groups, TimePoint now, Effects& effects) {
  config_.groups = std::move(groups);
  configured_shares_ = divide_capacity(config_.capacity, config_.groups);
  shares_ = divide_capacity(usable_capacity_, config_.groups);
  for (auto& [id, group] : groups_) {
    if (config_.groups.contains(id)) {
      group.leave_deadline.reset();
    } else if (!group.leave_deadline) {
      group.leave_deadline = now + config_.leave_timeout;
    }
  }
  handle_tick(now, effects);
}

void ControlPlane::renew_incarnation(TimePoint now, Effects& effects) {
  run_id_ = generate_identifier();
  for (auto& [id, group] : std::exchange(groups_, {})) group.membership.detach(effects);
  handle_tick(now, effects);
}

void ControlPlane::limit_capacity(std::uint32_t capacity, Effects& effects) {
  usable_capacity_ = std::min(capacity, config_.capacity);
  shares_ = divide_capacity(usable_capacity_, config_.groups);
  update_offers(effects);
}

void ControlPlane::handle_session_result(const SessionResult& result, Effects& effects) {
  if (const auto group = groups_.find(result.address.group); group != groups_.end()) {
    group->second.membership.handle_session_result(result, effects);
  }
}

std::uint64_t ControlPlane::get_held_quota() const {
  std::uint64_t sum = 0;
  for (const auto& [id, group] : groups_) sum += group.membership.get_held_quota();
  return sum;
}

bool ControlPlane::is_finished(GroupId id, const Group& group, TimePoint now) const {
  const Membership& membership = group.membership;
  if (group.leave_deadline && now >= *group.leave_deadline) return true;
  if (membership.has_sessions()) return false;
  if (group.leave_deadline && membership.get_held_quota() == 0) return true;
  // No active can release the excess, but a new incarnation does not have it.
  return !membership.has_active_relay() && membership.get_held_quota() > get_share(shares_, id);
}

std::uint32_t ControlPlane::get_usable_quota(GroupId id, const Membership& membership) const {
  if (membership.has_active_relay()) return membership.get_held_quota();
  // The group cannot confirm a lower share, and its next active starts with the offer of that.
  return std::min(membership.get_held_quota(), std::max(get_share(shares_, id), membership.get_work()));
}

void ControlPlane::update_offers(Effects& effects) {
  for (auto& [id, group] : groups_) {
    Membership& membership = group.membership;
    if (!membership.has_active_relay()) continue;
    // An increase takes only what the other groups have confirmed as released.
    std::int64_t unheld_capacity = config_.capacity;
    std::int64_t unused_capacity = usable_capacity_;
    bool has_silent_calls_elsewhere = false;
    for (const auto& [other_id, other] : groups_) {
      if (other_id == id) continue;
      unheld_capacity -= other.membership.get_held_quota();
      unused_capacity -= get_usable_quota(other_id, other.membership);
      has_silent_calls_elsewhere |= other.membership.lacks_capacity();
    }
    const std::uint32_t available_quota = std::max<std::int64_t>(std::min(unheld_capacity, unused_capacity), 0);
    const std::uint32_t share = get_share(shares_, id);
    const std::uint32_t configured_share = get_share(configured_shares_, id);
    const bool is_leaving = group.leave_deadline.has_value();
    // Calls without an engine come before a reserve.
    const bool may_retain =
        !is_leaving && !has_silent_calls_elsewhere && membership.get_held_quota() > configured_share;
    membership.update_offer({.quota = std::min(available_quota, share),
                             .max_retained_quota = may_retain ? available_quota : 0,
                             .is_leaving = is_leaving,
                             .awaits_release = available_quota < share},
                            effects);
    membership.set_group_share(static_cast<double>(std::max(configured_share, membership.get_held_quota())) /
                               std::max(config_.capacity, 1U));
  }
}

}  // namespace pomona::engine
