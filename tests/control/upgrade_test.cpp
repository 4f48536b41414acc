// A relay of this release among the nodes of release 0.1.0.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/engine_links.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/support/engine_registration.hpp"

namespace pomona::control {
namespace {

// Calls outlive an upgrade only if their engines can keep them while the relays are replaced.
TEST(Upgrade, KnownIssueUpgradedRelayRefusesAnEngineOfTheFirstRelease) {
  DiscardedEffects effects;
  const Config config{.virtual_endpoints = {.address_count = 1, .port_count = 128}};
  ResponseQueue responses(config, effects);
  ReplicatedTable state(config, responses);
  EngineOutbox outbox(effects);
  EngineLinks links(config, state, outbox, effects);
  proto::EngineMessage message;
  *message.mutable_registration() = test::make_registration(0, 100);
  message.mutable_registration()->set_protocol_version(1);
  const Result<> result = links.handle_message({}, message);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result) << result.error(), "protocol_version is 1");
}

}  // namespace
}  // namespace pomona::control
