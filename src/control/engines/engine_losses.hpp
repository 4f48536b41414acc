#pragma once

#include <array>
#include <functional>
#include <span>

#include "common/delivery_score.hpp"
#include "rules/rule.hpp"

namespace pomona::control {

// Decides which engines lose so many more probes than another that their calls should move. A loss that all engines
// share is that of the relay or the network, which no move avoids.
class EngineLosses {
 public:
  void record_loss(const rules::Engine& engine, const ProbeLoss& loss);
  // Called once per `probe_interval`. `is_target` tells which of `engines` could take calls.
  void finish_round(std::span<const rules::Engine> engines, const std::function<bool(const rules::Engine&)>& is_target,
                    Duration probe_interval, TimePoint now);

  const ProbeLoss& get_loss(const rules::Engine& engine) const { return get_state(engine).loss; }
  // False as soon as the loss ends.
  bool needs_drain(const rules::Engine& engine) const { return get_state(engine).deficit.is_due(); }
  // True for a few seconds longer. Such an engine gets only the calls that fit nowhere else.
  bool is_lossy(const rules::Engine& engine, TimePoint now) const { return now < get_state(engine).lossy_deadline; }
  // Returns how much higher the delivery score of `target` is, for certain, than that of `source`.
  double compute_advantage(const rules::Engine& target, const rules::Engine& source) const;

 private:
  struct State {
    std::uint64_t incarnation = 0;
    ProbeLoss loss;
    DeficitIntegral deficit;
    TimePoint lossy_deadline = TimePoint::min();
  };

  const State& get_state(const rules::Engine& engine) const { return states_.at(engine.record.index()); }

  std::array<State, kMaxEngineCount> states_{};
};

}  // namespace pomona::control
