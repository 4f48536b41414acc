#include "codec/codec_table.hpp"

#include "codec/amr.hpp"
#include "codec/opus.hpp"

namespace pomona::codec {
namespace {

CodecResult create_waveform_codec(const PayloadFormat& format, int sample_rate) {
  if (format.channel_count > 1) return make_error("{} channels are not supported", format.channel_count);
  return audio::make_audio_codec(std::string(format.name), sample_rate);
}

}  // namespace

CodecTable list_standard_codecs() {
  using audio::kSampleRate;
  using audio::kWidebandSampleRate;
  return {{"PCMU", 8000, kSampleRate, 125us, 1, 0, create_waveform_codec},
          {"PCMA", 8000, kSampleRate, 125us, 1, 0, create_waveform_codec},
          {"G722", 8000, kWidebandSampleRate, 125us, 1, 3, create_waveform_codec},
          {"opus", 48000, kWidebandSampleRate, 20ms, 0, 12, create_opus_codec},
          {"AMR", 8000, kSampleRate, 20ms, 0, 14, create_amr_codec},
          {"AMR-WB", 16000, kWidebandSampleRate, 20ms, 0, 32, create_amr_codec}};
}

const CodecType* find_codec_type(const CodecTable& table, const PayloadFormat& format) {
  const auto type = std::ranges::find_if(table, [&](const CodecType& entry) {
    return entry.clock_rate == format.clock_rate && equals_ignoring_case(entry.name, format.name);
  });
  return type != table.end() ? &*type : nullptr;
}

}  // namespace pomona::codec
