// Random faults that never end. The group serves if it can, and survives each failure that its status promises.
#include <gtest/gtest.h>

#include "tests/failover/seed_range.hpp"
#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {
namespace {

// For a report of a hung disk, and for each unfit relay to win once and yield.
constexpr Duration kSettlingDuration = 6s;
// P3.
constexpr Duration kMaxOutage = 500ms;

class FaultyGroup : public SimulatedGroup {
 public:
  FaultyGroup(std::uint64_t seed, GroupSize group_size) : SimulatedGroup(seed, group_size) { is_alive_.fill(true); }

  void inject_fault() {
    const int index = draw_event(0.3) ? get_active_index() : draw_index(get_node_count());
    const int peer = (index + 1 + draw_index(get_node_count() - 1)) % get_node_count();
    const int scope = draw_index(3);
    // Applies to one direction, to both, or to all links of the node.
    const auto visit_pairs = [&](const std::function<void(int source, int destination)>& visit_pair) {
      for (int other = 0; other < get_node_count(); ++other) {
        if (other == index || (scope < 2 && other != peer)) continue;
        visit_pair(index, other);
        if (scope > 0) visit_pair(other, index);
      }
    };
    const std::vector<std::pair<const char*, Task>> faults{
        {"cut", [&] { visit_pairs([&](int source, int destination) { set_cut(source, destination, true); }); }},
        {"control loss",
         [&] { visit_pairs([&](int source, int destination) { links[source][destination].loss = 1; }); }},
        {"media cut",
         [&] { visit_pairs([&](int source, int destination) { media_links[source][destination].is_cut = true; }); }},
        {"closed log link", [&] { visit_pairs(std::bind_front(&FaultyGroup::close_log_link, this)); }},
        {"hung disk",
         [&] {
           disks.at(index).sync_delay = 1h;
           journals.at(index).sync_error = "a sync hangs";
         }},
        {"crash", [&] { crash_node(index); }},
        {"restart", [&] { restart_node(index, false); }},
        {"reboot", [&] { restart_node(index, true); }},
        {"restart of all relays", [&] {
           for (int relay = 0; relay < size.relay_count; ++relay) kill_node(relay);
           for (int count = 0; count < size.relay_count; ++count)
             restart_node((index + count) % size.relay_count, false);
         }}};
    const auto& [name, inject] = faults.at(draw_index(static_cast<int>(faults.size())));
    add_trace(fmt::format("fault: {} node={} peer={} scope={}", name, index, peer, scope));
    inject();
  }

  // Returns whether some relay reaches a majority that has working disks, and a voter with a listed journal.
  bool has_working_majority() const {
    for (int relay = 0; relay < size.relay_count; ++relay) {
      int voter_count = 0;
      bool has_log = false;
      for (int index = 0; index < get_node_count(); ++index) {
        if (!is_connected(relay, index)) continue;
        voter_count += journals.at(index).sync_error.empty() ? 1 : 0;
        has_log |= has_listed_journal(index);
      }
      if (is_running(relay) && journals.at(relay).sync_error.empty() && has_log && 2 * voter_count > get_node_count()) {
        return true;
      }
    }
    return false;
  }

  // Returns the time until an entry that was appended after this call has been acknowledged under a lease.
  Duration wait_for_commit() {
    const std::size_t entry_count = get_entry_count();
    return wait_until([&] {
      return is_serving(get_active_index()) && !acknowledged.empty() && std::stoull(acknowledged.back()) > entry_count;
    });
  }

  // Injects one of the failures that the status of a random relay calls survived. Returns false if there is none.
  bool inject_survived_failure() {
    const int reporter = draw_index(size.relay_count);
    if (!is_running(reporter)) return false;
    const QuorumStatus status = get_relay(reporter).coordinator.get_status().quorum;
    std::vector<std::pair<const char*, Task>> failures;
    if (status.survives_active) failures.emplace_back("active", [this] { crash_node(get_active_index()); });
    if (status.survives_any_host)
      failures.emplace_back("any_host", [this] { crash_node(draw_index(get_node_count())); });
    if (status.survives_control_network) {
      // The links for the log continue on the media network.
      failures.emplace_back("control_network", [this] { visit_control_links([](Link& link) { link.loss = 1; }); });
    }
    if (failures.empty()) return false;
    const auto& [name, inject] = failures.at(draw_index(static_cast<int>(failures.size())));
    add_trace(fmt::format("failure that relay {} calls survived: {}", reporter, name));
    inject();
    return true;
  }

 private:
  void crash_node(int index) {
    add_trace(fmt::format("crash of node {}", index));
    is_alive_.at(index) = false;
    kill_node(index);
  }

  void restart_node(int index, bool is_reboot) {
    kill_node(index);
    advance_time(draw_duration(draw_event(0.5) ? 20ms : 1500ms));
    if (is_alive_.at(index)) is_reboot ? reboot_node(index) : start_node(index);
  }

  void close_log_link(int source, int destination) { links[source][destination].is_stream_closed = true; }

  bool is_connected(int relay, int index) const {
    const auto passes = [&](int source, int destination) {
      const Link& link = links[source][destination];
      return !link.is_cut && !link.is_stream_closed && (link.loss == 0 || !media_links[source][destination].is_cut);
    };
    // A reply returns on the network of its request.
    const auto has_round_trip = [&](const auto& network) {
      const auto works = [](const Link& link) { return !link.is_cut && link.loss == 0; };
      return works(network[relay][index]) && works(network[index][relay]);
    };
    return is_alive_.at(index) && (relay == index || (passes(relay, index) && passes(index, relay) &&
                                                      (has_round_trip(links) || has_round_trip(media_links))));
  }

  std::array<bool, kMaxNodeCount> is_alive_{};
};

// The number of seeds in which each property applied.
struct Coverage {
  std::uint64_t majority_count = 0;
  std::uint64_t failure_count = 0;
};

void check_seed(FaultyGroup& group, Coverage& coverage) {
  group.advance_time(200ms);
  for (int count = 1 + group.draw_index(5); count > 0; --count) {
    group.inject_fault();
    group.advance_time(group.draw_duration(group.draw_event(0.5) ? 20ms : 1500ms));
  }
  // Idle time costs little to simulate.
  group.is_appending = group.draw_event(0.3);
  group.advance_time(kSettlingDuration);
  group.is_appending = true;
  if (group.has_working_majority()) {
    ++coverage.majority_count;
    ASSERT_LT(group.wait_for_commit(), kMaxOutage) << "a working majority does not serve";
    group.advance_time(kMaxOutage);
  }
  if (group.inject_survived_failure()) {
    ++coverage.failure_count;
    group.advance_time(kMaxOutage - 100ms);
    ASSERT_LT(group.wait_for_commit(), 100ms) << "the group does not survive the failure";
  }
  ASSERT_EQ(group.violation, "");
}

TEST(LastingFaults, GroupServesIfItCanAndItsStatusIsRight) {
  constexpr auto kSizes = std::to_array<GroupSize>({{3, 2}, {2, 1}, {3, 0}, {3, 2}, {2, 3}});
  Coverage coverage;
  const SeedRange seeds = read_seed_range(150);
  for (const std::uint64_t seed : seeds) {
    FaultyGroup group(seed, kSizes.at(seed % kSizes.size()));
    check_seed(group, coverage);
    ASSERT_FALSE(HasFailure()) << fmt::format("seed {}\n{}", seed, group.trace);
  }
  EXPECT_GE(coverage.majority_count, seeds.size() / 3);
  EXPECT_GE(coverage.failure_count, seeds.size() / 4);
}

}  // namespace
}  // namespace pomona::failover
