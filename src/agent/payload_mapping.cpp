#include "agent/payload_mapping.hpp"

#include <numeric>
#include <ranges>
#include <set>

#include "sdp/codecs.hpp"

namespace pomona::agent {
namespace {

constexpr int kFirstUnassignedType = 35;
constexpr int kLastUnassignedType = 63;

bool has_name(const PayloadFormat& format, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [&](auto name) { return equals_ignoring_case(format.name, name); });
}

// A reply may list any other codec too, although rtpengine cannot transcode it.
bool has_encoder(const PayloadFormat& format) {
  return has_name(format, {"PCMU", "PCMA", "G722", "G723", "G729", "G729a", "GSM", "AMR", "AMR-WB", "opus", "speex"});
}

// rtpengine changes a ptime by decoding and encoding, which is lossless only for G.711.
bool can_repacketize(const PayloadFormat& format) {
  return !is_voice_codec(format) || has_name(format, {"PCMU", "PCMA"});
}

// rtpengine passes one ptime of samples to the encoder as one frame. At an unsupported size it sends nothing, or
// aborts.
bool can_encode_ptime(const PayloadFormat& format, std::uint32_t ptime_ms) {
  if (has_name(format, {"PCMU", "PCMA"})) return true;
  if (has_name(format, {"G729", "G729a"})) return ptime_ms % 10 == 0;
  if (has_name(format, {"G722"})) return ptime_ms <= 40;
  if (has_name(format, {"opus"})) return ptime_ms == 10 || (ptime_ms % 20 == 0 && ptime_ms <= 60);
  if (has_name(format, {"G723"})) return ptime_ms == 30;
  if (has_name(format, {"iLBC"})) return ptime_ms == (get_format_parameter(format, "mode", "30") == "20" ? 20 : 30);
  return ptime_ms == 20;
}

// Returns the payload bytes per 10 ms at the codec's highest bit rate, or 0 if the size does not bound the duration.
std::uint8_t get_byte_rate(const PayloadFormat& format) {
  constexpr auto kByteRates = std::to_array<std::pair<std::string_view, std::uint8_t>>({{"PCMU", 80},
                                                                                        {"PCMA", 80},
                                                                                        {"G722", 80},
                                                                                        {"G723", 8},
                                                                                        {"G729", 10},
                                                                                        {"G729a", 10},
                                                                                        {"GSM", 17},
                                                                                        {"iLBC", 19},
                                                                                        {"AMR", 17},
                                                                                        {"AMR-WB", 31},
                                                                                        {"speex", 56}});
  for (const auto& [name, byte_rate] : kByteRates) {
    if (has_name(format, {name})) return byte_rate;
  }
  return 0;
}

// Prefers the entry that also has the payload type of `format`.
template <typename Entry>
const Entry* find_encoding(const std::vector<Entry>& entries, const PayloadFormat& format, auto get_codec) {
  const Entry* result = nullptr;
  for (const Entry& entry : entries) {
    const proto::Codec& codec = std::invoke(get_codec, entry);
    if (!has_same_encoding(codec, format)) continue;
    if (codec.payload_type() == format.payload_type) return &entry;
    if (result == nullptr) result = &entry;
  }
  return result;
}

// A digit at another clock rate is still that digit.
template <typename Entry>
const Entry* find_destination(const std::vector<Entry>& entries, const PayloadFormat& format, auto get_codec) {
  if (const Entry* entry = find_encoding(entries, format, get_codec); entry != nullptr || !is_telephone_event(format)) {
    return entry;
  }
  const auto entry = std::ranges::find_if(entries, is_telephone_event, get_codec);
  return entry != entries.end() ? &*entry : nullptr;
}

// Omits `codec` if the dynamic and the unassigned payload types are all in use. RFC 5761 reserves 64 to 95.
void add_format(EngineFormats& formats, const proto::Codec& codec) {
  const auto is_used = [&](int type) {
    return std::ranges::count(formats, type, &EngineFormat::engine_payload_type) != 0;
  };
  int type = static_cast<int>(codec.payload_type() % kPayloadTypeCount);
  for (int candidate = 127; is_used(type); candidate = candidate == 96 ? kLastUnassignedType : candidate - 1) {
    if (candidate < kFirstUnassignedType) return;
    type = candidate;
  }
  formats.push_back({codec, static_cast<std::uint8_t>(type)});
}

// Adds `codec` to both parties, unless the unassigned payload types are all in use.
void add_opaque_format(CallBinding& binding, const proto::Codec& codec) {
  std::uint8_t type = kFirstUnassignedType;
  const auto uses_type = [&](const PartyBinding& party) {
    return std::ranges::count(party.formats, type, &EngineFormat::engine_payload_type) != 0;
  };
  while (std::ranges::any_of(binding.parties, uses_type)) ++type;
  if (type > kLastUnassignedType) return;
  for (PartyBinding& party : binding.parties) party.formats.push_back({codec, type, /*is_opaque=*/true});
}

// rtpengine generates a tone for the receiver's preferred codec, whichever encoder the audio uses, and can crash if
// their sample formats differ.
bool can_receive_tones(const Party& receiver) {
  const EngineFormats formats = list_party_formats(receiver);
  return std::ranges::count_if(formats, is_voice_codec, &EngineFormat::codec) == 1 ||
         std::ranges::all_of(formats, can_repacketize, &EngineFormat::codec);
}

}  // namespace

