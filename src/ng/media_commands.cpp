#include "ng/media_commands.hpp"

#include "api/call_record.hpp"
#include "api/media_commands.hpp"
#include "common/call_legs.hpp"

namespace pomona::ng {
namespace {

using Type = Command::Type;

bool changes_block(Type type) {
  return type != Type::play_media && type != Type::stop_media && type != Type::play_dtmf;
}

// Returns the index of the party's leg, or nothing if `command` names no single party. The errors are rtpengine's.
Result<std::optional<int>> select_party(const Command& command, const proto::Dialog& dialog, const proto::Call& call) {
  const MediaOptions& options = command.media;
  const auto find_party = [](const auto& is_selected, std::string_view error) -> Result<std::optional<int>> {
    for (const int index : {0, 1}) {
      if (is_selected(index)) return index;
    }
    return make_error("{}", error);
  };
  if (options.selects_all) return std::nullopt;
  if (!options.label.empty()) {
    return find_party([&](int index) { return dialog.parties(index).label() == options.label; },
                      "No monologue matching the given label");
  }
  if (options.address) {
    return find_party(
        [&](int index) {
          while (index < get_leg_count(call) && !get_leg(call, index).has_remote()) index += 2;
          const proto::Leg& leg = get_leg(call, index);
          return leg.has_remote() && Ipv4Address{leg.remote().address()} == options.address;
        },
        "Failed to match address to any tag");
  }
  const bool ignores_tag = changes_block(command.type) && options.has_script_flags && !options.is_directional;
  if (command.keys.from_tag.empty() || ignores_tag) return std::nullopt;
  return find_party([&](int index) { return dialog.parties(index).tag() == command.keys.from_tag; },
                    "From-tag given, but no such tag exists");
}

// The block of the whole call is separate from those of its parties, which only an unblock with "all" also ends.
// Returns false if the party of an unblock stays blocked for that reason.
bool change_block(const Command& command, std::optional<int> party_index, proto::Call& call) {
  const bool is_dtmf = command.type == Type::block_dtmf || command.type == Type::unblock_dtmf;
  const bool is_blocked =
      command.type == Type::block_media || (command.type == Type::block_dtmf && !command.media.disables_block);
  const auto set_block = [&](proto::Blocks& blocks) {
    is_dtmf ? blocks.set_dtmf(is_blocked) : blocks.set_media(is_blocked);
  };
  if (party_index) {
    set_block(*api::get_mutable_leg_controls(call, *party_index).mutable_blocks());
    return is_blocked || !(is_dtmf ? call.controls().blocks().dtmf() : call.controls().blocks().media());
  }
  set_block(*call.mutable_controls()->mutable_blocks());
  if (is_blocked || !command.media.selects_all) return true;
  for (proto::LegControls& leg : *call.mutable_controls()->mutable_legs()) set_block(*leg.mutable_blocks());
  return true;
}

proto::Playback make_playback(const MediaOptions& options, std::uint64_t id) {
  proto::Playback playback;
  playback.set_id(id);
  playback.set_file(options.file);
  const bool is_unlimited = !options.repeat_count && options.repeat_duration_ms != 0;
  playback.set_repeat_count(is_unlimited ? 0 : std::max(options.repeat_count.value_or(1), 1U));
  playback.set_repeat_duration_ms(options.repeat_duration_ms);
  playback.set_start_sample(options.start_sample);
  return playback;
}

proto::Digit make_digit(const MediaOptions& options, std::uint64_t id) {
  proto::Digit digit = api::make_default_digit();
  digit.set_id(id);
  digit.set_code(*options.digit_code);
  digit.set_duration_ms(options.digit_duration_ms.value_or(digit.duration_ms()));
  digit.set_pause_ms(options.digit_pause_ms.value_or(digit.pause_ms()));
  digit.set_volume(options.digit_volume.value_or(digit.volume()));
  return digit;
}

// Returns the sample of the file that is due at the call's `age`.
std::uint64_t compute_position(const proto::Playback& playback, Duration age) {
  if (!playback.has_start_time_ms()) return playback.start_sample();
  const std::uint64_t elapsed_ms =
      std::max<std::uint64_t>(age / 1ms, playback.start_time_ms()) - playback.start_time_ms();
  return (playback.start_sample() + kPlaybackSamplesPerMs * elapsed_ms) % std::max(playback.sample_count(), 1U);
}

}  // namespace

Result<Reply> apply_media_command(const Command& command, control::Fingerprint fingerprint,
                                  const control::CallRecord& record, CallSession& session) {
  proto::Call& call = session.get_mutable_call();
  const Result<std::optional<int>> party_index = select_party(command, *session.get_connected_dialog(), call);
  if (!party_index) return tl::make_unexpected(party_index.error());
  Reply reply = make_reply("ok");
  if (changes_block(command.type)) {
    if (!change_block(command, *party_index, call)) reply.get_object()["warning"] = "the whole call is still blocked";
    normalize_controls(call);
    return reply;
  }
  if (!*party_index && !command.media.selects_all) return make_error("No participant party specified");
  std::optional<std::uint64_t> stop_position;
  for (int index = 0; index < call.legs_size(); ++index) {
    if (party_index->value_or(index) != index) continue;
    // At most one change of a call succeeds per version.
    const std::uint64_t id = std::uint64_t{record.version} * call.legs_size() + index;
    if (command.type == Type::play_dtmf) {
      // The selected party is the digit's sender.
      *api::get_mutable_leg_controls(call, index ^ 1).add_digits() = make_digit(command.media, id);
    } else if (command.type == Type::play_media) {
      *api::get_mutable_leg_controls(call, index).mutable_playback() = make_playback(command.media, id);
    } else if (get_leg_controls(call, index).has_playback()) {
      stop_position = compute_position(get_leg_controls(call, index).playback(), record.age);
      api::get_mutable_leg_controls(call, index).clear_playback();
    }
  }
  normalize_controls(call);
  if (command.type == Type::stop_media) {
    proto::SignalingState& state = session.get_mutable_state();
    if (state.stop_fingerprint() != to_underlying(fingerprint)) {
      state.set_stop_fingerprint(to_underlying(fingerprint));
      stop_position ? state.set_stop_position(*stop_position) : state.clear_stop_position();
    }
    reply.get_object()["last-frame-pos"] = state.stop_position();
    if (!state.has_stop_position()) reply.get_object()["warning"] = "Not currently playing media";
  }
  return reply;
}

void add_playback_duration(const Command& command, const control::CallRecord& record, Reply& reply) {
  if (command.type != Type::play_media) return;
  const proto::Call call = api::parse_description(record);
  for (const proto::LegControls& leg : call.controls().legs()) {
    if (leg.playback().has_start_time_ms() && leg.playback().file() == command.media.file) {
      reply.get_object()["duration"] = leg.playback().sample_count() / kPlaybackSamplesPerMs;
    }
  }
}

}  // namespace pomona::ng
