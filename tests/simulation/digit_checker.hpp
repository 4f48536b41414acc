#pragma once

#include "tests/simulation/tagged_stream.hpp"

namespace pomona::simulation {

// Checks on one leg that no digit is changed, and that only a digit which overlaps an outage is shortened or lost.
// ContinuityChecker finds doubled digits.
class DigitChecker {
 public:
  // `is_outage_short` says that the network loses packets only in outages that are shorter than a digit, or that end
  // with a new relay or engine.
  void check_packet(Bytes packet, const Tag& tag, std::uint16_t epoch, bool is_outage_short);

 private:
  Tag last_audio_;
  std::uint16_t last_epoch_ = 0;
  // From this audio number on, all audio has come from one engine through one relay.
  std::uint32_t first_audio_number_ = 0;
  std::uint32_t last_heard_digit_ = 0;
  std::uint32_t last_ended_digit_ = 0;
};

}  // namespace pomona::simulation
