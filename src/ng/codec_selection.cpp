#include "ng/codec_selection.hpp"

#include <bitset>

#include "sdp/description.hpp"

namespace pomona::ng {
namespace {

using sdp::Codecs;
using PayloadTypes = std::bitset<sdp::kMaxPayloadType + 1>;

constexpr sdp::CodecInfo kTelephoneEvent{kTelephoneEventName, sdp::kDefaultDtmfPayloadType, 8000};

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

Result<Codecs> list_transcoded_codecs(const Codecs& forwarded, const std::vector<CodecOption>& options,
                                      const std::optional<CurrentLegs>& legs) {
  Codecs codecs;
  for (const CodecOption& option : options) {
    if (std::ranges::any_of(forwarded, [&](const proto::Codec& codec) { return matches_option(codec, option); }))
      continue;
    const sdp::CodecInfo* info = option.name == kTelephoneEventName ? &kTelephoneEvent : sdp::find_codec(option.name);
    if (info == nullptr) return make_error("codec.transcode: {:?} is not a known codec", option.name.substr(0, 40));
    proto::Codec& codec = *codecs.Add() = sdp::to_proto(*info);
    codec.set_format_parameters(option.format_parameters);
    if (info == &kTelephoneEvent && option.clock_rate) {
      codec.set_clock_rate(std::clamp(*option.clock_rate, sdp::kMinClockRate, sdp::kMaxClockRate));
    }
  }
  if (legs && !has_same_encoding(legs->offerer.codec(), legs->answerer.codec())) *codecs.Add() = legs->answerer.codec();
  return codecs;
}

// Events use the audio's clock (RFC 4733, section 2.1), so an offer that has telephone-event also gets it at the clock
// rate of each added codec.
Result<> add_codecs(Codecs added, PayloadTypes used, Codecs& forwarded) {
  if (std::ranges::any_of(forwarded, is_telephone_event) || std::ranges::any_of(added, is_telephone_event)) {
    for (int index = 0, codec_count = added.size(); index < codec_count; ++index) {
      (*added.Add() = sdp::to_proto(kTelephoneEvent)).set_clock_rate(added[index].clock_rate());
    }
  }
  for (proto::Codec& codec : added) {
    if (PayloadFormats(forwarded).find_same_encoding(codec) != nullptr) continue;
    if (auto result = claim_payload_type(codec, used); !result) return result;
    forwarded.Add(std::move(codec));
  }
  return {};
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

void remove_codecs(Codecs& codecs, const std::vector<CodecOption>& removals, const CodecOptions& options) {
  sdp::erase_elements(codecs, [&](const proto::Codec& codec) {
    return is_named(removals, codec) && !is_named(options.excepted, codec) && !is_named(options.offered, codec) &&
           !is_named(options.transcoded, codec);
  });
}

void reorder_codecs(Codecs& codecs, const CodecOptions& options) {
  if (options.offered.empty()) return;
  std::ranges::stable_sort(codecs, {}, std::bind_front(find_option_index, std::cref(options.offered)));
}

std::optional<std::uint32_t> find_accepted_payload_type(const Codecs& codecs, const CodecOptions& options) {
  for (const proto::Codec& codec : codecs) {
    if (is_voice_codec(codec) && is_named(options.accepted, codec)) return codec.payload_type();
  }
  return std::nullopt;
}

Result<Codecs> select_forwarded_codecs(const Codecs& received, const CodecOptions& options,
                                       const std::optional<CurrentLegs>& legs) {
  Codecs codecs = received;
  remove_codecs(codecs, options.masked, options);
  Result<> result = list_transcoded_codecs(codecs, options.transcoded, legs).and_then([&](Codecs added) {
    return add_codecs(std::move(added), collect_payload_types(PayloadFormats(received)), codecs);
  });
  if (result && legs) result = renumber_codecs(codecs, PayloadFormats(legs->answerer, LegDirection::from_sbc));
  if (!result) return tl::make_unexpected(result.error());
  if (std::ranges::none_of(received, is_voice_codec) || std::ranges::none_of(codecs, is_voice_codec)) {
    return make_error("codec: the strip and mask options leave no voice codec");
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
