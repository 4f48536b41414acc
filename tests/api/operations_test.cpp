#include <set>

#include "tests/api/server_fixture.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using Operations = ServerFixture;

std::string make_if_match(std::string_view etag) { return fmt::format("{}If-Match: {}\r\n", kAuthorization, etag); }

TEST_F(Operations, CreatesReadsAndDeletesCall) {
  const json::value created = fetch_json("PUT /v1/calls/a%2Fb@host", make_echo_call_body());
  const control::CallRecord record = backend.find_record("a/b@host").value();
  EXPECT_EQ(created,
            json::parse(fmt::format(
                R"({{"id": "a/b@host", "version": 1, "engine": "engine-0", "legs": [{{"local": "{}", "ssrc": {}}}]}})",
                to_string(record.legs[0].local), to_underlying(record.legs[0].ssrc))));
  EXPECT_EQ(fetch_json("PUT /v1/calls/a%2Fb@host", make_echo_call_body()), created);
  EXPECT_EQ(send_request("PUT /v1/calls/a%2Fb@host", make_echo_call_body("198.18.0.10:6")).result_int(), 409);

  const json::value call = fetch_json("GET /v1/calls/a%2Fb@host");
  EXPECT_EQ(call.at_pointer("/legs/0/remote"), "198.18.0.10:4000");
  EXPECT_EQ(call.at_pointer("/legs/0/statistics/lost_packet_count"), 10);

  EXPECT_EQ(send_request("DELETE /v1/calls/a%2Fb@host").result_int(), 204);
  EXPECT_EQ(send_request("GET /v1/calls/a%2Fb@host").result_int(), 404);
  EXPECT_EQ(send_request("PUT /v1/calls/a%2Fb@host", make_echo_call_body()).result_int(), 410);
}

TEST_F(Operations, PatchIsConditionalAndSafeToRetry) {
  EXPECT_EQ(send_request("PUT /v1/calls/a", make_echo_call_body())["ETag"], R"("1")");
  EXPECT_EQ(send_request("PATCH /v1/calls/a", R"({"cost": 2})").result_int(), 428);
  EXPECT_EQ(send_request("PATCH /v1/calls/a", R"({"cost": 2})", make_if_match("x")).result_int(), 400);
  EXPECT_EQ(send_request("PATCH /v1/calls/a", "{}", make_if_match(R"("0")")).result_int(), 412);
  EXPECT_EQ(send_request("PATCH /v1/calls/a", R"({"cost": 2})", make_if_match(R"("1")"))["ETag"], R"("2")");
  EXPECT_EQ(send_request("PATCH /v1/calls/a", R"({"cost": 2})", make_if_match(R"("1")"))["ETag"], R"("2")");
  EXPECT_EQ(send_request("PATCH /v1/calls/a", R"({"cost": 3})", make_if_match(R"("1")")).result_int(), 412);
  EXPECT_EQ(backend.get_call("a").cost(), 2);
  EXPECT_EQ(send_request("PATCH /v1/calls/a", R"({"cost": 3})", make_if_match("*"))["ETag"], R"("3")");
  EXPECT_EQ(send_request("PATCH /v1/calls/b", R"({"cost": 3})", make_if_match("*")).result_int(), 404);
}

TEST_F(Operations, PatchWithoutAChangeKeepsTheVersionAndThePayloadType) {
  const auto send_patch = [&](const char* body, const char* version) {
    return std::string(send_request("PATCH /v1/calls/a", body, make_if_match(version))["ETag"]);
  };
  send_request("PUT /v1/calls/a", make_echo_call_body());
  EXPECT_EQ(send_patch("{}", "*"), R"("1")");
  EXPECT_EQ(send_patch("{}", "1"), R"("1")");
  EXPECT_EQ(send_patch(R"({"legs": [{"codec": "opus", "payload_type": 96}]})", "*"), R"("2")");
  EXPECT_EQ(send_patch(R"({"legs": [{"codec": "opus"}]})", "*"), R"("2")");
  EXPECT_EQ(backend.get_call("a").legs(0).codec().payload_type(), 96);
}

constexpr std::string_view kBridgeBody = R"({"service": {"type": "bridge", "record": true}, "legs": [
    {"remote": "198.18.0.10:4000", "codec": "PCMU", "block_media": true}, {"remote": "198.18.0.10:5000", "codec": "PCMU"}]})";

