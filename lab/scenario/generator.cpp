#include "lab/scenario/generator.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <vector>

#include "lab/scenario/random_writer.hpp"
#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

// The promised time for a returning relay to be a confirmed standby, and for a returning engine to count as live.
constexpr double kRejoinSeconds = 5;
constexpr double kRelayRecoverySeconds = 0.5;
constexpr double kTableRecoverySeconds = 1;
constexpr double kIncidentSpacingSeconds = 1;
constexpr double kMaxLoss = 0.7;
constexpr std::uint32_t kAllRelaysMask = 0b111;
// The calls fit in the remaining engines when this many fail.
constexpr std::uint32_t kAbsorbedEngineCount = 3;

// Each incident starts on a healthy cluster, so its deadlines and refusal windows follow from its own faults alone.
class ScenarioGenerator : RandomWriter {
 public:
  explicit ScenarioGenerator(const GeneratorOptions& options)
      : RandomWriter(options.seed), options_(options), engine_count_(std::clamp(options.call_count / 1000, 6U, 20U)) {}

  std::string generate_text() {
    using Self = ScenarioGenerator;
    add_cluster();
    add_traffic();
    while (start_s_ < options_.duration_s) {
      const auto add_incident = draw_item(
          {&Self::add_relay_failure, &Self::add_engine_failures, &Self::add_relay_and_engine_failure,
           &Self::add_two_relay_failures, &Self::add_failure_during_snapshot, &Self::add_zombie_with_stale_cache,
           &Self::add_link_cut, &Self::add_impairment, &Self::add_witness_degradation, &Self::add_capacity_shortage,
           &Self::add_overload, &Self::add_switchover, &Self::add_drain, &Self::add_heavy_loss,
           &Self::add_degradation_and_failure, &Self::add_control_outage, &Self::add_witness_failure,
           &Self::add_relay_restarts, &Self::add_failure_during_eviction});
      (this->*add_incident)();
      start_s_ = std::max(end_s_ + kIncidentSpacingSeconds, healthy_s_);
    }
    return fmt::format(
        "# pomona-lab generate --seed {0} --calls {1} --duration-s {2}\nseed = {0}\nduration_s = "
        "{3}\n{4}\n[expect]\nrefusal_windows_s = [{5}]\n",
        options_.seed, options_.call_count, options_.duration_s, std::ceil(start_s_ + kRelayRecoverySeconds),
        get_text(), fmt::join(refusal_windows_, ", "));
  }

 private:
  // Half are near the failure detectors' timeouts.
  double draw_outage_duration() {
    return draw_item({true, false}) ? draw_uniform(0.005, 0.1) : draw_log_uniform(0.1, 3);
  }
  // Half are simultaneous with the previous fault; the others fall in its detection or recovery.
  double draw_overlap_time() { return start_s_ + (draw_item({true, false}) ? 0 : draw_log_uniform(0.005, 0.3)); }

  const char* draw_network() { return draw_item({"both", "control", "media"}); }

  void add_cluster() {
    std::vector<double> sizes(engine_count_);
    const double spread = draw_item({1.0, 2.0});
    for (double& size : sizes) size = draw_uniform(1, spread);
    std::ranges::sort(sizes, std::greater());
    // Leaves room for the larger cost, for calls whose teardown is lost, and for random variation.
    larger_cost_ = draw_item({1U, 3U});
    const double peak_cost = (1.1 * options_.call_count + 6 * std::sqrt(options_.call_count)) * (2 + larger_cost_) / 3;
    const double scale = peak_cost / std::accumulate(sizes.begin() + kAbsorbedEngineCount, sizes.end(), 0.0);
    std::vector<long> capacities(engine_count_);
    std::ranges::transform(sizes, capacities.begin(), [&](double size) { return std::lround(size * scale); });
    add_text("\n[cluster]\n");
    add_key("engines", engine_count_);
    add_key("engine_capacity", capacities);
  }

