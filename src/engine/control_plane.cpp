#include "engine/control_plane.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace pomona::engine {
namespace {

// With more groups than it can serve, an engine starts with this many random ones and adds others where demand is.
constexpr std::uint32_t kInitialGroupCount = 2;
// The random choice can leave a group with one engine or none, so the first queries follow quickly. The mean interval
// between queries doubles with each evaluated candidate, from the minimum to the maximum.
constexpr Duration kMinQueryInterval = 30ms;
constexpr Duration kMaxQueryInterval = 1s;
constexpr Duration kQueryTimeout = 1s;
// A served group that has neither sessions nor an active relay for this long is replaced by another.
constexpr Duration kAbsenceTimeout = 5s;
// An offer is replaced when it differs from the target by this fraction of the target's unused part.
constexpr double kOfferTolerance = 0.1;

}  // namespace

ControlPlane::ControlPlane(Config config, std::uint64_t seed)
    : config_(std::move(config)), random_(seed), mean_query_interval_(kMinQueryInterval) {}

void ControlPlane::handle_tick(TimePoint now, Effects& effects) {
  remove_finished_groups(now, effects);
  add_initial_groups(now, effects);
  if (next_query_time_ <= now) {
    if (next_query_time_) query_group_demand(now, effects);
    // Random intervals keep engines from all reacting to the same Demand.
    next_query_time_ = now + Duration(random_() % (2 * mean_query_interval_).count());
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
  Group& group = groups_.at(relay.group);
  group.membership.handle_message(relay.endpoint, message, now, effects);
  if (message.has_session_batch()) return;
  if (group.phase == Phase::querying && group.membership.get_demand()) {
    group.phase = Phase::retiring;
    queried_relays_[relay.group] = relay.endpoint;
    evaluate_candidate(relay.group, group, effects);
  }
  remove_finished_groups(now, effects);
  update_offers(effects);
}

void ControlPlane::set_groups(GroupTable groups, TimePoint now, Effects& effects) {
  config_.groups = std::move(groups);
  candidates_.clear();
  for (auto& [id, group] : groups_) {
    if (config_.groups.contains(id)) {
      group.membership.set_relays(config_.groups.at(id), effects);
      if (group.phase == Phase::leaving) group.phase = Phase::retiring;
      group.leave_deadline = TimePoint::max();
    } else if (group.phase != Phase::leaving) {
      group.phase = Phase::leaving;
      group.leave_deadline = now + config_.leave_timeout;
    }
  }
  handle_tick(now, effects);
}

void ControlPlane::renew_incarnation(TimePoint now, Effects& effects) {
  run_id_ = generate_identifier();
  for (auto& [id, group] : std::exchange(groups_, {})) {
    group.membership.detach(effects);
    if (group.phase == Phase::serving) add_group(id, Phase::serving, now, effects);
  }
}

void ControlPlane::limit_capacity(std::uint32_t capacity, Effects& effects) {
  usable_capacity_ = std::min(capacity, config_.capacity);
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

void ControlPlane::add_group(GroupId id, Phase phase, TimePoint now, Effects& effects) {
  groups_.emplace(id, Group{Membership(config_, id, run_id_, Incarnation{generate_identifier()}, now, effects), phase});
  const std::vector<Endpoint>& relays = config_.groups.at(id);
  const auto queried = queried_relays_.extract(id);
  const bool knows_active = phase == Phase::querying && queried && std::ranges::count(relays, queried.mapped()) > 0;
  groups_.at(id).membership.set_relays(knows_active ? std::vector{queried.mapped()} : relays, effects);
}

void ControlPlane::start_serving(GroupId id, Effects& effects) {
  groups_.at(id).phase = Phase::serving;
  groups_.at(id).membership.set_relays(config_.groups.at(id), effects);
}

void ControlPlane::add_initial_groups(TimePoint now, Effects& effects) {
  const std::size_t minimum_count =
      can_serve_all_groups() ? config_.groups.size() : std::min(kInitialGroupCount, config_.max_served_group_count);
  while (count_groups(Phase::serving) < minimum_count) {
    const std::optional<GroupId> id = select_next_candidate();
    if (!id) return;
    if (groups_.contains(*id)) {
      start_serving(*id, effects);
    } else {
      add_group(*id, Phase::serving, now, effects);
    }
  }
}

void ControlPlane::remove_finished_groups(TimePoint now, Effects& effects) {
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    if (is_finished(entry->second, now)) {
      entry->second.membership.detach(effects);
      entry = groups_.erase(entry);
    } else {
      ++entry;
    }
  }
}

bool ControlPlane::is_finished(const Group& group, TimePoint now) const {
  const Membership& membership = group.membership;
  const Duration silence = now - membership.get_last_contact_time();
  if (group.phase == Phase::querying) return silence > kQueryTimeout;
  const bool is_absent = !membership.has_active_relay() && !membership.has_sessions() && silence > kAbsenceTimeout;
  const bool is_empty = !membership.has_sessions() && membership.get_held_quota() == 0;
  if (group.phase == Phase::serving) {
    if (config_.groups.size() == 1 || (is_empty && can_serve_all_groups())) return false;
    return is_absent;
  }
  // Only the connection tells the engine when its drain ends.
  if (group.phase == Phase::retiring && membership.is_drained()) return is_absent;
  return is_absent || is_empty || now >= group.leave_deadline;
}

// Returns a configured group that the engine could start to serve, cycling through them in random order.
std::optional<GroupId> ControlPlane::select_next_candidate() {
  const bool can_connect =
      groups_.size() <
      std::max<std::size_t>(config_.max_served_group_count, count_groups(Phase::serving)) + kExtraGroupCount;
  for (std::size_t attempt = 0; attempt < 2 * config_.groups.size(); ++attempt) {
    if (candidates_.empty()) {
      for (const auto& [id, relays] : config_.groups) candidates_.push_back(id);
      std::ranges::shuffle(candidates_, random_);
    }
    const GroupId id = candidates_.back();
    candidates_.pop_back();
    if (groups_.contains(id) ? groups_.at(id).phase == Phase::retiring : can_connect) return id;
  }
  return std::nullopt;
}

void ControlPlane::query_group_demand(TimePoint now, Effects& effects) {
  if (count_groups(Phase::serving) > config_.max_served_group_count) {
    const ServedGroups served = list_served_groups();
    if (const auto index = select_surplus_group(served.demands)) served.groups[*index]->phase = Phase::retiring;
  }
  const std::optional<GroupId> id = select_next_candidate();
  if (!id) return;
  if (groups_.contains(*id)) {
    evaluate_candidate(*id, groups_.at(*id), effects);
  } else {
    add_group(*id, Phase::querying, now, effects);
  }
}

void ControlPlane::evaluate_candidate(GroupId id, Group& candidate, Effects& effects) {
  mean_query_interval_ = std::min(2 * mean_query_interval_, kMaxQueryInterval);
  const std::optional<GroupDemand>& demand = candidate.membership.get_demand();
  if (!demand || !candidate.membership.has_active_relay() || is_drained()) return;
  const ServedGroups served = list_served_groups();
  if (is_needed_for_failover(*demand, served.demands)) {
    mean_query_interval_ = kMinQueryInterval;
    return start_serving(id, effects);
  }
  if (!should_serve_group(*demand, served.demands, config_.capacity)) return;
  if (count_groups(Phase::serving) >= config_.max_served_group_count) {
    const std::optional<std::size_t> retired_index = select_group_to_retire(*demand, served.demands);
    if (!retired_index) return;
    served.groups[*retired_index]->phase = Phase::retiring;
  }
  start_serving(id, effects);
  spdlog::debug("event=group_joined group={} headroom={:.3f}", to_underlying(id), demand->get_headroom());
}

void ControlPlane::update_offers(Effects& effects) {
  const ServedGroups served = list_served_groups();
  // A group that cannot be reached, or that is finishing its calls, keeps what it holds.
  std::uint64_t unavailable = get_held_quota();
  for (const Group* group : served.groups) unavailable -= group->membership.get_held_quota();
  const std::vector<std::uint32_t> targets =
      divide_capacity(usable_capacity_ - std::min<std::uint64_t>(unavailable, usable_capacity_), served.demands);
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const double unused = std::max(targets[index] - served.demands[index].get_own_requirement(), 0.0);
    update_offer(*served.groups[index], targets[index], targets.size() > 1 ? kOfferTolerance * unused : 0, effects);
  }
  for (auto& [id, group] : groups_) {
    if (group.phase != Phase::serving && group.membership.has_active_relay()) update_offer(group, 0, 0, effects);
  }
}

