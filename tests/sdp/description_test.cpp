#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "sdp/proto_conversion.hpp"
#include "sdp/rewriter.hpp"

namespace pomona::sdp {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

const std::string kSession = "v=0\no=- 1 2 IN IP4 192.0.2.1\ns=-\nc=IN IP4 192.0.2.1\nt=0 0\n";
const std::string kOffer = kSession +
                           "m=audio 4000 RTP/AVP 9 18 101\na=rtpmap:9 G722/8000\na=rtpmap:18 G729/8000\n"
                           "a=ptime:30\na=rtpmap:101 telephone-event/8000\na=fmtp:101 0-16\n";

// Returns the audio stream of `text`, or the error.
std::string describe_audio(const std::string& text) {
  const Result<Description> description = parse_description(text);
  return description ? description->audio.ShortDebugString() : description.error();
}

std::string edit_offer(const std::string& old_text, const std::string& new_text) {
  EXPECT_THAT(kOffer, HasSubstr(old_text));
  return absl::StrReplaceAll(kOffer, {{old_text, new_text}});
}

std::string rewrite_text(const std::string& text, bool replaces_origin = false) {
  const Description description = parse_description(text).value();
  const LocalEndpoints endpoints{*parse_endpoint("198.18.1.1:20000")};
  return absl::StrReplaceAll(rewrite_description(description, description.audio, endpoints, {replaces_origin}),
                             {{"\r\n", "\n"}, {"\n", "bare LF"}});
}

TEST(Description, ReadsAudioStream) {
  EXPECT_EQ(describe_audio(kOffer),
            R"(endpoint { address: 3221225985 port: 4000 } codecs { name: "G722" payload_type: 9 clock_rate: 8000 } )"
            R"(codecs { name: "G729" payload_type: 18 clock_rate: 8000 } codecs { name: "telephone-event" )"
            R"(payload_type: 101 clock_rate: 8000 format_parameters: "0-16" } ptime_ms: 30)");
}

TEST(Description, DeviationsOfRealDevicesGiveTheSameResult) {
  for (const auto& [old_text, new_text] :
       std::vector<std::pair<std::string, std::string>>{{"\n", "\r\n"},
                                                        {"\n", "\r"},
                                                        {"\n", " \r\r\n\r\n"},
                                                        {" ", "  "},
                                                        {" ", "\t"},
                                                        {":", ": "},
                                                        {"v=0", "\xEF\xBB\xBFv=0"},
                                                        {"0-16\n", "0-16"},
                                                        {"0-16\n", "0-16\n\0"s},
                                                        {"s=-", "s="},
                                                        {"RTP/AVP", "rtp/avp"},
                                                        {"a=rtpmap", "a=RTPMAP"},
                                                        {"4000", "4000/1"},
                                                        {"ptime:30", "ptime:30.0"},
                                                        {"a=rtpmap:9 G722/8000\n", ""},
                                                        {"G722/8000", "g722/16000"},
                                                        {"G729/8000", "G729a/8000"},
                                                        {"event/8000", "event"},
                                                        {"9 18 101", "9 18 9 101 120"},
                                                        {"a=ptime", "a=rtpmap:8 PCMA/8000\na=ptime"},
                                                        {"a=ptime", "a=rtcp:4001 IN IP4 192.0.2.1\na=ptime"},
                                                        {"a=ptime", "a=rtcp:9 IN IP4 0.0.0.0\na=ptime"},
                                                        {"a=rtpmap:101 telephone-event/8000\na=fmtp:101 0-16",
                                                         "a=fmtp:101 0-16\na=rtpmap:101 telephone-event/8000"}}) {
    EXPECT_EQ(describe_audio(edit_offer(old_text, new_text)), describe_audio(kOffer)) << new_text;
  }
}

TEST(Description, TabInFormatParametersIsASpace) {
  EXPECT_EQ(describe_audio(edit_offer("0-16", "0-11,\t16")), describe_audio(edit_offer("0-16", "0-11, 16")));
}

TEST(Description, MediaLevelOverridesSessionLevel) {
  const std::string text = kSession + "a=inactive\nm=audio 4000 RTP/AVP 0\n";
  EXPECT_THAT(describe_audio(text), HasSubstr("INACTIVE"));
  EXPECT_EQ(describe_audio(text + "a=rtcp:7\na=recvonly\nc=IN IP4 1.0.0.0\n"),
            "endpoint { address: 16777216 port: 4000 } rtcp_endpoint { address: 16777216 port: 7 } "
            R"(codecs { name: "PCMU" clock_rate: 8000 } direction: RECVONLY)");
}

TEST(Description, RefusalsNameLineAndCause) {
  for (const auto& [text, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"hello", R"("hello" has no m= line)"},
           {edit_offer("RTP/AVP", "RTP/SAVP"), R"(m="audio 4000 RTP/SAVP 9 18 101" is not accompanied by a=crypto)"},
           {edit_offer("RTP/AVP", "UDP/TLS/RTP/SAVPF"), "SRTP is not supported"},
           {edit_offer("RTP/AVP", "TCP/RTP/AVP"), "is not on one of RTP/AVP, RTP/AVPF"},
           {edit_offer("c=IN IP4 192.0.2.1", "c=IN IP6 2001:db8::1"), "IPv6 is not supported"},
           {edit_offer("c=IN IP4 192.0.2.1", "c=IN IP4 sbc.example"), R"(c="IN IP4 sbc.example" is not)"},
           {edit_offer("c=IN IP4 192.0.2.1\n", ""), "c= line"},
           {edit_offer("4000", "70000"), "70000"},
           {edit_offer("9 18 101", "128"), "payload types from 0 to 127"},
           {edit_offer("9 18 101", "101 13"), "voice codec"},
           {edit_offer("event/8000", "event/0"), R"(a=rtpmap:"101 telephone-event/0" is not)"},
           {edit_offer("9 18 101", "101") + "m=video 4002/2 RTP/AVP 96\n", "voice codec"},
           {kSession + "m=video 4002/2 RTP/AVP 96\n", "with a single port"},
           {kOffer + std::string(kMaxDescriptionSize, '\n'), "above the limit of 16384"}}) {
    EXPECT_THAT(describe_audio(text), HasSubstr(expected_message));
  }
}

