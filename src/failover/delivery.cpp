#include "failover/delivery.hpp"

#include "common/identifiers.hpp"

namespace pomona::failover {
namespace {

// Even without calls behind it, because their setups may come from there.
constexpr double kSilentGatewayFactor = 0.25;
constexpr double kAdequacyTolerance = 0.02;

double multiply_factors(double silent_leg_fraction, bool is_gateway_silent, bool has_lossy_control) {
  return (silent_leg_fraction > 0 ? kImpairmentFactor * (1 - silent_leg_fraction) : 1) *
         (is_gateway_silent ? kSilentGatewayFactor : 1) * (has_lossy_control ? kImpairmentFactor : 1);
}

double round_to_permille(double fraction) { return std::round(fraction * 1000) / 1000; }

}  // namespace

std::string_view to_string(Health health) {
  return std::array{"stalled", "no_media", "healthy"}.at(to_underlying(health));
}

double compute_path_score(const MediaMeasurement& media, bool has_lossy_control) {
  return multiply_factors(media.silent_leg_fraction, media.is_gateway_silent, has_lossy_control);
}

Delivery compute_delivery(Health health, const MediaMeasurement& media, bool has_lossy_control) {
  const double health_factor = health == Health::healthy ? 1 : 0;
  // Otherwise a loss that has long ended would decide between equal relays.
  const double average_loss = media.loss.average < 2 * kScoreMargin ? 0 : media.loss.average;
  const double confirmed_path_score =
      multiply_factors(media.unconfirmed_leg_fraction, !media.is_gateway_confirmed, has_lossy_control);
  return {.score = round_to_permille(health_factor * compute_path_score(media, has_lossy_control) * (1 - average_loss)),
          .confirmed_score =
              round_to_permille(health_factor * confirmed_path_score * discount_score(1 - media.loss.get_maximum())),
          .loss = round_to_permille(media.loss.get_maximum()),
          .probed_leg_fraction = round_to_permille(media.probed_leg_fraction),
          .reachable_engine_count = media.reachable_engine_count,
          .confirmed_engine_count = media.confirmed_engine_count};
}

bool has_adequate_score(const Delivery& successor, const Delivery& active) {
  return successor.score >= discount_score(active.score) - kAdequacyTolerance;
}

bool can_replace_active(const Delivery& successor, const Delivery& active) {
  return has_adequate_score(successor, active) && successor.reachable_engine_count >= active.reachable_engine_count;
}

std::pair<Health, double> get_successor_rank(Health health, const Delivery& delivery) {
  return {health, (delivery.score + kScoreMargin) * (delivery.reachable_engine_count + kScoreMargin)};
}

}  // namespace pomona::failover
