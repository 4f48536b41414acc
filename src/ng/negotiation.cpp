#include "ng/negotiation.hpp"

#include "sdp/description.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::ng {
namespace {

using Codecs = google::protobuf::RepeatedPtrField<proto::Codec>;

constexpr sdp::CodecInfo kTelephoneEvent{"telephone-event", sdp::kDefaultDtmfPayloadType, 8000};

const proto::Codec* find_codec_if(const Codecs& codecs, const auto& predicate) {
  const auto codec = std::ranges::find_if(codecs, predicate);
  return codec == codecs.end() ? nullptr : &*codec;
}

// Returns the entry of `codecs` with the encoding of `codec`, preferably the one with its payload type.
const proto::Codec* find_equivalent(const Codecs& codecs, const proto::Codec& codec) {
  const proto::Codec* result = nullptr;
  for (const proto::Codec& other : codecs) {
    if (!sdp::has_same_encoding(other, codec)) continue;
    if (result == nullptr || other.payload_type() == codec.payload_type()) result = &other;
  }
  return result;
}

// Prefers `clock_rate`; some devices offer only telephone-event/8000 beside a wideband codec.
const proto::Codec* find_telephone_event(const Codecs& codecs, std::uint32_t clock_rate) {
  const proto::Codec* result = find_codec_if(codecs, [clock_rate](const proto::Codec& codec) {
    return codec.clock_rate() == clock_rate && sdp::is_telephone_event(codec);
  });
  return result != nullptr ? result : find_codec_if(codecs, sdp::is_telephone_event);
}

bool matches_option(const proto::Codec& codec, std::string_view option) {
  if (!equals_ignoring_case(take_field(option, '/'), codec.name())) return false;
  return option.empty() || parse_integer<std::uint32_t>(take_field(option, '/')) == codec.clock_rate();
}

// Returns options.size() if no option names `codec`.
std::size_t find_option_index(const std::vector<std::string>& options, const proto::Codec& codec) {
  return std::ranges::find_if(options, std::bind_front(matches_option, std::cref(codec))) - options.begin();
}

void remove_codecs(Codecs& codecs, const std::vector<std::string>& removals, const CodecOptions& options) {
  const bool removes_all = std::ranges::count(removals, "all") + std::ranges::count(removals, "full") > 0;
  const auto is_removed = [&](const proto::Codec& codec) {
    const auto is_named_by = [&](const auto& list) { return find_option_index(list, codec) < list.size(); };
    if (is_named_by(options.excepted) || is_named_by(options.offered) || is_named_by(options.transcoded)) return false;
    return removes_all || is_named_by(removals);
  };
  sdp::erase_elements(codecs, is_removed);
}

std::optional<std::uint32_t> find_free_payload_type(std::uint32_t preferred, const Codecs& first,
                                                    const Codecs& second) {
  const auto is_free = [&](std::uint32_t payload_type) {
    return std::ranges::count(first, payload_type, &proto::Codec::payload_type) == 0 &&
           std::ranges::count(second, payload_type, &proto::Codec::payload_type) == 0;
  };
  if (is_free(preferred)) return preferred;
  for (std::uint32_t payload_type = sdp::kFirstDynamicPayloadType; payload_type <= sdp::kMaxPayloadType;
       ++payload_type) {
    if (is_free(payload_type)) return payload_type;
  }
  return std::nullopt;
}

Result<> add_missing_codec(proto::Codec codec, const Codecs& received, Codecs& forwarded) {
  if (find_equivalent(forwarded, codec) != nullptr) return {};
  const auto payload_type = find_free_payload_type(codec.payload_type(), received, forwarded);
  if (!payload_type) return make_error("sdp: no payload type is free for the transcoded codec {:?}", codec.name());
  codec.set_payload_type(*payload_type);
  forwarded.Add(std::move(codec));
  return {};
}

Result<> add_transcoded_codec(std::string_view option, const Codecs& received, Codecs& forwarded) {
  const auto is_named = [&](const proto::Codec& codec) { return matches_option(codec, option); };
  if (std::ranges::any_of(forwarded, is_named)) return {};
  const std::string_view name = option.substr(0, option.find('/'));
  const sdp::CodecInfo* info = name == kTelephoneEvent.name ? &kTelephoneEvent : sdp::find_codec(name);
  if (info == nullptr) return make_error("codec.transcode: {:?} is not a known codec", option.substr(0, 40));
  return add_missing_codec(sdp::to_proto(*info), received, forwarded);
}

// Appends to `forwarded` the codecs that need transcoding. Events use the audio's clock (RFC 4733, section 2.1), so an
// offer that has telephone-event also gets it at each of their clock rates.
Result<> add_transcoded_codecs(const std::vector<std::string>& options, const proto::Codec* current_codec,
                               const Codecs& received, Codecs& forwarded) {
  const int first_added_index = forwarded.size();
  for (const std::string& option : options) {
    if (auto result = add_transcoded_codec(option, received, forwarded); !result) return result;
  }
  if (current_codec != nullptr) {
    if (auto result = add_missing_codec(*current_codec, received, forwarded); !result) return result;
  }
  if (std::ranges::none_of(forwarded, sdp::is_telephone_event)) return {};
  proto::Codec events = sdp::to_proto(kTelephoneEvent);
  for (int index = first_added_index; index < forwarded.size(); ++index) {
    events.set_clock_rate(forwarded[index].clock_rate());
    if (auto result = add_missing_codec(events, received, forwarded); !result) return result;
  }
  return {};
}

// Converts the address 0.0.0.0, which asks the peer not to send (RFC 3264, section 8.4), to a direction.
proto::Direction get_effective_direction(const proto::Media& media) {
  if (media.endpoint().address() != 0) return media.direction();
  const bool sends = media.direction() == proto::SENDRECV || media.direction() == proto::SENDONLY;
  return sends ? proto::SENDONLY : proto::INACTIVE;
}

// Returns the codecs of the answer to the offerer, under the offerer's payload types.
Codecs select_offerer_codecs(const Codecs& offered, const Codecs& answered) {
  Codecs result;
  const auto add_codec = [&result](const proto::Codec& codec, const std::string& format_parameters) {
    if (std::ranges::count(result, codec.payload_type(), &proto::Codec::payload_type) > 0) return;
    (*result.Add() = codec).set_format_parameters(format_parameters);
  };
  const proto::Codec* selected = find_equivalent(offered, *find_codec_if(answered, sdp::is_voice_codec));
  if (selected == nullptr) {
    // The engine transcodes, which is most likely to succeed for a well-known codec.
    selected = find_codec_if(offered, [](const proto::Codec& codec) { return sdp::find_codec(codec.name()); });
    if (selected == nullptr) selected = find_codec_if(offered, sdp::is_voice_codec);
    add_codec(*selected, selected->format_parameters());
  } else {
    for (const proto::Codec& codec : answered) {
      // A leg has one RTP clock, so the sides must not switch to a codec with another.
      if (codec.clock_rate() != selected->clock_rate() || sdp::is_telephone_event(codec)) continue;
      if (const proto::Codec* match = find_equivalent(offered, codec)) add_codec(*match, codec.format_parameters());
    }
  }
  const proto::Codec* offered_event = find_telephone_event(offered, selected->clock_rate());
  const proto::Codec* answered_event = find_telephone_event(answered, selected->clock_rate());
  if (offered_event != nullptr && answered_event != nullptr)
    add_codec(*offered_event, answered_event->format_parameters());
  return result;
}

}  // namespace

