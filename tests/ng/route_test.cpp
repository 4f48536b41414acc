#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

class Route : public Dialog {
 protected:
  Route() { backend.allow_direct_calls(); }

  std::string query_engine() { return std::string(send_command("query").at("engine").as_string()); }
  bool is_direct() { return backend.find_record(call_id).value().is_direct; }
};

TEST_F(Route, PlainCallHasNoEngineEvenIfNoneIsUp) {
  backend.mark_engine_down();
  EXPECT_EQ(send_command("query", {"a", "b"}, "", {{"flags", boost::json::array{"probe", "new-call"}}}).at("result"),
            "ok");
  send_offer({"a"}, make_sdp(4000, "0 8 101\r\na=rtpmap:101 telephone-event/8000"));
  EXPECT_TRUE(is_direct());
  send_answer({"a", "b"}, make_sdp(5000, "8 18 96\r\na=rtpmap:96 telephone-event/8000\r\na=ptime:30"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_TRUE(is_direct());
  EXPECT_EQ(query_engine(), "");
}

TEST_F(Route, FlagKeepsTheCallOnAnEngineUntilAnotherFlagReleasesIt) {
  send_offer({"a"}, make_sdp(4000), {"route=engine"});
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_NE(query_engine(), "");
  send_offer({"a", "b"}, make_sdp(4000), {"route=auto"});
  EXPECT_EQ(query_engine(), "");
}

TEST_F(Route, OfferThatPermitsAConversionHoldsAnEngineUntilTheAnswer) {
  for (const char* flag : {"transcode-PCMA", "codec-accept-PCMU", "ptime=20"}) {
    call_id = flag;
    send_offer({"a"}, make_sdp(4000), {flag});
    EXPECT_FALSE(is_direct()) << flag;
    send_answer({"a", "b"}, make_sdp(5000));
    EXPECT_TRUE(is_direct()) << flag;
  }
}

TEST_F(Route, PlaybackHoldsAnEngineUntilItIsStoppedOrFinishedAndABlockNeedsNone) {
  const auto start_playback = [&] {
    send_command("play media", {"a"}, "", {{"file", "a.wav"}});
    EXPECT_TRUE(backend.is_pinned(call_id));
  };
  establish_call();
  EXPECT_EQ(send_command("block DTMF", {"a"}).at("result"), "ok");
  EXPECT_FALSE(backend.is_pinned(call_id));
  start_playback();
  send_command("stop media", {"a"});
  EXPECT_FALSE(backend.is_pinned(call_id));

  start_playback();
  proto::PlaybackReport report;
  report.add_finished_ids(backend.get_call(call_id).controls().legs(0).playback().id());
  backend.report_playback(call_id, report);
  EXPECT_FALSE(backend.is_pinned(call_id));
}

TEST_F(Route, OfferThatPermitsAConversionIsRefusedWithoutAnEngine) {
  backend.mark_engine_down();
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000), {"transcode-PCMA"}), HasSubstr("limit"));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

}  // namespace
}  // namespace pomona::test
