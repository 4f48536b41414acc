#include "agent/rtpengine_commands.hpp"

#include "agent/payload_mapping.hpp"
#include "agent/redundancy.hpp"
#include "sdp/description.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

using boost::json::array;
using boost::json::object;

constexpr std::array kTags{"party0", "party1"};
constexpr std::size_t kMaxFurtherOfferCount = 8;

// Keeps a client's text from adding lines to the SDP.
std::string_view get_first_line(std::string_view text) { return text.substr(0, text.find_first_of("\r\n")); }

std::string format_encoding(const proto::Codec& codec) {
  return fmt::format("{}/{}{}", get_first_line(codec.name()), codec.clock_rate(),
                     codec.channel_count() > 1 ? fmt::format("/{}", codec.channel_count()) : "");
}

// The fields are name, clock rate, channels, bit rate, ptime and fmtp. For an empty fmtp rtpengine would take its own
// default, which for AMR is not the standard's.
std::string format_transcoding_target(const proto::Codec& codec) {
  const auto get_field = [](std::string_view text) { return text.substr(0, text.find_first_of("\r\n/")); };
  std::string_view parameters = get_field(codec.format_parameters());
  if (parameters.empty() && equals_ignoring_case(codec.name().substr(0, 3), "AMR")) parameters = "octet-align=0";
  return fmt::format("{}/{}/{}/0{}{}", get_field(codec.name()), codec.clock_rate(), std::max(codec.channel_count(), 1U),
                     parameters.empty() ? "" : "//", parameters);
}

std::string format_attributes(const EngineFormat& format, std::string_view name_prefix = "") {
  std::string text =
      fmt::format("a=rtpmap:{} {}{}\r\n", format.engine_payload_type, name_prefix, format_encoding(format.codec));
  if (const std::string_view parameters = get_first_line(format.codec.format_parameters()); !parameters.empty()) {
    text += fmt::format("a=fmtp:{} {}\r\n", format.engine_payload_type, parameters);
  }
  return text;
}

// rtpengine gets to know telephone-event only where it must convert the events. Otherwise, if a stream starts with one,
// as after a re-pin, version 10.5 withholds each later digit until 10 more event packets have arrived.
std::string format_description(Endpoint endpoint, const EngineFormats& formats, std::uint32_t ptime_ms,
                               bool is_transcoded) {
  std::string payload_types = formats.empty() ? " 0" : "";
  std::string attributes;
  for (const EngineFormat& format : formats) {
    payload_types += fmt::format(" {}", format.engine_payload_type);
    attributes += format_attributes(format, !is_transcoded && is_telephone_event(format.codec) ? "x-" : "");
  }
  if (ptime_ms != 0) attributes += fmt::format("a=ptime:{}\r\n", ptime_ms);
  return fmt::format(
      "v=0\r\no=- 1 1 IN IP4 {0}\r\ns=-\r\nc=IN IP4 {0}\r\nt=0 0\r\nm=audio {1} RTP/AVP{2}\r\n{3}a=rtcp-mux\r\n",
      to_string(endpoint.address), endpoint.port, payload_types, attributes);
}

Result<std::string> parse_recording_path(const object& reply) {
  const boost::json::value* value = reply.if_contains("recordings");
  if (const array* paths = value != nullptr ? value->if_array() : nullptr;
      paths != nullptr && !paths->empty() && paths->front().is_string()) {
    return std::string(paths->front().get_string());
  }
  return make_error("service.record: rtpengine does not record; set its recording-dir, and recording-method = pcap");
}

}  // namespace

Result<proto::Media> parse_reply_media(const object& reply) {
  const boost::json::value* text = reply.if_contains("sdp");
  if (text == nullptr || !text->is_string()) return make_error("the ng reply has no sdp");
  const Result<sdp::Description> description = sdp::parse_description(text->get_string());
  if (!description) return tl::make_unexpected(description.error());
  if (sdp::is_disabled(description->audio)) return make_error("rtpengine disabled the audio stream");
  return description->audio;
}

Negotiation::Negotiation(CallRequest request)
    : request_(std::move(request)),
      is_transcoded_(needs_transcoding(request_)),
      has_distinct_events_(is_transcoded_ && needs_distinct_events(request_)) {
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    const Party& party = request_.parties[index];
    const Party& other = request_.parties[1 - index];
    if (is_transcoded_) encoder_ptimes_ms_[index] = select_encoder_ptime(party, other);
    binding_.parties[index].formats = is_transcoded_ ? list_party_formats(party) : list_sent_formats(request_);
    // The transcoder does not convert comfort noise or redundancy.
    std::erase_if(binding_.parties[index].formats, [&](const EngineFormat& format) {
      if (!is_transcoded_ || is_telephone_event(format.codec)) return false;
      if (is_voice_codec(format.codec)) return is_hidden_codec(party, other, format.codec);
      return is_redundancy(format.codec) || !contains_encoding(other.accepted_codecs, format.codec);
    });
  }
  // The channel count distinguishes formats for rtpengine, and has no effect on an event's payload.
  for (std::uint32_t index = 0; has_distinct_events_ && index < kPartyCount; ++index) {
    for (EngineFormat& format : binding_.parties[index].formats) {
      if (is_telephone_event(format.codec)) format.codec.set_channel_count(index + 1);
    }
  }
  if (is_transcoded_ && request_.is_recorded) reserve_static_payload_types(request_, binding_);
  // The engine must not get events that neither pass nor become tones.
  for (std::size_t index = 0; index < kPartyCount; ++index) {
    if (!needs_tones(request_.parties[index], request_.parties[1 - index]) &&
        std::ranges::none_of(binding_.parties[1 - index].formats, is_telephone_event, &EngineFormat::codec)) {
      std::erase_if(binding_.parties[index].formats,
                    [](const EngineFormat& format) { return is_telephone_event(format.codec); });
    }
  }
}

