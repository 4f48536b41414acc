// The wait for an engine that has died during a recovery.
#include <gtest/gtest-spi.h>

#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

// The dead process had reconnected, and is down for too long to reset that connection. It counts as connected until
// its link times out.
TEST_F(ClusterTest, KnownIssueRecoveryWaitsForAnEngineThatHasDiedDuringItAndRestarted) {
  for (int count = 0; count < 4; ++count) start_call(border.describe_call(1));
  for (std::size_t relay = 0; relay < environment.topology.relay_count; ++relay) {
    faults.replace_disk(environment.topology.get_relay_host(0, relay), 1ms);
  }
  scheduler.advance_time(100ms);
  faults.restart_host(environment.topology.get_engine_host(0), 1050ms);
  scheduler.advance_time(1400ms);
  const auto read_unknown_call = [&] { return execute_request(control::GetCall{"unknown"}).outcome; };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_unknown_call(), Outcome::not_found), "read_unknown_call");
  scheduler.advance_time(1s);
  EXPECT_EQ(read_unknown_call(), Outcome::not_found);
}

}  // namespace
}  // namespace pomona::simulation
