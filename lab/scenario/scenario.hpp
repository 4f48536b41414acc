// A scenario file's content. Members have the names, units and defaults of the file's keys (see docs/testing/lab.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/time.hpp"

namespace pomona::lab {

enum class HoldTimeDistribution : std::uint8_t { lognormal, exponential };
enum class EndpointReuse : std::uint8_t { lifo, fifo };
enum class Routing : std::uint8_t { home, any };
enum class CallRoute : std::uint8_t { engine, automatic };
// The two kinds of ng differ in the number of payload formats that the offer lists.
enum class Signaling : std::uint8_t { http, ng, ng_volte };
enum class Priority : std::uint8_t { normal, emergency };
enum class EngineType : std::uint8_t { reference, rtpengine, native };

struct ClusterSize {
  std::uint32_t groups = 1;
  std::uint32_t relays = 3;
  std::uint32_t witnesses = 2;
  std::uint32_t engines = 20;
  // One entry per engine.
  std::vector<std::uint32_t> engine_capacity = std::vector<std::uint32_t>(20, 7000);
  // Of consecutive indexes.
  std::uint32_t engines_per_failure_domain = 1;
  // An engine and a segment exchange one datagram per this interval in each direction. 0 by default, because it adds
  // latency; set it where the machines' network limits datagrams per second. See journal/fleet.md.
  std::uint32_t engine_batch_ms = 0;
  std::uint32_t border_controllers = 4;
  EngineType engine_type = EngineType::reference;
  // With several machines: relay N and engine N share one.
  bool colocate = false;
  // The switch drops every frame of an older epoch. With --network xdp, that is `pomona guard` on the bridge.
  bool guard = false;
  // Per relay, per segment, and for all borders together. 0: sized to the load and the machine.
  std::uint32_t relay_threads = 0;
  std::uint32_t segment_threads = 0;
  std::uint32_t border_threads = 0;
  // TOML tables that are appended to each relay's configuration file.
  std::string relay_config;
  // The voters' state directories are in /var/tmp instead of on tmpfs.
  bool state_on_disk = false;
};

// How the senders of a call depart from one evenly spaced stream.
struct Irregularities {
  static constexpr std::uint32_t kMaxBurstSize = 5;
  // The longest time between the first and last packets of a burst. The verdict's limit on time in flight is 100 ms.
  static constexpr std::uint32_t kMaxBurstSpanMs = 80;

  float reorder_fraction = 0;
  std::uint32_t burst_size = 1;
  float clock_factor = 1;
  // The position of `other_codec` in sdp::kCodecs.
  std::uint32_t other_codec_index = 0;
  // 0: there is no other codec.
  std::uint32_t packets_per_codec = 0;
  // 0 or 1.
  std::uint32_t asymmetric_payload_types = 0;
  std::uint32_t digit_sequence_step_back = 0;

  bool operator==(const Irregularities&) const = default;
};

struct TrafficMix {
  double weight = 1;
  // PCMU, PCMA, G722, G729, AMR-WB or opus.
  std::string codec = "PCMU";
  // Of the second leg. Empty: `codec`.
  std::string peer_codec;
  bool record = false;
  std::uint32_t ptime_ms = 20;
  std::uint32_t legs = 1;
  std::uint32_t cost = 1;
  Priority priority = Priority::normal;
  double silence_fraction = 0;
  double dtmf_per_minute = 0;
  double source_changes_per_minute = 0;
  bool start_near_wrap = false;
  Irregularities irregularities;
  CallRoute route = CallRoute::engine;
  Signaling signaling = Signaling::http;

