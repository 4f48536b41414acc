// The input selects a sequence of SIP messages for one call, in any order, with any streams, and with or without the
// SIP keys.
#include <set>

#include "common/call_legs.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace {

// Each half of `selector` chooses an m= line. With 0, the SDP has only plain audio.
std::string make_sdp(std::uint32_t port, std::uint8_t selector) {
  constexpr std::array kSections = {"audio {} RTP/AVP 0",
                                    "audio {} RTP/AVP 0\na=crypto:1",
                                    "audio {} RTP/SAVP 0\na=crypto:1",
                                    "image {} udptl t38",
                                    "video {} RTP/AVP 31",
                                    "audio 0 RTP/AVP 0",
                                    "audio {} RTP/AVP 8\nc=IN IP4 0.0.0.0"};
  std::string text = "v=0\no=- 1 1 IN IP4 198.18.0.10\ns=-\nc=IN IP4 198.18.0.10\nt=0 0\n";
  for (const int choice : {selector & 15, (selector >> 4) ^ 7}) {
    if ((choice & 7) == 7) continue;
    text += "m=" + fmt::format(fmt::runtime(kSections[choice & 7]), port + (port != 0 && choice >= 8 ? 100 : 0)) + "\n";
  }
  return text;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  constexpr std::array kCommands = {"offer", "offer", "offer", "answer", "answer", "query", "delete", "rollback"};
  constexpr std::array kMethods = {"INVITE", "INVITE", "INVITE", "INVITE", "ACK", "PRACK", "UPDATE", "BYE"};
  constexpr std::array kStatusCodes = {0, 183, 200, 486};
  constexpr std::array kTags = {"a", "b", "c", ""};
  constexpr std::array kFlags = {"", "", "", "record-call", "final", "provisional", "expect-refusal", "RTP/SAVP"};
  test::Proxy proxy;
  proxy.backend.allow_direct_calls();
  std::set<std::uint32_t> signaled_ports = {0};
  for (; size >= 4; data += 4, size -= 4) {
    const std::uint32_t port = (data[2] & 7) == 0 ? 0 : 4000 + 2 * (data[2] & 7);
    const test::SipMessage message{kMethods[data[0] >> 3 & 7],
                                   static_cast<std::uint32_t>(data[1] >> 6),
                                   {kTags[data[1] & 3], kTags[data[1] >> 2 & 3], kTags[data[1] >> 4 & 3]},
                                   kStatusCodes[data[0] >> 6],
                                   make_sdp(port, data[3])};
    const char* const command = kCommands[data[0] & 7];
    const boost::json::array flags = {kFlags[data[2] >> 3 & 7]};
    const auto previous_ports = proxy.get_remote_ports();
    const auto reply = data[2] >> 6 == 0 ? proxy.send_command(command, message.keys, message.sdp, {{"flags", flags}})
                                         : test::send_with_sip_keys(proxy, command, message, flags);
    // With this flag, the error reports that the SDP has been applied.
    const bool expects_refusal = flags[0] == "expect-refusal";
    check_invariant(reply.at("result") == "ok" || expects_refusal || proxy.get_remote_ports() == previous_ports,
                    "an error changes no leg");
    if (reply.contains("sdp") != expects_refusal) signaled_ports.insert({port, port + 100});
    const proto::Call call = proxy.get_remote_ports().empty() ? proto::Call() : proxy.backend.get_call(proxy.call_id);
    for (int index = 0; index < get_leg_count(call); ++index) {
      const proto::Leg& leg = get_leg(call, index);
      check_invariant(signaled_ports.contains(leg.remote().port()), "a leg has the port of an accepted SDP");
      check_invariant(is_opaque(leg) == is_opaque(get_leg(call, index ^ 1)),
                      "both legs of a pair are opaque, or neither");
      check_invariant(
          is_opaque(leg) || (index < kFirstExtraLegIndex ? leg.has_codec() && leg.ptime_ms() != 0 : !leg.has_remote()),
          "a leg that is not opaque is one of the first pair and has formats, or is unused");
    }
  }
  return 0;
}
