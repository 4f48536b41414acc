// No number of inputs or calls makes a log entry exceed replication::kMaxPayloadSize.
#include "control/endpoints/outage_monitor.hpp"
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

// A few very large calls stand for thousands of ordinary ones.
class EntrySizeTest : public ScriptedGroupTest {
 protected:
  static constexpr int kCallCount = 18;

  static proto::Call describe_large_call(int index, bool records = false) {
    proto::Call call = describe_call(std::to_string(index), 1000 + 2 * index);
    call.mutable_signaling_state()->resize(replication::kMaxPayloadSize / (kCallCount - 1));
    call.mutable_service()->set_record(records);
    return call;
  }
};

TEST_F(EntrySizeTest, RequestsOfOnePollSpanSeveralEntries) {
  std::vector<RequestId> requests(kCallCount);
  for (int index = 0; index < kCallCount; ++index)
    requests[index] = submit_request(CreateCall{describe_large_call(index)});
  for (const RequestId request : requests) EXPECT_EQ(wait_for_response(request).outcome, Outcome::ok);
}

TEST_F(EntrySizeTest, InheritedChangesThatTimeOutTogetherAreAllReverted) {
  for (int index = 0; index < kCallCount; ++index)
    ASSERT_EQ(execute_request(CreateCall{describe_large_call(index)}).outcome, Outcome::ok);
  for (const auto& engine : engines) engine->is_deciding = true;
  for (int index = 0; index < kCallCount; ++index) {
    submit_request(UpdateCall{describe_large_call(index, /*records=*/true), 1});
    advance_time(5ms);
  }
  start_epoch(1, {2});
  wait_until_serving();
  ASSERT_EQ(get_table().list_tentative_rules().size(), kCallCount);
  wait_until([&] { return get_table().list_tentative_rules().empty(); });
  for (int index = 0; index < kCallCount; ++index)
    EXPECT_FALSE(rules::parse_call(get_rule(std::to_string(index)).call).service().record());
}

TEST_F(EntrySizeTest, SuspensionTakesOneBitPerLeg) {
  constexpr std::uint32_t kLegCount = 4001;
  const Config config{.virtual_endpoints = {.address_count = 1, .port_count = 8192}};
  for (const FeatureLevel level : {FeatureLevel::release_0_3, FeatureLevel::release_0_3_1}) {
    DiscardedEffects effects;
    ResponseQueue responses(config, effects);
    ReplicatedTable active(config, responses);
    ReplicatedTable standby(config, responses);
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
      proto::PutRule state;
      state.add_legs()->set_slot(slot);
      proto::Call call = describe_call(std::to_string(slot), 2 + 2 * slot);
      if (slot % 3 == 0) call.mutable_legs(0)->clear_remote();
      active.put_rule(state, call);
    }
    standby.apply_entry(active.take_entry());
    OutageMonitor(config, active).begin_epoch(/*has_lost_changes=*/true, level);
    const std::string entry = active.take_entry();
    EXPECT_EQ(entry.size() < kLegCount / 8 + 64, level == FeatureLevel::release_0_3_1);
    standby.apply_entry(entry);
    for (std::uint32_t slot = 0; slot < kLegCount; ++slot)
      ASSERT_EQ(standby.get_table().find_rule(LegSlot{slot})->legs[0].is_unconfirmed, slot % 3 != 0) << slot;
  }
}

}  // namespace
}  // namespace pomona::control