  // Returns whether the relay may carry such a call without an engine.
  bool is_direct() const { return route == CallRoute::automatic && legs == 2 && !record && peer_codec.empty(); }
};

struct Traffic {
  std::uint32_t calls = 120'000;
  double setups_per_s = 2000;
  // If not 0, the load is closed loop, to measure saturation: each border has at most this many setups outstanding,
  // `setups_per_s` is an upper limit, and each acknowledged setup ends another call.
  std::uint32_t max_outstanding_setups = 0;
  HoldTimeDistribution hold_time = HoldTimeDistribution::lognormal;
  double border_controller_skew = 1;
  double packet_rate_scale = 1;
  std::uint32_t full_rate_calls = 2000;
  EndpointReuse endpoint_reuse = EndpointReuse::lifo;
  double lost_teardown_fraction = 0;
  double duplicate_request_fraction = 0;
  double duplicate_request_delay_ms = 0;
  double late_media_ms = 0;
  Routing routing = Routing::home;
  // Never empty.
  std::vector<TrafficMix> mix{TrafficMix{}};
};

struct Burst {
  double at_s = 0;
  double duration_s = 0;
  double setups_per_s = 0;
  // Unset: the base mean.
  std::optional<double> mean_hold_time_s;
  double teardown_fraction = 0;
};

enum class FaultAction : std::uint8_t {
  kill,
  restart,
  pause,
  isolate,
  cut_link,
  drop_announcements,
  stall_media,
  impair,
  starve,
  drain,
  switchover,
};

enum class TargetType : std::uint8_t {
  active,
  standby,
  spare,
  relay,
  engine,
  busiest_engine,
  random_engine,
  segment,
  border_controller,
  control_network,
  witness,
};

struct FaultTarget {
  TargetType type = TargetType::active;
  // The N of relay:N, engine:N, witness:N and border_controller:N.
  std::uint32_t index = 0;

  bool is_relay() const { return type <= TargetType::relay; }
  bool is_engine() const { return type >= TargetType::engine && type <= TargetType::random_engine; }
  bool operator==(const FaultTarget&) const = default;
};

enum class LinkDirection : std::uint8_t { both, to_peer };
// The network whose links isolate, cut_link or impair applies to.
enum class FaultNetwork : std::uint8_t { both, control, media };

// Probabilities per packet, and a fixed delay.
struct Impairment {
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;
  double delay_ms = 0;
};

struct Fault {
  double at_s = 0;
  // See draw_fault_times.
  double jitter_s = 0;
  FaultAction action = FaultAction::kill;
  FaultTarget target;
  std::uint32_t group = 0;
  // 0: a restart is immediate, and any other fault lasts until the end of the run.
  double duration_s = 0;
  FaultTarget peer{TargetType::standby};
  LinkDirection direction = LinkDirection::both;
  FaultNetwork network = FaultNetwork::both;
  Impairment impairment;
  // Of `starve`: the control thread runs for a quarter of each period.
  double period_ms = 100;
  // The reader fills in the default for the target.
  double max_recovery_ms = 500;
  // For impair: it may drop audio only for this long. 0: for the whole fault.
  double max_evacuation_ms = 0;
  // Something outside the lab applies the fault; the lab only resolves its target and judges its effect.
  bool external = false;
  // A restart also empties the runtime directory of a relay or witness.
  bool reboot = false;
  // It empties the state directory too, and so the voter loses its vote.
  bool replace_disk = false;

  bool is_link_fault() const {
    return action == FaultAction::isolate || action == FaultAction::cut_link || action == FaultAction::impair;
  }
};

struct Scenario {
  std::uint64_t seed = 1;
  double duration_s = 30;
  ClusterSize cluster;
  Traffic traffic;
  std::vector<Burst> bursts;
  // In file order.
  std::vector<Fault> faults;
  std::vector<std::pair<double, double>> refusal_windows_s;
  std::vector<std::pair<double, double>> overload_windows_s;
  double max_loss_fraction = 1;
};

// Multiplies call counts, setup rates and engine capacities by `factor`. Hold times, utilization and faults are
// unchanged.
void scale_scenario(Scenario& scenario, double factor);

// Adds to each fault's at_s a uniform part of its jitter_s, which the scenario's seed selects. Faults with the same
// at_s and jitter_s stay simultaneous.
void draw_fault_times(Scenario& scenario);

// These return the spelling of the scenario file.
std::string to_string(FaultAction action);
std::string to_string(const FaultTarget& target);

}  // namespace pomona::lab