  void add_traffic() {
    add_text("\n[traffic]\n");
    add_key("calls", options_.call_count);
    add_key("setups_per_s", get_setup_rate());
    add_key("hold_time", draw_item({"lognormal", "exponential"}));
    add_key("border_controller_skew", draw_uniform(0, 1.5));
    add_key("packet_rate_scale", 0.05);
    add_key("full_rate_calls", std::max(100U, options_.call_count / 40));
    add_key("endpoint_reuse", draw_item({"lifo", "lifo", "fifo"}));
    add_key("lost_teardown_fraction", draw_optional(0.05));
    add_key("duplicate_request_fraction", draw_optional(0.05));
    add_key("duplicate_request_delay_ms", draw_optional(2000));
    add_key("late_media_ms", draw_optional(500));
    for (const std::uint32_t cost : {1U, 1U, larger_cost_}) {
      add_text("\n[[traffic.mix]]\n");
      const std::uint32_t codec_index = draw_index(sdp::kCodecs.size());
      add_key("codec", sdp::kCodecs[codec_index].name);
      add_key("ptime_ms", draw_item({10, 20, 20, 20, 30, 40}));
      add_key("legs", draw_item({1, 2}));
      add_key("cost", cost);
      const bool is_emergency = draw_uniform(0, 1) < 0.2;
      has_emergency_calls_ |= is_emergency;
      add_key("priority", is_emergency ? "emergency" : "normal");
      add_key("silence_fraction", draw_optional(0.8));
      add_key("dtmf_per_minute", draw_optional(draw_item({3, 30})));
      add_key("source_changes_per_minute", draw_optional(3));
      add_key("start_near_wrap", draw_item({true, false}));
      add_irregularities(codec_index);
    }
  }

  void add_irregularities(std::uint32_t codec_index) {
    const auto draw_presence = [this] { return draw_index(4) == 0; };
    if (draw_presence()) add_key("reorder_fraction", draw_uniform(0, 0.2));
    if (draw_presence()) add_key("burst_size", draw_item({2, 3}));
    if (draw_presence()) add_key("clock_factor", draw_item({0.0, 1.0 / 6, 0.5, 0.99, 1.01, 2.0}));
    if (draw_presence()) {
      const std::size_t codec_count = sdp::kCodecs.size();
      add_key("other_codec", sdp::kCodecs[(codec_index + 1 + draw_index(codec_count - 1)) % codec_count].name);
      add_key("packets_per_codec", draw_item({5, 50, 250}));
    }
    if (draw_presence()) add_key("asymmetric_payload_types", true);
    if (draw_presence()) add_key("digit_sequence_step_back", draw_item({10, 45, 1000}));
  }

  double get_setup_rate() const { return options_.call_count / 60.0; }

  void add_comment(std::string_view title) { add_text(fmt::format("\n# {}", title)); }

  void add_fault(double at_s, std::string_view action, std::string_view target, double duration_s) {
    add_text("\n[[faults]]\n");
    add_key("at_s", at_s);
    add_key("action", action);
    add_key("target", target);
    if (duration_s > 0) add_key("duration_s", duration_s);
    end_s_ = std::max(end_s_, at_s + duration_s);
    healthy_s_ = end_s_ + kRejoinSeconds;
  }

  // Returns the time at which the node is available again.
  double add_node_failure(double at_s, std::string_view target) {
    const std::string_view action = target.starts_with("engine")
                                        ? draw_item({"restart", "pause", "isolate", "stall_media"})
                                        : draw_item({"restart", "pause", "isolate"});
    const double duration_s = draw_outage_duration();
    add_fault(at_s, action, target, duration_s);
    if (action == "restart") add_key(draw_item({"reboot", "replace_disk"}), draw_item({true, false}));
    return at_s + duration_s;
  }

  void allow_refusals(double from_s, double to_s) {
    refusal_windows_.push_back(fmt::format("[{:.4f}, {:.4f}]", from_s, to_s));
  }

  void add_relay_failure() {
    add_comment("One relay fails; a confirmed standby remains.");
    add_node_failure(start_s_, draw_item({"active", "active", "standby", "spare"}));
  }

  void add_engine_failures() {
    add_comment("Engines fail together or during each other's re-pin.");
    add_node_failure(start_s_, "engine:busiest");
    for (auto count = draw_index(kAbsorbedEngineCount); count > 0; --count)
      add_node_failure(draw_overlap_time(), "engine:random");
  }

  void add_relay_and_engine_failure() {
    add_comment("A relay and an engine fail, in either order.");
    std::array targets{draw_item({"active", "active", "standby"}), "engine:busiest"};
    if (draw_item({true, false})) std::ranges::reverse(targets);
    add_node_failure(start_s_, targets[0]);
    add_node_failure(draw_overlap_time(), targets[1]);
  }

  void add_two_relay_failures() {
    add_comment("Two relays fail together, or the second during the view change.");
    const auto [first, second] = draw_item<std::pair<const char*, const char*>>(
        {{"active", "standby"}, {"active", "active"}, {"standby", "active"}, {"spare", "standby"}});
    const double first_end_s = add_node_failure(start_s_, first);
    const double second_s = draw_overlap_time();
    const double second_end_s = add_node_failure(second_s, second);
    allow_refusals(second_s, std::min(first_end_s, second_end_s) + kRejoinSeconds);
  }

