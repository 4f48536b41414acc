// Recorded calls while recording disks are full or stalled.
#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

constexpr const char* kDiskError = "service.record: the recording disk is full";

class RecordingOutageTest : public ScriptedGroupTest {
 protected:
  RecordingOutageTest() {
    engine_capacity = 1000;
    for (std::size_t index = 0; index < kNodeCount; ++index) start_engine(index);
    advance_time(1s);
  }

  RequestId start_recorded_call() {
    proto::Call call = describe_call(std::to_string(call_count), 1000 + 2 * call_count);
    ++call_count;
    call.mutable_service()->set_record(true);
    return submit_request(CreateCall{call});
  }

  void start_recorded_calls(int count) {
    for (; count > 0; --count) ASSERT_EQ(wait_for_response(start_recorded_call()).outcome, Outcome::ok);
  }

  // Each session of the engine reports the error.
  void fill_disk(std::size_t index) {
    ScriptedEngine& engine = *engines[index];
    engine.recording_error = kDiskError;
    for (int number = 0; number < call_count; ++number) {
      const rules::Rule& rule = get_rule(std::to_string(number));
      if (!engine.sessions.contains(rule.pin.token)) continue;
      engine.results.push_back({{.pin_token = rule.pin.token, .leg_slots = {rule.get_first_slot()}}, rule.version});
    }
  }

  std::uint64_t get_move_count() { return get_active().controller.get_status().counters.repinned_call_count; }

  int call_count = 0;
};

TEST_F(RecordingOutageTest, NoCallMovesWhenASharedVolumeFills) {
  start_recorded_calls(600);
  for (std::size_t index = 0; index < kNodeCount; ++index) fill_disk(index);
  advance_time(10s);
  EXPECT_EQ(get_move_count(), 0U);
  EXPECT_EQ(get_active().controller.get_status().counters.failed_call_count, 600U);
}

TEST_F(RecordingOutageTest, FewCallsMoveToEnginesThatHaveYetToReportTheFullVolume) {
  start_recorded_calls(600);
  fill_disk(0);
  engines[1]->recording_error = engines[2]->recording_error = kDiskError;
  advance_time(250ms);
  EXPECT_GT(get_move_count(), 0U);
  EXPECT_LE(get_move_count(), 100U);
}

TEST_F(RecordingOutageTest, CallsLeaveTheOnlyFullDiskAtOnce) {
  start_recorded_calls(600);
  fill_disk(0);
  advance_time(50ms);
  EXPECT_THAT(engines[0]->sessions, testing::SizeIs(testing::Lt(32)));
  EXPECT_EQ(get_active().controller.get_status().counters.failed_call_count, 0U);
}

TEST_F(RecordingOutageTest, CallsMoveToAnEngineWhoseDiskIsRepaired) {
  start_recorded_calls(30);
  for (std::size_t index = 0; index < kNodeCount; ++index) fill_disk(index);
  advance_time(3s);
  engines[2]->recording_error.reset();
  advance_time(4s);
  EXPECT_THAT(engines[2]->sessions, testing::SizeIs(30));
}

TEST_F(RecordingOutageTest, SetupTriesNoEngineWhoseRecordingsFail) {
  start_recorded_calls(30);
  for (std::size_t index = 0; index < kNodeCount; ++index) fill_disk(index);
  advance_time(100ms);
  const std::uint64_t move_count = get_move_count();
  EXPECT_EQ(wait_for_response(start_recorded_call()).outcome, Outcome::engine_refused);
  EXPECT_EQ(get_move_count(), move_count);
}

TEST_F(RecordingOutageTest, SetupDoesNotWaitForEveryStalledDisk) {
  const RequestId setup = start_recorded_call();
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const auto& engine : engines) {
      engine->recording_error = "service.record: the recording disk has not answered";
      engine->is_deciding = true;
    }
    advance_time(950ms);
    for (const auto& engine : engines) engine->is_deciding = false;
    advance_time(1ms);
  }
  for (const auto& engine : engines) engine->is_deciding = true;
  advance_time(20ms);
  EXPECT_TRUE(is_answered(setup));
}

}  // namespace
}  // namespace pomona::control
