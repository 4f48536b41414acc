// Random fault schedules. POMONA_FIRST_SEED and POMONA_SEED_COUNT select the seeds; a seed replays exactly.
#include <gtest/gtest.h>

#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {
namespace {

using Backups = std::vector<std::optional<std::string>>;

constexpr int kRelayCount = SimulatedGroup::kRelayCount;
constexpr Duration kMaxFaultDuration = 1500ms;

std::uint64_t get_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

// Most durations are near the timeouts.
Duration draw_fault_duration(SimulatedGroup& group) {
  return group.draw_duration(std::array<Duration, 5>{5ms, 40ms, 60ms, 300ms, kMaxFaultDuration}[group.draw_index(5)]);
}

void inject_fault(SimulatedGroup& group) {
  const int index = group.draw_event(0.4) ? group.get_active_index() : group.draw_index(kRelayCount);
  if (!group.is_running(index)) {
    return;
  }
  const int peer = (index + 1 + group.draw_index(kRelayCount - 1)) % kRelayCount;
  const Duration duration = draw_fault_duration(group);
  SimulatedGroup::Relay& relay = group.get_relay(index);
  SimulatedGroup::Link& link = group.links[index][peer];
  const auto override_value = [&]<typename Value>(Value& field, auto faulty, auto normal) {
    field = faulty;
    group.schedule_task(duration, [&field, normal] { field = normal; });
  };
  const auto schedule_restart = [&] { group.schedule_task(duration, [&group, index] { group.start_relay(index); }); };
  const std::vector<SimulatedGroup::Task> faults = {
      [&] {
        group.kill_relay(index);
        schedule_restart();
      },
      [&] {
        relay.coordinator.leave_group();
        schedule_restart();
      },
      [&] {
        group.set_isolated(index, true);
        group.schedule_task(duration, [&group, index] { group.set_isolated(index, false); });
      },
      [&] {
        relay.coordinator.set_health(static_cast<Health>(group.draw_index(2)));
        group.schedule_task(duration, [&group, index] {
          if (group.is_running(index)) {
            group.get_relay(index).coordinator.set_health(Health::healthy);
          }
        });
      },
      [&] {
        group.schedule_task(duration, [&group, peer, datagram = link.last_datagram] {
          if (group.is_running(peer) && !datagram.empty()) {
            EXPECT_TRUE(
                group.get_relay(peer).coordinator.handle_datagram(to_bytes(datagram), group.get_local_time(peer)));
          }
        });
      },
      [&] { group.pause_relay(index, duration); },
      [&] { relay.heartbeat_thread.paused_until = group.get_time() + duration; },
      [&] { relay.control_thread.paused_until = group.get_time() + duration; },
      [&] { group.replace_connection(index, peer); },
      [&] { std::ignore = relay.coordinator.start_switchover(std::nullopt, group.get_local_time(index)); },
      [&] { relay.coordinator.handle_epoch_hint(group.get_stored_view().epoch, group.get_local_time(index)); },
      [&] { override_value(link.is_cut, true, false); },
      [&] { override_value(link.is_stream_stalled, true, false); },
      [&] { override_value(link.loss, 0.7, 0.0); },
      [&] { override_value(link.duplication, 0.5, 0.0); },
      [&] { override_value(link.jitter, 80ms, 50us); },
      [&] { override_value(link.delay, 20ms, 50us); },
      [&] { override_value(group.max_thread_delay, 100ms, 50us); },
      [&] { override_value(group.store.is_reachable.at(index), false, true); },
      [&] { override_value(group.store.max_delay, 200ms, 1ms); },
      [&] { override_value(group.store.unknown_probability, 0.7, 0.0); },
  };
  faults[group.draw_index(static_cast<int>(faults.size()))]();
}

// The documented condition for a restore: all relays hear each other, and so know the newest view.
bool can_restore_store(const SimulatedGroup& group) {
  for (int index = 0; index < kRelayCount; ++index) {
    if (!group.is_running(index) || group.get_relay(index).heartbeat_thread.paused_until >= group.get_time()) {
      return false;
    }
    const Status status = group.get_relay(index).coordinator.get_status();
    if (status.view != group.get_stored_view() ||
        !std::ranges::all_of(status.peers, [](const auto& peer) { return peer.is_reachable; })) {
      return false;
    }
  }
  return true;
}

// If `backups` is not empty, the store is at times restored to one of them or to an earlier value.
void run_schedule(std::uint64_t seed, Backups backups = {}, const Timers& timers = {}) {
  SimulatedGroup group(seed, timers);
  const bool restores_store = !backups.empty();
  group.advance_time(group.draw_duration(100ms));
  for (int fault_index = 0; fault_index < 80; ++fault_index) {
    backups.push_back(group.store.value);
    if (restores_store && group.draw_event(0.1) && can_restore_store(group)) {
      group.restore_store(backups[group.draw_index(static_cast<int>(backups.size()))]);
    }
    inject_fault(group);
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
  for (int index = 0; index < kRelayCount; ++index) {
    ASSERT_EQ(group.get_relay(index).machine.values, group.acknowledged) << "relay " << index;
  }
}

void run_schedules(const Backups& backups, const Timers& timers = {}) {
  const std::uint64_t first_seed = get_environment_number("POMONA_FIRST_SEED", 1);
  const std::uint64_t seed_count = get_environment_number("POMONA_SEED_COUNT", 100);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    run_schedule(seed, backups, timers);
  }
}

TEST(RandomFaults, LoseNoAcknowledgedEntryAndEndWithAFullGroup) { run_schedules({}); }

TEST(RandomFaults, LoseNoAcknowledgedEntryWhenTheStoreIsRestored) { run_schedules({std::nullopt}); }

TEST(RandomFaults, LoseNoAcknowledgedEntryWhenAnUnrelatedBackupIsRestored) {
  // As many as the earlier values, on average.
  run_schedules(Backups(40, SimulatedGroup::make_unrelated_backup()));
}

TEST(RandomFaults, LoseNoAcknowledgedEntryWithGuardedTimers) { run_schedules({}, make_guarded_timers()); }

TEST(RandomFaults, StandbyThatFlappedRejoinsSoonAfterTheLastFault) { run_schedule(4284); }

}  // namespace
}  // namespace pomona::failover
