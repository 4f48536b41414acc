#include "control/engines/engine_losses.hpp"

#include <spdlog/spdlog.h>

namespace pomona::control {
namespace {

constexpr Duration kAvoidanceDuration = 4s;

}  // namespace

void EngineLosses::record_loss(const rules::Engine& engine, const ProbeLoss& loss) {
  State& state = states_.at(engine.record.index());
  if (state.incarnation != engine.record.incarnation()) state = {engine.record.incarnation()};
  state.loss = loss;
}

void EngineLosses::finish_round(std::span<const rules::Engine> engines,
                                const std::function<bool(const rules::Engine&)>& is_target, Duration probe_interval,
                                TimePoint now) {
  const rules::Engine* best = nullptr;
  for (const rules::Engine& engine : engines) {
    if (engine.is_present() && is_target(engine) &&
        (best == nullptr || get_loss(engine).get_maximum() < get_loss(*best).get_maximum())) {
      best = &engine;
    }
  }
  for (const rules::Engine& engine : engines) {
    if (!engine.is_present()) continue;
    State& state = states_.at(engine.record.index());
    // The estimate of an engine that is down has stopped changing.
    const bool is_comparable = best != nullptr && engine.record.is_up();
    state.deficit.add_deficit(is_comparable ? compute_advantage(*best, engine) : 0, probe_interval);
    if (!is_comparable || !state.deficit.is_due()) continue;
    if (std::exchange(state.lossy_deadline, now + kAvoidanceDuration) > now) continue;
    spdlog::warn("event=engine_lossy engine={:?} probe_loss={:.3f} best_engine={:?} best_probe_loss={:.3f}",
                 engine.record.name(), state.loss.recent, best->record.name(), get_loss(*best).get_maximum());
  }
}

double EngineLosses::compute_advantage(const rules::Engine& target, const rules::Engine& source) const {
  return discount_score(1 - get_loss(target).get_maximum()) - (1 - get_loss(source).recent);
}

}  // namespace pomona::control
