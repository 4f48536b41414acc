// An ng request, decoded from its dictionary.
#pragma once

#include <boost/json/object.hpp>

#include "ng/options.hpp"

namespace pomona::ng {

// The from-tag of an answer is the offerer's. A key that the request lacks is empty.
struct DialogKeys {
  std::string from_tag;
  std::string to_tag;
  std::string via_branch;
};

struct Command {
  enum class Type : std::uint8_t { ping, offer, answer, delete_call, query, list, start_recording, stop_recording };

  Type type = Type::ping;
  std::string call_id;
  DialogKeys keys;
  std::string sdp;
  Options options;

  bool is_initial_offer() const { return type == Type::offer && keys.to_tag.empty(); }
};

Result<Command> parse_command(const boost::json::object& dictionary);

}  // namespace pomona::ng
