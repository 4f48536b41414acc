#include "tests/simulation/digit_checker.hpp"

#include "tests/simulation/violation.hpp"

namespace pomona::simulation {

void DigitChecker::check_packet(Bytes packet, const Tag& tag, std::uint16_t epoch, bool is_outage_short) {
  const auto [header, payload] = packet::parse_rtp(packet).value();
  const packet::TelephoneEvent event = packet::parse_telephone_event(payload).value();
  check_promise(header.payload_type == tag.format.payload_type && event.code == tag.digit_code,
                "P4: packet {} of call {} leg {} was changed", tag.packet_number, tag.call, tag.leg);
  if (tag.digit_number != 0) {
    last_heard_digit_ = tag.digit_number;
    if (event.is_end) last_ended_digit_ = tag.digit_number;
    return;
  }

  if (tag.sender != last_audio_.sender || epoch != last_epoch_ || tag.audio_number != last_audio_.audio_number + 1 ||
      !is_outage_short) {
    first_audio_number_ = tag.audio_number;
  }
  last_audio_ = is_outage_short ? tag : Tag{};
  last_epoch_ = epoch;
  const SentDigit& digit = tag.completed_digit;
  if (digit.previous_audio_number < first_audio_number_) return;
  check_promise(last_heard_digit_ >= digit.number, "P4: digit {} of call {} leg {} was lost outside an outage",
                digit.number, tag.call, tag.leg);
  // Without audio beside the digit, nothing shows an outage during its end.
  check_promise(last_ended_digit_ >= digit.number || digit.is_interleaved == 0,
                "P4: digit {} of call {} leg {} was shortened outside an outage", digit.number, tag.call, tag.leg);
}

}  // namespace pomona::simulation