object Negotiation::make_command() const {
  const std::size_t sender_index = step_ == Step::answer ? 1 : get_offerer_index();
  const std::size_t offerer_index = get_offerer_index();
  EngineFormats formats = binding_.parties[sender_index].formats;
  // An offer updates only the direction toward its sender. Without events it ends the detection of tones there, which
  // merges and doubles digits, while the sender's events still become tones.
  if (step_ == Step::further_offer && needs_tones(request_.parties[sender_index], request_.parties[1 - sender_index])) {
    std::erase_if(formats, [](const EngineFormat& format) { return is_telephone_event(format.codec); });
  }
  object command{{"command", step_ == Step::answer ? "answer" : "offer"},
                 {"call-id", request_.name},
                 {"from-tag", kTags[offerer_index]},
                 {"sdp", format_description(request_.parties[sender_index].endpoint, formats,
                                            encoder_ptimes_ms_[sender_index], is_transcoded_)},
                 {"ICE", "remove"}};
  if (step_ != Step::offer) command["to-tag"] = kTags[1 - offerer_index];
  // With these, rtpengine accepts only the endpoint in the SDP. With `asymmetric`, versions from 11.3 would instead
  // accept whichever source sends first.
  command["flags"] = array{"endpoint-learning-off", "strict source", "trust address"};
  // Version 12.5 otherwise renumbers the receiver's dynamic types in every offer. 10.5 only logs a warning for the
  // flag, and seldom needs a third further offer.
  if (further_offer_count_ > kPartyCount) command["flags"].as_array().emplace_back("static-codecs");
  if (request_.is_recorded) add_recording_options(command);
  if (is_transcoded_ && step_ != Step::answer) add_transcoding_options(command);
  return command;
}

// rtpengine writes "metadata" when the recording ends, so a crash loses it. It writes a party's label at once. The
// label also declares the formats that a recording may have, but that rtpengine's SDP need not list.
void Negotiation::add_recording_options(object& command) const {
  command["record call"] = "yes";
  if (step_ != Step::offer) return;
  std::string label = request_.recording_metadata;
  std::ranges::replace_if(label, absl::ascii_iscntrl, ' ');
  if (!label.empty()) command["metadata"] = label;
  if (const EngineFormats formats = is_transcoded_ ? list_opaque_formats(request_) : EngineFormats();
      !formats.empty()) {
    label += "\r\n";
    for (const EngineFormat& format : formats) label += format_attributes(format);
  }
  if (!label.empty()) command["label"] = label;
}

Codecs Negotiation::list_exclusive_codecs(std::size_t party_index) const {
  Codecs other_codecs;
  for (const EngineFormat& format : binding_.parties[1 - party_index].formats) other_codecs.push_back(format.codec);
  const bool has_tones = needs_tones(request_.parties[party_index], request_.parties[1 - party_index]);
  Codecs codecs;
  for (const EngineFormat& format : binding_.parties[party_index].formats) {
    const bool is_exclusive = is_telephone_event(format.codec)
                                  ? has_tones || has_distinct_events_
                                  : is_voice_codec(format.codec) && !contains_encoding(other_codecs, format.codec);
    if (is_exclusive) codecs.push_back(format.codec);
  }
  return codecs;
}

void Negotiation::add_transcoding_options(object& command) const {
  const std::size_t offerer_index = get_offerer_index();
  array masked;
  array added;
  // rtpengine itself adds telephone-event and CN at the clock rates of these, if the offerer has them at any.
  Codecs offered_codecs = list_exclusive_codecs(1 - offerer_index);
  for (const proto::Codec& codec : offered_codecs) added.emplace_back(format_transcoding_target(codec));
  // Events that it adds itself can take a payload type of the offerer, and further offers would then never converge.
  for (const EngineFormat& format : binding_.parties[offerer_index].formats) offered_codecs.push_back(format.codec);
  for (const EngineFormat& format : binding_.parties[1 - offerer_index].formats) {
    if (step_ == Step::further_offer && is_telephone_event(format.codec) &&
        !contains_encoding(offered_codecs, format.codec)) {
      added.emplace_back(format_transcoding_target(format.codec));
    }
  }
  for (const proto::Codec& codec : list_exclusive_codecs(offerer_index)) {
    masked.emplace_back(format_encoding(codec));
    // The reply then lists the codec only if rtpengine can encode it. The answer omits it.
    if (step_ == Step::offer) added.emplace_back(format_transcoding_target(codec));
  }
  command["codec"] = object{{"mask", masked}, {"transcode", added}};
  // Otherwise rtpengine applies the latest a=ptime to both parties.
  if (encoder_ptimes_ms_[0] != encoder_ptimes_ms_[1]) {
    command["ptime"] = encoder_ptimes_ms_[1 - offerer_index];
    command["ptime-reverse"] = encoder_ptimes_ms_[offerer_index];
  }
}

