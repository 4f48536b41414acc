#include "common/media_controls.hpp"
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

// Engine 0 has the call and cannot play. The others can.
class MediaControlsTest : public ScriptedGroupTest {
 protected:
  MediaControlsTest() {
    proto::Capabilities capabilities;
    capabilities.set_plays_media(true);
    for (const std::size_t index : {1, 2}) start_engine(index, capabilities);
    advance_time(1s);
    create_call(describe_call("a", 1000), 0);
  }

  proto::Call get_call() { return rules::parse_call(get_rule("a").call); }
  std::size_t get_engine_index(const std::string& id = "a") {
    return get_table().get_engine(get_rule(id).pin.engine).record.name().back() - '0';
  }

  Outcome play_file() {
    proto::Call call = get_call();
    call.mutable_controls()->add_legs()->mutable_playback()->set_id(7);
    return execute_request(UpdateCall{call, get_rule("a").version}).outcome;
  }

  void report_progress(const engine::PlaybackProgress& progress, const std::string& id = "a") {
    const rules::Rule& rule = get_rule(id);
    engines[get_engine_index(id)]->results.push_back(
        {.address = {.pin_token = rule.pin.token, .leg_slots = {rule.get_first_slot()}},
         .playback_progress = progress});
    advance_time(50ms);
  }
};

TEST_F(MediaControlsTest, PlaybackMovesTheCallToEnginesThatCanPlayIt) {
  ASSERT_EQ(play_file(), Outcome::ok);
  const std::size_t index = get_engine_index();
  ASSERT_NE(index, 0U);
  engines[index]->is_running = false;
  advance_time(1s);
  EXPECT_EQ(get_engine_index(), 3 - index);
}

TEST_F(MediaControlsTest, StartTimeIsSetOnceAndTheEndRemovesThePlaybackWithoutANewVersion) {
  ASSERT_EQ(play_file(), Outcome::ok);
  report_progress({.ready_items = {{6, 4000}}, .finished_ids = {6}});
  EXPECT_TRUE(has_unscheduled_media(get_call()));
  report_progress({.ready_items = {{7, 8000}}});
  const proto::Playback playback = get_call().controls().legs(0).playback();
  EXPECT_EQ(playback.sample_count(), 8000U);

  start_epoch(1, {2});
  wait_until_serving();
  advance_time(1s);
  report_progress({.ready_items = {{7, 4000}}});
  const proto::Call& session = engines[get_engine_index()]->sessions.at(get_rule("a").pin.token);
  EXPECT_EQ(session.controls().legs(0).playback().DebugString(), playback.DebugString());
  report_progress({.finished_ids = {7}});
  EXPECT_FALSE(get_call().has_controls());
  EXPECT_EQ(get_client_version(get_rule("a").version), 2U);
}

TEST_F(MediaControlsTest, RefusedPlaybackIsUndoneAndKeepsTheBlock) {
  proto::Call call = get_call();
  call.mutable_service()->set_record(true);
  call.mutable_controls()->mutable_blocks()->set_dtmf(true);
  ASSERT_EQ(execute_request(UpdateCall{call, get_rule("a").version}).outcome, Outcome::ok);
  for (const auto& engine : engines) engine->recording_error = "file: cannot load";
  EXPECT_EQ(play_file(), Outcome::engine_refused);
  EXPECT_EQ(get_call().DebugString(), call.DebugString());
  EXPECT_NE(get_leg("a").filter, nullptr);
}

TEST_F(MediaControlsTest, CallWithoutAnEngineIsDirectAgainWhenItsPlaybackAndDigitsHaveEnded) {
  proto::Call call = describe_call("b", 2000);
  *call.add_legs() = describe_call("b", 2002).legs(0);
  call.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  ASSERT_TRUE(execute_request(CreateCall{call}).calls.at(0).is_direct);
  proto::LegControls& controls = *call.mutable_controls()->add_legs();
  controls.mutable_playback()->set_id(7);
  controls.mutable_playback()->set_repeat_count(2);
  controls.add_digits()->set_id(8);
  ASSERT_EQ(execute_request(UpdateCall{call, 1}).outcome, Outcome::ok);
  report_progress({.ready_items = {{7, 12000}, {8, 0}}}, "b");
  for (const auto& engine : engines) engine->is_running = false;
  advance_time(2900ms);
  EXPECT_FALSE(get_rule("b").is_direct());
  advance_time(100ms);
  EXPECT_TRUE(get_leg("b").peer);
  EXPECT_FALSE(rules::parse_call(get_rule("b").call).has_controls());
}

}  // namespace
}  // namespace pomona::control
