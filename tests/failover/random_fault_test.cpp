// Random fault schedules. POMONA_FIRST_SEED and POMONA_SEED_COUNT select the seeds; a seed replays exactly.
#include <gtest/gtest.h>

#include "tests/failover/seed_range.hpp"
#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {
namespace {

// Each kind of schedule also has the faults of the previous kinds.
enum class ScheduleKind : std::uint8_t { intact_disks, lost_disks, voter_changes };
// By node.
using Backups = std::array<std::vector<Vote>, SimulatedGroup::kMaxNodeCount>;

constexpr Duration kMaxFaultDuration = 1500ms;

// Most durations are near the timeouts.
Duration draw_fault_duration(SimulatedGroup& group) {
  return group.draw_duration(std::array<Duration, 5>{5ms, 40ms, 60ms, 300ms, kMaxFaultDuration}[group.draw_index(5)]);
}

using Faults = std::vector<std::pair<const char*, SimulatedGroup::Task>>;

class FaultInjector {
 public:
  FaultInjector(SimulatedGroup& group, ScheduleKind kind, const Backups& backups)
      : group_(group), kind_(kind), backups_(backups) {}

  void inject_fault() {
    Faults faults = list_node_faults();
    if (kind_ == ScheduleKind::voter_changes)
      faults.insert(faults.end(), 3, {"voter change", [this] { change_voters(); }});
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
    const bool loses_disks = kind_ >= ScheduleKind::lost_disks;
    const auto outcome = static_cast<SimulatedDisk::UnsyncedWrite>(group_.draw_index(loses_disks ? 3 : 2));
    const Vote backup = backups_.at(index).at(group_.draw_index(static_cast<int>(backups_.at(index).size())));
    const std::array<SimulatedGroup::Task, 4> starts{
        std::bind_front(&SimulatedGroup::start_node, &group_, index),
        std::bind_front(&SimulatedGroup::reboot_node, &group_, index, outcome),
        std::bind_front(&SimulatedGroup::replace_disk, &group_, index, backup),
        std::bind_front(&SimulatedGroup::replace_disk, &group_, index, Vote{})};
    group_.schedule_task(group_.draw_duration(duration_), starts.at(group_.draw_index(loses_disks ? 4 : 2)));
  }

  // Applies to one disk or to all.
  void override_disks(auto SimulatedDisk::*field, auto faulty, auto normal) {
    const bool is_shared = group_.draw_event(0.3);
    for (int index = 0; index < group_.get_node_count(); ++index) {
      if (is_shared || index == index_) override_value(group_.disks.at(index).*field, faulty, normal);
    }
  }

  // Each relay omits some voters for a while, and reloads at a time of its own.
  void change_voters() {
    for (const int index : {index_, group_.draw_event(0.5) ? peer_ : index_}) {
      for (int relay_index = 0; relay_index < group_.size.relay_count; ++relay_index) {
        // Without a vote, the relay would found a new group of the remaining voters.
        const auto reload = [&group = group_, relay_index, index](bool is_configured) {
          group.set_voter_configured(relay_index, index, is_configured || !group.disks.at(relay_index).has_view());
        };
        group_.schedule_task(group_.draw_duration(duration_ / 4), std::bind_front(reload, false));
        group_.schedule_task(duration_ - group_.draw_duration(duration_ / 4), std::bind_front(reload, true));
      }
    }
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
        {"slow disk", [this] { override_disks(&SimulatedDisk::sync_delay, group_.draw_duration(10ms), 0ms); }},
        {"stalled disk", [this] { override_disks(&SimulatedDisk::sync_delay, duration_, 0ms); }},
        {"full disk", [this] { override_disks(&SimulatedDisk::is_full, true, false); }},
        {"full journal", [this] { override_value(group_.journals.at(index_).capacity, std::size_t{0}, SIZE_MAX); }},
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
        {"reconnection", [this] { group_.replace_connection(index_, peer_); }},
        {"switchover", [&relay, now] { std::ignore = relay.coordinator.start_switchover(std::nullopt, now); }},
        {"epoch hint", [this, &relay, now] { relay.coordinator.handle_epoch_hint(group_.chosen_view.epoch, now); }},
    };
  }

  SimulatedGroup& group_;
  const ScheduleKind kind_;
  const Backups& backups_;
  const int index_ = group_.draw_event(0.4) ? group_.get_active_index() : group_.draw_index(group_.get_node_count());
  const int peer_ = (index_ + 1 + group_.draw_index(group_.get_node_count() - 1)) % group_.get_node_count();
  const Duration duration_ = draw_fault_duration(group_);
};

bool has_all_voters(const SimulatedGroup& group) {
  for (int index = 0; index < group.size.relay_count; ++index) {
    const Status status = group.get_relay(index).coordinator.get_status();
    if (status.view != group.chosen_view ||
        std::ranges::count(status.quorum.voters, VoterStage::voting, &VoterStatus::stage) < group.get_node_count()) {
      return false;
    }
  }
  return true;
}

void run_schedule(std::uint64_t seed, ScheduleKind kind) {
  constexpr auto kSizes = std::to_array<GroupSize>({{3, 2}, {3, 0}, {2, 0}, {2, 2}, {3, 2}, {2, 1}, {3, 3}});
  SimulatedGroup group(seed, kSizes.at(seed % kSizes.size()));
  group.allows_unknown_senders = kind == ScheduleKind::voter_changes;
  Backups backups;
  group.advance_time(group.draw_duration(100ms));
  for (int fault_index = 0; fault_index < 80; ++fault_index) {
    for (int index = 0; index < group.get_node_count(); ++index) {
      if (group.disks.at(index).has_view() || backups.at(index).empty())
        backups.at(index).push_back(group.disks.at(index).load_vote());
    }
    FaultInjector(group, kind, backups).inject_fault();
    group.advance_time(draw_fault_duration(group) / (1 + seed % 8));
  }
  // A sync that begins as its fault ends may take as long again.
  group.advance_time(2 * kMaxFaultDuration + 500ms);
  const Duration settling_time = group.wait_until([&] { return group.is_settled(); });
  const std::size_t acknowledged_count = group.acknowledged.size();
  group.advance_time(20ms);
  group.is_appending = false;
  group.advance_time(20ms);

  SCOPED_TRACE(fmt::format("seed {}\n{}", seed, group.trace));
  ASSERT_EQ(group.violation, "");
  ASSERT_LT(settling_time, 1s);
  ASSERT_GT(group.acknowledged.size(), acknowledged_count);
  ASSERT_TRUE(has_all_voters(group));
  for (int index = 0; index < group.get_node_count(); ++index) {
    ASSERT_TRUE(group.has_listed_journal(index)) << "node " << index;
    ASSERT_EQ(group.find_machine(index)->values, group.acknowledged) << "node " << index;
  }
}

void run_schedules(ScheduleKind kind) {
  for (const std::uint64_t seed : read_seed_range(100)) {
    if (!testing::Test::HasFailure()) run_schedule(seed, kind);
  }
}

TEST(RandomFaults, LoseNoAcknowledgedEntryAndEndWithAFullGroup) { run_schedules(ScheduleKind::intact_disks); }

TEST(RandomFaults, LoseNoAcknowledgedEntryWhenDisksAreLostOrRestored) { run_schedules(ScheduleKind::lost_disks); }

TEST(RandomFaults, LoseNoAcknowledgedEntryWhenTheVotersChange) { run_schedules(ScheduleKind::voter_changes); }

}  // namespace
}  // namespace pomona::failover
