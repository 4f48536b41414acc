// An ng request, reduced to the keys and flags that Pomona acts on.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/result.hpp"

namespace pomona::ng {

// Entries are NAME[/CLOCK_RATE], or "all".
struct CodecOptions {
  std::vector<std::string> stripped;
  std::vector<std::string> masked;
  std::vector<std::string> excepted;
  std::vector<std::string> offered;
  std::vector<std::string> transcoded;
};

struct RtcpMuxOptions {
  bool offers = false;
  bool accepts = false;
  bool demultiplexes = false;
  bool rejects = false;
};

struct Command {
  enum class Type : std::uint8_t { ping, offer, answer, delete_call, query, list, start_recording, stop_recording };

  Type type = Type::ping;
  std::string call_id;
  std::string from_tag;
  std::string to_tag;
  std::string via_branch;
  std::string sdp;
  CodecOptions codecs;
  RtcpMuxOptions rtcp_mux;
  std::optional<bool> records;
  std::optional<std::uint32_t> cost;
  std::uint32_t list_limit = 32;
  bool replaces_origin = false;
  bool supports_load_limit = false;
  bool is_fatal = false;
  bool is_emergency = false;
  bool shares_endpoints = false;
  // The command is for a provisional response to the first INVITE.
  bool is_provisional = false;
  // The command is for a 2xx to the first INVITE, or for a BYE.
  bool is_final = false;
  // Set to the reason if an option asks for media that Pomona cannot carry.
  std::optional<std::string> refusal;

  bool is_initial_offer() const { return type == Type::offer && to_tag.empty(); }
};

// Ignores unknown keys and flags, as proxies expect.
Result<Command> parse_command(const boost::json::object& dictionary);

}  // namespace pomona::ng