TEST_F(Operations, RepeatedPatchPlaysOnceEvenAfterTheEnd) {
  send_request("PUT /v1/calls/a", kBridgeBody);
  const std::string body =
      R"({"legs": [{"playback": {"file": "a.wav", "repeat_count": 3}}, {"digits": {"keys": "1#"}}]})";
  EXPECT_THAT(send_request("PATCH /v1/calls/a", body, make_if_match("*")).body(),
              HasSubstr("requires a PATCH whose If-Match"));
  for (int attempt = 0; attempt < 2; ++attempt) {
    const json::value call = json::parse(send_request("PATCH /v1/calls/a", body, make_if_match("1")).body());
    EXPECT_EQ(call.at("version"), 2);
    EXPECT_EQ(call.at_pointer("/legs/0/playback/repeat_count"), 3);
    EXPECT_EQ(call.at_pointer("/legs/1/digits/keys"), "1#");
  }
  const proto::Controls controls = backend.get_call("a").controls();
  proto::PlaybackReport report;
  report.add_finished_ids(controls.legs(0).playback().id());
  report.add_finished_ids(controls.legs(1).digits(0).id());
  backend.report_playback("a", report);
  const json::value call = json::parse(send_request("PATCH /v1/calls/a", body, make_if_match("1")).body());
  EXPECT_FALSE(call.at_pointer("/legs/0").as_object().contains("playback"));
  EXPECT_EQ(
      json::parse(send_request("PATCH /v1/calls/a", body, make_if_match("2")).body()).at_pointer("/legs/1/digits/keys"),
      "#1#");
  send_request("PATCH /v1/calls/a", R"({"legs": [{"playback": null}]})", make_if_match("*"));
  EXPECT_FALSE(backend.get_call("a").controls().legs(0).has_playback());
}

TEST_F(Operations, PatchBlocksAndPausesTheRecording) {
  send_request("PUT /v1/calls/a", kBridgeBody);
  EXPECT_THAT(backend.list_unblocked_types("a", 0), testing::ElementsAre(101));
  const json::value call = json::parse(send_request("PATCH /v1/calls/a", R"({"service": {"recording_paused": true},
      "legs": [{"block_media": false}, {"block_dtmf": true}]})",
                                                    make_if_match("*"))
                                           .body());
  EXPECT_EQ(call.at_pointer("/legs/1/block_dtmf"), true);
  EXPECT_TRUE(call.at_pointer("/legs/1").as_object().contains("statistics")) << "the workers have the block";
  EXPECT_EQ(call.at_pointer("/service/record"), true);
  EXPECT_EQ(call.at_pointer("/service/recording_paused"), true);
  EXPECT_FALSE(backend.get_call("a").service().record());
  EXPECT_THAT(backend.list_unblocked_types("a", 1), testing::ElementsAre(0));
  send_request("PATCH /v1/calls/a", R"({"service": {"recording_paused": false}, "legs": [{}, {"block_dtmf": false}]})",
               make_if_match("*"));
  EXPECT_TRUE(backend.get_call("a").service().record());
  EXPECT_FALSE(backend.get_call("a").has_controls());
}

TEST_F(Operations, NamesTheInvalidFieldOfAMediaCommand) {
  send_request("PUT /v1/calls/a", kBridgeBody);
  for (const auto& [field, error] : {std::pair(R"("playback": {})", "legs[0].playback.file: required"),
                                     {R"("playback": {"file": "a/../../b"})", "legs[0].playback.file: "},
                                     {R"("playback": {"file": "a", "repeat_count": -1})", "repeat_count: -1"},
                                     {R"("digits": {"keys": "1x"})", "legs[0].digits.keys: "},
                                     {R"("digits": {"keys": "1", "duration_ms": 99})", "duration_ms: 99"},
                                     {R"("block_dtmf": 1)", "legs[0].block_dtmf: 1"}}) {
    const HttpResponse response =
        send_request("PATCH /v1/calls/a", fmt::format(R"({{"legs": [{{{}}}]}})", field), make_if_match("1"));
    EXPECT_EQ(response.result_int(), 400);
    EXPECT_THAT(response.body(), HasSubstr(error));
  }
  send_request("PUT /v1/calls/echo", make_echo_call_body("198.18.0.10:6000"));
  EXPECT_THAT(
      send_request("PATCH /v1/calls/echo", R"({"legs": [{"digits": {"keys": "1"}}]})", make_if_match("1")).body(),
      HasSubstr("require service.type bridge"));
}

