// Draws well-formed SIP messages, ng options and HTTP bodies. Few values exist of each kind, so they collide often.
#pragma once

#include <boost/json.hpp>
#include <random>

#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {

// The SIP messages of one Call-ID, oldest first.
using SipHistory = std::vector<SipMessage>;

class RequestGenerator {
 public:
  explicit RequestGenerator(std::uint32_t seed) : random_(seed) {}

  std::size_t pick_index(std::size_t count) { return random_() % count; }
  bool is_chosen(std::size_t one_in) { return pick_index(one_in) == 0; }
  template <typename Value>
  Value pick_value(std::initializer_list<Value> values) {
    return values.begin()[pick_index(values.size())];
  }

  // Mostly a message that may follow `history`, and otherwise a copy or one that is out of order.
  SipMessage make_message(const SipHistory& history);
  boost::json::array make_flags();
  // Returns a media or recording command without its call-id.
  boost::json::object make_media_command();
  boost::json::object make_patch();
  boost::json::object make_setup();

 private:
  SipMessage make_request(const SipHistory& history);
  SipMessage make_response(const SipHistory& history, const SipMessage& request);
  // Mostly has the streams of `offer`, unless that is empty.
  std::string make_sdp(const SipHistory& history, std::string_view offer = "");
  std::string make_section(std::string_view media_type);
  std::string make_formats();
  boost::json::object make_leg_patch();
  boost::json::array make_codec_list();
  std::uint32_t pick_port() { return 4000 + 2 * pick_index(24); }
  std::string pick_remote() { return fmt::format("198.18.0.10:{}", pick_port() + (is_chosen(10) ? 1 : 0)); }

  std::mt19937 random_;
};

}  // namespace pomona::test
