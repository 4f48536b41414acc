// Feeds newline-separated messages from engines to the active's side of the engine protocol.
#include <absl/strings/str_split.h>

#include "control/engine_links.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/support/engine_registration.hpp"

namespace pomona::control {
namespace {

void handle_messages(const std::string& input) {
  const Config config{.virtual_endpoints = {.address_count = 1, .port_count = 128}};
  DiscardedEffects effects;
  ResponseQueue responses(config, effects);
  ReplicatedTable state(config, responses);
  EngineOutbox outbox(effects);
  EngineLinks links(config, state, outbox, effects);
  links.activate_links(Epoch{1});

  // Connection 0 starts registered; connection 1 takes over after each error.
  proto::EngineMessage message;
  *message.mutable_registration() = test::make_registration(0, 100);
  ConnectionId connection{0};
  check_invariant(links.handle_message(connection, message.SerializeAsString()).has_value(), "the engine registers");
  for (const auto payload : absl::StrSplit(input, '\n')) {
    if (!links.handle_message(connection, {payload.data(), payload.size()})) connection = ConnectionId{1};
    links.encode_session_changes();
  }
  for (const rules::Engine& engine : state.get_table().get_engines()) {
    check_invariant(engine.record.quota() <= engine.record.capacity(), "no quota exceeds its engine's capacity");
  }
}

}  // namespace
}  // namespace pomona::control

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pomona::control::handle_messages({data, data + size});
  return 0;
}
