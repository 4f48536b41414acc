// Random fault schedules. POMONA_FIRST_SEED and POMONA_SEED_COUNT select the seeds; a seed replays exactly.
#include <gtest/gtest.h>

#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {
namespace {

using Backups = std::vector<std::optional<std::string>>;

constexpr Duration kMaxFaultDuration = 1500ms;

std::uint64_t get_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

// Most durations are near the timeouts.
Duration draw_fault_duration(SimulatedGroup& group) {
  return group.draw_duration(std::array<Duration, 5>{5ms, 40ms, 60ms, 300ms, kMaxFaultDuration}[group.draw_index(5)]);
}

using Faults = std::vector<std::pair<const char*, SimulatedGroup::Task>>;

class FaultInjector {
 public:
  explicit FaultInjector(SimulatedGroup& group) : group_(group) {}

  void inject_fault() {
    Faults faults = list_node_faults();
    if (group_.is_running(index_)) std::ranges::move(list_relay_faults(), std::back_inserter(faults));
    const auto& [name, inject] = faults[group_.draw_index(static_cast<int>(faults.size()))];
    group_.add_trace(fmt::format("fault: {} node={} peer={} for {} ms", name, index_, peer_, duration_ / 1ms));
    inject();
  }

 private:
  void override_value(auto& field, auto faulty, auto normal) {
    field = faulty;
    group_.schedule_task(duration_, [&field, normal] { field = normal; });
  }

  // Applies to one or both networks, and to one direction between two nodes, all links of one, or all links.
  void override_links(auto SimulatedGroup::Link::*field, auto faulty, auto normal) {
    const int network_mask = 1 + group_.draw_index(3);
    const int scope = group_.draw_index(3);
    for (int source = 0; source < group_.get_node_count(); ++source) {
      for (int destination = 0; destination < group_.get_node_count(); ++destination) {
        const std::array is_selected{source == index_ && destination == peer_,
                                     source == index_ || destination == index_, true};
        if (!is_selected.at(scope)) continue;
        if ((network_mask & 1) != 0) override_value(group_.links[source][destination].*field, faulty, normal);
        if ((network_mask & 2) != 0) override_value(group_.media_links[source][destination].*field, faulty, normal);
      }
    }
  }

  void restart_node(int index) {
    group_.kill_node(index);
    const auto start = group_.draw_event(0.5) ? &SimulatedGroup::start_node : &SimulatedGroup::reboot_node;
    group_.schedule_task(group_.draw_duration(duration_), std::bind_front(start, &group_, index));
  }

  Faults list_node_faults() {
    using Link = SimulatedGroup::Link;
    return {
        {"restart", [this] { restart_node(index_); }},
        {"restart several",
         [this] {
           for (int index = 0; index < group_.get_node_count(); ++index) {
             if (group_.draw_event(0.5)) restart_node(index);
           }
         }},
        {"isolate",
         [this] {
           group_.set_isolated(index_, true);
           group_.schedule_task(duration_, std::bind_front(&SimulatedGroup::set_isolated, &group_, index_, false));
         }},
        {"replay",
         [this] {
           const std::string& datagram = group_.links[index_][peer_].last_datagram;
           if (datagram.empty()) return;
           group_.schedule_task(duration_,
                                std::bind_front(&SimulatedGroup::replay_datagram, &group_, index_, peer_, datagram));
         }},
        {"cut", [this] { override_links(&Link::is_cut, true, false); }},
        {"stream stall", [this] { override_links(&Link::is_stream_stalled, true, false); }},
        {"loss", [this] { override_links(&Link::loss, 0.7, 0.0); }},
        {"duplication", [this] { override_links(&Link::duplication, 0.5, 0.0); }},
        {"jitter", [this] { override_links(&Link::jitter, 80ms, 50us); }},
        {"delay", [this] { override_links(&Link::delay, 20ms, 50us); }},
        {"thread delay", [this] { override_value(group_.max_thread_delay, 100ms, 50us); }},
        {"slow store", [this] { override_value(group_.store.max_delay, 200ms, 1ms); }},
        {"full store", [this] { override_value(group_.store.refuses_writes, true, false); }},
        {"store errors", [this] { override_value(group_.store.unknown_probability, 0.7, 0.0); }},
        {"store outage",
         [this] {
           override_value(group_.store.is_reachable, std::array<bool, 3>{}, std::array{true, true, true});
         }},
    };
  }