bool contains_encoding(const Codecs& codecs, const PayloadFormat& format) {
  return find_encoding(codecs, format, std::identity()) != nullptr;
}

bool changes_ptime(const CallRequest& request) {
  return request.has_unequal_ptimes && std::ranges::all_of(request.parties, [](const Party& party) {
           return party.ptime_ms != 0 && !party.accepted_codecs.empty() &&
                  std::ranges::all_of(party.accepted_codecs, can_repacketize);
         });
}

bool needs_tones(const Party& sender, const Party& receiver) {
  return std::ranges::any_of(sender.sent_codecs, is_telephone_event) && !receiver.accepted_codecs.empty() &&
         std::ranges::none_of(receiver.accepted_codecs, is_telephone_event) && can_receive_tones(receiver);
}

bool needs_transcoding(const CallRequest& request) {
  const auto has_unaccepted_codec = [](const Party& sender, const Party& receiver) {
    return !receiver.accepted_codecs.empty() && std::ranges::any_of(sender.sent_codecs, [&](const proto::Codec& codec) {
      return is_voice_codec(codec) && !contains_encoding(receiver.accepted_codecs, codec);
    });
  };
  // Encoding another codec a second time, only to insert tones, would degrade all of its audio.
  const auto needs_lossless_tones = [](const Party& sender, const Party& receiver) {
    return needs_tones(sender, receiver) && std::ranges::all_of(receiver.accepted_codecs, can_repacketize);
  };
  const auto& [first, second] = request.parties;
  return has_unaccepted_codec(first, second) || has_unaccepted_codec(second, first) ||
         needs_lossless_tones(first, second) || needs_lossless_tones(second, first) || changes_ptime(request);
}

std::uint32_t select_encoder_ptime(const Party& receiver, const Party& sender) {
  // The engine encodes to the first codec, and also to a common one if the parties' ptimes differ.
  Codecs codecs;
  for (const proto::Codec& codec : receiver.accepted_codecs.empty() ? receiver.sent_codecs : receiver.accepted_codecs) {
    if (is_voice_codec(codec) &&
        (codecs.empty() ||
         std::ranges::any_of(sender.sent_codecs, std::bind_front(is_same_codec, PayloadFormat(codec)))))
      codecs.push_back(codec);
  }
  const std::int64_t requested_ms = receiver.ptime_ms != 0 ? receiver.ptime_ms : sdp::kDefaultPtimeMs;
  return std::ranges::min(std::views::iota(sdp::kMinPtimeMs, sdp::kMaxPtimeMs + 1), {}, [&](std::uint32_t ptime_ms) {
    const auto unsupported =
        std::ranges::find_if(codecs, [&](const proto::Codec& codec) { return !can_encode_ptime(codec, ptime_ms); });
    return std::pair(codecs.end() - unsupported, std::abs(requested_ms - ptime_ms));
  });
}