TEST(Rewriter, ReplacesTransportDeclinesOtherStreamsAndKeepsTheRest) {
  EXPECT_EQ(rewrite_text(kSession + R"(a=group:BUNDLE 0 1
a=ice-lite
m=audio 3000 RTP/SAVP 0
a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:key
m=audio 4000 RTP/AVP 111 0
c=IN IP4 192.0.2.2
b=AS:64
a=rtpmap:111 opus/48000/2
a=fmtp:111 minptime=10; useinbandfec=1
a=rtcp:5000
a=rtcp-mux
a=ssrc:42 cname:phone
a=candidate:1 1 UDP 1 192.0.2.2 4000 typ host
a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:key
a=sendonly
a=X-vendor:a:b c
m=video 6000 RTP/AVP 96
a=mid:1
a=rtpmap:96 H264/90000
)",
                         true),
            R"(v=0
o=- 1 2 IN IP4 198.18.1.1
s=-
c=IN IP4 198.18.1.1
t=0 0
m=audio 0 RTP/SAVP 0
m=audio 20000 RTP/AVP 111 0
c=IN IP4 198.18.1.1
b=AS:64
a=X-vendor:a:b c
a=rtpmap:111 opus/48000/2
a=fmtp:111 minptime=10; useinbandfec=1
a=rtpmap:0 PCMU/8000
a=sendonly
a=rtcp-mux
m=video 0 RTP/AVP 96
a=mid:1
)");
}

TEST(Rewriter, IgnoresAFurtherDescriptionInTheSameBody) {
  for (const std::string& further_text :
       {kOffer, edit_offer("192.0.2.1", "192.0.2.9") + "a=inactive\n", kOffer.substr(4)}) {
    EXPECT_EQ(describe_audio(kOffer + further_text), describe_audio(kOffer));
    EXPECT_EQ(rewrite_text(kOffer + further_text), rewrite_text(kOffer));
  }
}

TEST(Rewriter, KeepsOriginByDefaultAndDisabledAudioDisabled) {
  EXPECT_EQ(rewrite_text(kSession + "m=audio 0 RTP/AVP 0"),
            "v=0\no=- 1 2 IN IP4 192.0.2.1\ns=-\nc=IN IP4 198.18.1.1\nt=0 0\nm=audio 0 RTP/AVP 0\n");
}

}  // namespace
}  // namespace pomona::sdp
