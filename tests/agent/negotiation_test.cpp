#include <gtest/gtest-spi.h>

#include <boost/json/serialize.hpp>

#include "agent/payload_mapping.hpp"
#include "agent/rtpengine_commands.hpp"
#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

using testing::HasSubstr;

agent::CallRequest make_request(const proto::Codec& first, const proto::Codec& second) {
  return {.name = "call", .parties = {{{{first}, {first}}, {{second}, {second}}}}};
}

boost::json::object make_reply(const std::string& formats) {
  return {{"sdp",
           "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\nm=audio 4000 RTP/AVP " + formats}};
}

TEST(Negotiation, TranscodesToThePackingOfTheParty) {
  for (const auto& [parameters, expected] :
       {std::pair{"", "octet-align=0"}, {"mode-set=0,1,2", "mode-set=0,1,2"}, {"octet-align=1", "octet-align=1"}}) {
    agent::Negotiation negotiation(make_request(make_codec("PCMU", 0), make_codec("AMR-WB", 104, 16000, parameters)));
    EXPECT_THAT(serialize(negotiation.make_command()), HasSubstr(fmt::format("\"AMR-WB/16000/1/0//{}\"", expected)));
    ASSERT_TRUE(negotiation.handle_reply(
        make_reply(fmt::format("96 0\r\na=rtpmap:96 AMR-WB/16000\r\na=fmtp:96 {}\r\n", expected))));
    const std::string fmtp = *parameters != 0 ? fmt::format("a=fmtp:96 {}\r\n", parameters) : "";
    EXPECT_THAT(std::string(negotiation.make_command().at("sdp").as_string()),
                HasSubstr("AMR-WB/16000\r\n" + fmtp + "a=ptime:20\r\na=rtcp-mux"));
  }
}

TEST(Negotiation, TranscodesBetweenPackingsButNotForAnotherPtimeOfACodecWithoutAnEncoder) {
  const proto::Codec amr = make_codec("AMR", 96);
  EXPECT_TRUE(needs_transcoding(make_request(amr, make_codec("AMR", 96, 8000, "octet-align=1"))));
  agent::CallRequest request = make_request(amr, make_codec("AMR", 97, 8000, "mode-set=7"));
  request.parties[0].ptime_ms = 20;
  request.parties[1].ptime_ms = 40;
  request.has_unequal_ptimes = true;
  EXPECT_FALSE(needs_transcoding(request));
}

TEST(Negotiation, RequestsG722OnlyInFramesOf20Ms) {
  for (const std::uint32_t ptime_ms : {10, 30, 40}) {
    agent::CallRequest request = make_request(make_codec("G722", 9), make_codec("PCMU", 0));
    for (agent::Party& party : request.parties) party.ptime_ms = ptime_ms;
    const boost::json::object command = agent::Negotiation(request).make_command();
    EXPECT_THAT(serialize(command), testing::AllOf(HasSubstr("a=ptime:20"), HasSubstr(R"("ptime-reverse":20)")));
  }
}

// Returns the ptime toward a party with PCMA and `common_codec` from one with PCMU and `common_codec`, both at 20 ms.
std::uint32_t select_g711_ptime(const proto::Codec& common_codec) {
  agent::CallRequest request = make_request(make_codec("PCMA", 8), make_codec("PCMU", 0));
  for (agent::Party& party : request.parties) {
    party.sent_codecs.push_back(common_codec);
    party.accepted_codecs.push_back(common_codec);
    party.ptime_ms = 20;
  }
  return select_encoder_ptime(request.parties[0], request.parties[1]);
}

TEST(Negotiation, CommonCodecWithoutAnEncoderDoesNotChangeThePtimeOfG711) {
  EXPECT_EQ(select_g711_ptime(make_codec("iLBC", 96)), 20U);
}

TEST(Negotiation, CommonG723DoesNotChangeThePtimeOfG711) { EXPECT_EQ(select_g711_ptime(make_codec("G723", 4)), 20U); }

agent::CallRequest make_list_request(const agent::Codecs& first, const agent::Codecs& second,
                                     bool is_recorded = false) {
  return {.name = "call", .parties = {{{first, first}, {second, second}}}, .is_recorded = is_recorded};
}

