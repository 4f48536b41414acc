#include "lab/engine/codec_support.hpp"

#include "audio/audio_codec.hpp"
#include "common/payload_formats.hpp"

namespace pomona::lab {
namespace {

bool is_supported(const PayloadFormat& format) { return audio::make_audio_codec(std::string(format.name)) != nullptr; }

// Fails if none of the voice codecs in `sent` can reach `destination`.
Result<> check_bridge(const PayloadFormats& sent, const proto::Leg& destination) {
  const PayloadFormats accepted(destination, LegDirection::to_sbc);
  const auto can_forward = [&](const PayloadFormat& format) {
    return is_voice_codec(format) && (accepted.find_same_encoding(format) != nullptr ||
                                      (is_supported(format) && is_supported(destination.codec())));
  };
  if (!destination.has_codec() || sent.find_format(can_forward) != nullptr) return {};
  return make_transcoding_error(sent.find_format(is_voice_codec)->name, destination);
}

}  // namespace

tl::unexpected<std::string> make_transcoding_error(std::string_view source_name, const proto::Leg& destination) {
  return make_error("the reference engine cannot transcode {} to {}", source_name, destination.codec().name());
}

Result<> check_codec_support(const proto::Call& call) {
  const proto::Service& service = call.service();
  for (int index = 0; index < call.legs_size(); ++index) {
    const proto::Leg& leg = call.legs(index);
    const PayloadFormats sent(leg, LegDirection::from_sbc);
    const PayloadFormat* preferred = sent.find_format(is_voice_codec);
    if (preferred == nullptr) continue;
    if (service.type() == proto::Service::TYPE_PROMPT && !is_supported(leg.codec())) {
      return make_transcoding_error("L16", leg);
    }
    if (service.record() && sent.find_format(is_supported) == nullptr) {
      return make_error("service.record: the reference engine cannot decode {}", preferred->name);
    }
    if (service.type() != proto::Service::TYPE_BRIDGE || call.legs_size() < 2) continue;
    if (Result<> result = check_bridge(sent, call.legs(1 - index)); !result) return result;
  }
  return {};
}

}  // namespace pomona::lab