Result<proto::Media> negotiate_offer(const Command& command, const proto::Codec* transcoded_codec,
                                     proto::Offer& offer) {
  const CodecOptions& options = command.codecs;
  proto::Media& received = *offer.mutable_media();
  proto::Media forwarded;
  if (sdp::is_disabled(received)) return forwarded;

  remove_codecs(*received.mutable_codecs(), options.stripped, options);
  Codecs& codecs = *forwarded.mutable_codecs() = received.codecs();
  remove_codecs(codecs, options.masked, options);
  if (!options.offered.empty()) {
    std::ranges::stable_sort(codecs, {}, std::bind_front(find_option_index, std::cref(options.offered)));
  }
  const int passed_codec_count = codecs.size();
  const Result<> result = add_transcoded_codecs(options.transcoded, transcoded_codec, received.codecs(), codecs);
  if (!result) return tl::make_unexpected(result.error());
  offer.set_adds_codecs(codecs.size() > passed_codec_count);
  if (std::ranges::none_of(received.codecs(), sdp::is_voice_codec) ||
      std::ranges::none_of(codecs, sdp::is_voice_codec)) {
    return make_error("codec: the strip and mask options leave no voice codec");
  }

  const RtcpMuxOptions& mux = command.rtcp_mux;
  if (mux.rejects) received.set_rtcp_mux(false);
  offer.set_accepts_rtcp_mux(mux.accepts || mux.demultiplexes);
  offer.set_forwards_rtcp_mux(mux.offers || (received.rtcp_mux() && !mux.demultiplexes));
  forwarded.set_rtcp_mux(offer.forwards_rtcp_mux());
  forwarded.set_direction(get_effective_direction(received));
  return forwarded;
}

