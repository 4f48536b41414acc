#include "api/controls_json.hpp"

#include "api/media_commands.hpp"
#include "common/identifiers.hpp"

namespace pomona::api {
namespace {

proto::Playback read_playback(const Field& object) {
  object.check_keys({"file", "repeat_count", "repeat_duration_ms", "start_position_ms"});
  proto::Playback playback;
  playback.set_repeat_count(1);
  if (const auto field = object.find_member("file", true)) {
    playback.set_file(field->read_string(kMaxFilePathLength));
    if (const Result<> result = validate_file_path(playback.file()); !result) field->report_error(result.error());
  }
  if (const auto field = object.find_member("repeat_duration_ms")) {
    playback.set_repeat_duration_ms(field->read_integer(0, UINT32_MAX));
    if (playback.repeat_duration_ms() != 0) playback.clear_repeat_count();
  }
  if (const auto field = object.find_member("repeat_count"))
    playback.set_repeat_count(field->read_integer(0, UINT32_MAX));
  if (const auto field = object.find_member("start_position_ms")) {
    playback.set_start_sample(kPlaybackSamplesPerMs * field->read_integer(0, UINT32_MAX / kPlaybackSamplesPerMs));
  }
  return playback;
}

std::vector<proto::Digit> read_digits(const Field& object) {
  object.check_keys({"keys", "duration_ms", "pause_ms", "volume"});
  proto::Digit digit = make_default_digit();
  if (const auto field = object.find_member("duration_ms"))
    digit.set_duration_ms(field->read_integer(kMinDigitDurationMs, kMaxDigitDurationMs));
  if (const auto field = object.find_member("pause_ms"))
    digit.set_pause_ms(field->read_integer(kMinDigitDurationMs, kMaxDigitDurationMs));
  if (const auto field = object.find_member("volume")) digit.set_volume(field->read_integer(0, kMaxDigitVolume));
  std::vector<proto::Digit> digits;
  const auto field = object.find_member("keys", true);
  if (!field) return digits;
  const std::string_view keys = field->get_text();
  if (keys.empty() || keys.size() > kMaxQueuedDigitCount ||
      !std::ranges::all_of(keys, [](char key) { return find_digit_code(key).has_value(); })) {
    field->reject_value(fmt::format("a string of 1 to {} of the keys {}", kMaxQueuedDigitCount, kDigitKeys));
    return digits;
  }
  for (const char key : keys) digits.emplace_back(digit).set_code(*find_digit_code(key));
  return digits;
}

// ng can block a whole call, which HTTP shows as a block of each leg.
proto::Blocks& get_mutable_blocks(proto::Call& call, int leg_index, bool is_blocking) {
  if (!is_blocking && call.controls().has_blocks()) {
    for (int index = 0; index < call.legs_size(); ++index) {
      *get_mutable_leg_controls(call, index).mutable_blocks() = get_effective_blocks(call, index);
    }
    call.mutable_controls()->clear_blocks();
  }
  return *get_mutable_leg_controls(call, leg_index).mutable_blocks();
}

}  // namespace

void read_leg_controls(const Field& legs, std::optional<std::uint64_t> request_id, proto::Call& call) {
  const bool is_repetition = request_id == call.controls().last_request_id();
  std::uint64_t next_id = request_id.value_or(0);
  const auto may_add_media = [&](const Field& field) {
    if (!request_id) field.report_error("requires a PATCH whose If-Match is the call's ETag, so that it plays once");
    if (!request_id || is_repetition) return false;
    call.mutable_controls()->set_last_request_id(*request_id);
    return true;
  };
  const int leg_count = std::min(legs.read_array_size(kMaxTotalLegCount), call.legs_size());
  for (int index = 0; index < leg_count; ++index) {
    const Field leg = legs.get_element(index);
    if (const auto field = leg.find_member("block_dtmf"))
      get_mutable_blocks(call, index, field->read_boolean()).set_dtmf(field->read_boolean());
    if (const auto field = leg.find_member("block_media"))
      get_mutable_blocks(call, index, field->read_boolean()).set_media(field->read_boolean());
    if (const auto field = leg.find_member("playback"); field && field->is_null()) {
      get_mutable_leg_controls(call, index).clear_playback();
    } else if (field && may_add_media(*field)) {
      (*get_mutable_leg_controls(call, index).mutable_playback() = read_playback(*field)).set_id(next_id++);
    }
    if (const auto field = leg.find_member("digits"); field && may_add_media(*field)) {
      for (const proto::Digit& digit : read_digits(*field))
        (*get_mutable_leg_controls(call, index).add_digits() = digit).set_id(next_id++);
    }
  }
  normalize_controls(call);
}

void read_recording(const Field& service, proto::Call& call) {
  const auto record = service.find_member("record");
  const auto pause = service.find_member("recording_paused");
  const bool is_on = record ? record->read_boolean() : is_recording_on(call);
  const bool is_paused = pause ? pause->read_boolean() : call.controls().pauses_recording();
  set_recording(call, is_on, is_paused);
}

void add_leg_controls(const proto::Call& call, int leg_index, boost::json::object& object) {
  if (!call.has_controls()) return;
  const proto::Blocks blocks = get_effective_blocks(call, leg_index);
  if (blocks.dtmf()) object["block_dtmf"] = true;
  if (blocks.media()) object["block_media"] = true;
  const proto::LegControls& controls = get_leg_controls(call, leg_index);
  if (const proto::Playback& playback = controls.playback(); controls.has_playback()) {
    boost::json::value& value = object["playback"];
    value = {{"file", playback.file()},
             {"repeat_count", playback.repeat_count()},
             {"repeat_duration_ms", playback.repeat_duration_ms()},
             {"start_position_ms", playback.start_sample() / kPlaybackSamplesPerMs}};
    if (playback.has_start_time_ms()) {
      value.get_object()["start_age_ms"] = playback.start_time_ms();
      value.get_object()["file_duration_ms"] = playback.sample_count() / kPlaybackSamplesPerMs;
    }
  }
  std::string keys;
  for (const proto::Digit& digit : controls.digits()) keys += kDigitKeys.at(digit.code());
  if (!keys.empty()) object["digits"].emplace_object()["keys"] = keys;
}

}  // namespace pomona::api
