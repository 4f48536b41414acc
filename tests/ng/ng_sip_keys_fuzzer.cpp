// The input selects a sequence of SIP messages for one call, in any order, and with or without the SIP keys.
#include <set>

#include "tests/ng/sip_proxy.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  constexpr std::array kCommands = {"offer", "offer", "offer", "answer", "answer", "query", "delete", "rollback"};
  constexpr std::array kMethods = {"INVITE", "INVITE", "INVITE", "INVITE", "ACK", "PRACK", "UPDATE", "BYE"};
  constexpr std::array kStatusCodes = {0, 183, 200, 486};
  constexpr std::array kTags = {"a", "b", "c", ""};
  constexpr std::array kFlags = {"", "", "", "", "final", "provisional", "expect-refusal", "RTP/SAVP"};
  test::Proxy proxy;
  std::set<std::uint32_t> signaled_ports = {0};
  for (; size >= 3; data += 3, size -= 3) {
    const std::uint32_t port = (data[2] & 7) == 0 ? 0 : 4000 + 2 * (data[2] & 7);
    const test::SipMessage message{kMethods[data[0] >> 3 & 7],
                                   static_cast<std::uint32_t>(data[1] >> 6),
                                   {kTags[data[1] & 3], kTags[data[1] >> 2 & 3], kTags[data[1] >> 4 & 3]},
                                   kStatusCodes[data[0] >> 6],
                                   test::make_sdp(port)};
    const char* const command = kCommands[data[0] & 7];
    const boost::json::array flags = {kFlags[data[2] >> 3 & 7]};
    const auto previous_ports = proxy.get_remote_ports();
    const auto reply = data[2] >> 6 == 0 ? proxy.send_command(command, message.keys, message.sdp, {{"flags", flags}})
                                         : test::send_with_sip_keys(proxy, command, message, flags);
    // With this flag, the error reports that the SDP has been applied.
    const bool expects_refusal = flags[0] == "expect-refusal";
    check_invariant(reply.at("result") == "ok" || expects_refusal || proxy.get_remote_ports() == previous_ports,
                    "an error changes no leg");
    if (reply.contains("sdp") != expects_refusal) signaled_ports.insert(port);
    for (const std::uint32_t remote_port : proxy.get_remote_ports()) {
      check_invariant(signaled_ports.contains(remote_port), "a leg has the port of an accepted SDP");
    }
  }
  return 0;
}
