#include "ng/stream_selection.hpp"

#include <bitset>

#include "api/call_validation.hpp"
#include "common/call_legs.hpp"

namespace pomona::ng {
namespace {

using sdp::Description;

bool is_audio(const proto::Media& stream) { return stream.opaque().media_type() == "audio"; }

// Returns the pair that carries the m= line `line_index` now.
std::optional<std::uint32_t> find_current_pair(const Legs& legs, std::uint32_t line_index) {
  for (int index = 0; index + 1 < legs.size(); index += 2) {
    if ((legs[index].has_remote() || legs[index + 1].has_remote()) && legs[index].line_index() == line_index)
      return index / 2;
  }
  return std::nullopt;
}

Result<proto::Media> read_usable_stream(const Description& description, std::uint32_t line_index) {
  return sdp::read_opaque_stream(description, line_index).and_then([](proto::Media stream) {
    return validate_endpoints(stream).map([&] { return std::move(stream); });
  });
}

// Replaces description.audio, which is the first plain audio, if the streams that are carried now call for that.
void select_offered_audio(Description& description, const Legs& legs, const OpaqueRestrictions& restrictions) {
  // A line that has carried a fax or SRTP is new audio.
  const auto is_carried_opaquely = [&](const proto::Media& audio) {
    const int pair_index = static_cast<int>(find_current_pair(legs, audio.line_index()).value_or(0));
    return pair_index != 0 && restrictions.audio.empty() && is_opaque_audio(legs[2 * pair_index]) &&
           !sdp::is_srtp(legs[2 * pair_index].opaque().protocol());
  };
  if (!legs.empty() && find_current_pair(legs, legs[0].line_index()) == 0U) {
    if (description.is_audio_line(legs[0].line_index())) return;
    if (const auto audio = sdp::read_audio(description, legs[0].line_index())) {
      description.audio = *audio;
      return;
    }
    if (const auto stream = sdp::read_opaque_stream(description, legs[0].line_index()); stream && is_audio(*stream))
      return description.audio.Clear();
  }
  for (std::uint32_t index = 0; !sdp::is_disabled(description.audio) && is_carried_opaquely(description.audio);) {
    if (++index >= description.get_line_count()) return description.audio.Clear();
    if (const auto audio = sdp::read_audio(description, index)) description.audio = *audio;
  }
}

// Gives each of `streams` a pair, and removes those for which none is left.
void assign_pairs(sdp::Streams& streams, const Legs& legs, bool has_plain_audio) {
  std::bitset<kMaxStreamCount> is_taken;
  is_taken[0] = has_plain_audio;
  for (proto::Media& stream : streams) {
    const std::optional<std::uint32_t> pair_index = find_current_pair(legs, stream.line_index());
    stream.set_pair_index(pair_index && !is_taken[*pair_index] ? *pair_index : kMaxStreamCount);
    if (pair_index) is_taken.set(*pair_index);
  }
  // The first pair decides the call's idle timeout, so audio chooses first.
  for (const bool is_audio_turn : {true, false}) {
    for (proto::Media& stream : streams) {
      if (stream.pair_index() != kMaxStreamCount || is_audio(stream) != is_audio_turn || is_taken.all()) continue;
      std::uint32_t pair_index = 0;
      while (is_taken[pair_index]) ++pair_index;
      stream.set_pair_index(pair_index);
      is_taken.set(pair_index);
    }
  }
  sdp::erase_elements(streams, [](const proto::Media& stream) { return stream.pair_index() == kMaxStreamCount; });
  std::ranges::sort(streams, {}, &proto::Media::pair_index);
}

bool is_selected(const Description& description, std::uint32_t line_index) {
  return description.is_audio_line(line_index) || description.find_opaque_stream(line_index) != nullptr;
}

bool has_no_stream(const Description& description) {
  return sdp::is_disabled(description.audio) && description.opaque_streams.empty();
}

std::string_view get_media_type(const proto::Media& stream) {
  return stream.has_opaque() ? std::string_view(stream.opaque().media_type()) : "audio";
}

// Contrary to RFC 3264, some answerers omit or reorder m= lines, or change the media type of the only one.
std::optional<std::uint32_t> find_answering_line(const Description& answer, const proto::Media& offered,
                                                 const std::vector<const proto::Media*>& all_offered) {
  const auto has_type = [&](std::uint32_t line_index, const proto::Media& stream) {
    const sdp::MediaLine line = answer.get_media_line(line_index);
    return line.port != 0 && equals_ignoring_case(line.type, get_media_type(stream));
  };
  const auto is_at_offered_index = [&](const proto::Media* stream, std::uint32_t line_index) {
    return stream->line_index() == line_index && has_type(line_index, *stream);
  };
  const std::uint32_t line_count = answer.get_line_count();
  if (offered.line_index() < line_count && has_type(offered.line_index(), offered)) return offered.line_index();
  for (std::uint32_t index = 0; index < line_count; ++index) {
    if (has_type(index, offered) && !is_selected(answer, index) &&
        std::ranges::none_of(all_offered, [&](const auto* stream) { return is_at_offered_index(stream, index); })) {
      return index;
    }
  }
  if (all_offered.size() == 1 && offered.has_opaque() && line_count == 1 && answer.get_media_line(0).port != 0)
    return 0;
  return std::nullopt;
}

// `first_audio` is the first plain audio of `answer`.
Result<> select_answering_stream(Description& answer, std::uint32_t line_index, const proto::Media& offered,
                                 const proto::Offer& offer, proto::Media& first_audio) {
  if (!offered.has_opaque() && !(offer.forwards_keys() && sdp::has_keys(answer, line_index))) {
    if (!sdp::is_disabled(first_audio) && first_audio.line_index() == line_index) {
      answer.audio = std::move(first_audio);
      return {};
    }
    return sdp::read_audio(answer, line_index, offer.media().codecs()).map([&](proto::Media audio) {
      answer.audio = std::move(audio);
    });
  }
  return read_usable_stream(answer, line_index).map([&](proto::Media stream) {
    stream.set_pair_index(offered.pair_index());
    answer.opaque_streams.Add(std::move(stream));
  });
}

// One endpoint cannot belong to two legs. An offer may name it for alternatives, of which the answer should take one.
void remove_repeated_endpoints(Description& answer, const proto::Offer& offer) {
  sdp::Streams& streams = answer.opaque_streams;
  const proto::Media& offered_audio = sdp::is_disabled(answer.audio) ? answer.audio : offer.media();
  sdp::Streams offered_streams;
  for (int index = 0; index < streams.size();) {
    const proto::Media* offered = find_stream(offer.opaque_media(), streams[index].pair_index());
    const proto::Media& copy = *offered_streams.Add() = offered != nullptr ? *offered : offer.media();
    if (repeats_endpoint(streams[index], answer.audio, streams) ||
        repeats_endpoint(copy, offered_audio, offered_streams)) {
      streams.DeleteSubrange(index, 1);
      offered_streams.RemoveLast();
    } else {
      ++index;
    }
  }
}

}  // namespace

OpaqueRestrictions::OpaqueRestrictions(const proto::Call& call, const Options& options,
                                       bool group_admits_opaque_streams) {
  if (!group_admits_opaque_streams && !has_opaque_stream(call)) any_stream = "calls.direct = false or feature level 0";
  audio = !any_stream.empty() ? any_stream : api::find_payload_service(call);
  const CodecOptions& codecs = options.codecs;
  const bool converts = !codecs.transcoded.empty() || !codecs.accepted.empty() || !codecs.consumed.empty() ||
                        options.ptime_ms || options.reverse_ptime_ms;
  if (audio.empty() && converts) audio = "transcoding or a ptime option";
  if (options.is_avpf || options.removes_keys) srtp = "an option that asks for plain RTP";
}

std::string_view OpaqueRestrictions::find_reason(const proto::OpaqueStream& stream) const {
  const std::string_view reason = stream.media_type() == "audio" ? audio : any_stream;
  return reason.empty() && sdp::is_srtp(stream.protocol()) ? srtp : reason;
}

Result<> validate_endpoints(const proto::Media& media) {
  for (const proto::Endpoint* endpoint : {&media.endpoint(), &media.rtcp_endpoint()}) {
    if (endpoint->address() == 0) continue;
    if (auto result = api::validate_remote(to_endpoint(*endpoint)); !result)
      return make_error("sdp: {}", result.error());
  }
  return {};
}

Result<> select_offered_streams(Description& description, const Legs& current_legs,
                                const OpaqueRestrictions& restrictions) {
  if (description.get_line_count() == 0 &&
      (!restrictions.any_stream.empty() || std::ranges::any_of(current_legs, &proto::Leg::has_remote)))
    return make_error("sdp: it has no m= line");
  if (description.get_line_count() > 1) select_offered_audio(description, current_legs, restrictions);
  std::optional<std::string> error;
  bool has_declined_audio = false;
  for (std::uint32_t index = 0; index < description.get_line_count(); ++index) {
    if (description.is_audio_line(index)) continue;
    const sdp::MediaLine line = description.get_media_line(index);
    if (line.port == 0) continue;
    Result<proto::Media> stream = read_usable_stream(description, index);
    if (const std::string_view reason = stream ? restrictions.find_reason(stream->opaque()) : ""; !reason.empty()) {
      stream = make_error("sdp: {} is not supported with {}", sdp::get_stream_name(stream->opaque()), reason);
    }
    if (stream) {
      description.opaque_streams.Add(std::move(*stream));
    } else if (!has_declined_audio) {
      has_declined_audio = equals_ignoring_case(line.type, "audio");
      if (has_declined_audio || !error) error = stream.error();
    }
  }
  const bool has_plain_audio = !sdp::is_disabled(description.audio);
  if (!description.opaque_streams.empty()) assign_pairs(description.opaque_streams, current_legs, has_plain_audio);
  // A call must not go on without the audio that it has asked for.
  const bool has_audio = has_plain_audio || std::ranges::any_of(description.opaque_streams, is_audio);
  if (error && (has_declined_audio ? !has_audio : has_no_stream(description))) return tl::make_unexpected(*error);
  return validate_endpoints(description.audio);
}

Result<> select_answered_streams(Description& description, const proto::Offer& offer) {
  const bool is_plain = offer.opaque_media().empty() && !offer.forwards_keys();
  if (is_plain && !sdp::is_disabled(description.audio)) return validate_endpoints(description.audio);
  std::vector<const proto::Media*> offered_streams;
  if (!sdp::is_disabled(offer.media())) offered_streams.push_back(&offer.media());
  for (const proto::Media& stream : offer.opaque_media()) offered_streams.push_back(&stream);
  if (description.get_line_count() == 0 && !offered_streams.empty()) return make_error("sdp: it has no m= line");
  proto::Media first_audio = std::exchange(description.audio, {});
  for (const proto::Media* offered : offered_streams) {
    const std::optional<std::uint32_t> line_index = find_answering_line(description, *offered, offered_streams);
    if (!line_index) continue;
    Result<> result = select_answering_stream(description, *line_index, *offered, offer, first_audio);
    if (!result && offered->pair_index() == 0) return result;
  }
  remove_repeated_endpoints(description, offer);
  for (std::uint32_t index = 0; has_no_stream(description) && index < description.get_line_count(); ++index) {
    if (const sdp::MediaLine line = description.get_media_line(index); line.port != 0)
      return make_error("sdp: m={:?} answers no stream of the offer", line.text.substr(0, 100));
  }
  return validate_endpoints(description.audio);
}

Result<> select_repeated_streams(Description& description, const Legs& current_legs,
                                 const OpaqueRestrictions& restrictions) {
  if (Result<> result = select_offered_streams(description, current_legs, restrictions); !result) return result;
  sdp::Streams& streams = description.opaque_streams;
  if (!sdp::is_disabled(description.audio) && is_opaque(current_legs[0])) {
    const Result<proto::Media> stream = sdp::read_opaque_stream(description, description.audio.line_index());
    if (!stream) return tl::make_unexpected(stream.error());
    *streams.Add() = *stream;
    description.audio.Clear();
  }
  sdp::erase_elements(streams, [&](const proto::Media& stream) {
    return stream.pair_index() != 0 && find_current_pair(current_legs, stream.line_index()) != stream.pair_index();
  });
  return {};
}

const proto::Media& get_first_stream(const proto::Media& audio, const sdp::Streams& opaque_streams) {
  const proto::Media* stream = find_stream(opaque_streams, 0);
  return stream != nullptr ? *stream : audio;
}

const proto::Media* find_stream(const sdp::Streams& streams, std::uint32_t pair_index) {
  const auto stream = std::ranges::find(streams, pair_index, &proto::Media::pair_index);
  return stream != streams.end() ? &*stream : nullptr;
}

bool repeats_endpoint(const proto::Media& stream, const proto::Media& audio, const sdp::Streams& opaque_streams) {
  const Endpoint endpoint = to_endpoint(stream.endpoint());
  const auto has_endpoint = [&](const proto::Media& other) { return to_endpoint(other.endpoint()) == endpoint; };
  return endpoint.is_specified() &&
         (has_endpoint(audio) || &*std::ranges::find_if(opaque_streams, has_endpoint) != &stream);
}

}  // namespace pomona::ng