Result<> Negotiation::handle_reply(const object& reply) {
  const Result<proto::Media> media = parse_reply_media(reply);
  if (!media) return tl::make_unexpected(media.error());
  const Step step = std::exchange(step_, Step::complete);
  binding_.parties[step == Step::answer ? 0 : 1 - get_offerer_index()].endpoint = to_endpoint(media->endpoint());
  if (step == Step::offer) {
    step_ = Step::answer;
    if (request_.is_recorded) {
      binding_.recording_status =
          parse_recording_path(reply).map([&](const auto& path) { binding_.recording_path = path; });
    }
  }
  if (!is_transcoded_) return {};
  return handle_codecs(step, {media->codecs().begin(), media->codecs().end()}).map([this] {
    if (!is_complete()) return;
    restore_common_codecs(request_, binding_);
    restore_recorded_events(request_, binding_);
  });
}

Result<> Negotiation::handle_codecs(Step step, const Codecs& codecs) {
  const auto is_listed = [&](const proto::Codec& codec) {
    return is_voice_codec(codec) && contains_encoding(codecs, codec);
  };
  if (step == Step::answer && list_exclusive_codecs(0).empty() &&
      std::ranges::none_of(binding_.parties[0].formats, is_listed, &EngineFormat::codec)) {
    // rtpengine knows none of the common codecs, so restore_common_codecs must pass them and their events.
    std::erase_if(binding_.parties[0].formats, [](const EngineFormat& format) { return is_voice_codec(format.codec); });
  }
  if (step == Step::answer) {
    const bool has_tone_detector =
        needs_tones(request_.parties[1], request_.parties[0]) &&
        std::ranges::any_of(binding_.parties[0].formats, is_voice_codec, &EngineFormat::codec);
    const bool has_all_codecs =
        std::ranges::all_of(list_exclusive_codecs(0), std::bind_front(contains_encoding, codecs));
    return has_all_codecs && !has_tone_detector ? Result<>{} : start_further_offer();
  }
  if (const Codecs& accepted = request_.parties[0].accepted_codecs;
      step == Step::offer && !accepted.empty() && std::ranges::none_of(accepted, is_listed)) {
    return make_transcoding_error(0);
  }
  const std::size_t receiver_index = 1 - get_offerer_index();
  const EngineFormats previous_formats = binding_.parties[receiver_index].formats;
  return adopt_payload_types(receiver_index, codecs).and_then([&] {
    constexpr auto kType = &EngineFormat::engine_payload_type;
    const bool is_unchanged =
        std::ranges::equal(previous_formats, binding_.parties[receiver_index].formats, {}, kType, kType);
    return step == Step::offer || is_unchanged ? Result<>{} : start_further_offer();
  });
}

Result<> Negotiation::start_further_offer() {
  if (further_offer_count_++ == kMaxFurtherOfferCount) {
    return make_error("rtpengine still renumbers the payload types after {} offers", kMaxFurtherOfferCount);
  }
  step_ = Step::further_offer;
  return {};
}

Result<> Negotiation::adopt_payload_types(std::size_t party_index, const Codecs& offered) {
  const Codecs& accepted = request_.parties[party_index].accepted_codecs;
  bool has_voice_codec = false;
  EngineFormats& formats = binding_.parties[party_index].formats;
  for (const EngineFormat& format : std::exchange(formats, {})) {
    const auto match = std::ranges::find_if(offered, [&](const proto::Codec& codec) {
      return has_same_encoding(format.codec, codec) &&
             (!has_distinct_events_ || !is_telephone_event(codec) || (codec.channel_count() > 1) == (party_index == 1));
    });
    if (match == offered.end()) continue;
    formats.push_back({format.codec, static_cast<std::uint8_t>(match->payload_type() % kPayloadTypeCount)});
    has_voice_codec |= is_voice_codec(format.codec) && (accepted.empty() || contains_encoding(accepted, format.codec));
  }
  return has_voice_codec ? Result<>{} : make_transcoding_error(party_index);
}

tl::unexpected<std::string> Negotiation::make_transcoding_error(std::size_t receiver_index) const {
  const auto get_name = [&](std::size_t index) {
    const EngineFormats formats = list_party_formats(request_.parties[index]);
    return formats.empty() ? std::string() : formats[0].codec.name();
  };
  return tl::make_unexpected(format_transcoding_error(get_name(1 - receiver_index), get_name(receiver_index)));
}

}  // namespace pomona::agent
