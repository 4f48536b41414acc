// Call flows in the datagrams of OpenSIPS's rtpengine module, as rtpe_function_call_prepare() in its source builds
// them.
#include <gmock/gmock.h>

#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Opensips : public testing::Test, protected Proxy {
 protected:
  // The keys are in the module's order. It sends no "supports", and no from-tag with a delete.
  std::string send_request(std::string_view name, const DialogKeys& keys = {}, const std::string& sdp = "") {
    const auto encode_member = [](std::string_view key, std::string_view value) {
      return value.empty() ? "" : fmt::format("{}:{}{}:{}", key.size(), key, value.size(), value);
    };
    const std::string cookie = fmt::format("4242_9383_{} ", cookie_count++);
    const std::string options = sdp.empty() ? "12:delete-delayi0e"
                                            : "9:directionl8:internal8:externale5:flagsl13:trust-addresse7:replacel6:"
                                              "origin18:session-connectione18:transport-protocol7:RTP/AVP";
    std::string reply =
        send_datagram(cookie + 'd' + encode_member("sdp", sdp) + options + encode_member("call-id", call_id) +
                      encode_member("via-branch", keys.via_branch) + "13:received-froml3:IP411:198.18.0.10e" +
                      encode_member("from-tag", name == "delete" ? "" : keys.from_tag) +
                      encode_member("to-tag", keys.to_tag) + encode_member("command", name) + 'e');
    EXPECT_THAT(reply, testing::StartsWith(cookie + "d6:result2:ok"));
    return reply;
  }

  void establish_call() {
    EXPECT_THAT(send_request("offer", {"a"}, make_sdp(4000)), HasSubstr("o=- 1 1 IN IP4 198.18.1."));
    send_request("answer", {"a", "b"}, make_sdp(5000));
  }

  // The rtp_relay module names each fork "br" and its index.
  void fork_call() {
    send_request("offer", {"a", "", "br0"}, make_sdp(4000));
    send_request("offer", {"a", "", "br1"}, make_sdp(4000));
  }
};

TEST_F(Opensips, ByeDeletesCallAndReturnsTheTotalsForRtpstat) {
  establish_call();
  EXPECT_THAT(send_request("delete"), testing::ContainsRegex("6:totalsd3:RTPd7:packetsi.*4:RTCPd7:packetsi"));
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Opensips, RejectedReinviteFromEitherSideKeepsCall) {
  establish_call();
  for (const DialogKeys& keys : {DialogKeys{"a", "b"}, DialogKeys{"b", "a"}, DialogKeys{"b", "a", "z9hG4bK1"}}) {
    send_request("offer", keys, make_sdp(7000));
    send_request("delete", {.via_branch = keys.via_branch});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  }
  send_request("delete");
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Opensips, ByeWithViaBranchDuringAReinviteDeletesCall) {
  establish_call();
  send_request("offer", {"a", "b", "z9hG4bK1"}, make_sdp(4002));
  send_request("delete", {.via_branch = "z9hG4bK2"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Opensips, DeletingTheLosingForkKeepsTheWinner) {
  for (const char* to_tag : {"", "b", "never-sent-sdp"}) {
    SCOPED_TRACE(to_tag);
    fork_call();
    if (std::string_view(to_tag) == "b") send_request("answer", {"a", "b", "br0"}, make_sdp(5000));
    send_request("answer", {"a", "c", "br1"}, make_sdp(6000));
    send_request("delete", {"a", to_tag, "br0"});
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
    send_request("delete", {"c", "a", "br1"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(Opensips, CancelDeletesAllForks) {
  fork_call();
  send_request("delete");
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_F(Opensips, LateOfferHasItsTagsSwapped) {
  send_request("offer", {"b", "a", "br0"}, make_sdp(5000));
  send_request("answer", {"b", "a", "br0"}, make_sdp(4000));
  EXPECT_THAT(get_remote_ports(), ElementsAre(5000, 4000));
  send_request("delete", {"a", "b", "br0"});
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

}  // namespace
}  // namespace pomona::test
