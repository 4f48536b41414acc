#include "lab/traffic/call_profile.hpp"

#include <fmt/ranges.h>

#include <charconv>
#include <tuple>

#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

constexpr std::string_view kPrefix = "load";
// With asymmetric_payload_types an SBC sends audio with the number under which it receives events, and events with
// the number under which it receives Opus.
constexpr std::uint8_t kRenumberedAudioType = sdp::kDefaultDtmfPayloadType;
constexpr std::uint8_t kRenumberedEventType = 111;

bool is_renumbered(const CallProfile& profile, Direction direction) {
  return profile.irregularities.asymmetric_payload_types != 0 && direction == Direction::to_engine;
}

auto tie_irregularities(auto& value) {
  return std::tie(value.reorder_fraction, value.burst_size, value.clock_factor, value.other_codec_index,
                  value.packets_per_codec, value.asymmetric_payload_types, value.digit_sequence_step_back);
}

auto tie_fields(auto& profile) {
  return std::tie(profile.seed, profile.codec_index, profile.ptime_ms, profile.interval_us, profile.leg_count,
                  profile.cost, profile.late_media_us, profile.silence_fraction, profile.dtmf_per_minute,
                  profile.source_changes_per_minute, profile.wrap_origin_ms);
}

// Removes ",VALUE" from the front of `text`.
bool consume_field(std::string_view& text, auto& value) {
  if (!text.starts_with(',')) return false;
  const auto [end, error] = std::from_chars(text.data() + 1, text.data() + text.size(), value);
  text.remove_prefix(end - text.data());
  return error == std::errc{};
}

bool is_valid(const Irregularities& value) {
  return value.reorder_fraction >= 0 && value.reorder_fraction <= 0.5 && value.burst_size >= 1 &&
         value.burst_size <= Irregularities::kMaxBurstSize && value.clock_factor >= 0 && value.clock_factor <= 6 &&
         value.other_codec_index < sdp::kCodecs.size();
}

bool is_valid(const CallProfile& profile) {
  constexpr std::int64_t kMaxWrapOriginMs = std::int64_t{1} << 42;
  return to_underlying(profile.call) < kCallNumberLimit && profile.codec_index < sdp::kCodecs.size() &&
         profile.ptime_ms >= sdp::kMinPtimeMs && profile.ptime_ms <= sdp::kMaxPtimeMs &&
         profile.get_interval() >= profile.get_ptime() && profile.leg_count >= 1 && profile.leg_count <= kMaxLegCount &&
         profile.silence_fraction >= 0 && profile.silence_fraction <= 1 && profile.dtmf_per_minute >= 0 &&
         profile.source_changes_per_minute >= 0 && profile.wrap_origin_ms >= 0 &&
         profile.wrap_origin_ms < kMaxWrapOriginMs && is_valid(profile.irregularities);
}

}  // namespace

Duration CallProfile::get_max_hold_time() const {
  if (!is_full_rate()) return {};
  return std::max(irregularities.burst_size - 1, irregularities.reorder_fraction > 0 ? 1U : 0U) * get_ptime();
}

AudioFormat get_audio_format(const CallProfile& profile, Direction direction, std::uint16_t packet_index) {
  const Irregularities& irregularities = profile.irregularities;
  const bool is_other =
      irregularities.packets_per_codec > 0 && packet_index / irregularities.packets_per_codec % 2 == 1;
  const sdp::CodecInfo& codec = sdp::kCodecs[is_other ? irregularities.other_codec_index : profile.codec_index];
  const std::size_t payload_size = codec.frame_size * profile.ptime_ms / sdp::kDefaultPtimeMs;
  const std::uint8_t renumbered_type = kRenumberedAudioType + (is_other ? 1 : 0);
  return {static_cast<std::uint16_t>(std::max(payload_size, kPayloadTagSize)),
          is_renumbered(profile, direction) ? renumbered_type : codec.payload_type,
          static_cast<std::uint8_t>(codec.clock_rate / 1000)};
}

std::uint8_t get_event_payload_type(const CallProfile& profile, Direction direction) {
  return is_renumbered(profile, direction) ? kRenumberedEventType : sdp::kDefaultDtmfPayloadType;
}

std::uint16_t get_event_duration(const CallProfile& profile, std::uint32_t ptime_count) {
  return ptime_count * profile.ptime_ms * (sdp::kCodecs[profile.codec_index].clock_rate / 1000);
}

std::string format_call_profile(const CallProfile& profile) {
  std::string text = fmt::format("{},{},{}", kPrefix, to_underlying(profile.call), fmt::join(tie_fields(profile), ","));
  if (!profile.is_regular()) text += fmt::format(",{}", fmt::join(tie_irregularities(profile.irregularities), ","));
  return text;
}

std::optional<CallProfile> parse_call_profile(std::string_view engine_parameters) {
  if (!engine_parameters.starts_with(kPrefix)) return std::nullopt;
  std::string_view text = engine_parameters.substr(kPrefix.size());
  CallProfile profile;
  std::uint32_t call_number = 0;
  const auto consume_fields = [&](auto&... fields) { return (consume_field(text, fields) && ...); };
  if (!consume_fields(call_number) || !std::apply(consume_fields, tie_fields(profile))) return std::nullopt;
  if (!text.empty() && !std::apply(consume_fields, tie_irregularities(profile.irregularities))) return std::nullopt;
  profile.call = CallNumber{call_number};
  return text.empty() && is_valid(profile) ? std::optional(profile) : std::nullopt;
}

}  // namespace pomona::lab
