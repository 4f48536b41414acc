#include "common/call_legs.hpp"
#include "tests/control/direct_rule_fixture.hpp"

namespace pomona::control {
namespace {

using testing::HasSubstr;

class OpaqueRuleTest : public DirectRuleTest {
 protected:
  static proto::Call add_stream(proto::Call call, int pair_index, const std::string& media_type) {
    for (const int index : {2 * pair_index, 2 * pair_index + 1}) {
      proto::Leg& leg = get_mutable_leg(call, index);
      *leg.mutable_remote() = describe_call("", 3000 + 2 * index).legs(0).remote();
      leg.mutable_opaque()->set_media_type(media_type);
    }
    return call;
  }

  const dataplane::SetLeg& get_flow(int index, std::size_t relay_index = 0) {
    return relays.at(relay_index)->legs.at(get_rule("a").legs.at(index).slot);
  }
};

TEST_F(OpaqueRuleTest, AddedStreamBypassesTheEngineAndIsReplicated) {
  const proto::Call audio = describe_bridge("a", 1000, /*records=*/true);
  execute_request(CreateCall{audio});
  const PinToken pin_token = get_flow(0).pin_token;
  EXPECT_EQ(update_call(add_stream(audio, 1, "video")).calls.at(0).legs.size(), 4U);
  EXPECT_EQ(get_table().get_packet_rate(), 200U + 2 * 333);
  advance_time(100ms);
  for (std::size_t relay_index = 0; relay_index < relays.size(); ++relay_index) {
    EXPECT_EQ(get_flow(0, relay_index).pin_token, pin_token);
    EXPECT_FALSE(get_flow(0, relay_index).peer);
    for (const int index : {2, 3}) {
      const dataplane::SetLeg& flow = get_flow(index, relay_index);
      EXPECT_TRUE(flow.is_opaque);
      EXPECT_EQ(flow.peer.value().slot, get_flow(index ^ 1).slot);
      EXPECT_EQ(flow.pin_token, get_flow(index ^ 1).pin_token);
      EXPECT_NE(flow.pin_token, pin_token);
    }
  }
}

TEST_F(OpaqueRuleTest, OnlyStreamsOnRtpHaveMultiplexedRtcp) {
  proto::Call call = add_stream(add_stream(add_stream(describe_bridge(), 1, "image"), 2, "image"), 3, "image");
  for (int index = 2; index < 8; ++index) {
    get_mutable_leg(call, index).set_rtcp_mux(true);
    get_mutable_leg(call, index).mutable_opaque()->set_protocol(std::array{"", "", "UDPTL", "RTP/AVP"}.at(index / 2));
  }
  execute_request(CreateCall{call});
  for (int index = 2; index < 8; ++index) {
    EXPECT_EQ(get_flow(index).rtcp_mux, index >= 6) << index;
    EXPECT_EQ(get_flow(index).remote_rtcp, get_flow(index).remote) << index;
  }
}

TEST_F(OpaqueRuleTest, RemovedStreamKeepsItsPortsUntilTheCallEnds) {
  const std::size_t free_count = get_table().get_slots().get_free_count();
  const Endpoint local =
      execute_request(CreateCall{add_stream(describe_bridge(), 3, "text")}).calls.at(0).legs[7].local;
  const Endpoint remote = get_flow(7).remote;
  EXPECT_EQ(update_call(describe_bridge()).calls.at(0).legs.at(7).local, local);
  EXPECT_FALSE(get_flow(7).remote.is_specified());
  EXPECT_TRUE(get_table().find_endpoint_holders(remote).empty());
  EXPECT_EQ(get_table().get_packet_rate(), 100U);
  execute_request(DeleteCall{"a"});
  EXPECT_EQ(get_table().get_slots().get_free_count(), free_count);
  EXPECT_TRUE(get_active().legs.empty());
}

TEST_F(OpaqueRuleTest, FaxSuspendsTheEngineAndAudioReturnsUnderANewToken) {
  for (const bool records : {false, true}) {
    const proto::Call audio = describe_bridge("a", 1000, records);
    records ? update_call(audio) : execute_request(CreateCall{audio});
    std::set<PinToken> tokens{get_flow(0).pin_token};
    EXPECT_TRUE(update_call(add_stream(audio, 0, "image")).calls.at(0).is_direct);
    EXPECT_TRUE(get_flow(0).is_opaque);
    EXPECT_EQ(get_flow(0).idle_timeout_s, 3600U);
    tokens.insert(get_flow(0).pin_token);
    advance_time(100ms);
    EXPECT_EQ(count_sessions(), 0U);
    EXPECT_EQ(update_call(audio).calls.at(0).is_direct, !records);
    EXPECT_FALSE(get_flow(0).is_opaque);
    tokens.insert(get_flow(0).pin_token);
    EXPECT_EQ(tokens.size(), 3U);
  }
}

TEST_F(OpaqueRuleTest, RevertedUpdateRemovesTheStreamThatItHasAdded) {
  execute_request(CreateCall{describe_bridge()});
  set_deciding(true);
  const RequestId update = submit_update(add_stream(describe_bridge("a", 1000, /*records=*/true), 1, "text"));
  advance_time(6s);
  EXPECT_EQ(wait_for_response(update).outcome, Outcome::engine_refused);
  EXPECT_EQ(get_active().legs.size(), 2U);
  EXPECT_EQ(get_rule("a").call.get_bytes(), describe_bridge().SerializeAsString());
}

TEST_F(OpaqueRuleTest, NewerCallDetachesOnlyTheLegOfItsEndpoint) {
  execute_request(CreateCall{add_stream(describe_bridge(), 1, "video")});
  execute_request(CreateCall{describe_call("b", get_flow(3).remote.port)});
  for (const int index : {0, 1, 2, 3}) EXPECT_EQ(get_flow(index).remote.is_specified(), index != 3);
}

TEST_F(OpaqueRuleTest, MediaBlockAppliesToAllStreamsOfItsParty) {
  proto::Call call = add_stream(describe_bridge(), 1, "video");
  call.mutable_controls()->add_legs()->mutable_blocks()->set_media(true);
  execute_request(CreateCall{call});
  EXPECT_TRUE(get_flow(2).sends_rtp_to_remote);
  EXPECT_FALSE(get_flow(3).sends_rtp_to_remote);
}

TEST_F(OpaqueRuleTest, IsRefusedBelowFeatureLevel1) {
  feature_level = FeatureLevel::release_0_2;
  set_standbys({1, 2});
  EXPECT_THAT(execute_request(CreateCall{add_stream(describe_bridge(), 0, "image")}).message,
              HasSubstr("feature level 1"));
  execute_request(CreateCall{describe_bridge()});
  EXPECT_FALSE(execute_request(GetCall{"a"}).admits_opaque_streams);
  EXPECT_THAT(update_call(add_stream(describe_bridge(), 1, "text")).message, HasSubstr("feature level 1"));
}

}  // namespace
}  // namespace pomona::control
