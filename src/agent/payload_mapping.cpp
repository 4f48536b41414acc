#include "agent/payload_mapping.hpp"

#include <numeric>
#include <ranges>
#include <set>

#include "sdp/codecs.hpp"

namespace pomona::agent {
namespace {

constexpr int kFirstUnassignedType = 35;
constexpr int kLastUnassignedType = 63;

// rtpengine changes a ptime by decoding and encoding, which is lossless only for G.711.
bool can_repacketize(const PayloadFormat& format) {
  return !is_voice_codec(format) || has_name(format, {"PCMU", "PCMA"});
}

// rtpengine passes one ptime of samples to the encoder as one frame. At an unsupported size it sends nothing, or
// aborts. Version 10.5 supports further sizes for G.722, but 12.5 does not, and ng does not report the version.
bool can_encode_ptime(const PayloadFormat& format, std::uint32_t ptime_ms) {
  if (has_name(format, {"PCMU", "PCMA"})) return true;
  if (has_name(format, {"G729", "G729a"})) return ptime_ms % 10 == 0;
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
    return (type > kLastUnassignedType && type < sdp::kFirstDynamicPayloadType) ||
           std::ranges::count(formats, type, &EngineFormat::engine_payload_type) != 0;
  };
  int type = static_cast<int>(codec.payload_type() % kPayloadTypeCount);
  for (int candidate = 127; is_used(type); candidate = candidate == 96 ? kLastUnassignedType : candidate - 1) {
    if (candidate < kFirstUnassignedType) return;
    type = candidate;
  }
  formats.push_back({codec, static_cast<std::uint8_t>(type)});
}

bool uses_payload_type(const CallBinding& binding, std::uint32_t type) {
  return std::ranges::any_of(binding.parties, [&](const PartyBinding& party) {
    return std::ranges::count(party.formats, type, &EngineFormat::engine_payload_type) != 0;
  });
}

bool has_static_type(const proto::Codec& codec) { return codec.payload_type() < kFirstUnassignedType; }

// Adds the entry of `opaque_formats` for `codec` to both parties, with the codec's static type if that is free.
void add_opaque_format(CallBinding& binding, const EngineFormats& opaque_formats, const proto::Codec& codec) {
  const auto is_added = [&](const EngineFormat& format) {
    return format.is_opaque && has_same_encoding(format.codec, codec);
  };
  const EngineFormat* entry = find_encoding(opaque_formats, codec, &EngineFormat::codec);
  if (entry == nullptr || std::ranges::any_of(binding.parties[0].formats, is_added)) return;
  EngineFormat format = *entry;
  if (has_static_type(codec) && !uses_payload_type(binding, codec.payload_type()))
    format.engine_payload_type = codec.payload_type();
  for (PartyBinding& party : binding.parties) party.formats.push_back(format);
}

Codecs list_voice_codecs(const Party& party) {
  Codecs codecs;
  for (const EngineFormat& format : list_party_formats(party)) {
    if (is_voice_codec(format.codec)) codecs.push_back(format.codec);
  }
  return codecs;
}

// Returns the voice codecs of `party` that rtpengine pairs with one of `other`. It ignores the format parameters.
Codecs list_paired_codecs(const Party& party, const Party& other) {
  Codecs codecs = list_voice_codecs(party);
  std::erase_if(codecs, [other_codecs = list_voice_codecs(other)](const proto::Codec& codec) {
    return std::ranges::none_of(other_codecs, std::bind_front(is_same_codec, PayloadFormat(codec)));
  });
  return codecs;
}

// Returns whether both parties send and accept each paired codec, so that it can be opaque.
bool can_forward_paired_codecs(const Party& first, const Party& second) {
  const auto is_symmetric = [&](const proto::Codec& codec) {
    return std::ranges::all_of(std::array{&first, &second}, [&](const Party* party) {
      return contains_encoding(party->sent_codecs, codec) && contains_encoding(party->accepted_codecs, codec);
    });
  };
  return std::ranges::all_of(list_paired_codecs(first, second), is_symmetric) &&
         std::ranges::all_of(list_paired_codecs(second, first), is_symmetric);
}

bool prefers_g711(const Party& party) {
  const auto codec = std::ranges::find_if(party.accepted_codecs, is_voice_codec);
  return codec != party.accepted_codecs.end() && can_repacketize(*codec);
}

// rtpengine generates a tone for the receiver's preferred codec, whichever encoder the audio uses, and can crash if
// their sample formats differ. Only a paired codec can have another encoder, so those that are not G.711 must be
// opaque.
bool can_receive_tones(const Party& sender, const Party& receiver) {
  const Codecs codecs = list_voice_codecs(receiver);
  const Codecs paired_codecs = list_paired_codecs(sender, receiver);
  if (codecs.size() == 1 || paired_codecs.empty() || std::ranges::all_of(codecs, can_repacketize)) return true;
  // rtpengine may take the receiver's order of preference from either party.
  return prefers_g711(receiver) && is_same_codec(codecs[0], paired_codecs[0]) &&
         can_forward_paired_codecs(sender, receiver);
}

// Encoding another codec a second time, only to insert tones, would degrade all of its audio.
bool needs_lossless_tones(const CallRequest& request) {
  const auto& [first, second] = request.parties;
  return (needs_tones(first, second) && prefers_g711(second)) || (needs_tones(second, first) && prefers_g711(first));
}

// Returns whether the transcoder changes only the ptime of the G.711 `codec`, and converts events to its clock rate.
bool is_repacketized(const CallRequest& request, std::size_t sender_index, const proto::Codec& codec) {
  const Party& sender = request.parties[sender_index];
  const Party& receiver = request.parties[1 - sender_index];
  // rtpengine may take the receiver's order of preference from either party.
  return request.has_unequal_ptimes && can_repacketize(codec) && is_same_codec(list_voice_codecs(receiver)[0], codec) &&
         list_paired_codecs(sender, receiver)[0].clock_rate() == codec.clock_rate() &&
         select_encoder_ptime(receiver, sender) != select_encoder_ptime(sender, receiver);
}

// Returns whether the common `codec` of a party must bypass a transcoder that can encode it.
bool bypasses_transcoder(const CallRequest& request, std::size_t sender_index, const proto::Codec& codec) {
  const Party& receiver = request.parties[1 - sender_index];
  if (needs_distinct_events(request)) return !is_repacketized(request, sender_index, codec);
  if (needs_lossless_tones(request) && !can_repacketize(codec)) return true;
  // A transcoder would join the tones of a party without events across a pause without packets.
  return needs_tones(receiver, request.parties[sender_index]) && !changes_ptime(request) &&
         !is_repacketized(request, sender_index, codec) &&
         !(request.is_recorded && can_repacketize(codec) && prefers_g711(receiver));
}

// Returns the voice codecs that a party sends and the other accepts.
Codecs list_common_codecs(const CallRequest& request, std::size_t sender_index) {
  Codecs codecs = request.parties[sender_index].sent_codecs;
  std::erase_if(codecs, [&](const proto::Codec& codec) {
    return !is_voice_codec(codec) || !contains_encoding(request.parties[1 - sender_index].accepted_codecs, codec);
  });
  return codecs;
}

}  // namespace

