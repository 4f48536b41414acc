// The input selects a sequence of well-formed commands for one call.
#include <set>

#include "tests/ng/proxy.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  constexpr std::array kCommands = {"offer", "answer", "delete", "query"};
  constexpr std::array kTags = {"", "a", "b", "c"};
  constexpr std::array kFormats = {"0", "8 0 13\na=sendonly", "96 9\na=rtpmap:96 opus/48000/2\na=rtcp-mux",
                                   "18 101\na=rtpmap:101 telephone-event/8000\na=rtcp:9"};
  constexpr std::array kFlags = {"", "codec-mask-all", "codec-transcode-PCMA", "codec-strip-PCMU"};
  constexpr std::array kResponseFlags = {"", "final", "", "provisional"};
  test::Proxy proxy;
  std::set<std::uint32_t> signaled_ports = {0};
  for (; size >= 3; data += 3, size -= 3) {
    const test::DialogKeys keys{kTags[data[0] >> 2 & 3], kTags[data[0] >> 4 & 3], kTags[data[0] >> 6]};
    const std::string_view command = kCommands[data[0] & 3];
    const int variant = data[1] >> 6;
    const std::uint32_t port = variant == 0 ? 0 : 1000 + size % 60000;
    const std::string sdp = test::make_sdp(port, kFormats[data[1] & 3], variant == 1 ? "0.0.0.0" : "198.18.0.10");
    const auto previous_ports = proxy.get_remote_ports();
    const auto reply = proxy.send_command(
        command, keys, sdp,
        {{"flags",
          boost::json::array{kFlags[data[1] >> 2 & 3], kFlags[data[1] >> 4 & 3], kResponseFlags[data[2] & 3]}}});
    check_invariant(reply.at("result") == "ok" || proxy.get_remote_ports() == previous_ports,
                    "an error changes no leg");
    if (reply.contains("sdp")) signaled_ports.insert(port);
    const auto ports = proxy.get_remote_ports();
    for (const std::uint32_t remote_port : ports) {
      check_invariant(signaled_ports.contains(remote_port), "a leg has the port of an accepted SDP");
    }
    if (command != "answer" || !reply.contains("sdp") || variant < 2) continue;
    const Endpoint local = to_endpoint(sdp::parse_description(reply.at("sdp").as_string()).value().audio.endpoint());
    const int offerer_index = proxy.backend.find_record(proxy.call_id)->legs[0].local == local ? 0 : 1;
    check_invariant(ports[offerer_index] != port, "an answer's endpoint is not on the leg of its receiver");
  }
  return 0;
}
