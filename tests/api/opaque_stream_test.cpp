#include "tests/api/server_fixture.hpp"

namespace pomona::test {
namespace {

using testing::HasSubstr;

constexpr std::string_view kVideoLegs = R"({"legs": [{}, {},
    {"remote": "198.18.0.10:4002", "opaque": "video", "label": "slides", "direction": "sendonly"},
    {"remote": "198.18.0.10:5002", "opaque": "video"}]})";

class OpaqueStreamApi : public ServerFixture {
 protected:
  OpaqueStreamApi() {
    backend.allow_direct_calls();
    send_request("PUT /v1/calls/a", R"({"service": {"type": "bridge"}, "legs": [
        {"remote": "198.18.0.10:4000", "opaque": "audio"}, {"remote": "198.18.0.10:5000", "opaque": "audio"}]})");
  }

  boost::json::value patch_call(std::string_view body) {
    const std::string headers = fmt::format("{}If-Match: {}\r\n", kAuthorization, backend.find_record("a")->version);
    return boost::json::parse(send_request("PATCH /v1/calls/a", body, headers).body());
  }
};

TEST_F(OpaqueStreamApi, AddsAndRemovesAStream) {
  const boost::json::object leg = patch_call(kVideoLegs).at_pointer("/legs/2").as_object();
  EXPECT_EQ(leg.at("opaque"), "video");
  EXPECT_EQ(leg.at("label"), "slides");
  EXPECT_EQ(leg.at("direction"), "sendonly");
  EXPECT_FALSE(leg.contains("ssrc"));
  EXPECT_FALSE(fetch_json("GET /v1/calls/a").at_pointer("/legs/2/statistics").as_object().contains("mos"));

  const boost::json::object removed = patch_call(R"({"legs": [{}, {}, null, null]})").at_pointer("/legs/2").as_object();
  EXPECT_EQ(removed.at("local"), leg.at("local"));
  EXPECT_EQ(removed.at("remote"), nullptr);
  EXPECT_FALSE(removed.contains("opaque"));
}

TEST_F(OpaqueStreamApi, FirstStreamBecomesRtpOnceItHasCodecs) {
  patch_call(R"({"legs": [{"opaque": null, "codec": "PCMA"}, {"opaque": null, "codec": "PCMU"}]})");
  EXPECT_TRUE(backend.is_pinned("a"));
  EXPECT_EQ(patch_call(R"({"legs": [{"opaque": "image"}, {"opaque": "image"}]})").at("engine"), nullptr);
  EXPECT_EQ(patch_call(R"({"legs": [{"opaque": null}, {"opaque": null}]})").at_pointer("/legs/0/codec"), "PCMA");
}

TEST_F(OpaqueStreamApi, ErrorsNameTheFieldAndTheCause) {
  for (const auto& [body, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {R"({"service": {"record": true}})", "legs[0]: recording is impossible for opaque audio"},
           {R"({"route": "engine"})", "a route through an engine is impossible"},
           {R"({"legs": [{}, {"block_dtmf": true}]})", "blocking DTMF is impossible"},
           {R"({"legs": [{"playback": {"file": "a.wav"}}]})", "playback and digits are impossible"},
           {R"({"legs": [{"opaque": null}]})", "legs[0].codec: required"},
           {R"({"legs": [{"opaque": null, "codec": "PCMU"}]})", "legs[1].opaque: legs[0] must be opaque too"},
           {R"({"legs": [{"opaque": "text"}]})", "with the same media type"},
           {R"({"legs": [{"opaque": true}]})", "legs[0].opaque: true is not one of audio, video"},
           {R"({"legs": [{}, {}, {"remote": "198.18.0.10:1"}]})", "legs[2].opaque: required"},
           {R"({"legs": [{}, {}, {"remote": "198.18.0.10:1", "opaque": "text"}]})", "legs[3] must be opaque too"},
           {R"({"legs": [{}, {}, {"codec": "PCMU"}]})", "legs[2].codec: unknown field"},
           {R"({"legs": [{}, {}, {"remote": "198.18.0.10:5000", "opaque": "text"},
                                 {"remote": "198.18.0.10:2", "opaque": "text"}]})",
            "is also the remote of legs[1]"}}) {
    EXPECT_THAT(boost::json::serialize(patch_call(body)), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace pomona::test