std::uint32_t get_ptime_ms(const Party& party) { return party.ptime_ms != 0 ? party.ptime_ms : sdp::kDefaultPtimeMs; }

bool contains_encoding(const Codecs& codecs, const PayloadFormat& format) {
  return find_encoding(codecs, format, std::identity()) != nullptr;
}

bool changes_ptime(const CallRequest& request) {
  return request.has_unequal_ptimes && std::ranges::all_of(request.parties, [](const Party& party) {
           return party.ptime_ms != 0 && !party.accepted_codecs.empty() &&
                  std::ranges::all_of(party.accepted_codecs, can_repacketize);
         });
}

bool lacks_events(const Party& sender, const Party& receiver) {
  return std::ranges::any_of(sender.sent_codecs, is_telephone_event) && !receiver.accepted_codecs.empty() &&
         std::ranges::none_of(receiver.accepted_codecs, is_telephone_event);
}

bool needs_tones(const Party& sender, const Party& receiver) {
  return lacks_events(sender, receiver) && can_receive_tones(sender, receiver);
}

bool needs_distinct_events(const CallRequest& request) {
  const auto has_events_and_encoder = [](const Party& party) {
    return std::ranges::any_of(party.accepted_codecs, is_telephone_event) &&
           std::ranges::any_of(party.accepted_codecs, has_encoder);
  };
  const auto has_several_clock_rates = [](const Party& party) {
    const Codecs codecs = list_voice_codecs(party);
    return std::ranges::adjacent_find(codecs, std::not_equal_to(), &proto::Codec::clock_rate) != codecs.end();
  };
  return std::ranges::all_of(request.parties, has_events_and_encoder) &&
         std::ranges::any_of(request.parties, has_several_clock_rates) &&
         can_forward_paired_codecs(request.parties[0], request.parties[1]);
}

