#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using JoiningTest = ScriptedGroupTest;

TEST_F(JoiningTest, RelayIsOfferedAsAStandbyOnlyOnceTheEnginesHaveConnected) {
  start_relay(2);
  std::array<std::vector<std::string>, kNodeCount> registrations;
  for (std::size_t index = 0; index < kNodeCount; ++index) registrations[index].swap(engines[index]->relay_messages[2]);
  const auto is_offered = [&](const std::vector<std::size_t>& standbys) {
    set_standbys(standbys, /*joining_relay=*/2);
    advance_time(100ms);
    const failover::FollowerProgress& follower =
        *std::ranges::find(get_active().progress.followers, failover::VoterProcess(relays[2]->member),
                           &failover::FollowerProgress::member);
    return follower.is_streaming && follower.reaches_engines;
  };
  EXPECT_FALSE(is_offered({}));
  for (const std::size_t index : {0, 1}) engines[index]->relay_messages[2] = registrations[index];
  EXPECT_TRUE(is_offered({}));
  EXPECT_FALSE(is_offered({1}));
  engines[2]->relay_messages[2] = registrations[2];
  EXPECT_TRUE(is_offered({1}));
}

}  // namespace
}  // namespace pomona::control
