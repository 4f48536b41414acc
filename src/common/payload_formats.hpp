// The RTP payload formats of one direction of a leg. A receiver chooses its own payload types and format parameters
// (RFC 3264, section 5.1), so the same number can mean Opus from the SBC and telephone-event toward it.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "common/text.hpp"
#include "proto/call.pb.h"

namespace pomona {

inline constexpr std::string_view kTelephoneEventName = "telephone-event";

// A view of a proto::Codec, which must outlive it.
struct PayloadFormat {
  PayloadFormat(const proto::Codec& codec)
      : name(codec.name()),
        format_parameters(codec.format_parameters()),
        clock_rate(codec.clock_rate()),
        payload_type(static_cast<std::uint8_t>(codec.payload_type())),
        channel_count(static_cast<std::uint8_t>(codec.channel_count())),
        is_voiceband_data(codec.is_voiceband_data()) {}

  bool operator==(const PayloadFormat&) const = default;

  std::string_view name;
  std::string_view format_parameters;
  std::uint32_t clock_rate;
  std::uint8_t payload_type;
  // 0 if not stated.
  std::uint8_t channel_count;
  bool is_voiceband_data;
};

inline proto::Codec to_proto(const PayloadFormat& format) {
  proto::Codec codec;
  codec.set_name(std::string(format.name));
  codec.set_payload_type(format.payload_type);
  codec.set_clock_rate(format.clock_rate);
  codec.set_channel_count(format.channel_count);
  codec.set_format_parameters(std::string(format.format_parameters));
  codec.set_is_voiceband_data(format.is_voiceband_data);
  return codec;
}

inline bool has_name(const PayloadFormat& format, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [&](auto name) { return equals_ignoring_case(format.name, name); });
}

// The codecs to which rtpengine can transcode. Stored calls have masks of these indexes, so add names at the end.
inline constexpr auto kEncoderNames = std::to_array<std::string_view>(
    {"PCMU", "PCMA", "G722", "G723", "G729", "G729a", "GSM", "AMR", "AMR-WB", "opus", "speex"});

// Returns the bit for the index of `name` in kEncoderNames, or 0.
inline std::uint32_t get_encoder_bit(std::string_view name) {
  const auto* entry =
      std::ranges::find_if(kEncoderNames, [&](auto other) { return equals_ignoring_case(name, other); });
  return entry != kEncoderNames.end() ? 1U << (entry - kEncoderNames.begin()) : 0;
}

// Whether rtpengine can transcode to the codec. Its replies may list any other codec too.
inline bool has_encoder(const PayloadFormat& format) { return get_encoder_bit(format.name) != 0; }

inline bool is_telephone_event(const PayloadFormat& format) {
  return equals_ignoring_case(format.name, kTelephoneEventName);
}

// False for the formats that only accompany a codec: telephone-event, comfort noise and redundancy.
inline bool is_voice_codec(const PayloadFormat& format) {
  return !is_telephone_event(format) && !equals_ignoring_case(format.name, "CN") &&
         !equals_ignoring_case(format.name, "red");
}

// Returns the value of `key` in the "KEY=VALUE; ..." list of a=fmtp, or `default_value`.
inline std::string_view get_format_parameter(const PayloadFormat& format, std::string_view key,
                                             std::string_view default_value) {
  for (std::string_view text = format.format_parameters; !text.empty();) {
    std::string_view parameter = take_field(text, ';');
    if (equals_ignoring_case(take_field(parameter, '='), key)) return trim_whitespace(parameter);
  }
  return default_value;
}

// Compares name and clock rate.
inline bool is_same_codec(const PayloadFormat& left, const PayloadFormat& right) {
  return left.clock_rate == right.clock_rate && equals_ignoring_case(left.name, right.name);
}