  void add_failure_during_snapshot() {
    add_comment("The active fails while a restarted relay catches up.");
    add_fault(start_s_, "restart", "spare", 0.2);
    const double available_s = end_s_;
    const double failure_s = available_s + draw_uniform(0, 0.6);
    add_node_failure(failure_s, "active");
    allow_refusals(failure_s, failure_s + kRejoinSeconds);
  }

  void add_zombie_with_stale_cache() {
    add_comment("A paused active resumes while one SBC still sends to it.");
    const double pause_s = draw_log_uniform(0.05, 3);
    add_fault(start_s_, "drop_announcements", fmt::format("border_controller:{}", draw_index(4)), pause_s + 0.5);
    add_key("max_recovery_ms", 1000 * (end_s_ - start_s_ + kRelayRecoverySeconds));
    add_fault(start_s_ + 0.1, "pause", "active", pause_s);
  }

  void add_link_cut() {
    add_comment("One link is cut, in one or both directions.");
    const auto [target, peer] = draw_item<std::pair<const char*, const char*>>({{"active", "standby"},
                                                                                {"active", "spare"},
                                                                                {"standby", "active"},
                                                                                {"active", "segment"},
                                                                                {"segment", "active"},
                                                                                {"standby", "segment"},
                                                                                {"engine:random", "segment"},
                                                                                {"engine:random", "active"},
                                                                                {"witness:1", "active"}});
    add_fault(start_s_, "cut_link", target, draw_outage_duration());
    add_key("peer", peer);
    add_key("direction", draw_item({"both", "to_peer"}));
  }

  void add_impairment() {
    add_comment("A healthy node's links lose, duplicate, reorder and delay packets.");
    const std::string_view target = draw_item({"active", "standby", "segment", "engine:random", "border_controller:0"});
    add_fault(start_s_, "impair", target, draw_uniform(1, 3));
    add_key("loss", draw_uniform(0, 0.02));
    add_key("duplicate", draw_optional(0.02));
    add_key("reorder", draw_optional(0.02));
    add_key("delay_ms", draw_optional(3));
  }

  void add_witness_degradation() {
    add_comment("A witness is slow or down; calls and re-pins go on.");
    const std::string_view target = draw_item({"witness:0", "witness:1"});
    if (draw_item({true, false, false})) {
      add_fault(start_s_, "impair", target, draw_uniform(1, 3));
      add_key("delay_ms", draw_log_uniform(10, 500));
    } else {
      add_node_failure(start_s_, target);
    }
    if (draw_item({true, false})) add_node_failure(draw_overlap_time(), "engine:random");
  }

  void add_lossy_links(std::string_view target) {
    add_fault(start_s_, "impair", target, draw_uniform(0.2, 3));
    add_key("loss", draw_uniform(0.02, kMaxLoss));
    if (target != "segment" && target != "control_network") add_key("network", draw_network());
  }

  void add_heavy_loss() {
    add_comment("A node's links, or a whole network, lose a large share of their packets.");
    const std::string_view target =
        draw_item({"active", "standby", "witness:0", "engine:random", "segment", "control_network"});
    add_lossy_links(target);
    // With these, the active may reach no standby or no engine.
    if (target == "active" || target == "segment") allow_refusals(start_s_, end_s_ + kRejoinSeconds);
  }

  void add_degradation_and_failure() {
    add_comment("A node's links turn lossy, and then it fails.");
    // An index names the same relay twice, even if it has lost its role in between.
    const std::string_view target = draw_item({"active", "active", "relay:0", "relay:1", "relay:2", "engine:0"});
    add_lossy_links(target);
    const double failure_s = end_s_;
    add_node_failure(failure_s, target);
    if (!target.starts_with("engine")) allow_refusals(start_s_, failure_s + kRejoinSeconds);
  }

  void add_control_outage() {
    add_comment("The control network is down, and a node may fail meanwhile or at its end.");
    add_fault(start_s_, "isolate", "control_network", draw_outage_duration());
    if (draw_item({true, false, false})) return;
    const double outage_end_s = end_s_;
    const double failure_s = draw_item({true, false}) ? outage_end_s : draw_uniform(start_s_, outage_end_s);
    add_node_failure(failure_s, draw_item({"active", "active", "standby", "engine:busiest"}));
  }

