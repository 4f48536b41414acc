#pragma once

#include <boost/json.hpp>

#include "ng/front_end.hpp"
#include "sdp/proto_conversion.hpp"
#include "tests/api/table_backend.hpp"

namespace pomona::test {

// `formats` is the end of the m= line, and may be followed by further lines.
inline std::string make_sdp(std::uint32_t port, std::string_view formats = "0",
                            std::string_view address = "198.18.0.10") {
  return fmt::format("v=0\r\no=- 1 1 IN IP4 {0}\r\ns=-\r\nc=IN IP4 {0}\r\nt=0 0\r\nm=audio {1} RTP/AVP {2}\r\n",
                     address, port, formats);
}

inline std::string make_versioned_sdp(std::uint32_t port, int version) {
  std::string text = make_sdp(port);
  return text.replace(text.find("1 IN"), 1, std::to_string(version));
}

using ng::DialogKeys;

// Drives a front end on a TableBackend as a SIP proxy would.
struct Proxy {
  using Dictionary = boost::json::object;

  Proxy() { restart_front_end(); }

  // Discards all state outside the table, as a takeover does.
  void restart_front_end() {
    front_end.emplace(backend, [this](dataplane::ControlDatagram reply) {
      (reply.payload.empty() ? unanswered_requests : replies).push_back(std::move(reply));
    });
  }

  // Returns the reply, or an empty string if there is none yet.
  std::string send_datagram(const std::string& payload) {
    replies.clear();
    front_end->receive_datagram({*parse_endpoint("198.18.1.1:2223"), source, payload}, ng::WallTime(1'700'000'000s));
    return replies.empty() ? "" : replies.back().payload;
  }

  std::string encode_command(std::string_view name, const DialogKeys& keys, std::string_view sdp = "",
                             Dictionary dictionary = {}) {
    for (const auto& [key, value] :
         std::initializer_list<std::pair<const char*, std::string_view>>{{"call-id", call_id},
                                                                         {"from-tag", keys.from_tag},
                                                                         {"to-tag", keys.to_tag},
                                                                         {"via-branch", keys.via_branch},
                                                                         {"sdp", sdp},
                                                                         {"command", name}}) {
      if (!value.empty()) dictionary[key] = value;
    }
    return ng::encode_message(fmt::format("0_1_{}", cookie_count++), dictionary, ng::Encoding::bencode);
  }

  static Dictionary decode_reply(std::string_view payload) {
    return ng::decode_body(ng::split_message(payload).value()).value();
  }

  Dictionary send_command(std::string_view name, const DialogKeys& keys = {}, std::string_view sdp = "",
                          const Dictionary& options = {}) {
    return decode_reply(send_datagram(encode_command(name, keys, sdp, options)));
  }

  // These two return the rewritten SDP, or the whole reply if it has none.
  std::string send_offer(const DialogKeys& keys, std::string_view sdp, const boost::json::array& flags = {}) {
    return get_sdp(send_command("offer", keys, sdp, {{"flags", flags}}));
  }
  std::string send_answer(const DialogKeys& keys, std::string_view sdp, const boost::json::array& flags = {}) {
    return get_sdp(send_command("answer", keys, sdp, {{"flags", flags}}));
  }

  static std::string get_sdp(const Dictionary& reply) {
    return reply.contains("sdp") ? std::string(reply.at("sdp").as_string()) : boost::json::serialize(reply);
  }

  proto::Leg get_leg(int index) { return backend.get_call(call_id).legs(index); }

  // Returns the remote port of each leg (0 if it has no remote), or nothing if the call does not exist.
  std::vector<std::uint32_t> get_remote_ports() {
    if (!backend.find_record(call_id)) return {};
    return {get_leg(0).remote().port(), get_leg(1).remote().port()};
  }

  TableBackend backend;
  std::optional<ng::FrontEnd> front_end;
  std::vector<dataplane::ControlDatagram> replies;
  std::vector<dataplane::ControlDatagram> unanswered_requests;
  Endpoint source = *parse_endpoint("198.18.0.5:5000");
  std::string call_id = "call-1@proxy";
  std::uint64_t cookie_count = 0;
};

}  // namespace pomona::test