bool needs_transcoding(const CallRequest& request) {
  const auto has_unaccepted_codec = [](const Party& sender, const Party& receiver) {
    return !receiver.accepted_codecs.empty() && std::ranges::any_of(sender.sent_codecs, [&](const proto::Codec& codec) {
      return is_voice_codec(codec) && !contains_encoding(receiver.accepted_codecs, codec);
    });
  };
  const auto& [first, second] = request.parties;
  return has_unaccepted_codec(first, second) || has_unaccepted_codec(second, first) || changes_ptime(request);
}

std::string format_transcoding_error(std::string_view source_name, std::string_view destination_name) {
  return fmt::format("rtpengine cannot transcode from {:?} to {:?}", source_name, destination_name);
}

bool is_hidden_codec(const Party& first, const Party& second, const PayloadFormat& codec) {
  const std::array parties{&first, &second};
  const auto is_secondary = [&](const Party* party) {
    return contains_encoding(party->sent_codecs, codec) && contains_encoding(party->accepted_codecs, codec) &&
           !is_same_codec(list_voice_codecs(*party)[0], codec);
  };
  return is_voice_codec(codec) && std::ranges::all_of(parties, is_secondary) &&
         std::ranges::any_of(parties,
                             [&](const Party* party) { return !can_encode_ptime(codec, get_ptime_ms(*party)); });
}

std::uint32_t select_encoder_ptime(const Party& receiver, const Party& sender) {
  // The engine encodes to the first codec, and also to a common one if the parties' ptimes differ.
  Codecs codecs;
  const bool has_any_encoder = std::ranges::any_of(receiver.accepted_codecs, has_encoder);
  for (const proto::Codec& codec : receiver.accepted_codecs.empty() ? receiver.sent_codecs : receiver.accepted_codecs) {
    // A common codec without an encoder is opaque, so it does not limit the ptime of the others.
    if (has_any_encoder && !has_encoder(codec) && contains_encoding(sender.sent_codecs, codec)) continue;
    if (is_hidden_codec(receiver, sender, codec)) continue;
    if (is_voice_codec(codec) &&
        (codecs.empty() ||
         std::ranges::any_of(sender.sent_codecs, std::bind_front(is_same_codec, PayloadFormat(codec)))))
      codecs.push_back(codec);
  }
  // Toward a party that gets tones in G.711, every other common codec is opaque.
  if (needs_tones(sender, receiver) && prefers_g711(receiver)) std::erase_if(codecs, std::not_fn(can_repacketize));
  const std::int64_t requested_ms = get_ptime_ms(receiver);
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

EngineFormats list_opaque_formats(const CallRequest& request) {
  CallBinding binding;
  Codecs codecs;
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    binding.parties[index].formats = list_party_formats(request.parties[index]);
    std::ranges::copy(list_common_codecs(request, index), std::back_inserter(codecs));
  }
  for (const Party& party : request.parties)
    std::ranges::copy_if(party.sent_codecs, std::back_inserter(codecs), is_telephone_event);
  EngineFormats formats;
  std::uint8_t type = kFirstUnassignedType;
  for (const proto::Codec& codec : codecs) {
    while (uses_payload_type(binding, type)) ++type;
    if (type <= kLastUnassignedType && find_encoding(formats, codec, &EngineFormat::codec) == nullptr)
      formats.push_back({codec, type++, /*is_opaque=*/true});
  }
  return formats;
}

