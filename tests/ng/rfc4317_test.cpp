// The streams, ports and directions of the 16 exchanges of RFC 4317, with numeric addresses.
#include <absl/strings/str_replace.h>

#include "tests/ng/stream_fixture.hpp"

namespace pomona::test {
namespace {

struct Exchange {
  std::string offerer;
  std::string offer;
  std::string answer;
};

// In the sections, HELD and OTHER stand for c= lines.
std::string make_example_sdp(const std::string& party, const std::string& sections) {
  return make_stream_sdp(absl::StrReplaceAll(sections, {{"audio", "m=audio"},
                                                        {"video", "m=video"},
                                                        {"AVP", "RTP/AVP"},
                                                        {"ILBC", "a=rtpmap:97 iLBC/8000;a=rtpmap:99 iLBC/8000"},
                                                        {"EVENTS", "a=rtpmap:98 telephone-event/8000"},
                                                        {"HELD", "c=IN IP4 0.0.0.0"},
                                                        {"OTHER", "c=IN IP4 198.18.0.30"}}),
                         party == "a" ? "198.18.0.10" : "198.18.0.20");
}

const std::string kAudioAndVideo = "audio 49170 AVP 0 8 97;ILBC;video 51372 AVP 31 32";
const std::string kIlbcAndVideo = "audio 49170 AVP 97;ILBC;video 51372 AVP 31";
const std::string kAudioAndEvents = "audio 49170 AVP 0 97;ILBC;audio 49172 AVP 98;EVENTS;a=sendonly";
const std::string kEventsAnswer = "audio 49172 AVP 97;ILBC;audio 49174 AVP 98;EVENTS;a=recvonly";
const std::string kIlbc = "audio 49170 AVP 97;ILBC";

const std::map<std::string, std::vector<Exchange>> kExamples = {
    {"2.1", {{"a", kAudioAndVideo, "audio 49174 AVP 0;video 49170 AVP 32"}}},
    {"2.2",
     {{"a", kAudioAndVideo, "audio 49172 AVP 0 8;video 0 AVP 31"},
      {"a", "audio 51372 AVP 0;video 0 AVP 31", "audio 49172 AVP 0;video 0 AVP 31"}}},
    {"2.3", {{"a", kAudioAndVideo, "audio 49172 AVP 99;ILBC;video 51374 AVP 31"}}},
    {"2.4", {{"a", kAudioAndEvents, kEventsAnswer}}},
    {"2.5",
     {{"a", kIlbcAndVideo, "audio 49174 AVP 97;ILBC;video 49170 AVP 31"},
      {"b", "audio 49178 AVP 97;OTHER;ILBC;video 49188 AVP 31;OTHER", kIlbcAndVideo}}},
    {"2.6",
     {{"a", "audio 49170 AVP 0;audio 51372 AVP 97 98;ILBC;EVENTS", "audio 0 AVP 0;audio 49170 AVP 97 98;ILBC;EVENTS"}}},
    {"2.7",
     {{"a", "audio 49170 AVP 99;ILBC;video 51372 AVP 31", "audio 49172 AVP 99;ILBC;video 51374 AVP 31"},
      {"a", "audio 49170 AVP 99;ILBC;video 51372 AVP 31 32", "audio 49172 AVP 99;ILBC;video 51374 AVP 31 32"}}},
    {"2.8", {{"a", kAudioAndVideo, "audio 49174 AVP 0;video 49172 AVP 32;OTHER"}}},
    {"3.1",
     {{"a", "audio 49170 AVP 0 97;ILBC", "audio 49172 AVP 97;OTHER;ILBC;a=sendonly"},
      {"b", kIlbc, "audio 49178 AVP 97;ILBC"}}},
    {"3.2",
     {{"a", kAudioAndEvents, kEventsAnswer},
      {"b", "audio 49172 AVP 97;ILBC;a=sendonly;audio 49174 AVP 98;EVENTS;a=recvonly", kAudioAndEvents}}},
    {"4.1",
     {{"a", "audio 49170 AVP 0 97;ILBC", kIlbc},
      {"b", kIlbc + ";audio 48282 AVP 98;OTHER;EVENTS;a=recvonly", kIlbc + ";audio 49172 AVP 98;EVENTS;a=sendonly"}}},
    {"4.2",
     {{"a", "audio 49170 AVP 0", "audio 49172 AVP 0"},
      {"a", "audio 49170 AVP 0;video 49172 AVP 31", "audio 49172 AVP 0;video 49168 AVP 31"}}},
    {"4.3",
     {{"a", kIlbcAndVideo, "audio 49174 AVP 97;ILBC;video 49170 AVP 31"},
      {"b", "audio 49174 AVP 97;ILBC;video 0 AVP 31", kIlbc + ";video 0 AVP 31"}}},
    {"5.1", {{"a", "", ""}, {"a", kIlbc, "audio 49172 AVP 97;ILBC"}}},
    {"5.2", {{"a", "audio 23442 AVP 97;HELD;ILBC", kIlbc}, {"a", kIlbc, kIlbc}}},
    {"5.3", {{"a", kIlbc, "audio 9322 AVP 97;HELD;ILBC"}, {"b", "audio 49172 AVP 97;ILBC", kIlbc}}}};

class Rfc4317 : public StreamTest {
 protected:
  // `forwarded` has gone to the sender of `sdp`, and must name the leg that leads back to it.
  void check_leg(const std::string& sdp, const std::string& forwarded, std::uint32_t line_index) {
    const proto::Media media = sdp::read_opaque_stream(sdp::parse_description(sdp).value(), line_index).value();
    const proto::Call call = backend.get_call(call_id);
    const proto::Leg& leg = pomona::get_leg(call, find_leg(forwarded, line_index).value());
    EXPECT_EQ(to_endpoint(leg.remote()), media.endpoint().address() != 0 ? to_endpoint(media.endpoint()) : Endpoint{});
    EXPECT_EQ(leg.direction(), sdp::get_effective_direction(media));
  }

