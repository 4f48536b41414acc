// The keys and flags of the ng commands that play, block and pause.
#pragma once

#include <optional>
#include <string>

#include "common/address.hpp"

namespace pomona::ng {

struct MediaOptions {
  // These two take a name from normalize_name, and return whether it is one of theirs.
  Result<bool> read_key(std::string_view key, std::string_view value);
  bool read_flag(std::string_view flag);

  // These select a party, in this order, and before the from-tag.
  bool selects_all = false;
  std::string label;
  std::optional<Ipv4Address> address;
  // A proxy that leaves its script's flags to the relay always sends a from-tag. The flags say whether that selects.
  bool has_script_flags = false;
  bool is_directional = false;

  std::string file;
  std::optional<std::uint32_t> repeat_count;
  std::uint32_t repeat_duration_ms = 0;
  std::uint32_t start_sample = 0;

  std::optional<std::uint32_t> digit_code;
  std::optional<std::uint32_t> digit_duration_ms;
  std::optional<std::uint32_t> digit_pause_ms;
  std::optional<std::uint32_t> digit_volume;

  // DTMF-security=off, which turns "block DTMF" into its opposite.
  bool disables_block = false;
};

}  // namespace pomona::ng
