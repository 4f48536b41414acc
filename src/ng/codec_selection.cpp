#include "ng/codec_selection.hpp"

#include <bitset>

#include "sdp/description.hpp"

namespace pomona::ng {
namespace {

using sdp::Codecs;
using PayloadTypes = std::bitset<sdp::kMaxPayloadType + 1>;

constexpr sdp::CodecInfo kTelephoneEvent{kTelephoneEventName, sdp::kDefaultDtmfPayloadType, 8000};
constexpr sdp::CodecInfo kComfortNoise{"CN", 13, 8000};
// With sdp::kCodecs, the formats that can be added to an offer.
constexpr std::array kOtherAddedFormats{kTelephoneEvent,
                                        kComfortNoise,
                                        sdp::CodecInfo{"GSM", 3, 8000},
                                        sdp::CodecInfo{"G723", 4, 8000},
                                        sdp::CodecInfo{"AMR", sdp::kFirstDynamicPayloadType, 8000},
                                        sdp::CodecInfo{"speex", sdp::kFirstDynamicPayloadType, 16000}};

bool matches_option(const proto::Codec& codec, const CodecOption& option) {
  if (option.name == "all") return true;
  PayloadFormat format = codec;
  format.name = option.name;
  format.clock_rate = option.clock_rate.value_or(format.clock_rate);
  if (!option.format_parameters.empty()) format.format_parameters = option.format_parameters;
  return has_same_encoding(codec, format);
}

// Returns options.size() if no option names `codec`.
std::size_t find_option_index(const std::vector<CodecOption>& options, const proto::Codec& codec) {
  return std::ranges::find_if(options, std::bind_front(matches_option, std::cref(codec))) - options.begin();
}

bool is_named(const std::vector<CodecOption>& options, const proto::Codec& codec) {
  return find_option_index(options, codec) < options.size();
}

PayloadTypes collect_payload_types(const PayloadFormats& formats) {
  PayloadTypes payload_types;
  for (const PayloadFormat& format : formats) payload_types.set(format.payload_type);
  return payload_types;
}

// Gives `codec` a dynamic payload type if its own is in `used`, and adds the result to `used`.
Result<> claim_payload_type(proto::Codec& codec, PayloadTypes& used) {
  for (std::uint32_t payload_type = sdp::kFirstDynamicPayloadType; used[codec.payload_type()]; ++payload_type) {
    if (payload_type == used.size()) return make_error("sdp: no payload type is free for the codec {:?}", codec.name());
    codec.set_payload_type(payload_type);
  }
  used.set(codec.payload_type());
  return {};
}

// A static payload type stands for one clock rate.
proto::Codec make_codec(const sdp::CodecInfo& info, std::uint32_t clock_rate) {
  proto::Codec codec = sdp::to_proto(info);
  codec.set_clock_rate(std::clamp(clock_rate, sdp::kMinClockRate, sdp::kMaxClockRate));
  if (codec.clock_rate() != info.clock_rate && info.payload_type < sdp::kFirstDynamicPayloadType) {
    codec.set_payload_type(sdp::kFirstDynamicPayloadType);
  }
  return codec;
}

std::optional<proto::Codec> make_added_codec(const CodecOption& option) {
  const auto* other = std::ranges::find_if(
      kOtherAddedFormats, [&](const sdp::CodecInfo& entry) { return equals_ignoring_case(entry.name, option.name); });
  const sdp::CodecInfo* info = other != kOtherAddedFormats.end() ? other : sdp::find_codec(option.name);
  if (info == nullptr) return std::nullopt;
  const bool has_variable_rate = has_name(sdp::to_proto(*info), {kTelephoneEventName, "CN", "speex"});
  proto::Codec codec =
      make_codec(*info, has_variable_rate && option.clock_rate ? *option.clock_rate : info->clock_rate);
  codec.set_format_parameters(option.format_parameters);
  return codec;
}

bool is_listed(const Codecs& codecs, const CodecOption& option) {
  return std::ranges::any_of(codecs, [&](const proto::Codec& codec) { return matches_option(codec, option); });
}

// Appends `codec` unless `forwarded` has its encoding.
Result<> add_codec(proto::Codec codec, PayloadTypes& used, Codecs& forwarded) {
  if (PayloadFormats(forwarded).find_same_encoding(codec) != nullptr) return {};
  return claim_payload_type(codec, used).map([&] { forwarded.Add(std::move(codec)); });
}

// Events and comfort noise use the audio's clock (RFC 4733, section 2.1; RFC 3389, section 4). Adds `info` at the clock
// rate of each voice codec in `codecs`.
Result<> add_auxiliary_formats(const sdp::CodecInfo& info, const Codecs& codecs, PayloadTypes& used,
                               Codecs& forwarded) {
  for (const proto::Codec& codec : codecs) {
    if (!is_voice_codec(codec)) continue;
    if (auto result = add_codec(make_codec(info, codec.clock_rate()), used, forwarded); !result) return result;
  }
  return {};
}

// Appends the formats of `options` that `forwarded` lacks, in that order. Those in `received` keep their definition.
Result<> add_transcoded_codecs(const Codecs& received, const std::vector<CodecOption>& options,
                               const std::optional<CurrentLegs>& legs, Codecs& forwarded) {
  PayloadTypes used = collect_payload_types(PayloadFormats(received));
  Codecs added;
  for (const CodecOption& option : options) {
    if (is_listed(forwarded, option)) continue;
    for (const proto::Codec& codec : received) {
      if (matches_option(codec, option)) *forwarded.Add() = codec;
    }
    const std::optional<proto::Codec> codec = is_listed(forwarded, option) ? std::nullopt : make_added_codec(option);
    if (!codec) continue;
    if (auto result = add_codec(*added.Add() = *codec, used, forwarded); !result) return result;
  }
  if (legs && !has_same_encoding(legs->offerer.codec(), legs->answerer.codec())) {
    if (auto result = add_codec(*added.Add() = legs->answerer.codec(), used, forwarded); !result) return result;
  }
  if (std::ranges::any_of(forwarded, is_telephone_event)) {
    if (auto result = add_auxiliary_formats(kTelephoneEvent, added, used, forwarded); !result) return result;
  }
  const bool adds_noise = std::ranges::any_of(options, [](const CodecOption& option) { return option.name == "cn"; });
  return adds_noise ? add_auxiliary_formats(kComfortNoise, Codecs(forwarded), used, forwarded) : Result<>();
}

bool is_exempt(const proto::Codec& codec, const CodecOptions& options) {
  return is_named(options.excepted, codec) || is_named(options.offered, codec);
}

// A payload type keeps its meaning for a whole session (RFC 3264, section 8.3.2), and the two sides may have chosen
// different ones. So a re-offer uses those of `signaled`, which its receiver already sends.
Result<> renumber_codecs(Codecs& codecs, const PayloadFormats& signaled) {
  const PayloadTypes signaled_types = collect_payload_types(signaled);
  PayloadTypes used = signaled_types | collect_payload_types(PayloadFormats(codecs));
  PayloadTypes reused;
  for (proto::Codec& codec : codecs) {
    const PayloadFormat* previous = signaled.find_same_encoding(codec);
    if (previous != nullptr && !reused[previous->payload_type]) {
      codec.set_payload_type(previous->payload_type);
      reused.set(previous->payload_type);
    } else if (signaled_types[codec.payload_type()]) {
      if (auto result = claim_payload_type(codec, used); !result) return result;
    }
  }
  return {};
}

}  // namespace

void strip_codecs(Codecs& codecs, const CodecOptions& options) {
  sdp::erase_elements(codecs, [&](const proto::Codec& codec) {
    return is_named(options.stripped, codec) && !is_exempt(codec, options) && !is_named(options.transcoded, codec);
  });
}

void reorder_codecs(Codecs& codecs, const CodecOptions& options) {
  if (options.offered.empty()) return;
  std::ranges::stable_sort(codecs, {}, std::bind_front(find_option_index, std::cref(options.offered)));
}

void select_accepted_formats(proto::Offer& offer, const CodecOptions& options) {
  for (const proto::Codec& codec : offer.media().codecs()) {
    const auto accepts_codec = [&](const CodecOption& option) {
      return matches_option(codec, option) && (is_voice_codec(codec) || option.name != "all");
    };
    if (std::ranges::none_of(options.accepted, accepts_codec) && std::ranges::none_of(options.consumed, accepts_codec))
      continue;
    if (has_name(codec, {kTelephoneEventName, "CN"})) offer.add_accepted_auxiliary_types(codec.payload_type());
    if (is_voice_codec(codec) && !offer.has_accepted_payload_type())
      offer.set_accepted_payload_type(codec.payload_type());
  }
}

std::vector<std::string> list_unavailable_codecs(const Codecs& received, const CodecOptions& options) {
  std::vector<std::string> names;
  for (const CodecOption& option : options.transcoded) {
    if (!is_listed(received, option) && !make_added_codec(option))
      names.push_back(fmt::format("{:?}", option.name.substr(0, 40)));
  }
  return names;
}

Result<Codecs> select_forwarded_codecs(const Codecs& received, const CodecOptions& options,
                                       const std::optional<CurrentLegs>& legs) {
  Codecs codecs = received;
  // `received` still has the stripped codecs that options.transcoded names. They return in the order of that option.
  sdp::erase_elements(codecs, [&](const proto::Codec& codec) {
    return !is_exempt(codec, options) &&
           (is_named(options.masked, codec) || is_named(options.consumed, codec) || is_named(options.stripped, codec));
  });
  Result<> result = add_transcoded_codecs(received, options.transcoded, legs, codecs);
  if (result && legs) result = renumber_codecs(codecs, PayloadFormats(legs->answerer, LegDirection::from_sbc));
  if (!result) return tl::make_unexpected(result.error());
  if (std::ranges::none_of(received, is_voice_codec) || std::ranges::none_of(codecs, is_voice_codec)) {
    const std::vector<std::string> names = list_unavailable_codecs(received, options);
    return make_error("codec: the strip and mask options leave no voice codec{}{}",
                      names.empty() ? "" : ", and no engine can encode ", fmt::join(names, ", "));
  }
  if (codecs.size() > sdp::kMaxCodecCount) {
    return make_error("codec: the offer would have {} formats; the limit is {}", codecs.size(), sdp::kMaxCodecCount);
  }
  reorder_codecs(codecs, options);
  // Some devices take the first format for the voice codec.
  if (!is_voice_codec(codecs[0])) std::ranges::stable_partition(codecs, is_voice_codec);
  return codecs;
}

}  // namespace pomona::ng