void reserve_static_payload_types(const CallRequest& request, CallBinding& binding) {
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    for (const proto::Codec& codec : list_common_codecs(request, index)) {
      std::uint8_t type = sdp::kMaxPayloadType;
      while (type >= sdp::kFirstDynamicPayloadType && uses_payload_type(binding, type)) --type;
      if (!has_static_type(codec) || type < sdp::kFirstDynamicPayloadType ||
          (has_encoder(codec) && !bypasses_transcoder(request, index, codec))) {
        continue;
      }
      for (PartyBinding& party : binding.parties) {
        for (EngineFormat& format : party.formats) {
          if (has_same_encoding(format.codec, codec) && format.engine_payload_type == codec.payload_type())
            format.engine_payload_type = type;
        }
      }
    }
  }
}

void restore_recorded_events(const CallRequest& request, CallBinding& binding) {
  if (!request.is_recorded || !request.parties[1].accepted_codecs.empty()) return;
  for (const proto::Codec& codec : request.parties[0].sent_codecs) {
    if (is_telephone_event(codec)) add_format(binding.parties[0].formats, codec);
  }
}

void restore_common_codecs(const CallRequest& request, CallBinding& binding) {
  const EngineFormats opaque_formats = list_opaque_formats(request);
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    for (const proto::Codec& codec : list_common_codecs(request, index)) {
      const auto is_match = [&](const EngineFormat& format) {
        return !format.is_opaque && has_same_encoding(format.codec, codec);
      };
      const auto has_codec = [&](const PartyBinding& party) { return std::ranges::any_of(party.formats, is_match); };
      if (!has_encoder(codec) || !std::ranges::all_of(binding.parties, has_codec)) {
        add_opaque_format(binding, opaque_formats, codec);
        for (PartyBinding& party : binding.parties) std::erase_if(party.formats, is_match);
      } else if (bypasses_transcoder(request, index, codec)) {
        // The engine can still encode to the codec.
        for (EngineFormat& format : binding.parties[index].formats) format.is_output_only |= is_match(format);
        add_opaque_format(binding, opaque_formats, codec);
      }
    }
  }
  if (std::ranges::none_of(binding.parties[0].formats, &EngineFormat::is_opaque)) return;
  // The engine can transcode nothing for a party whose voice codecs are all opaque.
  const auto is_transcodable = [](const EngineFormat& format) {
    return !format.is_opaque && is_voice_codec(format.codec);
  };
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    if (std::ranges::none_of(binding.parties[index].formats, is_transcodable)) {
      std::erase_if(binding.parties[1 - index].formats, is_transcodable);
    }
  }
  for (const EngineFormat& format : opaque_formats) {
    if (is_telephone_event(format.codec)) add_opaque_format(binding, opaque_formats, format.codec);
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
  for (const auto& [codec, engine_type, is_opaque, is_output_only] : formats) {
    const proto::Codec* accepted = find_destination(party.accepted_codecs, codec, std::identity());
    from_engine[engine_type] = accepted != nullptr ? accepted->payload_type() : std::uint32_t{kNoPayloadType};
    to_engine[engine_type] = kNoPayloadType;
  }
  // Only a DigitFilter selects opaque events.
  EngineFormats input_formats = formats;
  std::erase_if(input_formats, [](const EngineFormat& format) {
    return format.is_output_only || (format.is_opaque && is_telephone_event(format.codec));
  });
  for (const proto::Codec& codec : party.sent_codecs) {
    const EngineFormat* format = find_destination(input_formats, codec, &EngineFormat::codec);
    to_engine[codec.payload_type() % kPayloadTypeCount] =
        format != nullptr ? format->engine_payload_type : std::uint8_t{kNoPayloadType};
    std::span(route.byte_rates)[codec.payload_type() % kPayloadTypeCount] = get_byte_rate(codec);
  }
}

}  // namespace pomona::agent
