// The keys are those that Kamailio's parse_call_stats reads, and rtpengine's ng_call_stats writes.
#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;

class Statistics : public testing::Test, protected Proxy {
 protected:
  Statistics() {
    send_command("offer", {"a"}, make_sdp(4000), {{"label", "caller"}});
    send_command("answer", {"a", "b"}, make_sdp(5000), {{"rtpp-flags", "label=callee"}});
  }

  // Follows the stream of `tag` to its entry in "SSRC".
  static json::value find_ratings(const json::value& reply, const std::string& tag) {
    return reply.at("SSRC").at(json::serialize(reply.at_pointer("/tags/" + tag + "/medias/0/streams/0/SSRC")));
  }
};

TEST_F(Statistics, HaveTotalsLabelsAndTheRatingsOfEachParty) {
  for (const char* command : {"query", "delete"}) {
    const json::value reply = send_command(command);
    EXPECT_EQ(reply.at("totals"), json::parse(R"({"RTP": {"packets": 1980, "bytes": 340560, "errors": 20},
                                                  "RTCP": {"packets": 8, "bytes": 640, "errors": 0}})"));
    EXPECT_EQ(reply.at_pointer("/tags/a/label"), "caller");
    EXPECT_EQ(reply.at_pointer("/tags/b/label"), "callee");
    EXPECT_EQ(reply.at_pointer("/tags/a/medias/0/streams/0/SSRC"), 77);
    // Both parties send that SSRC.
    EXPECT_EQ(reply.at("SSRC").as_object().size(), 2U);
    EXPECT_EQ(find_ratings(reply, "b"), json::parse(R"({"cumulative loss": 95,
      "average MOS": {"MOS": 33, "round-trip time": 80000, "round-trip time leg": 40000, "jitter": 3,
                      "packet loss": 10, "samples": 4},
      "lowest MOS": {"MOS": 23, "round-trip time": 80000, "round-trip time leg": 40000, "jitter": 8,
                     "packet loss": 25, "reported at": 1700000015},
      "highest MOS": {"MOS": 44, "round-trip time": 80000, "round-trip time leg": 40000, "jitter": 1,
                      "packet loss": 0, "reported at": 1700000005}})"));
  }
}

TEST_F(Statistics, RateTheRelaysReceptionWithoutRtcpAndNothingWithoutMedia) {
  backend.statistics = {.received_packet_count = 90, .lost_packet_count = 10};
  const json::value ratings = find_ratings(send_command("query"), "a");
  EXPECT_EQ(ratings.at_pointer("/average MOS/samples"), 0);
  EXPECT_EQ(ratings.at_pointer("/lowest MOS/packet loss"), 10);
  backend.statistics = {};
  EXPECT_EQ(send_command("query").at("SSRC"), json::object());
}

TEST_F(Statistics, NeedNoFragmentsWhereACallDependsOnTheReply) {
  constexpr std::size_t kMaxUnfragmentedSize = 1248;
  const std::string query = encode_command("query", {"a", "b"}, "", {{"flags", "final"}});
  EXPECT_THAT(send_datagram(query),
              testing::AllOf(HasSubstr("totals"), testing::SizeIs(testing::Lt(kMaxUnfragmentedSize))));
  const std::string deletion = encode_command("delete", {});
  EXPECT_THAT(send_datagram(deletion), HasSubstr("average MOS"));
  EXPECT_THAT(send_datagram(deletion), testing::SizeIs(testing::Lt(kMaxUnfragmentedSize)));
}

TEST_F(Statistics, FitKamailiosBuffers) {
  backend.statistics.quality.worst_report.jitter_ms = 5e8;
  EXPECT_EQ(find_ratings(send_command("query"), "a").at_pointer("/lowest MOS/jitter"), 9'999'999);
}

TEST_F(Statistics, LabelStaysUnlessItsPartyGetsAValidOne) {
  send_command("offer", {"b", "a"}, make_sdp(5002), {{"label", "new"}});
  EXPECT_TRUE(send_command("answer", {"b", "a"}, make_sdp(4000), {{"label", "x\ny"}}).contains("warning"));
  const json::value reply = send_command("query");
  EXPECT_EQ(reply.at_pointer("/tags/a/label"), "caller");
  EXPECT_EQ(reply.at_pointer("/tags/b/label"), "new");
}

}  // namespace
}  // namespace pomona::test
