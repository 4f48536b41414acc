// Feeds an active the messages of engines.
#include <absl/strings/str_split.h>

#include "control/controller.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/support/engine_registration.hpp"

namespace pomona::control {
namespace {

void handle_messages(const std::string& input) {
  const failover::Member self{RelayId{0}, Incarnation{1}};
  DiscardedEffects effects;
  Controller controller({.replication = {.self = self}, .virtual_endpoints = {.address_count = 1, .port_count = 128}},
                        effects);
  TimePoint now{1s};
  controller.handle_assignment({.role = failover::Role::active, .epoch = Epoch{1}, .active = self}, now);

  // Connection 0 starts registered; connection 1 takes over after each error.
  proto::EngineMessage message;
  *message.mutable_registration() = test::make_registration(0, 100);
  ConnectionId connection{0};
  check_invariant(controller.handle_engine_message(connection, message.SerializeAsString(), now).has_value(),
                  "the engine registers");
  for (const auto part : absl::StrSplit(input, absl::ByString("\xff\xfe"))) {
    const std::string_view payload(part.data(), part.size());
    if (!controller.handle_engine_message(connection, payload, now)) {
      controller.handle_engine_disconnection(std::exchange(connection, ConnectionId{1}));
    }
    // An empty message lets timeouts expire.
    for (int count = payload.empty() ? 64 : 1; count > 0; --count) controller.poll(now += 10ms);
  }
  for (const rules::Engine& engine : controller.get_table().get_engines()) {
    check_invariant(engine.record.quota() <= engine.record.capacity(), "no quota exceeds its engine's capacity");
  }
}

}  // namespace
}  // namespace pomona::control

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pomona::control::handle_messages({data, data + size});
  return 0;
}
