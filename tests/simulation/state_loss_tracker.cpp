#include "tests/simulation/state_loss_tracker.hpp"

#include "tests/simulation/cluster.hpp"

namespace pomona::simulation {
namespace {

bool has_rule(RelayProcess& relay, CallNumber call) {
  return relay.get_control_thread().get_controller().get_table().find_rule(std::to_string(call)) != nullptr;
}

}  // namespace

void StateLossTracker::record_engine_kill(std::size_t engine_index) {
  for (std::size_t group = 0; group < cluster_.environment.topology.group_count; ++group) {
    const std::vector<CallNumber> live_calls = cluster_.get_border(group).list_live_calls();
    for (const CallNumber call : cluster_.get_border(group).list_started_calls()) {
      std::set<PinToken> tokens = list_pin_tokens(call);
      // Any engine may hold the rule of a call that has no session, or the tombstone of one that has ended.
      if (tokens.empty() || !std::ranges::binary_search(live_calls, call) ||
          cluster_.get_engine(engine_index).find_session(call) != nullptr) {
        stale_pin_tokens_[call] = std::move(tokens);
      }
    }
  }
}

void StateLossTracker::report_losses() {
  Environment& environment = cluster_.environment;
  for (const std::size_t group : groups_without_log_) {
    Border& border = cluster_.get_border(group);
    for (const CallNumber call : border.list_started_calls()) {
      if (!has_lost_engine(call)) continue;
      environment.state_loss_times[group] = environment.scheduler.get_time();
      environment.checker.record_state_loss(call);
      if (!has_relay_copy(group, call)) border.abandon_call(call);
    }
  }
}

void StateLossTracker::record_recovery() {
  groups_without_log_.clear();
  stale_pin_tokens_.clear();
}

std::set<PinToken> StateLossTracker::list_pin_tokens(CallNumber call) const {
  std::set<PinToken> tokens;
  for (std::size_t index = 0; index < cluster_.environment.topology.engine_capacities.size(); ++index) {
    const EngineProcess& engine = cluster_.get_engine(index);
    const engine::SessionDescription* session = engine.find_session(call);
    if (engine.is_alive && session != nullptr) tokens.insert(session->address.pin_token);
  }
  return tokens;
}

bool StateLossTracker::has_lost_engine(CallNumber call) const {
  const auto entry = stale_pin_tokens_.find(call);
  return entry != stale_pin_tokens_.end() && std::ranges::includes(entry->second, list_pin_tokens(call));
}

bool StateLossTracker::has_relay_copy(std::size_t group, CallNumber call) const {
  const Topology& topology = cluster_.environment.topology;
  for (std::size_t index = 0; index < topology.relay_count; ++index) {
    RelayProcess& relay = cluster_.get_relay(topology.get_relay_host(group, index));
    if (relay.is_alive && has_rule(relay, call)) return true;
  }
  return false;
}

}  // namespace pomona::simulation
