// An engine's capacity for transcoded calls.
#include "engine/control_plane.hpp"
#include "tests/native/session_rig.hpp"
#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

// Two groups of equal weight share an engine with a capacity of 100.
class CapacityTest : public SessionRig {
 protected:
  CapacityTest() {
    plane.handle_tick(now, effects);
    for (const GroupId group : {GroupId{0}, GroupId{1}}) {
      plane.handle_connected({group}, effects);
      plane.handle_message({group}, make_activate(), now, effects);
    }
  }

  proto::QuotaOffer get_latest_offer(GroupId group) const {
    proto::QuotaOffer offer;
    for (const auto& [relay, body] : effects.relay_effects) {
      const auto* message = std::get_if<proto::EngineMessage>(&body);
      if (relay.group == group && message != nullptr && message->has_quota_offer()) offer = message->quota_offer();
    }
    return offer;
  }

  // Adds a call from PCMU to `codec_name`.
  void add_call(GroupId group, std::string_view codec_name) {
    const proto::Call call = make_call({make_leg("PCMU"), make_leg(codec_name)});
    const auto index = static_cast<std::uint32_t>(pin_token++);
    plane.handle_message({group}, make_session(pin_token, call), now, effects);
    sessions.start_session(
        index, {{group, PinToken{pin_token}, {LegSlot{2 * index}, LegSlot{2 * index + 1}}}, call, now}, now);
    advance_time(1ms);
    plane.handle_message({group}, make_commit(get_latest_offer(group), ++call_counts[group]), now, effects);
  }

  // Group 0 takes transcoded calls up to half of its quota. The other half is its reserve for a second engine.
  void fill_first_group() {
    while (2 * (call_counts[GroupId{0}] + 1) <= get_latest_offer(GroupId{0}).quota()) add_call(GroupId{0}, "G722");
    ASSERT_GT(call_counts[GroupId{0}], 0U);
    ASSERT_THAT(output.errors, testing::IsEmpty());
  }

  engine::ControlPlane plane{{.capacity = 100,
                              .groups = {{GroupId{0}, {{Endpoint{}}}}, {GroupId{1}, {{Endpoint{}}}}},
                              .can_refuse = std::bind_front(&service::SessionTable::can_refuse, &sessions),
                              .compute_work = std::bind_front(&service::SessionTable::compute_work, &sessions)},
                             1};
  engine::Effects effects;
  std::map<GroupId, std::uint32_t> call_counts;
};

TEST_F(CapacityTest, TranscodedCallsLeaveTheQuotaOfAnotherGroup) {
  for (int count = 0; count < 25; ++count) add_call(GroupId{1}, "PCMU");
  ASSERT_EQ(get_latest_offer(GroupId{1}).quota(), 50U);
  ASSERT_NO_FATAL_FAILURE(fill_first_group());
  EXPECT_EQ(get_latest_offer(GroupId{1}).quota(), 50U);
  EXPECT_EQ(get_latest_offer(GroupId{0}).quota(), 12U);
  EXPECT_EQ(plane.get_held_quota(), 100U);
}

TEST_F(CapacityTest, GroupKeepsItsShareWhileAnotherIsDown) {
  add_call(GroupId{1}, "PCMU");
  plane.handle_disconnected({GroupId{1}});
  ASSERT_NO_FATAL_FAILURE(fill_first_group());
  EXPECT_EQ(get_latest_offer(GroupId{0}).quota(), 12U);
  plane.limit_capacity(40, effects);
  EXPECT_EQ(get_latest_offer(GroupId{0}).quota(), 5U);
}

// Admission keeps the reserve only at the setup, so what the answer adds comes out of the reserve.
TEST_F(CapacityTest, RingingCallIsChargedForItsTranscoding) {
  Proxy proxy;
  proxy.send_offer({"a"}, make_sdp(4000), {"codec-transcode-G722"});
  start_call(proxy.backend.get_call(proxy.call_id));
  advance_time(1ms);
  const std::uint64_t ringing_work = load_account.get_load().work;
  proxy.send_answer({"a", "b"}, make_sdp(5000, "9"));
  update_call(proxy.backend.get_call(proxy.call_id));
  advance_time(1ms);
  ASSERT_GT(ringing_work, 0U);
  EXPECT_GE(ringing_work, load_account.get_load().work);
}

TEST_F(CapacityTest, TranscodedCallDoesNotFitBeyondTheShareOfItsGroup) {
  ASSERT_TRUE(load_account.replace_load({}, {45, 45}));
  start_bridge(make_leg("PCMU"), make_leg("PCMU"));
  description.group_share = 0.5;
  update_call(make_call({make_leg("PCMU"), make_leg("opus")}));
  advance_time(1ms);
  EXPECT_THAT(output.errors, testing::ElementsAre(testing::HasSubstr("45 of the group's share of 50")));
}

}  // namespace
}  // namespace pomona::test
