#include "api/media_commands.hpp"

#include <absl/strings/ascii.h>

#include <boost/nowide/utf/convert.hpp>

#include "common/text.hpp"

namespace pomona::api {

proto::Digit make_default_digit() {
  proto::Digit digit;
  digit.set_duration_ms(250);
  digit.set_pause_ms(kMinDigitDurationMs);
  digit.set_volume(8);
  return digit;
}

std::optional<std::uint32_t> find_digit_code(char key) {
  const std::size_t code = kDigitKeys.find(absl::ascii_toupper(key));
  return code != std::string_view::npos ? std::optional<std::uint32_t>(code) : std::nullopt;
}

Result<> validate_file_path(std::string_view path) {
  // The conversion replaces each invalid sequence.
  const bool is_utf8 = boost::nowide::utf::convert_string<char>(path.data(), path.data() + path.size()) == path;
  if (path.empty() || path.size() > kMaxFilePathLength || !is_utf8 || std::ranges::any_of(path, absl::ascii_iscntrl)) {
    return make_error("{:?} is not 1 to {} bytes of UTF-8 without control characters", path.substr(0, 100),
                      kMaxFilePathLength);
  }
  for (std::string_view rest = path; !rest.empty();) {
    if (take_field(rest, '/') == "..") return make_error("{:?} may not contain \"..\"", path);
  }
  return {};
}

proto::LegControls& get_mutable_leg_controls(proto::Call& call, int leg_index) {
  proto::Controls& controls = *call.mutable_controls();
  while (controls.legs_size() <= leg_index) controls.add_legs();
  return *controls.mutable_legs(leg_index);
}

void set_recording(proto::Call& call, bool is_on, bool is_paused) {
  call.mutable_service()->set_record(is_on && !is_paused);
  if (call.controls().pauses_recording() == (is_on && is_paused)) return;
  call.mutable_controls()->set_pauses_recording(is_on && is_paused);
  normalize_controls(call);
}

Result<> validate_controls(const proto::Call& call) {
  for (int index = 0; const proto::LegControls& leg : call.controls().legs()) {
    if (plays_media(leg) && call.service().type() != proto::Service::TYPE_BRIDGE) {
      return make_error("legs[{}]: playback and digits require service.type bridge", index);
    }
    if (leg.digits_size() > kMaxQueuedDigitCount) {
      return make_error("legs[{}].digits: {} would be queued; the limit is {}", index, leg.digits_size(),
                        kMaxQueuedDigitCount);
    }
    ++index;
  }
  return {};
}

}  // namespace pomona::api
