#pragma once

#include <gmock/gmock.h>

#include "common/call_legs.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {

// `sections` has m= sections, with ";" between the lines.
inline std::string make_stream_sdp(std::string_view sections, std::string_view address = "198.18.0.10") {
  std::string text = fmt::format("v=0;o=- 1 1 IN IP4 {0};s=-;c=IN IP4 {0};t=0 0;{1};", address, sections);
  std::ranges::replace(text, ';', '\n');
  return text;
}

// Runs exchanges between the parties "a" and "b". The parameter is whether the proxy sends the SIP keys.
class StreamTest : public testing::TestWithParam<bool>, protected Proxy {
 protected:
  StreamTest() { backend.allow_direct_calls(); }

  Dictionary send_invite(const std::string& sender, const std::string& sdp, const boost::json::array& flags = {}) {
    const std::string receiver = ++cseq == 1 ? "" : sender == "a" ? "b" : "a";
    invite = {"INVITE", cseq, {sender, receiver, fmt::format("branch-{}", cseq)}, 0, sdp};
    return GetParam() ? forward_statelessly(*this, invite, flags)
                      : send_command("offer", invite.keys, sdp, {{"flags", flags}});
  }

  Dictionary send_response(int status_code, const std::string& sdp = "", const std::string& to_tag = "b") {
    const SipMessage response = invite.make_response(status_code, sdp, invite.keys.to_tag.empty() ? to_tag : "");
    if (GetParam()) return forward_statelessly(*this, response);
    const boost::json::array flags{status_code < 200 ? "provisional" : invite.cseq == 1 ? "final" : ""};
    return send_command(sdp.empty() ? "delete" : "answer", response.keys, sdp, {{"flags", flags}});
  }

  void exchange_sdps(const std::string& sender, const std::string& offer, const std::string& answer,
                     const boost::json::array& flags = {}) {
    forwarded_offer = get_sdp(send_invite(sender, offer, flags));
    forwarded_answer = get_sdp(send_response(200, answer));
  }

  void exchange_streams(const std::string& sender, std::string_view offer, std::string_view answer,
                        const boost::json::array& flags = {}) {
    exchange_sdps(sender, make_stream_sdp(offer), make_stream_sdp(answer), flags);
  }

  // Returns the index of the leg that the m= line of `text` names, or nothing if it has port 0.
  std::optional<int> find_leg(const std::string& text, std::uint32_t line_index) {
    const Result<sdp::Description> description = sdp::parse_description(text);
    if (!description) throw std::runtime_error(text);
    if (description->get_media_line(line_index).port == 0) return std::nullopt;
    const Endpoint local = to_endpoint(sdp::read_opaque_stream(*description, line_index).value().endpoint());
    const auto legs = backend.find_record(call_id).value().legs;
    return std::ranges::find(legs, local, &control::LegRecord::local) - legs.begin();
  }

  // Returns "TYPE PORT PORT" for each pair of legs. TYPE is "rtp" for plain audio.
  std::vector<std::string> list_pairs() {
    const proto::Call call = backend.get_call(call_id);
    std::vector<std::string> pairs;
    for (int index = 0; index < get_leg_count(call); index += 2) {
      const proto::Leg& leg = pomona::get_leg(call, index);
      const std::string type = is_opaque(leg) ? leg.opaque().media_type() : index == 0 ? "rtp" : "unused";
      pairs.push_back(
          fmt::format("{} {} {}", type, leg.remote().port(), pomona::get_leg(call, index + 1).remote().port()));
    }
    return pairs;
  }

  std::uint32_t cseq = 0;
  SipMessage invite;
  std::string forwarded_offer;
  std::string forwarded_answer;
};

}  // namespace pomona::test