Agreement negotiate_answer(const proto::Offer& offer, proto::Media answer) {
  if (!offer.adds_codecs()) {
    // An answer may list codecs that were not offered (RFC 3264, section 6.1). They are used only if no other is left.
    Codecs& codecs = *answer.mutable_codecs();
    const auto common = std::ranges::find_if(codecs, [&](const proto::Codec& codec) {
      return sdp::is_voice_codec(codec) && find_equivalent(offer.media().codecs(), codec) != nullptr;
    });
    if (common != codecs.end()) std::rotate(codecs.begin(), common, common + 1);
  }
  const bool answerer_multiplexes = offer.forwards_rtcp_mux() && answer.rtcp_mux();
  Agreement agreement;
  proto::Media& forwarded = agreement.forwarded_answer;
  *forwarded.mutable_codecs() = select_offerer_codecs(offer.media().codecs(), answer.codecs());
  forwarded.set_rtcp_mux(offer.media().rtcp_mux() && (offer.accepts_rtcp_mux() || answerer_multiplexes));
  forwarded.set_direction(get_effective_direction(answer));
  agreement.offerer_leg = make_leg(offer.media(), forwarded.codecs(), forwarded.rtcp_mux());
  agreement.answerer_leg = make_leg(answer, answer.codecs(), answerer_multiplexes);
  return agreement;
}

proto::Media describe_repeated_answer(const proto::Leg& offerer_leg, proto::Media answer) {
  if (sdp::is_disabled(answer)) return {};
  proto::Offer offer;
  for (proto::Codec& codec : sdp::list_codecs(offerer_leg)) *offer.mutable_media()->add_codecs() = std::move(codec);
  offer.mutable_media()->set_rtcp_mux(offerer_leg.rtcp_mux());
  offer.set_accepts_rtcp_mux(true);
  return negotiate_answer(offer, std::move(answer)).forwarded_answer;
}

proto::Leg make_leg(const proto::Media& media, const Codecs& codecs, bool rtcp_mux) {
  proto::Leg leg;
  if (media.endpoint().address() != 0) {
    *leg.mutable_remote() = media.endpoint();
    if (media.has_rtcp_endpoint() && !rtcp_mux) *leg.mutable_remote_rtcp() = media.rtcp_endpoint();
  }
  leg.set_rtcp_mux(rtcp_mux);
  const proto::Codec* selected = find_codec_if(codecs, sdp::is_voice_codec);
  *leg.mutable_codec() = *selected;
  for (const proto::Codec& codec : codecs) {
    if (&codec != selected && codec.clock_rate() == selected->clock_rate() && !sdp::is_telephone_event(codec)) {
      *leg.add_other_codecs() = codec;
    }
  }
  if (const proto::Codec* event = find_telephone_event(codecs, selected->clock_rate())) {
    leg.set_dtmf_payload_type(event->payload_type());
  }
  leg.set_ptime_ms(media.ptime_ms() != 0 ? media.ptime_ms() : sdp::kDefaultPtimeMs);
  leg.set_direction(media.has_endpoint() ? get_effective_direction(media) : proto::SENDRECV);
  return leg;
}

}  // namespace pomona::ng
