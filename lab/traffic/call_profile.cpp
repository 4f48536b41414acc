#include "lab/traffic/call_profile.hpp"

#include <fmt/ranges.h>

#include <charconv>
#include <tuple>

#include "sdp/codecs.hpp"

namespace pomona::lab {
namespace {

constexpr std::string_view kPrefix = "load";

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

bool is_valid(const CallProfile& profile) {
  constexpr std::int64_t kMaxWrapOriginMs = std::int64_t{1} << 42;
  return to_underlying(profile.call) < kCallNumberLimit && profile.codec_index < sdp::kCodecs.size() &&
         profile.ptime_ms >= sdp::kMinPtimeMs && profile.ptime_ms <= sdp::kMaxPtimeMs &&
         profile.get_interval() >= profile.get_ptime() && profile.leg_count >= 1 && profile.leg_count <= kMaxLegCount &&
         profile.silence_fraction >= 0 && profile.silence_fraction <= 1 && profile.dtmf_per_minute >= 0 &&
         profile.source_changes_per_minute >= 0 && profile.wrap_origin_ms >= 0 &&
         profile.wrap_origin_ms < kMaxWrapOriginMs;
}

}  // namespace

AudioFormat get_audio_format(const CallProfile& profile) {
  const sdp::CodecInfo& codec = sdp::kCodecs[profile.codec_index];
  const std::size_t payload_size = codec.frame_size * profile.ptime_ms / sdp::kDefaultPtimeMs;
  return {static_cast<std::uint16_t>(std::max(payload_size, kPayloadTagSize)), codec.payload_type,
          static_cast<std::uint8_t>(codec.clock_rate / 1000)};
}

std::string format_call_profile(const CallProfile& profile) {
  return fmt::format("{},{},{}", kPrefix, to_underlying(profile.call), fmt::join(tie_fields(profile), ","));
}

std::optional<CallProfile> parse_call_profile(std::string_view engine_parameters) {
  if (!engine_parameters.starts_with(kPrefix)) return std::nullopt;
  std::string_view text = engine_parameters.substr(kPrefix.size());
  CallProfile profile;
  std::uint32_t call_number = 0;
  const auto consume_fields = [&](auto&... fields) { return (consume_field(text, fields) && ...); };
  if (!consume_fields(call_number) || !std::apply(consume_fields, tie_fields(profile))) return std::nullopt;
  profile.call = CallNumber{call_number};
  return text.empty() && is_valid(profile) ? std::optional(profile) : std::nullopt;
}

}  // namespace pomona::lab