  void check_exchange(const Exchange& exchange) {
    const std::string offer = make_example_sdp(exchange.offerer, exchange.offer);
    const std::string answer = make_example_sdp(exchange.offerer == "a" ? "b" : "a", exchange.answer);
    exchange_sdps(exchange.offerer, offer, answer);
    const sdp::Description description = sdp::parse_description(answer).value();
    ASSERT_EQ(sdp::parse_description(forwarded_answer).value().get_line_count(), description.get_line_count());
    int stream_count = 0;
    for (std::uint32_t index = 0; index < description.get_line_count(); ++index) {
      const bool is_offered = sdp::parse_description(offer)->get_media_line(index).port != 0;
      const bool is_accepted = description.get_media_line(index).port != 0;
      ASSERT_EQ(find_leg(forwarded_offer, index).has_value(), is_offered);
      ASSERT_EQ(find_leg(forwarded_answer, index).has_value(), is_accepted);
      if (!is_accepted) continue;
      ++stream_count;
      EXPECT_EQ(*find_leg(forwarded_offer, index), *find_leg(forwarded_answer, index) ^ 1);
      check_leg(offer, forwarded_answer, index);
      check_leg(answer, forwarded_offer, index);
    }
    EXPECT_EQ(std::ranges::count_if(list_pairs(), [](const std::string& pair) { return !pair.ends_with(" 0 0"); }),
              stream_count);
  }
};

INSTANTIATE_TEST_SUITE_P(HasSipKeys, Rfc4317, testing::Bool(), testing::PrintToStringParamName());

TEST_P(Rfc4317, EachExampleGivesItsStreams) {
  ASSERT_EQ(kExamples.size(), 16U);
  for (const auto& [section, exchanges] : kExamples) {
    SCOPED_TRACE(section);
    call_id = section;
    cseq = 0;
    for (const Exchange& exchange : exchanges) check_exchange(exchange);
    send_command("delete");
  }
}

}  // namespace
}  // namespace pomona::test
