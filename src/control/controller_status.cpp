// The part of Controller that reports its state to operators and to the active.
#include "control/controller.hpp"

namespace pomona::control {

Status Controller::get_status() const {
  const rules::RuleTable& table = state_.get_table();
  Status status{.is_serving = dataplane_role_.is_active,
                .admits_direct_calls = config_.admits_direct_calls(assignment_.feature_level),
                .call_count = table.get_call_count(),
                .direct_call_count = table.get_direct_call_count(),
                .unpinned_call_count = table.get_unpinned_calls().rules.size(),
                .free_slot_count = table.get_slots().get_free_count(),
                .admissible_cost = get_admissible_cost(table, engine_links_, config_.reserve_policy),
                .counters = counters_,
                .fleet = get_fleet_status(),
                .packets = get_packet_status()};
  status.sbcs = state_.get_sbc_limiter().get_status();
  const std::vector<std::int32_t> call_count_offsets = executor_
                                                           ? executor_->engines.compute_call_count_offsets()
                                                           : std::vector<std::int32_t>(table.get_engines().size());
  for (const rules::Engine& engine : table.get_engines()) {
    if (!engine.is_present()) continue;
    // The table keeps a replaced incarnation until the next plan of a re-pin. Its metrics would be duplicates.
    if (!engine.record.is_up() && engine.calls.rules.empty() && !engine_links_.is_connected(engine) &&
        std::ranges::any_of(table.get_engines(), [&](const rules::Engine& other) {
          return other.record.name() == engine.record.name() && engine_links_.is_connected(other);
        })) {
      continue;
    }
    const std::int64_t call_count = std::ssize(engine.calls.rules) + call_count_offsets[engine.record.index()];
    status.engines.push_back({.name = engine.record.name(),
                              .failure_domain = engine.record.failure_domain(),
                              .media_address = Ipv4Address{engine.record.media_address()},
                              .is_up = engine.record.is_up() && !(executor_ && executor_->engines.has_media_outage()),
                              .is_connected = engine_links_.is_connected(engine),
                              .is_draining = engine.is_emptying(),
                              .capacity = engine.record.capacity(),
                              .quota = engine.record.quota(),
                              .load = static_cast<std::uint32_t>(engine.calls.load),
                              .call_count = static_cast<std::uint32_t>(call_count)});
    if (!executor_) continue;
    const EngineLosses& losses = executor_->engines.get_losses();
    status.engines.back().is_lossy = losses.is_lossy(engine, poll_time_);
    status.engines.back().probe_loss = losses.get_loss(engine).average;
  }
  return status;
}

void Controller::report_ended_calls(Transaction& transaction, bool is_on_active) {
  const auto report_call = [&](EndedCall& call, bool is_own) {
    call.clock = group_clock_;
    call.is_on_active = is_own;
    call.precedes_start = !is_own && group_clock_.origin + call.end_time <= load_time_;
    effects_.report_call_end(std::move(call));
  };
  auto& uncommitted = uncommitted_ended_calls_;
  if (transaction.resets_table) uncommitted.clear();
  for (; !uncommitted.empty() && uncommitted.front().first <= replica_.get_commit_index(); uncommitted.pop_front())
    report_call(uncommitted.front().second, /*is_own=*/false);
  // A joining relay is catching up, and has no statistics of these calls.
  if (assignment_.role == failover::Role::joining || replica_.is_loading()) return;
  for (EndedCall& call : transaction.ended_calls) {
    if (!is_on_active && assignment_.role == failover::Role::active) {
      uncommitted.emplace_back(replica_.get_last_index(), std::move(call));
    } else {
      report_call(call, is_on_active);
    }
  }
}

void Controller::report_event(Event event) {
  event.epoch = assignment_.epoch;
  if (event.type == Event::Type::takeover) ++counters_.takeover_count;
  if (event.type == Event::Type::engine_down) ++counters_.engine_failure_count;
  if (event.type == Event::Type::repin) counters_.repinned_call_count += event.call_count;
  if (event.type == Event::Type::call_reaped) ++counters_.reaped_call_count;
  if (event.type == Event::Type::call_failed) ++counters_.failed_call_count;
  if (event.type == Event::Type::call_detached) ++counters_.detached_leg_count;
  if (event.type == Event::Type::call_wrong_source) ++counters_.wrong_source_leg_count;
  effects_.report_event(std::move(event));
}

replication::Message::EngineCoverage Controller::get_engine_coverage() const {
  std::size_t up_count = 0;
  std::size_t connected_count = 0;
  for (const rules::Engine& engine : state_.get_table().get_engines()) {
    if (!engine.record.is_up()) continue;
    ++up_count;
    connected_count += engine_links_.is_connected(engine) ? 1 : 0;
  }
  if (connected_count == up_count) return replication::Message::ALL;
  return 2 * connected_count >= up_count ? replication::Message::MOST : replication::Message::FEW;
}

bool Controller::has_engine_shortage(TimePoint now) const {
  // Exceeds the time that the delivery score needs for a handover.
  constexpr Duration kRefusalRetention = 1s;
  const auto has_silent_calls = [](const rules::Engine& engine) {
    return !engine.record.is_up() && !engine.calls.rules.empty();
  };
  const auto has_calls_to_move = [](const rules::Engine& engine) {
    return engine.is_emptying() && !engine.calls.rules.empty();
  };
  const auto has_room = [](const rules::Engine& engine) {
    return engine.accepts_calls() && engine.calls.load < engine.record.quota();
  };
  const auto engines = state_.get_table().get_engines();
  return executor_ &&
         (std::ranges::any_of(engines, has_silent_calls) ||
          (std::ranges::any_of(engines, has_calls_to_move) && std::ranges::none_of(engines, has_room)) ||
          !state_.get_table().get_unpinned_calls().rules.empty() || executor_->engines.has_refused_calls() ||
          now < executor_->capacity_refusal_time + kRefusalRetention);
}

}  // namespace pomona::control
