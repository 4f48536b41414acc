#include "control/calls/recording_parts.hpp"

#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class RecordingPartsTest : public ScriptedGroupTest {
 protected:
  RecordingPartsTest() {
    proto::Call call = describe_call("a", 1000);
    call.mutable_service()->set_record(true);
    create_call(call, 0);
  }

  void report_paths(std::vector<std::string> paths) {
    engine::SessionResult result = engines[0]->last_result;
    result.recording_paths = std::move(paths);
    engines[0]->plane.handle_session_result(result, engines[0]->effects);
  }

  std::vector<RecordingRecord> list_parts() { return execute_request(GetCall{"a"}).calls.at(0).recordings; }
};

TEST_F(RecordingPartsTest, OneEmptyPathStandsForThoseBeyondTheLimit) {
  std::vector<std::string> paths;
  while (paths.size() < kMaxRecordingPartCount) paths.push_back(std::to_string(paths.size()));
  report_paths(paths);
  advance_time(10ms);
  EXPECT_EQ(list_parts().back().path, paths.back());
  paths.insert(paths.end(), {"next", "last"});
  report_paths(paths);
  advance_time(10ms);
  EXPECT_EQ(list_parts().size(), kMaxRecordingPartCount + 1);
  EXPECT_EQ(list_parts().back().path, "");
}

TEST_F(RecordingPartsTest, ReportThatFollowsAMoveIsListedUnderItsEngine) {
  engines[0]->reads_messages = false;
  execute_request(SetEngineDraining{"0"});
  wait_until([&] { return !engines[1]->sessions.empty() || !engines[2]->sessions.empty(); });
  report_paths({"late"});
  advance_time(10ms);
  EXPECT_THAT(list_parts(), ElementsAre(FieldsAre("0", "late")));
}

TEST_F(RecordingPartsTest, ReportsAndRequestsWaitForTheCommitOfARepin) {
  const rules::Pin pin = get_rule("a").pin;
  relays[1]->is_running = engines[0]->consumes_media = false;
  wait_until([&] { return get_rule("a").pin != pin; });
  report_paths({"deferred"});
  advance_time(5ms);
  EXPECT_TRUE(get_rule("a").recordings.empty());
  EXPECT_TRUE(get_active().controller.defers_requests(now));
  relays[1]->is_running = true;
  EXPECT_LT(wait_until([&] { return !get_active().controller.defers_requests(now); }), 10ms);
  ASSERT_FALSE(get_rule("a").recordings.empty());
  EXPECT_EQ(get_rule("a").recordings.front().path(), "deferred");
}

}  // namespace
}  // namespace pomona::control
