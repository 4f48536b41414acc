#include <gmock/gmock.h>

#include <future>

#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::HasSubstr;

class FrontEnd : public testing::Test, protected Proxy {
 protected:
  Dictionary probe_new_call(json::array flags = {}) {
    flags.insert(flags.end(), {"probe", "new-call"});
    return send_command("query", {"a", "b"}, "", {{"flags", flags}});
  }
};

TEST_F(FrontEnd, RepliesInTheEncodingOfTheRequest) {
  EXPECT_EQ(send_datagram("77_3 d7:command4:pinge"), "77_3 d6:result4:ponge");
  EXPECT_EQ(send_datagram(R"(x {"command": "ping"})"), R"(x {"result":"pong"})");
  EXPECT_EQ(replies.at(0).remote, source);
  EXPECT_EQ(to_string(replies.at(0).local), "198.18.1.1:2223");
}

TEST_F(FrontEnd, ReportsMalformedRequests) {
  EXPECT_THAT(send_datagram("1 d7:command"), HasSubstr("invalid bencode"));
  EXPECT_THAT(send_datagram("1 d\xc8"), HasSubstr(R"("\xc8")"));
  EXPECT_THAT(send_datagram("1 {"), HasSubstr("invalid JSON"));
  EXPECT_THAT(send_datagram("1 le"), HasSubstr("not a dictionary"));
  EXPECT_THAT(send_datagram("1 d7:command4:pinke"), HasSubstr(R"(Unrecognized command "pink")"));
  EXPECT_THAT(send_datagram("1 d7:command5:query7:call idi5ee"), HasSubstr(R"(call-id: "5" is not a string)"));
  EXPECT_THAT(send_datagram("1 " + std::string(40000, 'd')), HasSubstr("above the limit"));
  EXPECT_THAT(send_answer({"a"}, make_sdp(5000)), HasSubstr("to-tag: required"));
  EXPECT_THAT(send_offer({"a"}, "junk"), HasSubstr("Failed to parse SDP"));
  EXPECT_EQ(front_end->get_counters().error_count, 9);
}

TEST_F(FrontEnd, StaysSilentWhereAReplyWouldHarm) {
  EXPECT_EQ(send_datagram("d7:command4:pinge"), "");
  EXPECT_EQ(send_datagram("1 d6:result5:errore"), "") << "answering a reply would start a loop";
  backend.force_response(control::Response{control::Outcome::not_active});
  EXPECT_EQ(send_datagram(encode_command("offer", {"a"}, make_sdp(4000))), "");
  EXPECT_EQ(front_end->get_counters().dropped_count, 3);
}

TEST_F(FrontEnd, AnswersForUnknownCallAsRtpengineDoes) {
  EXPECT_EQ(send_command("query").at("error-reason"), "Unknown call-id");
  EXPECT_EQ(send_command("answer", {"a", "b"}, make_sdp(5000)).at("error-reason"), "Unknown call-id");
  EXPECT_EQ(send_command("delete", {"a"}).at("result"), "ok");
  EXPECT_EQ(send_command("delete", {"a"}, "", {{"flags", json::array{"fatal"}}}).at("result"), "error");
}

TEST_F(FrontEnd, ProbeFailsOnlyIfTheCallCannotBeChanged) {
  const Dictionary options = {{"flags", json::array{"probe"}}};
  EXPECT_EQ(send_command("query", {"a", "b"}, "", options), (Dictionary{{"result", "ok"}}));
  EXPECT_FALSE(backend.find_record(call_id));
  send_offer({"a"}, make_sdp(4000));
  EXPECT_EQ(send_command("query", {"a", "b"}, "", options).at("result"), "ok");
  EXPECT_EQ(backend.find_record(call_id).value().version, 2);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  backend.force_response(control::Response{control::Outcome::overloaded, "too many requests are pending"});
  EXPECT_EQ(send_command("query", {"a", "b"}, "", options).at("result"), "error");
}

TEST_F(FrontEnd, ProbeOfANewCallFailsWhileNoEngineIsUp) {
  backend.mark_engine_down();
  EXPECT_EQ(probe_new_call()["error-reason"], "no engine processes media");
}

TEST_F(FrontEnd, ProbeOfANewCallFailsWithoutAStandby) {
  backend.remove_standby();
  EXPECT_EQ(probe_new_call()["error-reason"], "the group has no confirmed standby");
}