// Whether a payload of `left` is valid, unchanged, as one of `right`. Of the format parameters, only those that change
// the payload's layout count: AMR's (RFC 4867, section 8.3.1) and G.722.1's (RFC 5577, section 5).
inline bool has_same_encoding(const PayloadFormat& left, const PayloadFormat& right) {
  if (!is_same_codec(left, right)) return false;
  const auto has_same_value = [&](std::string_view key) {
    return get_format_parameter(left, key, "0") == get_format_parameter(right, key, "0");
  };
  if (equals_ignoring_case(left.name, "AMR") || equals_ignoring_case(left.name, "AMR-WB")) {
    return std::ranges::all_of(std::array{"octet-align", "crc", "robust-sorting", "interleaving"}, has_same_value);
  }
  return !equals_ignoring_case(left.name, "G7221") || has_same_value("bitrate");
}

// False if the sender was itself asked for the receiver's ptime. Its packets then keep their size, whatever it is.
inline bool needs_repacketization(const proto::Leg& source, const proto::Leg& destination) {
  return (source.sent_ptime_ms() != 0 ? source.sent_ptime_ms() : source.ptime_ms()) != destination.ptime_ms();
}

enum class LegDirection { to_sbc, from_sbc };

// In order of preference, with distinct payload types. A sender may switch among all of them at any packet.
// Refers to its source, which must outlive it. The find functions return nullptr if nothing matches.
class PayloadFormats {
 public:
  PayloadFormats() = default;
  explicit PayloadFormats(const google::protobuf::RepeatedPtrField<proto::Codec>& codecs)
      : formats_(codecs.begin(), codecs.end()) {}

  PayloadFormats(const proto::Leg& leg, LegDirection direction) {
    if (direction == LegDirection::from_sbc && !leg.sent_codecs().empty()) {
      formats_.assign(leg.sent_codecs().begin(), leg.sent_codecs().end());
      return;
    }
    if (!leg.has_codec()) return;
    formats_.emplace_back(leg.codec());
    formats_.insert(formats_.end(), leg.other_codecs().begin(), leg.other_codecs().end());
    if (leg.dtmf_payload_type() == 0) return;
    PayloadFormat& events = formats_.emplace_back(proto::Codec::default_instance());
    events.name = kTelephoneEventName;
    events.clock_rate = leg.codec().clock_rate();
    events.payload_type = static_cast<std::uint8_t>(leg.dtmf_payload_type());
  }

  auto begin() const { return formats_.begin(); }
  auto end() const { return formats_.end(); }

  const PayloadFormat* find_format(const auto& predicate) const {
    const auto format = std::ranges::find_if(formats_, predicate);
    return format == formats_.end() ? nullptr : &*format;
  }

  const PayloadFormat* find_payload_type(std::uint8_t payload_type) const {
    return find_format([payload_type](const PayloadFormat& format) { return format.payload_type == payload_type; });
  }

  // Does nothing if the payload type of `format` is in use.
  void add_format(const PayloadFormat& format) {
    if (find_payload_type(format.payload_type) == nullptr) formats_.push_back(format);
  }

  // Returns the format under which a payload of `other` can be forwarded unchanged.
  const PayloadFormat* find_same_encoding(const PayloadFormat& other) const {
    const PayloadFormat* same_type = find_payload_type(other.payload_type);
    if (same_type != nullptr && has_same_encoding(*same_type, other)) return same_type;
    // A gateway lists G.711 twice, for voice and for voiceband data.
    const PayloadFormat* same_use = find_format([&other](const PayloadFormat& format) {
      return format.is_voiceband_data == other.is_voiceband_data && has_same_encoding(format, other);
    });
    if (same_use != nullptr) return same_use;
    return find_format([&other](const PayloadFormat& format) { return has_same_encoding(format, other); });
  }

  // Prefers `clock_rate`; some devices list only telephone-event/8000 beside a wideband codec.
  const PayloadFormat* find_telephone_event(std::uint32_t clock_rate) const {
    const PayloadFormat* result = find_format([clock_rate](const PayloadFormat& format) {
      return format.clock_rate == clock_rate && is_telephone_event(format);
    });
    return result != nullptr ? result : find_format(is_telephone_event);
  }

 private:
  boost::container::small_vector<PayloadFormat, 4> formats_;
};

}  // namespace pomona
