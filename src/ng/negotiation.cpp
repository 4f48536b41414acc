#include "ng/negotiation.hpp"

#include "sdp/description.hpp"

namespace pomona::ng {
namespace {

using sdp::Codecs;
using sdp::get_effective_direction;

bool is_sending(proto::Direction direction) { return direction == proto::SENDRECV || direction == proto::SENDONLY; }

bool is_receiving(proto::Direction direction) { return direction == proto::SENDRECV || direction == proto::RECVONLY; }

// An answerer sends only if the offerer receives, and the reverse (RFC 3264, section 6.1).
proto::Direction get_answered_direction(const proto::Media& offer, const proto::Media& answer) {
  const proto::Direction offered = get_effective_direction(offer);
  const proto::Direction answered = get_effective_direction(answer);
  const bool receives = is_receiving(answered) && is_sending(offered);
  if (is_sending(answered) && is_receiving(offered)) return receives ? proto::SENDRECV : proto::SENDONLY;
  return receives ? proto::RECVONLY : proto::INACTIVE;
}

std::uint32_t limit_ptime(std::uint32_t ptime_ms, const proto::Media& receiver) {
  return receiver.max_ptime_ms() != 0 ? std::min(ptime_ms, receiver.max_ptime_ms()) : ptime_ms;
}

std::uint32_t get_ptime_ms(const proto::Media& media) {
  return limit_ptime(media.ptime_ms() != 0 ? media.ptime_ms() : sdp::kDefaultPtimeMs, media);
}

// False also for the signaling, fax and repair formats that gateways list beside their codecs. An engine forwards those
// like any unknown codec.
bool is_audio_codec(const PayloadFormat& format) {
  constexpr std::array kOtherNames{"X-NSE", "NSE",    "X-CCD", "cisco-rtp", "frf-dialed-digit", "frf-fax", "tone",
                                   "t38",   "v150fw", "rtx",   "ulpfec",    "parityfec",        "flexfec"};
  return is_voice_codec(format) &&
         std::ranges::none_of(kOtherNames, [&](const char* name) { return equals_ignoring_case(format.name, name); });
}

// Returns the entry of `offered` that `answered` accepts, or nullptr. Some answerers change its payload layout.
const PayloadFormat* find_accepted_format(const PayloadFormats& offered, const PayloadFormat& answered) {
  const PayloadFormat* format = offered.find_same_encoding(answered);
  return format != nullptr ? format : offered.find_format(std::bind_front(is_same_codec, answered));
}

// Returns `offered` with the payload layout of `answered`, which applies in both directions.
PayloadFormat apply_layout(PayloadFormat offered, const PayloadFormat& answered) {
  if (!has_same_encoding(offered, answered)) offered.format_parameters = answered.format_parameters;
  return offered;
}

// The formats of a leg, from the SBC's point of view.
struct LegFormats {
  // Adds a format that the offerer receives as `offered`, and sends with the parameters of `answered`.
  void accept_offered(PayloadFormat offered, const PayloadFormat& answered) {
    received.add_format(apply_layout(offered, answered));
    offered.format_parameters = answered.format_parameters;
    sent.add_format(offered);
  }

