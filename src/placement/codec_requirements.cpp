#include "placement/codec_requirements.hpp"

#include "common/media_controls.hpp"
#include "common/payload_formats.hpp"

namespace pomona::placement {
namespace {

bool has_codec(const proto::Capabilities& capabilities, const PayloadFormats& formats) {
  return std::ranges::any_of(capabilities.codecs(), [&](const std::string& name) {
    return formats.find_format([&](const PayloadFormat& format) { return has_name(format, {name}); }) != nullptr;
  });
}

bool can_forward(const proto::Capabilities& capabilities, const PayloadFormats& sent, const PayloadFormats& accepted) {
  const auto passes_unchanged = [&](const PayloadFormat& format) {
    return is_voice_codec(format) && accepted.find_same_encoding(format) != nullptr;
  };
  return sent.begin() == sent.end() || sent.find_format(passes_unchanged) != nullptr ||
         (has_codec(capabilities, sent) && has_codec(capabilities, accepted));
}

}  // namespace

bool have_mixed_codecs(std::span<const rules::Engine> engines) {
  const auto first = std::ranges::find_if(engines, &rules::Engine::accepts_calls);
  return std::any_of(first, engines.end(), [&](const rules::Engine& engine) {
    return engine.accepts_calls() &&
           (engine.record.has_capabilities() != first->record.has_capabilities() ||
            engine.record.capabilities().plays_media() != first->record.capabilities().plays_media() ||
            !std::ranges::equal(engine.record.capabilities().codecs(), first->record.capabilities().codecs()));
  });
}

std::uint32_t find_missing_encoders(std::span<const rules::Engine> engines) {
  std::uint32_t mask = 0;
  for (const rules::Engine& engine : engines) {
    if (!engine.accepts_calls()) continue;
    if (!engine.record.has_capabilities()) return 0;
    for (const std::string& name : engine.record.capabilities().codecs()) mask |= get_encoder_bit(name);
  }
  return mask != 0 ? ~mask & ((1U << kEncoderNames.size()) - 1) : 0;
}

bool has_required_codecs(const proto::EngineRecord& engine, const proto::Call& call) {
  if (plays_media(call) && !engine.capabilities().plays_media()) return false;
  if (!engine.has_capabilities()) return true;
  const proto::Service::Type type = call.service().type();
  for (int index = 0; index < call.legs_size(); ++index) {
    const int source_index = type == proto::Service::TYPE_BRIDGE ? index ^ 1 : index;
    if (!call.legs(index).has_codec() || source_index >= call.legs_size()) continue;
    const PayloadFormats accepted(call.legs(index), LegDirection::to_sbc);
    if (type == proto::Service::TYPE_PROMPT
            ? !has_codec(engine.capabilities(), accepted)
            : !can_forward(engine.capabilities(), {call.legs(source_index), LegDirection::from_sbc}, accepted)) {
      return false;
    }
  }
  return true;
}

}  // namespace pomona::placement
