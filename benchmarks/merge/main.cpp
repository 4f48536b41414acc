// Times the control thread's part of a recovery: a new relay merges the reports of 20 engines with 120,000 calls.
#include "engine/record_store.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/memory/call_churn.hpp"

namespace pomona {
namespace {

constexpr Epoch kEpoch{2};

engine::RecordStore create_store(const rules::RuleTable& table, const rules::Engine& engine) {
  control::RecordEncoder encoder(table);
  proto::SessionBatch batch;
  batch.set_revision(table.get_revision());
  batch.set_roster(control::create_roster(table).SerializeAsString());
  proto::Session& session = *batch.add_sessions();
  engine::RecordStore store;
  for (const rules::Rule* rule : engine.calls.rules) {
    session.Clear();
    encoder.encode_record(*rule, session);
    session.set_pin_token(to_underlying(rule->pin.token));
    store.apply_batch(batch);
  }
  return store;
}

std::vector<std::string> encode_report(const engine::RecordStore& store, std::uint32_t engine_index) {
  proto::EngineMessage message;
  message.set_epoch(to_underlying(kEpoch));
  *message.mutable_registration() = test::make_registration(engine_index, 0);
  std::vector<std::string> messages{message.SerializeAsString()};
  for (proto::Report& page : store.create_report(/*known_revision=*/0)) {
    *message.mutable_report() = std::move(page);
    messages.push_back(message.SerializeAsString());
  }
  return messages;
}

void run_benchmark() {
  test::CallChurn churn(120'000, 2000);
  churn.run_setups(60'000);
  const rules::RuleTable& table = churn.active.controller.get_table();
  std::deque<engine::RecordStore> stores;
  for (const rules::Engine& engine : table.get_engines()) stores.push_back(create_store(table, engine));

  TimePoint phase_start_time = Clock::now();
  const auto finish_phase = [&](std::string_view name) {
    const Duration duration = Clock::now() - phase_start_time;
    fmt::print("{}: {:.0f} ms\n", name, to_milliseconds(duration));
    phase_start_time = Clock::now();
  };
  std::vector<std::vector<std::string>> reports;
  reports.reserve(stores.size());
  for (const engine::RecordStore& store : stores) reports.push_back(encode_report(store, reports.size()));
  finish_phase("encoding, all engines together");

  const failover::Member self{RelayId{0}, Incarnation{9}};
  control::DiscardedEffects effects;
  control::Controller controller({.replication = {.self = self}, .virtual_endpoints = {.address_count = 28}}, effects);
  const TimePoint now{1h};
  controller.handle_assignment({.role = failover::Role::active, .epoch = kEpoch, .active = self, .needs_merge = true},
                               now);
  for (std::size_t index = 0; index < reports.size(); ++index) {
    for (const std::string& message : reports[index]) {
      get_value_or_throw(controller.handle_engine_message(control::ConnectionId{index}, message, now));
    }
  }
  finish_phase("receiving");
  controller.poll(now);
  finish_phase("merging");

  check_invariant(controller.get_table().get_call_count() == table.get_call_count(), "no call is added");
  for (const rules::Engine& engine : table.get_engines()) {
    for (const rules::Rule* rule : engine.calls.rules) {
      const rules::Rule* restored = controller.get_table().find_rule(rule->get_key());
      check_invariant(restored != nullptr && restored->pin == rule->pin &&
                          restored->call.get_bytes() == rule->call.get_bytes() &&
                          restored->legs[0].mapping == rule->legs[0].mapping,
                      "every call is restored");
    }
  }
}

}  // namespace
}  // namespace pomona

int main() { pomona::run_benchmark(); }