void ControlPlane::update_offer(Group& group, std::uint32_t target, double tolerance, Effects& effects) {
  // An increase takes only what the other groups have confirmed as released.
  const auto held_by_others = static_cast<std::int64_t>(get_held_quota() - group.membership.get_held_quota());
  const std::int64_t quota = std::clamp<std::int64_t>(usable_capacity_ - held_by_others, 0, target);
  const bool is_leaving = group.phase == Phase::leaving;
  const std::optional<proto::QuotaOffer>& offer = group.membership.get_offer();
  if (!offer || offer->is_leaving() != is_leaving || std::abs(quota - offer->quota()) > tolerance) {
    group.membership.send_offer(quota, is_leaving, effects);
  }
}

bool ControlPlane::is_drained() const {
  return std::ranges::any_of(groups_, [](const auto& entry) { return entry.second.membership.is_drained(); });
}

std::size_t ControlPlane::count_groups(Phase phase) const {
  return std::ranges::count(groups_, phase, [](const auto& entry) { return entry.second.phase; });
}

ControlPlane::ServedGroups ControlPlane::list_served_groups() {
  ServedGroups served;
  for (auto& [id, group] : groups_) {
    if (group.phase != Phase::serving || !group.membership.has_active_relay()) continue;
    served.groups.push_back(&group);
    served.demands.push_back(group.membership.get_demand().value_or(GroupDemand{}));
  }
  return served;
}

}  // namespace pomona::engine