TEST_F(FrontEnd, UpdateSucceedsWhileNoEngineIsUp) {
  send_offer({"a"}, make_sdp(4000));
  backend.mark_engine_down();
  const Dictionary reply = send_command("answer", {"a", "b"}, make_sdp(5000));
  EXPECT_EQ(reply.at("result"), "ok");
  EXPECT_FALSE(reply.contains("warning"));
  EXPECT_THAT(get_sdp(reply), HasSubstr("c=IN IP4 198.18.1.1"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

// rtpengine issue 1634.
TEST_F(FrontEnd, EqualCookiesDoNotJoinCalls) {
  std::vector<std::string> requests;
  std::vector<std::string> first_replies;
  for (const std::uint16_t source_port : {5000, 5002, 5000}) {
    source.port = source_port;
    cookie_count = 0;
    call_id += "x";
    requests.push_back(encode_command("offer", {"a"}, make_sdp(4000 + 2 * requests.size())));
    const std::string reply = send_datagram(requests.back());
    EXPECT_THAT(first_replies, testing::Not(testing::Contains(reply)));
    first_replies.push_back(reply);
  }
  EXPECT_EQ(send_datagram(requests[0]), first_replies[0]);
  EXPECT_EQ(send_command("list").at("calls").as_array().size(), 3);
  EXPECT_EQ(send_command("list", {}, "", {{"limit", 2}}).at("calls").as_array().size(), 2);
}

// rtpengine issue 660.
TEST_F(FrontEnd, DialogAndRetransmissionsSurviveTakeover) {
  const std::string offer = encode_command("offer", {"a"}, make_sdp(4000));
  const std::string reply = send_datagram(offer);
  restart_front_end();
  EXPECT_EQ(send_datagram(offer), reply);
  send_answer({"a", "b"}, make_sdp(5000));
  EXPECT_EQ(send_datagram(offer), reply);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(backend.find_record(call_id)->version, 2);
}

TEST_F(FrontEnd, SuccessorAnswersTheCommandsOfARelayThatStepsDown) {
  send_offer({"a"}, make_sdp(4000));
  const dataplane::ControlDatagram unsent_reply = replies.at(0);
  backend.force_response(control::Response{control::Outcome::not_active});
  EXPECT_EQ(send_datagram(encode_command("answer", {"a", "b"}, make_sdp(5000))), "");
  backend.force_response(std::nullopt);
  restart_front_end();
  EXPECT_EQ(send_datagram(unsent_reply.request), unsent_reply.payload);
  EXPECT_THAT(send_datagram(unanswered_requests.at(0).request), HasSubstr("m=audio"));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(FrontEnd, DelayedDuplicatesChangeNothing) {
  const std::vector requests = {encode_command("delete", {"a"}), encode_command("offer", {"a"}, make_sdp(4000)),
                                encode_command("answer", {"a", "b"}, make_sdp(5000)), encode_command("delete", {"a"})};
  for (const std::string& request : requests) send_datagram(request);
  restart_front_end();
  EXPECT_THAT(send_datagram(requests[1]), HasSubstr("Unknown call-id"));
  EXPECT_FALSE(backend.find_record(call_id));

  send_offer({"a"}, make_sdp(4002));
  send_answer({"a", "b"}, make_sdp(5002));
  for (const std::string& request : requests) send_datagram(request);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
}

TEST_F(FrontEnd, SerializesCommandsOfOneCall) {
  backend.hold_responses();
  const std::string offer = encode_command("offer", {"a"}, make_sdp(4000));
  send_datagram(offer);
  send_datagram(offer);
  send_datagram(encode_command("answer", {"a", "b"}, make_sdp(5000)));
  EXPECT_EQ(backend.get_held_count(), 1);
  backend.release_responses();
  EXPECT_EQ(replies.size(), 2);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_F(FrontEnd, RetriesAfterConcurrentHttpUpdate) {
  send_offer({"a"}, make_sdp(4000));
  backend.hold_responses();
  send_datagram(encode_command("answer", {"a", "b"}, make_sdp(5000)));
  proto::Call call = backend.get_call(call_id);
  call.set_cost(7);
  backend.submit_request(control::UpdateCall{call, 1}, [](const control::Response&) {});
  backend.release_responses();
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  EXPECT_EQ(backend.get_call(call_id).cost(), 7);
}

TEST_F(FrontEnd, DoesNotReplyFromASpeculativeRead) {
  backend.hold_responses();
  send_datagram(encode_command("answer", {"a", "b"}, make_sdp(5000)));
  backend.force_response(control::Response{control::Outcome::not_active});
  backend.release_responses();
  EXPECT_TRUE(replies.empty());
}

TEST_F(FrontEnd, BoundsCommandsInProgress) {
  backend.hold_responses();
  for (std::size_t index = 0; index < ng::kMaxPendingCount; ++index) {
    call_id = std::to_string(index);
    send_datagram(encode_command("query", {}));
  }
  call_id = "new";
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000)), HasSubstr("Parallel session limit reached"));
  backend.release_responses();
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000)), HasSubstr("m=audio"));
}