// The copy is identical to a client's third change, which must take effect.
TEST_F(Operations, LatePatchUndoesALaterOneOnlyIfItIsUnconditional) {
  send_request("PUT /v1/calls/a", make_echo_call_body());
  send_request("PATCH /v1/calls/a", R"({"cost": 2})", make_if_match("*"));
  send_request("PATCH /v1/calls/a", R"({"cost": 3})", make_if_match("*"));
  ASSERT_EQ(backend.get_call("a").cost(), 3U);
  send_request("PATCH /v1/calls/a", R"({"cost": 2})", make_if_match(R"("1")"));
  EXPECT_EQ(backend.get_call("a").cost(), 3U);
  send_request("PATCH /v1/calls/a", R"({"cost": 2})", make_if_match("*"));
  EXPECT_EQ(backend.get_call("a").cost(), 2U);
  EXPECT_EQ(backend.find_record("a").value().version, 4U) << "it shows as a change";
}

TEST_F(Operations, OverlappingCopiesOfAPatchBothSucceed) {
  send_request("PUT /v1/calls/a", make_echo_call_body());
  for (const auto& [version, body] : {std::pair{R"("1")", R"({"cost": 2})"}, {"*", R"({"cost": 3})"}}) {
    backend.hold_responses();
    std::deque<PipeliningClient> clients;
    while (clients.size() < 2) {
      clients.emplace_back(server->get_port())
          .write_text(format_request("PATCH /v1/calls/a", body, make_if_match(version)));
    }
    ASSERT_TRUE(wait_until([&] { return backend.get_held_count() == 2; }));
    backend.release_responses();
    for (PipeliningClient& client : clients) EXPECT_EQ(client.read_response().result_int(), 200) << version;
  }
}

TEST_F(Operations, ListsEveryCallOnce) {
  std::multiset<std::string> expected_ids;
  for (int index = 0; index < 25; ++index) {
    expected_ids.insert(std::to_string(index));
    send_request(fmt::format("PUT /v1/calls/{}", index),
                 make_echo_call_body(fmt::format("198.18.0.{}:4000", index + 1)));
  }
  std::multiset<std::string> ids;
  for (json::value cursor = 0; !cursor.is_null();) {
    const json::value page = fetch_json("GET /v1/calls?limit=10&cursor=" + json::serialize(cursor));
    EXPECT_LE(page.at("calls").as_array().size(), 10);
    for (const json::value& call : page.at("calls").as_array()) ids.emplace(call.at("id").as_string());
    cursor = page.at("next_cursor");
  }
  EXPECT_EQ(ids, expected_ids);
}

TEST_F(Operations, RejectsBadTargets) {
  for (const auto& [operation, expected_message] :
       std::vector<std::pair<std::string, std::string>>{{"GET /v1/calls?limit=1001", R"(limit: "1001")"},
                                                        {"GET /v1/calls?cursor=x", R"(cursor: "x")"},
                                                        {"GET /v1/calls?limt=1", R"("limt" is unknown)"},
                                                        {"GET /v1/calls/%ff%0a", R"(id: "\xff\n")"},
                                                        {"GET /v1/calls/" + std::string(257, 'a'), "1 to 256"},
                                                        {"DELETE /v1/calls/", R"(id: "")"},
                                                        {"GET /v1/calls/%zz", "percent-encoded"},
                                                        {"GET /v2/calls", R"(path "/v2/calls" is unknown)"},
                                                        {"POST /v1/switchover?to=relay-9", R"(to: "relay-9")"},
                                                        {"GET /v1/groups?address=x", R"(address: "x")"}}) {
    EXPECT_THAT(fetch_json(operation).at("error").as_string().c_str(), HasSubstr(expected_message));
  }
  EXPECT_EQ(send_request("POST /v1/calls/a")["Allow"], "PUT, DELETE, PATCH, GET");
}