  Faults list_relay_faults() {
    SimulatedGroup::Relay& relay = group_.get_relay(index_);
    const TimePoint now = group_.get_local_time(index_);
    return {
        {"leave",
         [&] {
           relay.coordinator.leave_group();
           group_.schedule_task(duration_, std::bind_front(&SimulatedGroup::start_node, &group_, index_));
         }},
        {"bad health",
         [&] {
           relay.coordinator.set_health(static_cast<Health>(group_.draw_index(to_underlying(Health::healthy))));
           group_.schedule_task(duration_, [&group = group_, index = index_] {
             if (group.is_running(index)) group.get_relay(index).coordinator.set_health(Health::healthy);
           });
         }},
        {"pause", [this] { group_.pause_relay(index_, duration_); }},
        {"heartbeat stall", [&] { relay.heartbeat_thread.paused_until = group_.get_time() + duration_; }},
        {"control stall", [&] { relay.control_thread.paused_until = group_.get_time() + duration_; }},
        {"reconnection",
         [this] {
           group_.replace_connection(
               index_, (index_ + 1 + group_.draw_index(group_.size.relay_count - 1)) % group_.size.relay_count);
         }},
        {"switchover", [&relay, now] { std::ignore = relay.coordinator.start_switchover(std::nullopt, now); }},
        {"epoch hint", [this, &relay, now] { relay.coordinator.handle_epoch_hint(group_.chosen_view.epoch, now); }},
        {"store cut", [this] { override_value(group_.store.is_reachable.at(index_), false, true); }},
    };
  }

  SimulatedGroup& group_;
  const int index_ = group_.draw_event(0.4) ? group_.get_active_index() : group_.draw_index(group_.get_node_count());
  const int peer_ = (index_ + 1 + group_.draw_index(group_.get_node_count() - 1)) % group_.get_node_count();
  const Duration duration_ = draw_fault_duration(group_);
};

// The documented condition for a restore: all voters answer all relays, and so know the newest record.
bool can_restore_store(const SimulatedGroup& group) {
  for (int index = 0; index < group.size.relay_count; ++index) {
    if (!group.is_running(index) || group.get_relay(index).heartbeat_thread.paused_until >= group.get_time()) {
      return false;
    }
    const Status status = group.get_relay(index).coordinator.get_status();
    if (status.view != group.chosen_view ||
        std::ranges::count(status.quorum.voters, VoterStage::voting, &VoterStatus::stage) < group.get_node_count()) {
      return false;
    }
  }
  return true;
}

// If `backups` is not empty, the store is at times restored to one of them or to an earlier value.
void run_schedule(std::uint64_t seed, Backups backups) {
  constexpr auto kSizes = std::to_array<GroupSize>({{3, 2}, {3, 0}, {2, 0}, {2, 2}, {3, 2}, {2, 1}, {3, 3}});
  SimulatedGroup group(seed, kSizes.at(seed % kSizes.size()));
  const bool restores_store = !backups.empty();
  group.advance_time(group.draw_duration(100ms));
  for (int fault_index = 0; fault_index < 80; ++fault_index) {
    backups.push_back(group.store.value);
    if (restores_store && group.draw_event(0.1) && can_restore_store(group)) {
      group.restore_store(backups[group.draw_index(static_cast<int>(backups.size()))]);
    }
    FaultInjector(group).inject_fault();
    // Only one fault may fall between a restore and its repair.
    group.wait_until([&] { return group.is_store_current(); });
    group.advance_time(draw_fault_duration(group) / (1 + seed % 8));
  }
  group.advance_time(kMaxFaultDuration + 500ms);
  const Duration settling_time = group.wait_until([&] { return group.is_settled(); });
  const std::size_t acknowledged_count = group.acknowledged.size();
  group.advance_time(20ms);
  group.is_appending = false;
  group.advance_time(20ms);

  SCOPED_TRACE(fmt::format("seed {}\n{}", seed, group.trace));
  ASSERT_EQ(group.violation, "");
  ASSERT_LT(settling_time, 1s);
  ASSERT_GT(group.acknowledged.size(), acknowledged_count);
  ASSERT_TRUE(can_restore_store(group));
  for (int index = 0; index < group.size.relay_count; ++index) {
    ASSERT_EQ(group.get_relay(index).machine.values, group.acknowledged) << "relay " << index;
  }
}

void run_schedules(const Backups& backups) {
  const std::uint64_t first_seed = get_environment_number("POMONA_FIRST_SEED", 1);
  const std::uint64_t seed_count = get_environment_number("POMONA_SEED_COUNT", 100);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    run_schedule(seed, backups);
  }
}

TEST(RandomFaults, LoseNoAcknowledgedEntryAndEndWithAFullGroup) { run_schedules({}); }

TEST(RandomFaults, LoseNoAcknowledgedEntryWhenTheStoreIsRestored) { run_schedules({std::nullopt}); }

TEST(RandomFaults, LoseNoAcknowledgedEntryWhenAnUnrelatedBackupIsRestored) {
  // As many as the earlier values, on average.
  run_schedules(Backups(40, SimulatedGroup::make_unrelated_backup()));
}

}  // namespace
}  // namespace pomona::failover
