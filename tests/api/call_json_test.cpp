#include "api/call_json.hpp"

#include <gmock/gmock.h>

#include "api/call_validation.hpp"
#include "tests/api/server_config.hpp"

namespace pomona::api {
namespace {

using testing::HasSubstr;

std::string make_body(std::string_view leg_fields, std::string_view call_fields = "") {
  return fmt::format(
      R"({{"legs": [{{"remote": "198.18.0.10:4000", "codec": "PCMU"{}{}}}], "service": {{"type": "echo"}}{}{}}})",
      leg_fields.empty() ? "" : ",", leg_fields, call_fields.empty() ? "" : ",", call_fields);
}

TEST(CallJson, AppliesDefaults) {
  const proto::Call call = parse_call("a", test::make_echo_call_body()).value();
  EXPECT_EQ(call.ShortDebugString(),
            R"(id: "a" legs { remote { address: 3323068426 port: 4000 } codec { name: "PCMU" clock_rate: 8000 } )"
            R"(dtmf_payload_type: 101 ptime_ms: 20 } service { } cost: 1)");
}

TEST(CallJson, SkipsAByteOrderMark) {
  const std::string body = test::make_echo_call_body();
  EXPECT_EQ(parse_call("a", "\xEF\xBB\xBF" + body + "\r\n").value().ShortDebugString(),
            parse_call("a", body).value().ShortDebugString());
}

TEST(CallJson, PromptNeedsNoFileName) {
  const proto::Call call = parse_call("a", make_body("", R"("service": {"type": "prompt"})")).value();
  EXPECT_EQ(call.service().ShortDebugString(), "type: TYPE_PROMPT");
}

TEST(CallJson, ReadsEveryField) {
  const proto::Call call = parse_call("a", R"({
      "legs": [{"payload_type": 99, "codec": "OPUS", "remote": "1.0.0.0:2", "remote_rtcp": "1.0.0.1:9", "ptime_ms": 40,
                "dtmf_payload_type": 0, "direction": "recvonly", "rtcp_mux": true, "shares_endpoint": true}],
      "service": {"prompt": "menu.wav", "type": "prompt", "loop": true, "record": true, "engine_parameters": "x=1"},
      "cost": 3, "priority": "emergency", "route": "engine", "request_order": 18446744073709551615})")
                               .value();
  EXPECT_EQ(call.ShortDebugString(),
            R"(id: "a" legs { remote { address: 16777216 port: 2 } remote_rtcp { address: 16777217 port: 9 } )"
            R"(rtcp_mux: true codec { name: "opus" payload_type: 99 clock_rate: 48000 channel_count: 2 } )"
            R"(ptime_ms: 40 direction: RECVONLY shares_endpoint: true } )"
            R"(service { type: TYPE_PROMPT prompt: "menu.wav" loop: true record: true engine_parameters: "x=1" } )"
            R"(cost: 3 is_emergency: true request_order: 18446744073709551615 requires_engine: true)");
}

TEST(CallJson, ReadsAndClearsTheFormatsOfEachDirection) {
  const proto::Call call = parse_call("a", make_body(R"("codec": "AMR-WB", "format_parameters": "octet-align=1",
      "other_codecs": [{"name": "pcma"}, {"name": "telephone-event", "payload_type": 100, "clock_rate": 8000}],
      "sent_codecs": [{"name": "EVS", "payload_type": 101, "clock_rate": 16000, "channel_count": 1,
                       "format_parameters": "br=13.2"}])"))
                               .value();
  EXPECT_THAT(call.legs(0).ShortDebugString(),
              HasSubstr(R"(format_parameters: "octet-align=1" } other_codecs { name: "PCMA" payload_type: 8 )"
                        R"(clock_rate: 8000 } other_codecs { name: "telephone-event" payload_type: 100 )"
                        R"(clock_rate: 8000 } dtmf_payload_type: 101 ptime_ms: 20 sent_codecs { name: "EVS" )"
                        R"(payload_type: 101 clock_rate: 16000 channel_count: 1 format_parameters: "br=13.2" })"));
  const proto::Leg leg = patch_call(call, R"({"legs": [{"other_codecs": [], "sent_codecs": []}]})").value().legs(0);
  EXPECT_TRUE(leg.other_codecs().empty() && leg.sent_codecs().empty());
}

TEST(CallJson, AcceptsIntegersInEveryNotationThatIsExact) {
  for (std::uint32_t ptime = 5; ptime <= 120; ++ptime) {
    for (const char* suffix : {".0", ".000", "e0", "0E-1"}) {
      const Result<proto::Call> call = parse_call("a", make_body(fmt::format(R"("ptime_ms": {}{})", ptime, suffix)));
      EXPECT_EQ(call.value().legs(0).ptime_ms(), ptime) << suffix;
    }
  }
  const proto::Call call = parse_call("a", make_body(R"("ptime_ms": 20)")).value();
  EXPECT_EQ(patch_call(call, R"({"request_order": 1.7e15})").value().request_order(), 1'700'000'000'000'000U);
  EXPECT_FALSE(patch_call(call, R"({"request_order": 9007199254740993.0})"));
}

TEST(CallJson, ErrorsNameFieldAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "body: invalid JSON at line 1, column 1: incomplete JSON"},
      {R"({"legs": [}})", "body: invalid JSON at line 1, column 11: syntax error"},
      {"{\n  \"cost\": 1\n  \"legs\": []}", "body: invalid JSON at line 3, column 3: syntax error"},
      {"{} x", "body: invalid JSON at line 1, column 4: extra data"},
      {make_body(R"("ptime_ms": -20.0)"), "legs[0].ptime_ms: -20.0 is not an integer"},
      {make_body(R"("ptime_ms": 1e300)"), "legs[0].ptime_ms: 1.e+300 is not an integer"},
      {"[1]", "body: [1] is not an object"},
      {std::string(100, '['), "too deep"},
      {"{}", "legs: required field is missing"},
      {R"({"legs": []})", "legs: [] is not an array of 1 to 8"},
      {R"({"legs": [1, 2, 3, 4, 5, 6, 7, 8, 9]})", "legs: [1,2,3,4,5,6,7,8,9] is not"},
      {R"({"legs": [7]})", "legs[0]: 7 is not an object"},
      {R"({"legs": [{"codec": "PCMU"}]})", "legs[0].remote: required"},
      {make_body(R"("codek": 1)"), "legs[0].codek: unknown field; expected remote"},
      {make_body(R"("codec": "GSM")"), R"(legs[0].codec: "GSM" is not one of PCMU, PCMA)"},
      {make_body(R"("remote": "sbc:4000")"), R"(legs[0].remote: "sbc:4000" is not)"},
      {make_body(R"("remote": "[2001:db8::1]:4000")"), "is not IPV4_ADDRESS:PORT"},
      {make_body(R"("remote": "198.18.0.1:65536")"), "65536"},
      {make_body(R"("remote": "198.18.0.1:65535")"), "no port for RTCP"},
      {make_body(R"("remote": "224.0.0.1:4000")"), R"(legs[0].remote: "224.0.0.1:4000" is not a unicast)"},
      {make_body(R"("remote": "0.0.0.0:4000")"), "not a unicast"},
      {make_body(R"("remote_rtcp": "127.0.0.1:4000")"), "legs[0].remote_rtcp"},
      {make_body(R"("ptime_ms": 20.5)"), "legs[0].ptime_ms: 20.5 is not an integer from 5 to 120"},
      {make_body(R"("payload_type": 128)"), "legs[0].payload_type: 128"},
      {make_body(R"("payload_type": 72)"), "legs[0]: payload type 72"},
      {make_body(R"("payload_type": 101)"), "legs[0].dtmf_payload_type: 101 is also"},
      {make_body(R"("format_parameters": "a\r\nb")"), "is not printable ASCII"},
      {make_body(R"("other_codecs": [{"name": "PCMU"}])"), "legs[0].other_codecs: payload type 0 is used twice"},
      {make_body(R"("sent_codecs": [{"name": "EVS"}])"), "legs[0].sent_codecs[0].payload_type: required"},
      {make_body(R"("sent_codecs": [{"name": "opus/48000"}])"), "is not an encoding name"},
      {make_body(R"("sent_codecs": [{"name": "CN", "payload_type": 13, "clock_rate": 8000}])"),
       "legs[0].sent_codecs: the list has no voice codec"},
      {make_body(R"("rtcp_mux": "yes")"), R"(legs[0].rtcp_mux: "yes" is not true or false)"},
      {make_body("", R"("cost": 0)"), "cost: 0 is not"},
      {make_body("", R"("cost": -1)"), "cost: -1 is not"},
      {make_body("", R"("request_order": 18446744073709551616)"), "request_order: "},
      {make_body("", R"("priority": "high")"), R"(priority: "high" is not one of normal, emergency)"},
      {make_body("", R"("service": {"type": "bridge"})"), "legs: the leg count is 1"},
      {make_body("", R"("service": {"type": "prompt", "prompt": "../a.wav"})"), R"(service.prompt: "../a.wav")"},
      {make_body("", R"("service": {"type": "echo", "prompt": "a.wav"})"), "requires service.type prompt"},
  };
  for (const auto& [body, expected_message] : cases) {
    const Result<proto::Call> call = parse_call("a", body);
    EXPECT_THAT(call ? "accepted" : call.error(), HasSubstr(expected_message)) << body;
  }
}

TEST(CallJson, PatchChangesOnlyNamedFields) {
  proto::Call call = parse_call("a", make_body(R"("ptime_ms": 30, "remote_rtcp": "198.18.0.10:9")")).value();
  const proto::Call patched =
      patch_call(call, R"({"legs": [{"remote": "198.18.0.10:5000"}], "service": {"record": true}})").value();
  call.mutable_legs(0)->mutable_remote()->set_port(5000);
  call.mutable_legs(0)->clear_remote_rtcp();
  call.mutable_service()->set_record(true);
  EXPECT_EQ(patched.DebugString(), call.DebugString());
  EXPECT_THAT(patch_call(call, R"({"legs": [{}, {}]})").error(), HasSubstr("legs: [{},{}] is not"));
}

TEST(CallJson, PlainLegRequiresACodecAndAPtime) {
  proto::Call call = parse_call("a", make_body("")).value();
  call.mutable_legs(0)->clear_ptime_ms();
  EXPECT_THAT(validate_call(call).error(), HasSubstr("legs[0].ptime_ms: 0 is not"));
  EXPECT_EQ(patch_call(call, R"({"legs": [{}]})").value().legs(0).ptime_ms(), 20);
  call.mutable_legs(0)->clear_codec();
  EXPECT_THAT(validate_call(call).error(), HasSubstr("legs[0].codec: "));
}

TEST(CallJson, PatchKeepsThePtimeOfAnOpaqueLeg) {
  const proto::Call call = parse_call("a", R"({"service": {"type": "bridge"}, "legs": [
      {"remote": "198.18.0.10:4000", "opaque": "image", "ptime_ms": 30, "dtmf_payload_type": 96},
      {"remote": "198.18.0.10:5000", "opaque": "image"}]})")
                               .value();
  EXPECT_EQ(patch_call(call, R"({"legs": [{}, {}]})").value().DebugString(), call.DebugString());
}

TEST(CallJson, PatchToOpaqueLegsRemovesPlainCandidates) {
  proto::Call call = parse_call("a", R"({"service": {"type": "bridge"}, "legs": [
      {"remote": "198.18.0.10:4000", "codec": "PCMU"}, {"remote": "198.18.0.10:5000", "codec": "PCMU"}]})")
                         .value();
  *call.mutable_candidate_legs() = call.legs();
  call.mutable_candidate_legs(1)->mutable_remote()->set_port(6000);
  EXPECT_EQ(patch_call(call, R"({"cost": 2})").value().candidate_legs_size(), 2);
  EXPECT_EQ(patch_call(call, R"({"legs": [{"opaque": "image"}, {"opaque": "image"}]})").value().candidate_legs_size(),
            0);
}

}  // namespace
}  // namespace pomona::api