TEST_F(FrontEnd, SendsLoadLimitForNewCallsOnly) {
  const Dictionary options = {{"cost", 1'000'000}, {"supports", json::array{"load limit"}}};
  EXPECT_EQ(send_command("offer", {"a"}, make_sdp(4000), options).at("result"), "load limit");
  EXPECT_EQ(send_command("offer", {"a"}, make_sdp(4000), {{"cost", 1'000'000}}).at("error-reason"),
            "Parallel session limit reached");
  send_offer({"a"}, make_sdp(4000));
  EXPECT_THAT(send_command("offer", {"a"}, make_sdp(4000), options).at("error-reason").as_string().c_str(),
              HasSubstr("capacity"));
  backend.force_response(control::Response{control::Outcome::no_ports});
  EXPECT_EQ(send_command("offer", {"a"}, make_sdp(4000)).at("error-reason"), "Ran out of ports");
}

TEST_F(FrontEnd, SendsLoadLimitForARetransmittedFirstOfferWhoseWriteIsRefused) {
  for (const control::Outcome outcome : {control::Outcome::overloaded, control::Outcome::no_capacity}) {
    call_id = std::to_string(to_underlying(outcome));
    const std::string datagram =
        encode_command("offer", {"a"}, make_sdp(4000), {{"supports", json::array{"load limit"}}});
    backend.force_response(std::nullopt);
    send_datagram(datagram);
    backend.hold_responses();
    send_datagram(datagram);
    backend.force_response(control::Response{outcome, "no engine answers the new active"});
    backend.release_responses();
    EXPECT_EQ(decode_reply(replies.at(0).payload).at("result"), "load limit");
  }
}

TEST_F(FrontEnd, EngineRefusalIsAnErrorWithItsCause) {
  backend.force_response(control::Response{control::Outcome::engine_refused, "the recording disk is full"});
  const Dictionary options = {{"record call", "yes"}, {"supports", json::array{"load limit"}}};
  for (const DialogKeys& keys : {DialogKeys{"a"}, DialogKeys{"a", "b"}}) {
    EXPECT_EQ(send_command("offer", keys, make_sdp(4000), options).at("error-reason"), "the recording disk is full");
  }
}

TEST_F(FrontEnd, NewerCallTakesEndpointUnlessBothShareIt) {
  for (const bool is_shared : {false, true}) {
    for (const char* name : {"older", "newer"}) {
      call_id = fmt::format("{}-{}", name, is_shared);
      send_offer({"a"}, make_sdp(4000), {is_shared ? "shares-endpoint" : ""});
    }
    EXPECT_EQ(backend.find_record(fmt::format("older-{}", is_shared))->legs[0].is_detached, !is_shared);
  }
}

TEST_F(FrontEnd, DelayedCopyOfARefusedCommandHasNoEffectUnlessItIsADelete) {
  send_offer({"a"}, make_sdp(4000));
  const std::string answer = encode_command("answer", {"a", "b"}, make_sdp(5000));
  const std::string teardown = encode_command("delete", {"a"});
  backend.force_response(control::Response{control::Outcome::overloaded, "too many requests are pending"});
  for (const std::string& request : {answer, teardown}) EXPECT_THAT(send_datagram(request), HasSubstr("too many"));
  backend.force_response(std::nullopt);
  EXPECT_EQ(decode_reply(send_datagram(answer)).at("error-reason"),
            "this command was refused before: too many requests are pending");
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 0));
  send_datagram(teardown);
  EXPECT_FALSE(backend.find_record(call_id));
}