EngineFormats list_party_formats(const Party& party) {
  EngineFormats formats;
  const auto add_encoding = [&](const proto::Codec& codec) {
    if (find_encoding(formats, codec, &EngineFormat::codec) == nullptr) add_format(formats, codec);
  };
  Codecs codecs = party.accepted_codecs;
  codecs.insert(codecs.end(), party.sent_codecs.begin(), party.sent_codecs.end());
  std::set<std::uint32_t> voice_rates;
  for (const proto::Codec& codec : codecs) {
    if (is_voice_codec(codec)) voice_rates.insert(codec.clock_rate());
  }
  for (const proto::Codec& codec : codecs) {
    if (!is_telephone_event(codec) || voice_rates.contains(codec.clock_rate())) add_encoding(codec);
  }
  // rtpengine pairs a codec only with the events of its own clock rate.
  if (const auto events = std::ranges::find_if(codecs, is_telephone_event); events != codecs.end()) {
    for (const std::uint32_t clock_rate : voice_rates) {
      events->set_clock_rate(clock_rate);
      add_encoding(*events);
    }
  }
  return formats;
}

EngineFormats list_sent_formats(const CallRequest& request) {
  EngineFormats formats;
  for (const Party& party : request.parties) {
    for (const proto::Codec& codec : party.sent_codecs) {
      const EngineFormat* listed = find_encoding(formats, codec, &EngineFormat::codec);
      if (listed == nullptr || listed->codec.payload_type() != codec.payload_type()) add_format(formats, codec);
    }
  }
  return formats;
}

void restore_common_codecs(const CallRequest& request, CallBinding& binding) {
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    for (const proto::Codec& codec : request.parties[index].sent_codecs) {
      const auto is_match = [&](const EngineFormat& format) { return has_same_encoding(format.codec, codec); };
      const auto has_codec = [&](const PartyBinding& party) { return std::ranges::any_of(party.formats, is_match); };
      if (!is_voice_codec(codec) || !contains_encoding(request.parties[1 - index].accepted_codecs, codec) ||
          (has_encoder(codec) && std::ranges::all_of(binding.parties, has_codec))) {
        continue;
      }
      for (PartyBinding& party : binding.parties) std::erase_if(party.formats, is_match);
      add_opaque_format(binding, codec);
    }
  }
  if (std::ranges::none_of(binding.parties[0].formats, &EngineFormat::is_opaque)) return;
  for (const EngineFormat& format : list_sent_formats(request)) {
    if (is_telephone_event(format.codec)) add_opaque_format(binding, format.codec);
  }
}

void map_payload_types(const Party& party, const EngineFormats& formats, PartyRoute& route) {
  const std::span to_engine(route.types_to_engine);
  const std::span from_engine(route.types_from_engine);
  std::iota(to_engine.begin(), to_engine.end(), 0);
  std::iota(from_engine.begin(), from_engine.end(), 0);
  // A transcoder takes a packet of an unknown type for a lost one, and withholds its successors.
  if (route.closes_gaps != 0) {
    std::ranges::fill(to_engine, kNoPayloadType);
    std::ranges::fill(from_engine, kNoPayloadType);
  }
  for (const proto::Codec& codec : party.accepted_codecs) {
    from_engine[codec.payload_type() % kPayloadTypeCount] = kNoPayloadType;
  }
  for (const auto& [codec, engine_type, is_opaque] : formats) {
    const proto::Codec* accepted = find_destination(party.accepted_codecs, codec, std::identity());
    from_engine[engine_type] = accepted != nullptr ? accepted->payload_type() : std::uint32_t{kNoPayloadType};
    to_engine[engine_type] = kNoPayloadType;
  }
  // Only a DigitFilter selects opaque events.
  EngineFormats input_formats = formats;
  std::erase_if(input_formats,
                [](const EngineFormat& format) { return format.is_opaque && is_telephone_event(format.codec); });
  for (const proto::Codec& codec : party.sent_codecs) {
    const EngineFormat* format = find_destination(input_formats, codec, &EngineFormat::codec);
    to_engine[codec.payload_type() % kPayloadTypeCount] =
        format != nullptr ? format->engine_payload_type : std::uint8_t{kNoPayloadType};
    std::span(route.byte_rates)[codec.payload_type() % kPayloadTypeCount] = get_byte_rate(codec);
  }
}

}  // namespace pomona::agent
