#include <gmock/gmock.h>

#include <set>

#include "lab/scenario/generator.hpp"
#include "lab/scenario/names.hpp"
#include "tests/lab/test_plan.hpp"

namespace pomona::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(ScenarioReader, EmptyFileHasTheDocumentedDefaults) {
  const Scenario scenario = parse_scenario("", "empty.toml").value();
  EXPECT_EQ(scenario.duration_s, 30);
  EXPECT_EQ(scenario.cluster.engine_capacity, std::vector<std::uint32_t>(20, 7000));
  EXPECT_EQ(scenario.traffic.calls, 120'000U);
  EXPECT_EQ(scenario.traffic.mix.size(), 1U);
}

TEST(ScenarioReader, AcceptsByteOrderMarkCarriageReturnsAndIntegersForFloats) {
  const Scenario scenario =
      make_test_plan(
          "\xEF\xBB\xBF[cluster]\r\nengines = 2\r\nengine_capacity = 5\r\n[expect]\r\nrefusal_windows_s = [[1, 2.5]]")
          .scenario;
  EXPECT_THAT(scenario.cluster.engine_capacity, ElementsAre(5, 5));
  EXPECT_THAT(scenario.refusal_windows_s, ElementsAre(std::pair(1.0, 2.5)));
}

TEST(ScenarioReader, DefaultDeadlineDependsOnTheTarget) {
  const std::map<std::string, double> expected_deadlines = {
      {"active", 500},    {"segment", 500},       {"border_controller:3", 500},
      {"engine:19", 300}, {"engine:random", 300}, {"standby", 0},
      {"spare", 0},       {"relay:2", 500},       {"witness:1", 0}};
  for (const auto& [target, deadline] : expected_deadlines) {
    const Fault fault = parse_scenario(fmt::format("[[faults]]\ntarget = '{}'", target), "").value().faults.at(0);
    EXPECT_EQ(fault.max_recovery_ms, deadline) << target;
    EXPECT_EQ(to_string(fault.target), target);
  }
}

TEST(ScenarioReader, ErrorsNameTheKeyAndTheValue) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"[traffic]\ncals = 3", "bad.toml:2", "cals"},
      {"duration_s = -1", "duration_s", "-1"},
      {"[cluster]\nengine_capacity = [1, 2]", "engine_capacity", "2 entries"},
      {"[cluster]\nengine_capacity = []", "engine_capacity", "0 entries"},
      {"[[traffic.mix]]\ncodec = 'MP3'", "codec", "MP3"},
      {"[[traffic.mix]]\nweight = 0", "weight", "0"},
      {"[[faults]]\nat_s = 31", "at_s", "31"},
      {"[[faults]]\naction = 'explode'", "action", "explode"},
      {"[[faults]]\ntarget = 'engine:20'", "target", "engine:20"},
      {"[[faults]]\ntarget = 'engine:1x'", "target", "engine:1x"},
      {"[[faults]]\ntarget = 'engine:N'", "target", "got \"engine:N\""},
      {"[[faults]]\naction = 'drain'", "target", "active"},
      {"[[faults]]\ntarget = 'relay:3'", "target", "cluster.relays is 3"},
      {"[[faults]]\nreplace_disk = true", "replace_disk", "kill"},
      {"[[faults]]\ngroup = 1", "group", "1"},
      {"[[faults]]\ntarget = 'witness:2'", "target", "cluster.witnesses is 2"},
      {"[[faults]]\nreboot = true", "reboot", "kill"},
      {"[[faults]]\nat_s = 29\njitter_s = 2", "jitter_s", "2"},
      {"[[faults]]\nnetwork = 'control'", "network", "kill"},
      {"[[faults]]\naction = 'impair'\nnetwork = 'wifi'", "network", "wifi"},
      {"[[faults]]\naction = 'impair'\ntarget = 'segment'\nnetwork = 'control'", "network", "segment"},
      {"[[faults]]\ntarget = 'control_network'", "target", "kill"},
      {"[[faults]]\naction = 'cut_link'\ntarget = 'standby'", "peer", "standby"},
      {"[cluster]\nrelays = 2\n[[faults]]\ntarget = 'spare'", "target", "spare"},
      {"[expect]\nrefusal_windows_s = [[2, 1]]", "refusal_windows_s", "[2, 1]"},
  };
  for (const auto& [text, key, value] : cases) {
    const Result<Scenario> scenario = parse_scenario(text, "bad.toml");
    ASSERT_FALSE(scenario) << text;
    EXPECT_THAT(scenario.error(), AllOf(HasSubstr(key), HasSubstr(value)));
  }
}

TEST(ScenarioReader, SeedSelectsTheJitterAndKeepsFaultsSimultaneous) {
  std::set<double> times;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Scenario scenario = parse_scenario("faults = [{at_s = 1, jitter_s = 2}, {at_s = 1, jitter_s = 2}]", "").value();
    scenario.seed = seed;
    draw_fault_times(scenario);
    EXPECT_EQ(scenario.faults[0].at_s, scenario.faults[1].at_s);
    EXPECT_NEAR(scenario.faults[0].at_s, 2, 1);
    times.insert(scenario.faults[0].at_s);
  }
  EXPECT_EQ(times.size(), 20U);
}

TEST(ScenarioReader, EveryScenarioInTheRepositoryHasAPlan) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator("scenarios")) {
    if (entry.is_directory()) continue;
    EXPECT_NO_THROW(make_test_plan(config::load_file(entry.path()).value())) << entry.path();
  }
}

TEST(ScenarioGenerator, ScenariosAreValidRepeatableAndCoverEveryTarget) {
  std::set<TargetType> targets;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const std::string text = generate_scenario({.seed = seed});
    ASSERT_EQ(text, generate_scenario({.seed = seed}));
    for (const Fault& fault : make_test_plan(text).scenario.faults) targets.insert(fault.target.type);
  }
  EXPECT_EQ(targets.size(), kTargetNames.size());
}

TEST(ScenarioGenerator, DemoCallsFitWithoutTwoEnginesOnEveryMachine) {
  for (std::uint32_t core_count = 1; core_count <= 256; ++core_count) {
    const Scenario scenario = make_test_plan(make_demo_scenario(core_count, 32 << 20)).scenario;
    EXPECT_LE(make_test_plan(make_demo_scenario(core_count, 212'992)).scenario.traffic.calls, 2'000U);
    double engine_call_count = 0;
    for (const TrafficMix& mix : scenario.traffic.mix) {
      if (!mix.is_direct()) engine_call_count += mix.weight * scenario.traffic.calls;
    }
    EXPECT_GT((scenario.cluster.engines - 2) * scenario.cluster.engine_capacity[0], 1.1 * engine_call_count);
  }
}

TEST(ScenarioGenerator, DemoHasDirectRecordedAndTranscodedCalls) {
  const Scenario scenario = make_test_plan(make_demo_scenario(2, 32 << 20)).scenario;
  EXPECT_EQ(scenario.cluster.engine_type, EngineType::native);
  EXPECT_TRUE(std::ranges::any_of(scenario.traffic.mix, &TrafficMix::is_direct));
  EXPECT_TRUE(std::ranges::any_of(scenario.traffic.mix, &TrafficMix::record));
  EXPECT_TRUE(std::ranges::any_of(scenario.traffic.mix, [](const TrafficMix& mix) { return !mix.peer_codec.empty(); }));
}

}  // namespace
}  // namespace pomona::lab