  void add_witness_failure() {
    add_comment("Two voters fail, of which at least one is a witness.");
    const std::uint32_t index = draw_index(2);
    add_node_failure(start_s_, fmt::format("witness:{}", index));
    const double second_s = draw_overlap_time();
    add_node_failure(second_s, draw_item<std::string>({"active", "standby", fmt::format("witness:{}", 1 - index)}));
  }

  void add_relay_restarts() {
    add_comment("Any set of relays restarts, whatever their roles.");
    const std::uint32_t mask = draw_item({true, false}) ? kAllRelaysMask : 1 + draw_index(kAllRelaysMask);
    std::map<std::uint32_t, std::pair<double, double>> outages;
    std::vector<double> return_times_s;
    for (std::uint32_t index = 0; mask >> index != 0; ++index) {
      if ((mask >> index & 1) == 0) continue;
      const double at_s = draw_item({true, false}) ? draw_overlap_time() : start_s_ + draw_optional(1);
      outages[index] = {at_s, return_times_s.emplace_back(at_s + draw_outage_duration())};
    }
    std::ranges::sort(return_times_s);
    for (const auto& [index, outage] : outages) {
      add_fault(outage.first, "restart", fmt::format("relay:{}", index), outage.second - outage.first);
      add_key("reboot", draw_item({true, false}));
      // If no relay keeps the table, audio is due a fixed time after two relays run again.
      const double wait_s = mask == kAllRelaysMask ? return_times_s[1] + kTableRecoverySeconds - outage.first : 0;
      add_key("max_recovery_ms", 1000 * std::max(wait_s, kRelayRecoverySeconds));
    }
    if (outages.size() > 1) allow_refusals(start_s_, end_s_ + kRejoinSeconds);
  }

  void add_failure_during_eviction() {
    add_comment("Both standbys pause, and the active fails before they have caught up.");
    const double pause_s = draw_log_uniform(0.02, 0.5);
    for (const std::string_view target : {"standby", "spare"}) add_fault(start_s_, "pause", target, pause_s);
    const double resume_s = end_s_;
    add_node_failure(std::max(start_s_, resume_s + draw_uniform(-0.06, 0.1)), "active");
    allow_refusals(start_s_, resume_s + kRejoinSeconds);
  }

  void add_capacity_shortage() {
    add_comment("So many engines fail that calls wait unpinned until they return.");
    const double duration_s = draw_uniform(0.5, 2);
    for (std::uint32_t index = 0; index < std::max(kAbsorbedEngineCount + 1, engine_count_ * 2 / 5); ++index) {
      add_fault(start_s_, "restart", fmt::format("engine:{}", index), duration_s);
      add_key("max_recovery_ms", 1000 * (duration_s + kRejoinSeconds));
    }
  }

  void add_overload() {
    add_comment("Setups far exceed capacity while a node fails.");
    add_text("\n[[bursts]]\n");
    add_key("at_s", start_s_);
    add_key("duration_s", 3.0);
    add_key("setups_per_s", get_setup_rate() * draw_uniform(5, 15));
    add_key("mean_hold_time_s", 2.0);
    add_key("teardown_fraction", draw_optional(0.1));
    // Emergency calls may use up the reserve that would absorb an engine.
    const std::string_view target = draw_item({"active", has_emergency_calls_ ? "standby" : "engine:busiest"});
    add_node_failure(start_s_ + draw_uniform(2, 3), target);
  }

  void add_switchover() {
    add_comment("A planned switchover, then a restart of a relay that is not active.");
    add_fault(start_s_, "switchover", "active", 0);
    add_key("max_recovery_ms", 0);
    add_fault(start_s_ + 1, "restart", "spare", 0);
  }

  void add_drain() {
    add_comment("An engine is drained, then restarted.");
    const std::string target = fmt::format("engine:{}", draw_index(engine_count_));
    add_fault(start_s_, "drain", target, 0);
    // The longest ptime that add_traffic() draws.
    add_key("max_recovery_ms", 40);
    add_fault(start_s_ + 2, "restart", target, 0);
  }

  GeneratorOptions options_;
  std::uint32_t engine_count_;
  std::uint32_t larger_cost_ = 1;
  bool has_emergency_calls_ = false;
  std::vector<std::string> refusal_windows_;
  // The start of the current incident, the end of its last fault, and the time by which every node has rejoined.
  double start_s_ = 1;
  double end_s_ = 0;
  double healthy_s_ = 0;
};

}  // namespace

std::string generate_scenario(const GeneratorOptions& options) { return ScenarioGenerator(options).generate_text(); }

}  // namespace pomona::lab
