// What a relay could deliver as the active (docs/design/elections.md).
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/delivery_score.hpp"

namespace pomona::failover {

// For a lossy control network, which delays setups, and for any silent SBC, however few legs it has. Either causes a
// handover within 170 ms.
inline constexpr double kImpairmentFactor = 0.75;

// Of the relay itself. Ordered: a greater value is healthier.
enum class Health : std::uint8_t {
  stalled,   // a worker or the control thread makes no progress
  no_media,  // the media link is down
  healthy,
};

std::string_view to_string(Health health);

// This relay's exchanges over one path of the media network.
struct MediaPath {
  // Without the relay's own stalls.
  Duration unanswered_duration{};
  TimePoint reply_time = TimePoint::min();
};

// Indexes. The link's replies are those of any host. Release 0.2.0 reports only the first two paths.
inline constexpr std::size_t kEnginePath = 0;
inline constexpr std::size_t kGatewayPath = 1;
inline constexpr std::size_t kLinkPath = 2;
inline constexpr std::size_t kMediaPathCount = 3;

// This relay's own probes. dataplane::MediaPaths describes the fields.
struct MediaMeasurement {
  // Empty if it is always current.
  std::optional<TimePoint> check_time;
  std::array<MediaPath, kMediaPathCount> paths;
  bool is_gateway_silent = false;
  bool is_gateway_confirmed = true;
  ProbeLoss loss;
  std::uint32_t reachable_engine_count = 0;
  std::uint32_t responsive_engine_count = 0;
  std::uint32_t confirmed_engine_count = 0;
  double probed_leg_fraction = 0;
  double silent_leg_fraction = 0;
  double unconfirmed_leg_fraction = 0;
};

// What a relay tells its peers and operators. The fractions are multiples of 0.001, as in a heartbeat. The scores leave
// out the engines, because it depends on the load how many of those a relay needs.
struct Delivery {
  // Reduced by the faults that the relay has detected.
  double score = 1;
  // A lower bound: reduced by everything that the relay has not just confirmed.
  double confirmed_score = 1;
  // ProbeLoss::get_maximum.
  double loss = 0;
  double probed_leg_fraction = 0;
  std::uint32_t reachable_engine_count = 0;
  std::uint32_t confirmed_engine_count = 0;
};

// Returns the factor of the score for the faults other than loss that a relay has detected.
double compute_path_score(const MediaMeasurement& media, bool has_lossy_control);
Delivery compute_delivery(Health health, const MediaMeasurement& media, bool has_lossy_control);

// Returns whether the score of `successor` is as high as that of `active`, apart from noise.
bool has_adequate_score(const Delivery& successor, const Delivery& active);
// The same, and it reaches as many engines.
bool can_replace_active(const Delivery& successor, const Delivery& active);
// Orders the relays that could become the active; a greater value is better.
std::pair<Health, double> get_successor_rank(Health health, const Delivery& delivery);

}  // namespace pomona::failover