  PayloadFormats received;
  PayloadFormats sent;
};

Codecs select_answered_codecs(const PayloadFormats& forwarded, const Codecs& answered, const CodecOptions& options) {
  Codecs codecs = answered;
  strip_codecs(codecs, options);
  if (std::ranges::none_of(codecs, is_voice_codec)) codecs = answered;
  reorder_codecs(codecs, options);
  // An answer may list codecs that were not offered (RFC 3264, section 6.1). They are used only if no other is left.
  const auto preferred = std::ranges::find_if(codecs, [&](const proto::Codec& codec) {
    return is_audio_codec(codec) && find_accepted_format(forwarded, codec) != nullptr;
  });
  if (preferred != codecs.end()) std::rotate(codecs.begin(), preferred, preferred + 1);
  return codecs;
}

LegFormats select_answerer_formats(const PayloadFormats& forwarded, const PayloadFormats& answered) {
  LegFormats formats{.received = answered};
  const auto is_offered = [&](const PayloadFormat& format) {
    return find_accepted_format(forwarded, format) != nullptr;
  };
  const bool has_offered_codec = std::ranges::any_of(
      answered, [&](const PayloadFormat& format) { return is_audio_codec(format) && is_offered(format); });
  // An answerer without an offered codec sends its own, even under a payload type that the offer gave another format.
  for (const PayloadFormat& format : answered) {
    if (!has_offered_codec && is_voice_codec(format) && !is_offered(format)) formats.sent.add_format(format);
  }
  for (const PayloadFormat& format : answered) {
    if (const PayloadFormat* offered = find_accepted_format(forwarded, format)) {
      formats.sent.add_format(apply_layout(*offered, format));
    }
  }
  // Contrary to RFC 3264, section 6.1, many devices send with their own payload types.
  for (const PayloadFormat& format : answered) {
    // An engine would prepare to transcode a codec that was not offered.
    if (is_voice_codec(format) && !is_offered(format)) continue;
    if (std::ranges::distance(formats.sent) < sdp::kMaxCodecCount) formats.sent.add_format(format);
  }
  return formats;
}

// Returns whether an engine may be able to transcode `format`, with its clock rate, channels and payload layout.
bool is_convertible(const PayloadFormat& format, const proto::Offer& offer) {
  if ((get_encoder_bit(format.name) & ~offer.missing_encoder_mask()) == 0) return false;
  if (has_name(format, {"opus", "speex"})) return true;
  const auto is_unset = [&](std::string_view key) { return get_format_parameter(format, key, "0") == "0"; };
  return format.channel_count <= 1 && format.clock_rate == (has_name(format, {"AMR-WB"}) ? 16000U : 8000U) &&
         std::ranges::all_of(std::array{"crc", "robust-sorting", "interleaving"}, is_unset);
}

// Returns the offerer's codec for the case that the engine has to transcode.
const PayloadFormat& select_transcoded_codec(const proto::Offer& offer, const PayloadFormats& offered) {
  if (offer.has_accepted_payload_type()) return *offered.find_payload_type(offer.accepted_payload_type());
  // Transcoding is most likely to succeed for a well-known codec. The AMR encoders are optional in rtpengine.
  return *std::ranges::min_element(offered, {}, [&](const PayloadFormat& format) {
    return std::tuple(!is_voice_codec(format), !is_convertible(format, offer), !has_encoder(format),
                      has_name(format, {"AMR", "AMR-WB"}), sdp::find_codec(format.name) == nullptr);
  });
}

// Returns the offerer's codec if the engine has to transcode it, given the formats that the sides have in `common`.
const PayloadFormat* find_transcoded_codec(const proto::Offer& offer, const PayloadFormats& offered,
                                           const PayloadFormats& common) {
  const bool is_served = offer.has_accepted_payload_type()
                             ? common.find_payload_type(offer.accepted_payload_type()) != nullptr
                             : common.find_format(is_audio_codec) != nullptr;
  return is_served ? nullptr : &select_transcoded_codec(offer, offered);
}

LegFormats select_offerer_formats(const proto::Offer& offer, const PayloadFormats& forwarded,
                                  const PayloadFormats& answered) {
  const PayloadFormats offered(offer.media().codecs());
  LegFormats formats;
  const auto accept_common_format = [&](const PayloadFormat& format) {
    const PayloadFormat* accepted = find_accepted_format(forwarded, format);
    if (const PayloadFormat* original = offered.find_same_encoding(accepted != nullptr ? *accepted : format)) {
      formats.accept_offered(*original, format);
    }
  };
  for (const PayloadFormat& format : answered) {
    if (is_voice_codec(format)) accept_common_format(format);
  }
  const PayloadFormat* transcoded = find_transcoded_codec(offer, offered, formats.received);
  if (transcoded != nullptr) (formats = {}).accept_offered(*transcoded, *transcoded);

  // The answerer may also send a codec that the relay has added, and no engine can convert that to a common one.
  const auto can_convert = [&](const PayloadFormat& format) { return is_convertible(format, offer); };
  const auto is_added = [&](const PayloadFormat& format) {
    const PayloadFormat* accepted = find_accepted_format(forwarded, format);
    return accepted != nullptr && can_convert(format) && offered.find_same_encoding(*accepted) == nullptr;
  };
  if (const PayloadFormat* added = answered.find_format(is_added);
      transcoded == nullptr && added != nullptr && formats.received.find_format(can_convert) == nullptr) {
    const PayloadFormat* codec = offered.find_format(can_convert);
    formats = {};
    for (const PayloadFormat& format : answered) {
      if (&format == added && codec != nullptr) formats.accept_offered(*codec, *codec);
      if (is_voice_codec(format)) accept_common_format(format);
    }
  }

  // The engine converts events between clock rates, so the offerer of a transcoded call gets those that suit its codec.
  for (const PayloadFormat& codec : PayloadFormats(formats.received)) {
    const PayloadFormat* answered_events = answered.find_telephone_event(codec.clock_rate);
    if (answered_events == nullptr) continue;
    const PayloadFormat* offered_events = offered.find_same_encoding(*answered_events);
    if (offered_events == nullptr || answered.find_same_encoding(codec) == nullptr || transcoded != nullptr)
      offered_events = offered.find_telephone_event(codec.clock_rate);
    if (offered_events != nullptr) formats.accept_offered(*offered_events, *answered_events);
  }
  for (const PayloadFormat& format : answered) {
    // A transcoder forwards comfort noise, but does not change its clock rate.
    if (transcoded == nullptr || (has_name(format, {"CN"}) && format.clock_rate == transcoded->clock_rate)) {
      accept_common_format(format);
    }
  }
  for (const PayloadFormat& format : offered) {
    const auto has_clock_rate = [&](const PayloadFormat& other) { return other.clock_rate == format.clock_rate; };
    if (std::ranges::count(offer.accepted_auxiliary_types(), format.payload_type) != 0 &&
        formats.received.find_format(has_clock_rate) != nullptr) {
      formats.accept_offered(format, format);
    }
  }
  return formats;
}

// An offerer that gets its accepted codec in any case needs a transcoder for each other codec that the answerer uses.
void remove_unconvertible_codecs(const proto::Offer& offer, Codecs& forwarded) {
  if (!offer.has_accepted_payload_type() || std::ranges::none_of(forwarded, has_encoder)) return;
  const Codecs& offered = offer.media().codecs();
  const auto accepted = std::ranges::find(offered, offer.accepted_payload_type(), &proto::Codec::payload_type);
  if (!has_encoder(*accepted)) return;
  sdp::erase_elements(forwarded,
                      [](const proto::Codec& codec) { return is_audio_codec(codec) && !has_encoder(codec); });
}

bool is_symmetric(const LegFormats& formats) {
  return std::ranges::equal(formats.received, formats.sent, [](const PayloadFormat& left, const PayloadFormat& right) {
    return left.payload_type == right.payload_type && is_same_codec(left, right) &&
           (is_telephone_event(left) || left.format_parameters == right.format_parameters);
  });
}

// Returns the leg toward the sender of `media`. `formats.received` has a voice codec.
proto::Leg make_leg(const proto::Media& media, const LegFormats& formats, bool rtcp_mux) {
  proto::Leg leg = sdp::make_leg(media, rtcp_mux);
  const PayloadFormat* codec = formats.received.find_format(is_voice_codec);
  const PayloadFormat* events = formats.received.find_telephone_event(codec->clock_rate);
  for (const PayloadFormat& format : formats.received) {
    if (&format == events && format.clock_rate == codec->clock_rate) {
      leg.set_dtmf_payload_type(format.payload_type);
    } else {
      *(&format == codec ? leg.mutable_codec() : leg.add_other_codecs()) = to_proto(format);
    }
  }
  if (!is_symmetric(formats)) *leg.mutable_sent_codecs() = sdp::to_proto(formats.sent);
  leg.set_ptime_ms(get_ptime_ms(media));
  return leg;
}

// A ptime from the proxy's options applies in both directions. If it is 0, the SBC gets the a=ptime of `other_side`.
void apply_ptime(proto::Leg& leg, std::uint32_t option_ptime_ms, const proto::Media& own_side,
                 const proto::Media& other_side) {
  if (option_ptime_ms == 0) return leg.set_sent_ptime_ms(get_ptime_ms(other_side));
  leg.set_ptime_ms(limit_ptime(option_ptime_ms, own_side));
  if (leg.ptime_ms() != option_ptime_ms) leg.set_sent_ptime_ms(option_ptime_ms);
}

}  // namespace

Result<NegotiatedOffer> negotiate_offer(const proto::Media& media, const Options& options,
                                        const std::optional<CurrentLegs>& legs) {
  NegotiatedOffer result;
  auto& [offer, forwarded] = result;
  proto::Media& received = *offer.mutable_media() = media;
  if (sdp::is_disabled(received)) return result;

  strip_codecs(*received.mutable_codecs(), options.codecs);
  // A side that multiplexes would take this type for RTCP.
  if (auto& offered = *received.mutable_codecs(); options.rtcp_mux.offers) {
    const auto events = std::ranges::find(offered, 95U, &proto::Codec::payload_type);
    if (events != offered.end()) offered.erase(events);
  }
  Result<Codecs> codecs = select_forwarded_codecs(received.codecs(), options.codecs, legs);
  if (!codecs) return tl::make_unexpected(codecs.error());
  const auto is_missing = [&](const proto::Codec& codec) {
    return (get_encoder_bit(codec.name()) & options.missing_encoder_mask) != 0;
  };
  if (std::ranges::any_of(received.codecs(), is_missing)) offer.set_missing_encoder_mask(options.missing_encoder_mask);
  select_accepted_formats(offer, options.codecs);
  remove_unconvertible_codecs(offer, *codecs);
  if (!std::ranges::equal(PayloadFormats(*codecs), PayloadFormats(received.codecs()))) {
    *offer.mutable_forwarded_codecs() = *codecs;
  }
  *forwarded.mutable_codecs() = std::move(*codecs);

  forwarded.set_ptime_ms(options.ptime_ms.value_or(0));
  offer.set_answerer_ptime_ms(forwarded.ptime_ms());
  offer.set_offerer_ptime_ms(
      limit_ptime(options.reverse_ptime_ms.value_or(options.ptime_ms ? get_ptime_ms(received) : 0), received));

  const RtcpMuxOptions& mux = options.rtcp_mux;
  if (mux.rejects) received.set_rtcp_mux(false);
  offer.set_accepts_rtcp_mux(mux.accepts || mux.demultiplexes);
  offer.set_forwards_rtcp_mux(mux.offers || (received.rtcp_mux() && !mux.demultiplexes));
  forwarded.set_rtcp_mux(offer.forwards_rtcp_mux());
  forwarded.set_direction(get_effective_direction(received));
  forwarded.set_is_avpf(options.is_avpf.value_or(received.is_avpf()));
  return result;
}

const Codecs& get_forwarded_codecs(const proto::Offer& offer) {
  return offer.forwarded_codecs().empty() ? offer.media().codecs() : offer.forwarded_codecs();
}

bool may_need_conversion(const proto::Offer& offer) {
  const PayloadFormats offered(offer.media().codecs());
  const auto is_added = [&](const proto::Codec& codec) { return offered.find_same_encoding(codec) == nullptr; };
  return std::ranges::any_of(offer.forwarded_codecs(), is_added) || offer.has_accepted_payload_type() ||
         !offer.accepted_auxiliary_types().empty() || offer.offerer_ptime_ms() != 0 || offer.answerer_ptime_ms() != 0;
}

void add_possible_conversion(const proto::Offer& offer, proto::Conversion& conversion) {
  const auto copy_name = [](const PayloadFormat& format, proto::Codec& codec) {
    codec.set_name(std::string(format.name));
    codec.set_clock_rate(format.clock_rate);
  };
  const PayloadFormats offered(offer.media().codecs());
  const PayloadFormat& transcoded = select_transcoded_codec(offer, offered);
  for (const proto::Codec& codec : get_forwarded_codecs(offer)) {
    const bool is_transcoded = offer.has_accepted_payload_type() ? !has_same_encoding(codec, transcoded)
                                                                 : offered.find_same_encoding(codec) == nullptr;
    if (!is_transcoded || !is_convertible(codec, offer) ||
        std::ranges::any_of(conversion.answerer_codecs(), std::bind_front(is_same_codec, PayloadFormat(codec)))) {
      continue;
    }
    copy_name(transcoded, *conversion.mutable_offerer_codec());
    copy_name(codec, *conversion.add_answerer_codecs());
  }
}

bool is_end_to_end(const proto::Offer& offer) {
  const PayloadFormats offered(offer.media().codecs());
  const auto has_offered_type = [&](const proto::Codec& codec) {
    const PayloadFormat* format = offered.find_payload_type(codec.payload_type());
    return format != nullptr && has_same_encoding(*format, codec);
  };
  return !may_need_conversion(offer) && std::ranges::all_of(offer.forwarded_codecs(), has_offered_type) &&
         offer.forwards_rtcp_mux() == offer.media().rtcp_mux();
}

proto::Leg make_unanswered_leg(const proto::Offer& offer) {
  const PayloadFormats formats(offer.media().codecs());
  return make_leg(offer.media(), {formats, formats}, offer.media().rtcp_mux());
}

Agreement negotiate_answer(const proto::Offer& offer, const proto::Media& answer, const Options& options) {
  const PayloadFormats forwarded_formats(get_forwarded_codecs(offer));
  const Codecs answered_codecs = select_answered_codecs(forwarded_formats, answer.codecs(), options.codecs);
  const PayloadFormats answered_formats(answered_codecs);
  const LegFormats offerer_formats = select_offerer_formats(offer, forwarded_formats, answered_formats);
  const bool answerer_multiplexes = offer.forwards_rtcp_mux() && answer.rtcp_mux();

  Agreement agreement;
  proto::Media& forwarded = agreement.forwarded_answer;
  const PayloadFormat* first_codec = offerer_formats.sent.find_format(is_voice_codec);
  for (const PayloadFormat& format : offerer_formats.sent) {
    if (options.keeps_single_codec && is_voice_codec(format) && &format != first_codec) continue;
    *forwarded.add_codecs() = to_proto(format);
  }
  forwarded.set_rtcp_mux(offer.media().rtcp_mux() && (offer.accepts_rtcp_mux() || answerer_multiplexes));
  forwarded.set_direction(get_answered_direction(offer.media(), answer));
  forwarded.set_is_avpf(options.is_avpf.value_or(offer.media().is_avpf()));
  forwarded.set_ptime_ms(offer.offerer_ptime_ms());

  agreement.offerer_leg = make_leg(offer.media(), offerer_formats, forwarded.rtcp_mux());
  agreement.answerer_leg =
      make_leg(answer, select_answerer_formats(forwarded_formats, answered_formats), answerer_multiplexes);
  apply_ptime(agreement.offerer_leg, offer.offerer_ptime_ms(), offer.media(), answer);
  apply_ptime(agreement.answerer_leg, offer.answerer_ptime_ms(), answer, offer.media());
  return agreement;
}

Result<Agreement> negotiate_repeated_answer(const CurrentLegs& legs, const proto::Media& answer,
                                            const Options& options) {
  if (sdp::is_disabled(answer)) return Agreement{};
  proto::Offer offer;
  proto::Media& offered = *offer.mutable_media();
  *offered.mutable_codecs() = sdp::to_proto(PayloadFormats(legs.offerer, LegDirection::from_sbc));
  // Release 0.3.0 has stored such legs.
  if (std::ranges::none_of(offered.codecs(), is_voice_codec))
    return make_error("sdp: the other party's leg has no voice codec in sent_codecs");
  offered.set_rtcp_mux(legs.offerer.rtcp_mux());
  offered.set_ptime_ms(legs.answerer.sent_ptime_ms());
  // Any address but 0.0.0.0, which would restrict the direction.
  offered.mutable_endpoint()->set_address(1);
  offered.set_is_avpf(answer.is_avpf());
  offer.set_accepts_rtcp_mux(true);
  offer.set_forwards_rtcp_mux(legs.answerer.rtcp_mux());
  // A leg lacks sent_ptime_ms if its ptime is from the proxy's options.
  if (legs.offerer.sent_ptime_ms() == 0) offer.set_offerer_ptime_ms(legs.offerer.ptime_ms());
  if (legs.answerer.sent_ptime_ms() == 0) offer.set_answerer_ptime_ms(legs.answerer.ptime_ms());
  return negotiate_answer(offer, answer, options);
}

}  // namespace pomona::ng
