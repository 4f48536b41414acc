// The rule by which calls leave an active relay or an engine for a better one. A score is the fraction of the traffic
// that a node delivers. See journal/delivery-score.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/time.hpp"

namespace pomona {

// A smaller difference between two scores moves nothing.
inline constexpr double kScoreMargin = 0.005;

// Of the round trips of probes.
struct ProbeLoss {
  // Over about 200 ms.
  double recent = 0;
  // Over about 2 s.
  double average = 0;

  double get_maximum() const { return std::max(recent, average); }
};

// Returns what a measured `score` counts for on the node that would take the calls: a small loss counts four times.
// So a loss that both nodes share moves nothing, whatever the noise of the two measurements.
inline double discount_score(double score) { return std::pow(score, 4); }

// Sums the audio that a node has lost and another would have delivered, as time per stream. It is due after 40 ms of a
// total outage, 0.4 s of 10% loss, or 2.7 s of 2%.
class DeficitIntegral {
 public:
  // `deficit` is the other node's score less that of this one, during `interval`.
  void add_deficit(double deficit, Duration interval) {
    sum_ = std::clamp(sum_ + (deficit - kScoreMargin) * to_seconds(interval), 0.0, kThreshold);
  }

  // It stops being due as soon as the deficit ends.
  bool is_due() const { return sum_ >= kThreshold; }

 private:
  static constexpr double kThreshold = 0.04;

  // In seconds.
  double sum_ = 0;
};

}  // namespace pomona
