// The input selects a sequence of well-formed commands for one call.
#include <map>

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
  using TagPair = std::pair<std::string, std::string>;
  // By from-tag and to-tag, the via-branch of each offer that no later command can have replaced or rejected.
  std::map<TagPair, std::string> current_offers;
  // The remote ports after each dialog's last answer, by its sorted tags.
  std::map<TagPair, std::vector<std::uint32_t>> answered_ports;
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
    const TagPair tags{keys.from_tag, keys.to_tag};
    if (command == "delete") current_offers.clear();
    if (command == "offer") current_offers.erase(tags);
    if (!reply.contains("sdp")) continue;
    const Endpoint local = to_endpoint(sdp::parse_description(reply.at("sdp").as_string()).value().audio.endpoint());
    if (command == "offer") {
      current_offers[tags] = keys.via_branch;
      continue;
    }
    current_offers.erase({keys.to_tag, keys.from_tag});
    const auto ports = proxy.get_remote_ports();
    const auto earlier_ports = std::exchange(answered_ports[std::minmax(keys.from_tag, keys.to_tag)], ports);
    if (variant < 2) continue;
    const int offerer_index = proxy.backend.find_record(proxy.call_id)->legs[0].local == local ? 0 : 1;
    const bool answers_current_offer =
        current_offers.contains(tags) && (keys.via_branch.empty() || keys.via_branch == current_offers[tags]);
    check_invariant(ports[1 - offerer_index] == port || (!answers_current_offer && ports == earlier_ports),
                    "an answer connects the other leg to its sender, or its unchanged dialog if its offer is gone");
  }
  return 0;
}