// Negotiates `request` with an engine that keeps every payload type. Returns the type under which that engine gets
// the first party's `payload_type`.
int get_engine_input_type(const agent::CallRequest& request, std::uint8_t payload_type) {
  agent::Negotiation negotiation(request);
  while (!negotiation.is_complete()) {
    const boost::json::object command = negotiation.make_command();
    const int receiver_index = command.at("command") == "offer" && command.at("from-tag") == "party0" ? 1 : 0;
    agent::EngineFormats formats = negotiation.get_binding().parties[receiver_index].formats;
    // The reply to the first offer also lists the offerer's first codec, which shows that the engine can encode it.
    const agent::EngineFormat& first_format = negotiation.get_binding().parties[0].formats.at(0);
    if (!command.contains("to-tag") &&
        std::ranges::count(formats, first_format.engine_payload_type, &agent::EngineFormat::engine_payload_type) == 0) {
      formats.push_back(first_format);
    }
    std::string types;
    std::string attributes;
    for (const agent::EngineFormat& format : formats) {
      types += fmt::format(" {}", format.engine_payload_type);
      attributes += fmt::format("a=rtpmap:{} {}/{}/{}\r\n", format.engine_payload_type, format.codec.name(),
                                format.codec.clock_rate(), std::max(format.codec.channel_count(), 1U));
    }
    get_value_or_throw(negotiation.handle_reply(make_reply(fmt::format("{}\r\n{}", types, attributes))));
  }
  PartyRoute route{.closes_gaps = static_cast<std::uint8_t>(needs_transcoding(request))};
  map_payload_types(request.parties[0], negotiation.get_binding().parties[0].formats, route);
  return std::span(route.types_to_engine)[payload_type];
}

TEST(Negotiation, RecordsG711FromALegWithoutEventsUnderItsStaticType) {
  const proto::Codec pcma = make_codec("PCMA", 8);
  const auto request = make_list_request({pcma}, {pcma, make_codec("telephone-event", 101)}, /*is_recorded=*/true);
  EXPECT_EQ(get_engine_input_type(request, 8), 8);
}

TEST(Negotiation, KnownIssueG723ThatALegPrefersChangesThePtimeOfG711) {
  const agent::Codecs codecs{make_codec("G723", 4), make_codec("PCMA", 8)};
  const agent::CallRequest request = make_list_request({make_codec("PCMU", 0), codecs[1]}, codecs);
  const std::uint32_t ptime_ms = select_encoder_ptime(request.parties[1], request.parties[0]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ptime_ms, 20U), "30");
}

agent::CallRequest make_recorded_request_with_two_clock_rates(const proto::Codec& common_codec) {
  const proto::Codec events = make_codec("telephone-event", 101);
  return make_list_request({common_codec, events}, {common_codec, make_codec("opus", 111, 48000), events},
                           /*is_recorded=*/true);
}

TEST(Negotiation, RecordsG711ThatBypassesTheTranscoderUnderItsStaticType) {
  EXPECT_EQ(get_engine_input_type(make_recorded_request_with_two_clock_rates(make_codec("PCMA", 8)), 8), 8);
}

TEST(Negotiation, RecordsAnotherCodecThatBypassesTheTranscoderUnderItsStaticType) {
  EXPECT_EQ(get_engine_input_type(make_recorded_request_with_two_clock_rates(make_codec("G722", 9)), 9), 9);
}

TEST(Negotiation, RecordsTheDigitsOfATranscodedPromptCall) {
  auto request = make_list_request({make_codec("G729", 18), make_codec("telephone-event", 101)},
                                   {make_codec("PCMU", 0)}, /*is_recorded=*/true);
  request.parties[1].accepted_codecs.clear();
  EXPECT_EQ(get_engine_input_type(request, 101), 101);
}

TEST(Negotiation, UnlistedComfortNoisePassesIfALegHasNoEvents) {
  const proto::Codec pcma = make_codec("PCMA", 8);
  const int input_type =
      get_engine_input_type(make_list_request({pcma, make_codec("telephone-event", 101)}, {pcma}), 13);
  EXPECT_EQ(input_type, 13);
}

TEST(Negotiation, RenumbersAPayloadTypeThatTheEngineTakesForRtcp) {
  const agent::Codecs codecs{make_codec("PCMA", 8), make_codec("telephone-event", 95)};
  EXPECT_EQ(get_engine_input_type(make_list_request(codecs, codecs), 95), 127);
}

TEST(Negotiation, NeverLetsTheEngineLearnASource) {
  const agent::Negotiation negotiation(agent::make_pcmu_request("call"));
  EXPECT_THAT(serialize(negotiation.make_command().at("flags")),
              testing::AllOf(HasSubstr("endpoint-learning-off"), HasSubstr("strict source"),
                             testing::Not(HasSubstr("asymmetric"))));
}

TEST(Negotiation, ReportsAnEngineThatIgnoresTheRequestToRecord) {
  agent::CallRequest request = agent::make_pcmu_request("call");
  request.is_recorded = true;
  agent::Negotiation negotiation(request);
  ASSERT_TRUE(negotiation.handle_reply(make_reply("0\r\n")));
  ASSERT_FALSE(negotiation.get_binding().recording_status);
  EXPECT_THAT(negotiation.get_binding().recording_status.error(), HasSubstr("recording-dir"));
}

}  // namespace
}  // namespace pomona::test
