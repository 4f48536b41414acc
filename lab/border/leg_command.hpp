#pragma once

#include "lab/border/call_messages.hpp"

namespace pomona::lab {

// From the signaling thread to the media thread that serves `slot`. See BorderTraffic for each type.
struct LegCommand {
  enum class Type : std::uint8_t { prepare, cancel, start, check_ssrc, end };

  Type type{};
  std::uint8_t leg_index = 0;
  LegSlot slot{};
  CallProfile profile;
  LegAnswer answer;
};

}  // namespace pomona::lab
