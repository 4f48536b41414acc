// Checks the properties of models/claims.pml on the code, with delays far beyond every timeout.
#include <gtest/gtest.h>

#include <random>

#include "tests/fleet/scripted_fleet.hpp"

namespace pomona::fleet {
namespace {

constexpr std::size_t kGroupCount = 3;
constexpr GroupTime kStep = 5ms;

class RandomFleet {
 public:
  RandomFleet(std::uint32_t seed, bool has_sharing_legs) : generator_(seed), has_sharing_legs_(has_sharing_legs) {
    fleet_.route_datagram = [this](const ScriptedDatagram&) {
      if (draw_index(100) >= impairment_percent_) return std::vector{GroupTime{}};
      std::vector<GroupTime> delays(draw_index(3));
      for (GroupTime& delay : delays) delay = GroupTime(draw_index(std::size_t{1000} << draw_index(13)));
      return delays;
    };
  }

  void run_faults() {
    impairment_percent_ = 10 * draw_index(7);
    for (int step = 0; step < 1500; ++step) {
      if (draw_index(4) == 0) change_call(ports_[draw_index(ports_.size())]);
      if (draw_index(80) == 0) inject_fault(draw_index(kGroupCount));
      fleet_.advance_time(kStep, kStep);
      check_current_calls();
    }
  }

  void check_recovery() {
    impairment_percent_ = 0;
    for (ScriptedGroup& group : fleet_.groups) group.reload_configuration(configuration_);
    fleet_.advance_time(7s, kStep);
    check_current_calls();
    for (Port& port : ports_) start_call(port);
    fleet_.advance_time(300ms, kStep);
    for (const Port& port : ports_) {
      if (!fleet_.groups[port.group].is_sending(port.id)) throw std::logic_error("a call fails after the last fault");
    }
  }

  std::size_t established_call_count = 0;

 private:
  struct Port {
    Endpoint endpoint;
    // Of the SBC's current call, if it has one.
    std::string id;
    std::size_t group = 0;
  };

  std::size_t draw_index(std::size_t count) { return generator_() % count; }

  void start_call(Port& port) {
    port.id = std::to_string(++call_number_);
    port.group = draw_index(kGroupCount);
    const bool shares_endpoint = has_sharing_legs_ && draw_index(3) > 0;
    fleet_.groups[port.group].start_call({.id = port.id, .remote = port.endpoint, .shares_endpoint = shares_endpoint});
  }

  void change_call(Port& port) {
    if (port.id.empty()) return start_call(port);
    ScriptedGroup& group = fleet_.groups[port.group];
    if (!group.results.contains(port.id)) return;
    established_call_count += group.is_sending(port.id) ? 1 : 0;
    if (draw_index(2) == 0) group.end_call(port.id);
    port.id.clear();
  }

  void inject_fault(std::size_t index) {
    ScriptedGroup& group = fleet_.groups[index];
    const std::size_t kind = draw_index(10);
    if (kind == 0) {
      previous_configuration_ =
          std::exchange(configuration_, make_configuration(kGroupCount, {draw_index(kGroupCount), 1, 2}));
    } else if (kind <= 5) {
      for (ScriptedGroup& other : fleet_.groups) {
        if (draw_index(4) > 0)
          other.reload_configuration(draw_index(10) == 0 ? previous_configuration_ : configuration_);
      }
    } else {
      kind == 6 ? group.start_from_disk(group.get_committed_count() - draw_index(group.get_committed_count() / 2 + 1))
                : group.take_over();
      // The SBC gives up the calls that have lost their setup, or may have lost their claim.
      for (Port& port : ports_) {
        if (port.group == index && (kind == 6 || group.table->find_rule(port.id) == nullptr)) port.id.clear();
      }
    }
  }

  void check_current_calls() {
    for (const Port& port : ports_) {
      const ScriptedGroup& group = fleet_.groups[port.group];
      const auto result = group.results.find(port.id);
      if (result == group.results.end()) continue;
      if (result->second == "ok" ? !group.is_sending(port.id) : result->second.ends_with("of another group")) {
        throw std::logic_error(fmt::format("call {} has lost its endpoint: {}", port.id, result->second));
      }
    }
  }

  std::mt19937 generator_;
  const bool has_sharing_legs_;
  ScriptedFleet fleet_{kGroupCount};
  Configuration configuration_ = fleet_.groups[0].configuration;
  Configuration previous_configuration_ = configuration_;
  std::vector<Port> ports_{{{get_sbc_address(0), 1000}}, {{get_sbc_address(0), 1002}}, {{get_sbc_address(1), 1000}}};
  std::size_t impairment_percent_ = 0;
  std::size_t call_number_ = 0;
};

class RandomOrderTest : public testing::TestWithParam<bool> {};

TEST_P(RandomOrderTest, OneGroupSendsAndTheCurrentCallKeepsItsEndpoint) {
  constexpr std::uint32_t kSeedCount = 300;
  std::size_t call_count = 0;
  for (std::uint32_t seed = 0; seed < kSeedCount; ++seed) {
    RandomFleet fleet(seed, /*has_sharing_legs=*/GetParam());
    EXPECT_NO_THROW(fleet.run_faults(); fleet.check_recovery()) << "seed " << seed;
    call_count += fleet.established_call_count;
  }
  EXPECT_GT(call_count, 20 * kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutSharingLegs, RandomOrderTest, testing::Bool());

}  // namespace
}  // namespace pomona::fleet