TEST_F(Operations, ChecksTokens) {
  for (const char* header : {"", "Authorization: Bearer\r\n", "Authorization: Bearer full-toke\r\n",
                             "Authorization: Basic full-token\r\n"}) {
    EXPECT_EQ(send_request("GET /v1/status", "", header).result_int(), 401) << header;
  }
  const char* read_only = "authorization: bearer read-only-token\r\n";
  EXPECT_EQ(send_request("GET /metrics", "", read_only).body(), "pomona_calls 0\n");
  EXPECT_EQ(send_request("PUT /v1/calls/a", make_echo_call_body(), read_only).result_int(), 403);
  EXPECT_FALSE(backend.find_record("a"));

  config.read_only_token.clear();
  server->update_config(config);
  EXPECT_EQ(send_request("GET /metrics", "", read_only).result_int(), 401);
  EXPECT_EQ(send_request("GET /metrics", "", "Authorization: Bearer \r\n").result_int(), 401);
  config.token.clear();
  EXPECT_THROW(server->update_config(config), std::runtime_error);
  EXPECT_EQ(send_request("GET /metrics").result_int(), 200);
}

TEST_F(Operations, RedirectsToActiveAndRefusesWithRetryAfter) {
  backend.force_response(control::Response{.outcome = control::Outcome::not_active, .active_relay = RelayId{1}});
  const HttpResponse redirect = send_request("GET /v1/calls?limit=5");
  EXPECT_EQ(redirect.result_int(), 307);
  EXPECT_EQ(redirect["Location"], "http://relay-1.invalid:8400/v1/calls?limit=5");
  using enum control::Outcome;
  for (const auto outcome : {not_active, no_standby, no_capacity, no_ports, overloaded}) {
    backend.force_response(control::Response{outcome, "the cause"});
    const HttpResponse refusal = send_request("PUT /v1/calls/a", make_echo_call_body());
    EXPECT_EQ(refusal.result_int(), 503);
    EXPECT_EQ(refusal["Retry-After"], "1");
    EXPECT_THAT(refusal.body(), HasSubstr("the cause"));
  }
}

TEST_F(Operations, NamesGroupWithLongestPrefix) {
  const json::value owner = fetch_json("PUT /v1/calls/a", make_echo_call_body("198.19.0.1:4000")).at("owner");
  EXPECT_EQ(owner.at_pointer("/api_urls/0"), "http://group-1.invalid:8400");
  EXPECT_EQ(fetch_json("GET /v1/groups?address=198.19.0.1").at("groups"), json::array(1, owner));
  EXPECT_EQ(fetch_json("GET /v1/groups?address=192.0.2.1").at("groups"), json::array());
}

TEST_F(Operations, ReportsStatusAndHealth) {
  for (int index = 0; index < 100; ++index) {
    server->publish_event({control::Event::Type::repin, Epoch{3}, std::to_string(index), "silent", 6000, 41ms});
    server->publish_event({control::Event::Type::call_reaped});
  }
  const json::value status = fetch_json("GET /v1/status");
  EXPECT_EQ(status.at("role"), "active");
  EXPECT_EQ(status.at("standbys"), json::parse(R"(["relay-2", "relay-1"])"));
  EXPECT_EQ(status.at("failovers").as_array().size(), 32);
  EXPECT_EQ(status.at_pointer("/failovers/0/subject"), "99");
  EXPECT_EQ(send_request("GET /healthz", "", "").result_int(), 200);
  backend.set_status({.role = api::Role::joining});
  EXPECT_EQ(send_request("GET /healthz", "", "").result_int(), 503);
}

TEST_F(Operations, DrainAcceptsANonAsciiEngineName) {
  backend.force_response(control::Response{});
  EXPECT_EQ(send_request("POST /v1/engines/m%C3%BCnchen-1/drain").result_int(), 200);
  EXPECT_EQ(send_request("POST /v1/engines/m%C3%BCnchen-1/resume").result_int(), 200);
}

TEST_F(Operations, HealthCheckFailsWithoutALiveEngineAndOnAStandbyThatCannotForward) {
  api::RelayStatus status = backend.get_status();
  status.control.engines[0].is_up = false;
  backend.set_status(status);
  EXPECT_EQ(send_request("GET /healthz").result_int(), 503);
  status.control.admits_direct_calls = true;
  backend.set_status(status);
  EXPECT_EQ(send_request("GET /healthz").result_int(), 200);
  backend.set_status({.name = "relay-1", .role = api::Role::standby, .unhealthy_standbys = {"relay-2"}});
  EXPECT_EQ(send_request("GET /healthz").result_int(), 200);
  backend.set_status({.name = "relay-1", .role = api::Role::standby, .unhealthy_standbys = {"relay-1"}});
  EXPECT_EQ(send_request("GET /healthz").result_int(), 503);
}

}  // namespace
}  // namespace pomona::test
