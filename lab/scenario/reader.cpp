#include "lab/scenario/reader.hpp"

#include <algorithm>
#include <charconv>
#include <span>

#include "common/identifiers.hpp"
#include "config/reader.hpp"
#include "lab/scenario/names.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

using config::Range;
using config::Table;

constexpr Range<double> kFractionRange{0, 1};
constexpr Range<double> kSecondsRange{0, 86'400};
constexpr Range<double> kMillisecondsRange{0, 60'000};
constexpr Range<double> kSetupRateRange{0, 1'000'000};
constexpr Range<double> kPerMinuteRange{0, 600};
constexpr Range<std::uint32_t> kCallCountRange{0, 4'000'000};
constexpr Range<std::uint32_t> kThreadCountRange{0, 32};
constexpr double kMaxStarvedGapMs = 100;

// These leave `value`, the default, unchanged if `key` is absent.
void read_key(const Table& table, std::string_view key, double& value, Range<double> range) {
  value = table.get_float(key, value, range);
}

void read_key(const Table& table, std::string_view key, std::uint32_t& value, Range<std::uint32_t> range) {
  value = table.get_integer(key, value, range);
}

ClusterSize read_cluster(const Table& table) {
  ClusterSize cluster;
  read_key(table, "groups", cluster.groups, {1, kMaxGroupCount});
  read_key(table, "relays", cluster.relays, {2, 3});
  read_key(table, "witnesses", cluster.witnesses, {0, 4});
  read_key(table, "engines", cluster.engines, {1, kMaxEngineCount / 2});
  read_key(table, "engines_per_failure_domain", cluster.engines_per_failure_domain, {1, cluster.engines});
  read_key(table, "engine_batch_ms", cluster.engine_batch_ms, {0, 30});
  read_key(table, "border_controllers", cluster.border_controllers, {1, 64});
  read_key(table, "relay_threads", cluster.relay_threads, kThreadCountRange);
  read_key(table, "segment_threads", cluster.segment_threads, kThreadCountRange);
  read_key(table, "border_threads", cluster.border_threads, kThreadCountRange);
  cluster.colocate = table.get_boolean("colocate", cluster.colocate);
  cluster.guard = table.get_boolean("guard", cluster.guard);
  cluster.state_on_disk = table.get_boolean("state_on_disk", cluster.state_on_disk);
  cluster.relay_config = table.get_string("relay_config", "");
  cluster.engine_type = table.get_choice<EngineType>(
      "engine_type", cluster.engine_type,
      {{"reference", EngineType::reference}, {"rtpengine", EngineType::rtpengine}, {"native", EngineType::native}});

  if (table.contains("engine_capacity")) {
    cluster.engine_capacity = table.get_integers<std::uint32_t>("engine_capacity", {1, 10'000'000});
  }
  if (table.is_array("engine_capacity") && cluster.engine_capacity.size() != cluster.engines) {
    table.report_error("engine_capacity", fmt::format("has {} entries, but engines is {}",
                                                      cluster.engine_capacity.size(), cluster.engines));
  }
  const std::uint32_t first_capacity = cluster.engine_capacity.empty() ? 1 : cluster.engine_capacity.front();
  cluster.engine_capacity.resize(cluster.engines, first_capacity);
  return cluster;
}

Result<std::string> parse_codec(std::string_view text) {
  if (const sdp::CodecInfo* codec = sdp::find_codec(text)) return std::string(codec->name);
  return make_error("expected one of {}, got {:?}", fmt::join(sdp::kCodecNames, ", "), text);
}

Irregularities read_irregularities(const Table& table, const TrafficMix& mix) {
  Irregularities result;
  result.reorder_fraction = static_cast<float>(table.get_float("reorder_fraction", 0.0, {0, 0.5}));
  const std::uint32_t max_burst_size = 1 + Irregularities::kMaxBurstSpanMs / std::max(mix.ptime_ms, 1U);
  read_key(table, "burst_size", result.burst_size, {1, std::min(max_burst_size, Irregularities::kMaxBurstSize)});
  result.clock_factor = static_cast<float>(table.get_float("clock_factor", 1.0, {0, 6}));
  if (table.contains("other_codec")) {
    const std::string name = table.get_parsed("other_codec", mix.codec, parse_codec);
    if (name == mix.codec) table.report_error("other_codec", fmt::format("{:?} is also the codec", name));
    result.other_codec_index = sdp::find_codec(name) - sdp::kCodecs.data();
    result.packets_per_codec = table.get_integer<std::uint32_t>("packets_per_codec", 50, {1, 30'000});
  }
  result.asymmetric_payload_types = table.get_boolean("asymmetric_payload_types", false) ? 1 : 0;
  read_key(table, "digit_sequence_step_back", result.digit_sequence_step_back, {0, 30'000});
  return result;
}

Signaling read_signaling(const Table& table, const TrafficMix& mix) {
  const auto signaling = table.get_choice<Signaling>(
      "signaling", mix.signaling,
      {{"http", Signaling::http}, {"ng", Signaling::ng}, {"ng_volte", Signaling::ng_volte}});
  if (signaling == Signaling::http) return signaling;
  // Each party sends with the other's payload types, so the lab's fixed ones must mean the same on both legs.
  const auto is_dynamic = [](const std::string& name) {
    return sdp::find_codec(name)->payload_type >= sdp::kFirstDynamicPayloadType;
  };
  if (mix.legs != 2 || mix.irregularities.asymmetric_payload_types != 0 ||
      (!mix.peer_codec.empty() && (is_dynamic(mix.codec) || is_dynamic(mix.peer_codec)))) {
    table.report_error("signaling",
                       "ng needs legs = 2, no asymmetric_payload_types, and no transcoding of AMR-WB or opus");
  }
  return signaling;
}

TrafficMix read_mix(const Table& table) {
  TrafficMix mix;
  read_key(table, "weight", mix.weight, {0, 1e9});
  mix.codec = table.get_parsed("codec", mix.codec, parse_codec);
  read_key(table, "ptime_ms", mix.ptime_ms, {sdp::kMinPtimeMs, sdp::kMaxPtimeMs});
  read_key(table, "legs", mix.legs, {1, kMaxLegCount});
  read_key(table, "cost", mix.cost, {1, 1000});
  mix.priority = table.get_choice<Priority>("priority", mix.priority,
                                            {{"normal", Priority::normal}, {"emergency", Priority::emergency}});
  read_key(table, "silence_fraction", mix.silence_fraction, {0, 0.999});
  read_key(table, "dtmf_per_minute", mix.dtmf_per_minute, kPerMinuteRange);
  read_key(table, "source_changes_per_minute", mix.source_changes_per_minute, kPerMinuteRange);
  mix.start_near_wrap = table.get_boolean("start_near_wrap", mix.start_near_wrap);
  mix.irregularities = read_irregularities(table, mix);
  mix.route =
      table.get_choice<CallRoute>("route", mix.route, {{"engine", CallRoute::engine}, {"auto", CallRoute::automatic}});
  mix.record = table.get_boolean("record", mix.record);
  if (std::string name = table.get_parsed("peer_codec", mix.codec, parse_codec); name != mix.codec) {
    mix.peer_codec = std::move(name);
    if (mix.legs != 2 || mix.ptime_ms != sdp::kDefaultPtimeMs || mix.irregularities != Irregularities{})
      table.report_error("peer_codec", "needs legs = 2, ptime_ms = 20 and a regular stream");
  }
  mix.signaling = read_signaling(table, mix);
  return mix;
}

Traffic read_traffic(const Table& table) {
  Traffic traffic;
  read_key(table, "calls", traffic.calls, kCallCountRange);
  read_key(table, "setups_per_s", traffic.setups_per_s, kSetupRateRange);
  read_key(table, "max_outstanding_setups", traffic.max_outstanding_setups, {0, 65'536});
  traffic.hold_time = table.get_choice<HoldTimeDistribution>(
      "hold_time", traffic.hold_time,
      {{"lognormal", HoldTimeDistribution::lognormal}, {"exponential", HoldTimeDistribution::exponential}});
  read_key(table, "border_controller_skew", traffic.border_controller_skew, {0, 10});
  read_key(table, "packet_rate_scale", traffic.packet_rate_scale, {0.001, 1});
  read_key(table, "full_rate_calls", traffic.full_rate_calls, kCallCountRange);
  traffic.endpoint_reuse = table.get_choice<EndpointReuse>(
      "endpoint_reuse", traffic.endpoint_reuse, {{"lifo", EndpointReuse::lifo}, {"fifo", EndpointReuse::fifo}});
  read_key(table, "lost_teardown_fraction", traffic.lost_teardown_fraction, kFractionRange);
  read_key(table, "duplicate_request_fraction", traffic.duplicate_request_fraction, kFractionRange);
  read_key(table, "duplicate_request_delay_ms", traffic.duplicate_request_delay_ms, kMillisecondsRange);
  read_key(table, "late_media_ms", traffic.late_media_ms, kMillisecondsRange);
  traffic.routing =
      table.get_choice<Routing>("routing", traffic.routing, {{"home", Routing::home}, {"any", Routing::any}});
  // The mean hold time is calls / setups_per_s, so there is no base traffic without calls.
  if (traffic.calls == 0) traffic.setups_per_s = 0;

  const std::vector<Table> mix_tables = table.get_tables("mix");
  if (mix_tables.empty()) return traffic;
  traffic.mix.resize(mix_tables.size());
  std::ranges::transform(mix_tables, traffic.mix.begin(), read_mix);
  if (std::ranges::max(traffic.mix, {}, &TrafficMix::weight).weight == 0) {
    mix_tables.front().report_error("weight", "is 0 in every entry");
  }
  return traffic;
}

Burst read_burst(const Table& table, const Scenario& scenario) {
  Burst burst;
  read_key(table, "at_s", burst.at_s, {0, scenario.duration_s});
  read_key(table, "duration_s", burst.duration_s, kSecondsRange);
  read_key(table, "setups_per_s", burst.setups_per_s, kSetupRateRange);
  if (table.contains("mean_hold_time_s")) {
    burst.mean_hold_time_s = table.get_float("mean_hold_time_s", config::kRequired, {0.001, kSecondsRange.maximum});
  }
  read_key(table, "teardown_fraction", burst.teardown_fraction, kFractionRange);
  return burst;
}

Fault read_fault(const Table& table, const Scenario& scenario) {
  Fault fault;
  read_key(table, "at_s", fault.at_s, {0, scenario.duration_s});
  read_key(table, "jitter_s", fault.jitter_s, {0, scenario.duration_s - fault.at_s});
  fault.action = table.get_parsed("action", fault.action, parse_fault_action);
  fault.target = table.get_parsed("target", fault.target, parse_fault_target);
  read_key(table, "group", fault.group, {});
  read_key(table, "duration_s", fault.duration_s, kSecondsRange);
  fault.peer = table.get_parsed("peer", fault.peer, parse_fault_target);
  fault.direction = table.get_choice<LinkDirection>(
      "direction", fault.direction, {{"both", LinkDirection::both}, {"to_peer", LinkDirection::to_peer}});
  fault.network = table.get_parsed("network", fault.network, parse_fault_network);
  read_key(table, "loss", fault.impairment.loss, kFractionRange);
  read_key(table, "duplicate", fault.impairment.duplicate, kFractionRange);
  read_key(table, "reorder", fault.impairment.reorder, kFractionRange);
  read_key(table, "delay_ms", fault.impairment.delay_ms, kMillisecondsRange);
  read_key(table, "period_ms", fault.period_ms, {1, 1000});
  fault.max_recovery_ms =
      fault.action == FaultAction::starve ? kMaxStarvedGapMs : get_default_max_recovery_ms(fault.target);
  read_key(table, "max_recovery_ms", fault.max_recovery_ms, {0, 1000 * kSecondsRange.maximum});
  read_key(table, "max_evacuation_ms", fault.max_evacuation_ms, {0, 1000 * kSecondsRange.maximum});
  fault.reboot = table.get_boolean("reboot", fault.reboot);
  fault.replace_disk = table.get_boolean("replace_disk", fault.replace_disk);
  fault.external = table.get_boolean("external", fault.external);
  if (const auto error = find_fault_error(fault, scenario)) table.report_error(error->key, error->message);
  return fault;
}

std::vector<std::pair<double, double>> read_windows(const Table& table, std::string_view key) {
  auto windows = table.get_float_pairs(key, kSecondsRange);
  for (const auto& [from, to] : windows) {
    if (from > to) table.report_error(key, fmt::format("[{}, {}] ends before it starts", from, to));
  }
  return windows;
}

Scenario read_scenario(const Table& root) {
  Scenario scenario;
  scenario.seed = root.get_integer<std::uint64_t>("seed", scenario.seed);
  read_key(root, "duration_s", scenario.duration_s, {0.1, kSecondsRange.maximum});
  scenario.cluster = read_cluster(root.get_table("cluster"));
  scenario.traffic = read_traffic(root.get_table("traffic"));
  for (const Table& table : root.get_tables("bursts")) scenario.bursts.push_back(read_burst(table, scenario));
  for (const Table& table : root.get_tables("faults")) scenario.faults.push_back(read_fault(table, scenario));

  const Table expectations = root.get_table("expect");
  scenario.refusal_windows_s = read_windows(expectations, "refusal_windows_s");
  scenario.overload_windows_s = read_windows(expectations, "overload_windows_s");
  read_key(expectations, "max_loss_fraction", scenario.max_loss_fraction, kFractionRange);
  return scenario;
}

Result<> check_target_exists(const FaultTarget& target, const Scenario& scenario) {
  const ClusterSize& cluster = scenario.cluster;
  const auto check_index = [&](std::uint32_t index, std::string_view key, std::uint32_t count) -> Result<> {
    if (index < count) return {};
    return make_error("{:?} does not exist, because cluster.{} is {}", to_string(target), key, count);
  };
  switch (target.type) {
    case TargetType::spare:
      return check_index(2, "relays", cluster.relays);
    case TargetType::relay:
      return check_index(target.index, "relays", cluster.relays);
    case TargetType::witness:
      return check_index(target.index, "witnesses", cluster.witnesses);
    case TargetType::engine:
      return check_index(target.index, "engines", cluster.engines);
    case TargetType::border_controller:
      if (scenario.traffic.routing == Routing::any)
        return make_error(R"({:?} is no node of its own, because traffic.routing is "any")", to_string(target));
      return check_index(target.index, "border_controllers", cluster.border_controllers);
    default:
      return {};
  }
}

// `names` is in the order of the enumerators.
template <typename Enumeration>
Result<Enumeration> parse_name(std::string_view text, std::span<const std::string_view> names) {
  const auto name = std::ranges::find(names, text);
  if (name == names.end()) return make_error("expected one of {}, got {:?}", fmt::join(names, ", "), text);
  return static_cast<Enumeration>(name - names.begin());
}

bool is_applicable(FaultAction action, const FaultTarget& target) {
  if (target.type == TargetType::control_network)
    return action == FaultAction::isolate || action == FaultAction::impair;
  switch (action) {
    case FaultAction::stall_media:
    case FaultAction::drain:
      return target.is_engine();
    case FaultAction::starve:
    case FaultAction::switchover:
      return target.is_relay();
    default:
      return true;
  }
}

// Refuses a `network` with which the fault would have no effect.
Result<> check_network(const Fault& fault) {
  if (fault.network == FaultNetwork::both) return {};
  if (!fault.is_link_fault())
    return make_error("applies to isolate, cut_link and impair, not to {}", to_string(fault.action));
  for (const FaultTarget& end : {fault.target, fault.action == FaultAction::cut_link ? fault.peer : fault.target}) {
    if (end.type == (fault.network == FaultNetwork::media ? TargetType::control_network : TargetType::segment)) {
      return make_error("{:?} is not on the {:?} network", to_string(end),
                        kNetworkNames.at(to_underlying(fault.network)));
    }
  }
  return {};
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& source_path) {
  return config::read_text(text, source_path, read_scenario);
}

Result<FaultAction> parse_fault_action(std::string_view text) { return parse_name<FaultAction>(text, kActionNames); }

Result<FaultNetwork> parse_fault_network(std::string_view text) {
  return parse_name<FaultNetwork>(text, kNetworkNames);
}

Result<FaultTarget> parse_fault_target(std::string_view text) {
  FaultTarget target;
  // The comparison below rejects a suffix that is not exactly a number.
  const std::string_view suffix = text.substr(text.find(':') + 1);
  std::from_chars(suffix.data(), suffix.data() + suffix.size(), target.index);
  for (std::size_t type = 0; type < kTargetNames.size(); ++type) {
    target.type = static_cast<TargetType>(type);
    if (to_string(target) == text) return target;
  }
  return make_error("expected one of {}, got {:?}", fmt::join(kTargetNames, ", "), text);
}

std::optional<FaultError> find_fault_error(const Fault& fault, const Scenario& scenario) {
  const ClusterSize& cluster = scenario.cluster;
  if (fault.group >= cluster.groups) {
    return FaultError{"group",
                      fmt::format("{} does not exist, because cluster.groups is {}", fault.group, cluster.groups)};
  }
  if (const Result<> result = check_target_exists(fault.target, scenario); !result)
    return FaultError{"target", result.error()};
  if (!is_applicable(fault.action, fault.target)) {
    return FaultError{"target",
                      fmt::format("{} does not apply to {:?}", to_string(fault.action), to_string(fault.target))};
  }
  if (fault.external && fault.action > FaultAction::isolate) {
    return FaultError{"external",
                      fmt::format("applies to kill, restart, pause and isolate, not to {}", to_string(fault.action))};
  }
  if (fault.external && fault.target.type == TargetType::control_network)
    return FaultError{"external", "applies to a machine, not to \"control_network\""};
  if ((fault.reboot || fault.replace_disk) && fault.action != FaultAction::restart)
    return FaultError{fault.reboot ? "reboot" : "replace_disk",
                      fmt::format("applies to restart, not to {}", to_string(fault.action))};
  if (fault.max_evacuation_ms > 0 && fault.action != FaultAction::impair)
    return FaultError{"max_evacuation_ms", fmt::format("applies to impair, not to {}", to_string(fault.action))};
  if (const Result<> result = check_network(fault); !result) return FaultError{"network", result.error()};
  if (fault.action != FaultAction::cut_link) return std::nullopt;
  if (fault.peer.type == TargetType::control_network)
    return FaultError{"peer", R"("control_network" is not a node; use isolate with network = "control")"};
  if (const Result<> result = check_target_exists(fault.peer, scenario); !result)
    return FaultError{"peer", result.error()};
  if (fault.peer == fault.target) {
    return FaultError{"peer", fmt::format("{:?} is also the target", to_string(fault.peer))};
  }
  return std::nullopt;
}

double get_default_max_recovery_ms(const FaultTarget& target) {
  if (target.is_engine()) return 300;
  using enum TargetType;
  const bool may_carry_media =
      target.type == active || target.type == relay || target.type == segment || target.type == border_controller;
  return may_carry_media ? 500 : 0;
}

}  // namespace pomona::lab
