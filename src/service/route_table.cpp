#include "service/route_table.hpp"

#include <boost/container_hash/hash.hpp>
#include <numeric>

namespace pomona::service {
namespace {

// Presents each byte of a payload as a sample, so that a Packetizer regroups frames without decoding them.
class VerbatimCodec final : public audio::AudioCodec {
 public:
  std::vector<std::uint8_t> encode_samples(std::span<const std::int16_t> samples) override {
    return {samples.begin(), samples.end()};
  }
  audio::Samples decode_payload(Bytes payload) override { return {payload.begin(), payload.end()}; }
};

SampleMap make_sample_map(const std::string& input_name, const std::string& output_name) {
  SampleMap map{};
  std::iota(map.begin(), map.end(), 0);
  std::ranges::copy(
      audio::make_audio_codec(output_name)->encode_samples(audio::make_audio_codec(input_name)->decode_payload(map)),
      map.begin());
  return map;
}

// Returns nullptr unless the formats are the two laws of G.711.
const SampleMap* find_sample_map(const PayloadFormat& input, const PayloadFormat& output) {
  static const SampleMap kToALaw = make_sample_map("PCMU", "PCMA");
  static const SampleMap kToMuLaw = make_sample_map("PCMA", "PCMU");
  if (has_name(input, {"PCMU"}) && has_name(output, {"PCMA"})) return &kToALaw;
  return has_name(input, {"PCMA"}) && has_name(output, {"PCMU"}) ? &kToMuLaw : nullptr;
}

std::optional<OutputFormat> to_output_format(const PayloadFormat* format) {
  if (format == nullptr || format->clock_rate == 0) return std::nullopt;
  return OutputFormat{format->clock_rate, format->payload_type};
}

// The blocks of a redundant packet name their payload types, so it passes only if all voice keeps its own.
bool keeps_payload_types(const PayloadFormats& sent, const PayloadFormats& accepted) {
  return std::ranges::all_of(sent, [&](const PayloadFormat& format) {
    const PayloadFormat* const match = accepted.find_same_encoding(format);
    return match != nullptr ? match->payload_type == format.payload_type || has_name(format, {"red"})
                            : !is_voice_codec(format) && !is_telephone_event(format);
  });
}

Route make_companion_route(const PayloadFormat& format, const PayloadFormats& sent, const PayloadFormats& accepted) {
  Route route{Route::Type::comfort_noise, format.payload_type, false, format.clock_rate,
              to_output_format(accepted.find_same_encoding(format))};
  if (is_telephone_event(format)) {
    route.type = Route::Type::event;
    if (!route.output) route.output = to_output_format(accepted.find_telephone_event(format.clock_rate));
  } else if (has_name(format, {"red"})) {
    route.type = Route::Type::redundancy;
    if (!keeps_payload_types(sent, accepted)) route.output.reset();
  }
  route.is_stateless = route.output && !route.changes_clock();
  return route;
}

VoiceProcessing& get_processing(Route& route) {
  if (!route.processing) route.processing = std::make_unique<VoiceProcessing>();
  return *route.processing;
}

void add_repacketizer(Route& route, const codec::CodecType& type, const proto::Leg& destination) {
  VoiceProcessing& processing = get_processing(route);
  processing.frame_size = type.frame_size;
  processing.decoder = std::make_unique<VerbatimCodec>();
  processing.packetizer =
      std::make_unique<Packetizer>(std::make_unique<VerbatimCodec>(), type.frame_size * (1s / type.frame_duration),
                                   type, route.output->payload_type, destination);
}

// Returns the cost.
Result<double> add_transcoder(Route& route, const codec::CodecTable& codecs, const PayloadFormat& input,
                              const PayloadFormat& output, const proto::Leg& destination) {
  const codec::CodecType* const input_type = find_codec_type(codecs, input);
  const codec::CodecType* const output_type = find_codec_type(codecs, output);
  if (input_type == nullptr) return make_error("it has no codec {}/{}", input.name, input.clock_rate);
  const int sample_rate =
      std::min(input_type->max_sample_rate, output_type != nullptr ? output_type->max_sample_rate : 0);
  auto packetizer = create_packetizer(codecs, output, destination, sample_rate);
  if (!packetizer) return tl::make_unexpected(packetizer.error());
  codec::CodecResult decoder = input_type->create_codec(input, sample_rate);
  if (!decoder) return tl::make_unexpected(decoder.error());

  const PayloadFormats accepted(destination, LegDirection::to_sbc);
  route.output = to_output_format(&output);
  route.processing = std::make_unique<VoiceProcessing>(
      VoiceProcessing{.decoder = std::move(*decoder),
                      .packetizer = std::move(*packetizer),
                      .event_format = to_output_format(accepted.find_telephone_event(output.clock_rate)),
                      .noise_format = to_output_format(accepted.find_format([&](const PayloadFormat& format) {
                        return has_name(format, {"CN"}) && format.clock_rate == output.clock_rate;
                      }))});
  // A bridge decodes and encodes each of the two codecs once, in its two directions together.
  return (input_type->cost + output_type->cost) / 2.0;
}

}  // namespace

RouteTable::RouteTable(const codec::CodecTable& codecs, const proto::Leg& source, const proto::Leg& destination) {
  // A leg that has not been signaled receives nothing.
  if (!destination.has_codec()) return;
  const PayloadFormats sent(source, LegDirection::from_sbc);
  const PayloadFormats accepted(destination, LegDirection::to_sbc);
  for (const PayloadFormat& format : sent) {
    if (format.clock_rate == 0) continue;
    if (is_voice_codec(format)) {
      add_voice_route(codecs, format, source, destination);
    } else {
      routes_.push_back(make_companion_route(format, sent, accepted));
    }
  }
  if (!needs_tones()) return;
  for (Route& route : routes_) {
    if (route.type != Route::Type::voice || !route.output || get_processing(route).get_tone_packetizer() != nullptr)
      continue;
    auto packetizer = create_packetizer(codecs, *accepted.find_payload_type(route.output->payload_type), destination,
                                        audio::kSampleRate);
    if (packetizer) route.processing->tone_packetizer = std::move(*packetizer);
  }
}

void RouteTable::add_voice_route(const codec::CodecTable& codecs, const PayloadFormat& format, const proto::Leg& source,
                                 const proto::Leg& destination) {
  const bool is_first = find_first_voice_route() == nullptr;
  Route& route = routes_.emplace_back(Route{Route::Type::voice, format.payload_type, false, format.clock_rate});
  const PayloadFormats accepted(destination, LegDirection::to_sbc);
  const bool changes_ptime = needs_repacketization(source, destination);
  if (const PayloadFormat* const match = accepted.find_same_encoding(format)) {
    route.output = to_output_format(match);
    const codec::CodecType* const type = changes_ptime ? find_codec_type(codecs, format) : nullptr;
    route.is_stateless = type == nullptr || type->frame_size == 0 || format.channel_count > 1;
    if (!route.is_stateless) add_repacketizer(route, *type, destination);
    return;
  }
  std::string error;
  for (const PayloadFormat& output : accepted) {
    if (!is_voice_codec(output)) continue;
    const Result<double> cost = add_transcoder(route, codecs, format, output, destination);
    if (cost) {
      if (is_first) cost_ = *cost;
      route.sample_map = changes_ptime ? nullptr : find_sample_map(format, output);
      route.is_stateless = route.sample_map != nullptr;
      if (route.is_stateless)
        route.max_payload_size = std::exchange(route.processing, {})->packetizer->get_packet_sample_count();
      return;
    }
    if (error.empty())
      error = fmt::format("the engine cannot transcode {} to {}: {}", format.name, output.name, cost.error());
  }
  errors_.emplace_back(format.payload_type, error.empty() ? "the receiving leg has no voice codec" : error);
}

const Route* RouteTable::find_first_voice_route() const {
  const auto route = std::ranges::find_if(
      routes_, [](const Route& entry) { return entry.type == Route::Type::voice && entry.output; });
  return route != routes_.end() ? &*route : nullptr;
}

bool RouteTable::needs_tones() const {
  return std::ranges::any_of(routes_,
                             [](const Route& route) { return route.type == Route::Type::event && !route.output; });
}

Result<> RouteTable::check_voice_routes() const {
  if (errors_.empty() || find_first_voice_route() != nullptr) return {};
  return tl::make_unexpected(errors_.front().second);
}

tl::unexpected<std::string> RouteTable::get_error(std::uint8_t payload_type) const {
  return tl::make_unexpected(
      std::ranges::find(errors_, payload_type, [](const auto& entry) { return entry.first; })->second);
}

std::size_t hash_formats(const proto::Leg& source, const proto::Leg& destination) {
  std::size_t hash = boost::hash_value(std::pair(needs_repacketization(source, destination), destination.ptime_ms()));
  for (const PayloadFormats& formats :
       {PayloadFormats(source, LegDirection::from_sbc), PayloadFormats(destination, LegDirection::to_sbc)}) {
    boost::hash_combine(hash, formats.end() - formats.begin());
    for (const auto& [name, parameters, clock_rate, payload_type, channel_count, is_voiceband_data] : formats)
      boost::hash_combine(hash,
                          std::tuple(name, parameters, clock_rate, payload_type, channel_count, is_voiceband_data));
  }
  return hash;
}

}  // namespace pomona::service
