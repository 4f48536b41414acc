// Many production control planes against simple models of the groups' active relays, in virtual time.
#pragma once

#include "engine/control_plane.hpp"
#include "tests/engine/relay_messages.hpp"

namespace pomona::test {

// Load is a real number. Calls end at a constant rate, and new ones go to the engines with the largest free fraction.
struct GroupModel {
  struct Link {
    proto::QuotaOffer offer;
    double load = 0;
  };

  // The load that the clients ask for.
  double target_load = 0;
  bool is_partitioned = false;
  std::map<std::size_t, Link> links;

  double get_load() const {
    double load = 0;
    for (const auto& [index, link] : links) load += link.load;
    return load;
  }

  double get_reserve() const {
    double reserve = 0;
    for (const auto& [index, link] : links) reserve = std::max<double>(reserve, link.offer.quota());
    return reserve;
  }

  // Returns the load that is refused.
  double replace_calls(double ending_fraction) {
    for (auto& [index, link] : links)
      link.load = link.load < 1 && link.offer.quota() == 0 ? 0 : link.load * (1 - ending_fraction);
    const double requested = std::max(target_load - get_load(), 0.0);
    const double admitted = std::clamp(sum_free_capacity(1) - get_reserve(), 0.0, requested);
    double utilization = 0;
    for (int bit = 1; bit <= 24; ++bit) {
      if (sum_free_capacity(utilization + std::ldexp(1, -bit)) <= admitted) utilization += std::ldexp(1, -bit);
    }
    for (auto& [index, link] : links) link.load = std::max(link.load, utilization * link.offer.quota());
    return requested - admitted;
  }

  // Returns the load that can be added without raising any engine above `utilization`.
  double sum_free_capacity(double utilization) const {
    double room = 0;
    for (const auto& [index, link] : links) room += std::max(utilization * link.offer.quota() - link.load, 0.0);
    return room;
  }
};

class PoolModel {
 public:
  // Also the round-trip time of a message.
  static constexpr Duration kStep = 50ms;
  static constexpr Duration kMeanHoldTime = 60s;

  struct Statistics {
    // The largest load that was missing from the groups' targets in one step.
    double peak_refused_load = 0;
    // The largest sum, on one engine, of what the groups' logs allow.
    double peak_granted_quota = 0;
    std::size_t quota_change_count = 0;
  };

  // `weights` has one entry per group. Only their ratios matter.
  PoolModel(const std::vector<double>& weights, std::size_t engine_count, std::uint32_t capacity, std::uint64_t seed)
      : capacity_(capacity) {
    set_weights(weights);
    for (std::size_t index = 0; index < engine_count; ++index) start_engine(index, seed);
  }

  void start_engine(std::size_t index, std::uint64_t seed) {
    const engine::Config config{.capacity = capacity_, .groups = group_table_};
    engines_.emplace(index, Engine{{config, seed << 16 | index}});
  }

  // Moves the groups' target loads linearly to `loads` over `duration`.
  Statistics run_ramp(const std::vector<double>& loads, Duration duration) {
    statistics_ = {};
    for (std::int64_t step_count = duration / kStep; step_count > 0; --step_count) {
      double refused_load = 0;
      for (std::size_t index = 0; index < groups.size(); ++index) {
        groups[index].target_load += (loads[index] - groups[index].target_load) / step_count;
        refused_load += groups[index].replace_calls(1.0 * kStep / kMeanHoldTime);
        if (!groups[index].is_partitioned) send_commits(static_cast<GroupId>(index));
      }
      statistics_.peak_refused_load = std::max(statistics_.peak_refused_load, refused_load);
      now_ += kStep;
      for (auto& [index, engine] : engines_) run_engine(index, engine);
    }
    return statistics_;
  }

  // Further weights add groups.
  void set_weights(const std::vector<double>& weights) {
    groups.resize(weights.size());
    for (std::size_t index = 0; index < weights.size(); ++index) {
      group_table_[static_cast<GroupId>(index)] = {{Endpoint{}}, static_cast<std::uint32_t>(weights[index])};
    }
    for (auto& [index, engine] : engines_) {
      engine.plane.set_groups(group_table_, now_, effects_);
      perform_effects(index, engine);
    }
  }

  // The engine's calls become new calls of their groups.
  void kill_engine(std::size_t index) {
    engines_.erase(index);
    for (GroupModel& group : groups) group.links.erase(index);
  }

  // The group goes on using the quotas in its log.
  void partition_group(GroupId id) {
    groups[to_underlying(id)].is_partitioned = true;
    for (const auto& [index, link] : groups[to_underlying(id)].links) {
      // The model sends no sessions otherwise, but only a group that has some keeps its quota while unreachable.
      if (link.load > 0) engines_.at(index).plane.handle_message({id}, make_session(1), now_, effects_);
      engines_.at(index).plane.handle_disconnected({id});
    }
  }

  std::vector<GroupModel> groups;

 private:
  struct Engine {
    engine::ControlPlane plane;
    // Messages in transit, by connected group.
    std::map<GroupId, std::vector<proto::RelayMessage>> inboxes;
  };

  void send_commits(GroupId id) {
    for (const auto& [index, link] : groups[to_underlying(id)].links) {
      engines_.at(index).inboxes.at(id).push_back(make_commit(link.offer, std::ceil(link.load)));
    }
  }

  void run_engine(std::size_t index, Engine& engine) {
    for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
      const auto id = static_cast<GroupId>(group_index);
      if (!engine.inboxes.contains(id) || groups[group_index].is_partitioned) continue;
      for (const proto::RelayMessage& message : std::exchange(engine.inboxes.at(id), {})) {
        if (engine.inboxes.contains(id)) engine.plane.handle_message({id}, message, now_, effects_);
        perform_effects(index, engine);
      }
    }
    if (now_.time_since_epoch() % engine::ControlPlane::kTickInterval == 0s) engine.plane.handle_tick(now_, effects_);
    perform_effects(index, engine);

    double granted_quota = 0;
    for (const auto& [id, inbox] : engine.inboxes) {
      const GroupModel::Link& link = groups[to_underlying(id)].links.at(index);
      granted_quota += std::max<double>(link.offer.quota(), link.load);
    }
    statistics_.peak_granted_quota = std::max(statistics_.peak_granted_quota, granted_quota);
  }

  void perform_effects(std::size_t index, Engine& engine) {
    for (const auto& [relay, body] : std::exchange(effects_, {}).relay_effects) {
      GroupModel& group = groups[to_underlying(relay.group)];
      const auto* message = std::get_if<proto::EngineMessage>(&body);
      if (std::holds_alternative<engine::Disconnect>(body)) {
        check_invariant(group.is_partitioned || group.links.at(index).load == 0, "an engine abandons no call");
        group.links.erase(index);
        engine.inboxes.erase(relay.group);
      } else if (std::holds_alternative<engine::Dial>(body) && !group.is_partitioned) {
        group.links[index] = {};
        engine.inboxes[relay.group] = {make_activate()};
      } else if (message != nullptr && message->has_quota_offer()) {
        const std::uint32_t previous = std::exchange(group.links.at(index).offer, message->quota_offer()).quota();
        statistics_.quota_change_count += previous != message->quota_offer().quota();
      }
    }
  }

  std::uint32_t capacity_;
  engine::GroupTable group_table_;
  TimePoint now_{1h};
  std::map<std::size_t, Engine> engines_;
  engine::Effects effects_;
  Statistics statistics_;
};

}  // namespace pomona::test
