#include "agent/payload_mapping.hpp"

#include <numeric>
#include <ranges>

namespace pomona::agent {
namespace {

// rtpengine changes a ptime by decoding and encoding, which Debian's package can do only for these.
constexpr std::array kRepacketizedCodecs{"PCMU", "PCMA", "G722", "G723", "G729", "GSM", "opus", "speex"};

bool can_repacketize(const PayloadFormat& format) {
  return !is_voice_codec(format) ||
         std::ranges::any_of(kRepacketizedCodecs, [&](auto name) { return equals_ignoring_case(format.name, name); });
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

// A digit at another clock rate has the wrong duration, but is still that digit.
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
  for (int candidate = 127; is_used(type); candidate = candidate == 96 ? 63 : candidate - 1) {
    if (candidate < 35) return;
    type = candidate;
  }
  formats.push_back({codec, static_cast<std::uint8_t>(type)});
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

bool needs_transcoding(const CallRequest& request) {
  const auto has_unaccepted_codec = [](const Party& sender, const Party& receiver) {
    return !receiver.accepted_codecs.empty() && std::ranges::any_of(sender.sent_codecs, [&](const proto::Codec& codec) {
      return is_voice_codec(codec) && !contains_encoding(receiver.accepted_codecs, codec);
    });
  };
  const auto& [first, second] = request.parties;
  return has_unaccepted_codec(first, second) || has_unaccepted_codec(second, first) || changes_ptime(request);
}

EngineFormats list_party_formats(const Party& party) {
  EngineFormats formats;
  for (const Codecs* codecs : {&party.accepted_codecs, &party.sent_codecs}) {
    for (const proto::Codec& codec : *codecs) {
      if (find_encoding(formats, codec, &EngineFormat::codec) == nullptr) add_format(formats, codec);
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

void map_payload_types(const Party& party, const EngineFormats& formats, PartyRoute& route) {
  const std::span to_engine(route.types_to_engine);
  const std::span from_engine(route.types_from_engine);
  std::iota(to_engine.begin(), to_engine.end(), 0);
  std::iota(from_engine.begin(), from_engine.end(), 0);
  for (const proto::Codec& codec : party.accepted_codecs) {
    from_engine[codec.payload_type() % kPayloadTypeCount] = kNoPayloadType;
  }
  for (const auto& [codec, engine_type] : formats) {
    const proto::Codec* accepted = find_destination(party.accepted_codecs, codec, std::identity());
    from_engine[engine_type] = accepted != nullptr ? accepted->payload_type() : std::uint32_t{kNoPayloadType};
    to_engine[engine_type] = kNoPayloadType;
  }
  for (const proto::Codec& codec : party.sent_codecs) {
    const EngineFormat* format = find_destination(formats, codec, &EngineFormat::codec);
    to_engine[codec.payload_type() % kPayloadTypeCount] =
        format != nullptr ? format->engine_payload_type : std::uint8_t{kNoPayloadType};
  }
}

}  // namespace pomona::agent