TEST(RefusedOffer, DelayedCopyCreatesNoCallAfterTheOverloadHasEnded) {
  struct OverloadedBackend final : api::CallBackend {
    void submit_request(control::Request /*request*/, api::ResponseHandler handler) override {
      ++request_count;
      handler({.outcome = control::Outcome::overloaded, .message = "the request queue is full"});
    }
    int request_count = 0;
  } backend;
  Proxy proxy;
  proxy.front_end.emplace(backend,
                          [&](dataplane::ControlDatagram reply) { proxy.replies.push_back(std::move(reply)); });
  const std::string offer = proxy.encode_command("offer", {"a"}, make_sdp(4000));
  proxy.send_datagram(offer);
  EXPECT_THAT(proxy.send_datagram(offer), testing::HasSubstr("refused before"));
  EXPECT_EQ(backend.request_count, 1);
  proxy.send_offer({"a"}, make_sdp(4000));
  EXPECT_EQ(backend.request_count, 2);
}

TEST_F(FrontEnd, QueryReportsDialogAndTotals) {
  send_offer({"a"}, make_sdp(4000));
  backend.advance_time(4s);
  send_answer({"a", "b"}, make_sdp(5000));
  backend.advance_time(6s);
  const json::value reply = send_command("query");
  EXPECT_EQ(reply.at("created"), 1'700'000'000);
  EXPECT_EQ(reply.at("last signal"), 1'700'000'004);
  EXPECT_EQ(reply.at_pointer("/tags/b/in dialogue with"), "a");
  EXPECT_EQ(reply.at_pointer("/tags/b/medias/0/streams/0/endpoint/port"), 5000);
  EXPECT_EQ(reply.at_pointer("/totals/RTP/packets"), 2 * kExampleStatistics.received_packet_count);
  EXPECT_EQ(reply.at_pointer("/totals/RTCP/errors"), 0);
}

TEST_F(FrontEnd, ServiceRepliesOnlyToRequestsWithACookie) {
  std::promise<std::string> reply;
  ng::Service service(backend, [&](const dataplane::ControlDatagram& datagram) { reply.set_value(datagram.payload); });
  service.receive_datagram({{}, source, "d7:command4:pinge"});
  service.receive_datagram({{}, source, encode_command("offer", {"a"}, make_sdp(4000))});
  EXPECT_THAT(reply.get_future().get(), HasSubstr("m=audio"));
  EXPECT_EQ(service.get_counters().dropped_count, 1);
}

class FullFrontEnd : public FrontEnd {
 protected:
  // Adds `count` commands whose responses never arrive.
  void add_stalled_commands(std::size_t count) {
    const std::string previous_id = call_id;
    backend.hold_responses();
    for (std::size_t index = 0; index < count; ++index) {
      call_id = std::to_string(index);
      send_datagram(encode_command("query", {}));
    }
    backend.take_responses();
    call_id = previous_id;
  }
};

TEST_F(FullFrontEnd, ServesEmergencyCallsAnswersAndDeletes) {
  add_stalled_commands(ng::kMaxPendingCount);
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000)), HasSubstr("Parallel session limit reached"));
  EXPECT_THAT(send_offer({"a"}, make_sdp(4000), {"emergency"}), HasSubstr("m=audio"));
  EXPECT_THAT(send_answer({"a", "b"}, make_sdp(5000)), HasSubstr("m=audio"));
  EXPECT_EQ(send_command("delete", {"a", "b"}).at("result"), "ok");
}

TEST_F(FullFrontEnd, DoesNotRefuseTheRetransmissionOfAnOfferInProgress) {
  const std::string offer = encode_command("offer", {"a"}, make_sdp(4000));
  backend.hold_responses();
  send_datagram(offer);
  backend.take_responses();
  add_stalled_commands(ng::kMaxPendingCountWithReserve);
  EXPECT_EQ(send_datagram(offer), "");
}

TEST_F(FullFrontEnd, RepeatsTheReplyToAnOfferThatHasCreatedItsCall) {
  const std::string offer = encode_command("offer", {"a"}, make_sdp(4000));
  const std::string reply = send_datagram(offer);
  add_stalled_commands(ng::kMaxPendingCountForSetup);
  EXPECT_EQ(send_datagram(offer), reply);
  call_id = "new";
  EXPECT_THAT(send_offer({"a"}, make_sdp(6000)), HasSubstr("Parallel session limit reached"));
  EXPECT_EQ(backend.find_record(call_id), std::nullopt);
}

TEST_F(FullFrontEnd, DoesNotRefuseTheRetransmissionOfACompletedOffer) {
  const std::string offer = encode_command("offer", {"a"}, make_sdp(4000));
  const std::string reply = send_datagram(offer);
  add_stalled_commands(ng::kMaxPendingCount);
  EXPECT_EQ(send_datagram(offer), reply);
}

}  // namespace
}  // namespace pomona::test
