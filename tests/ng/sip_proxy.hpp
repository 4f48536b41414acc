// Sends the ng commands that a proxy's script and its rtpengine module make of SIP messages.
#pragma once

#include "tests/ng/proxy.hpp"

namespace pomona::test {

// A request, or a response with its request's headers.
struct SipMessage {
  std::string method;
  std::uint32_t cseq = 1;
  // As in the From, To and the sender's Via headers.
  DialogKeys keys;
  // 0 in a request.
  int status_code = 0;
  std::string sdp;

  SipMessage make_response(int code, std::string response_sdp = "", const std::string& to_tag = "") const {
    return {method,
            cseq,
            {keys.from_tag, to_tag.empty() ? keys.to_tag : to_tag, keys.via_branch},
            code,
            std::move(response_sdp)};
  }

  // That of a failure has its INVITE's branch.
  SipMessage make_ack(std::string ack_sdp = "") const {
    const std::string via_branch = status_code >= 300 ? keys.via_branch : keys.via_branch + "-ack";
    return {"ACK", cseq, {keys.from_tag, keys.to_tag, via_branch}, 0, std::move(ack_sdp)};
  }

  // The module puts the offerer's tag first.
  DialogKeys get_command_keys(std::string_view command) const {
    const bool is_swapped = status_code != 0 ? command == "offer" || command == "query" : command == "answer";
    return is_swapped ? DialogKeys{keys.to_tag, keys.from_tag, keys.via_branch} : keys;
  }
};

inline Proxy::Dictionary send_with_sip_keys(Proxy& proxy, std::string_view command, const SipMessage& message,
                                            const boost::json::array& flags = {}) {
  const std::string status_code = message.status_code != 0 ? std::to_string(message.status_code) : "<null>";
  return proxy.send_command(command, message.get_command_keys(command), message.sdp,
                            {{"sip-method", message.method},
                             {"cseq", std::to_string(message.cseq)},
                             {"sip-code", status_code},
                             {"flags", flags}});
}

// Acts as a stateless script. The reply is empty if that sends no command.
inline Proxy::Dictionary forward_statelessly(Proxy& proxy, const SipMessage& message,
                                             const boost::json::array& flags = {}) {
  if (!message.sdp.empty()) return send_with_sip_keys(proxy, "offer", message, flags);
  if (message.status_code != 0) return send_with_sip_keys(proxy, "query", message, flags);
  if (message.method == "BYE" || message.method == "ACK") return send_with_sip_keys(proxy, "delete", message, flags);
  return {};
}

}  // namespace pomona::test
