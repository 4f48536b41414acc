#include "agent/rtpengine_commands.hpp"

#include "common/text.hpp"
#include "sdp/description.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

using boost::json::array;
using boost::json::object;
using sdp::list_codecs;
using Codecs = std::vector<proto::Codec>;

const proto::Codec* find_same_encoding(const auto& codecs, const proto::Codec& other) {
  for (const proto::Codec& codec : codecs) {
    if (sdp::has_same_encoding(codec, other)) return &codec;
  }
  return nullptr;
}

// Keeps a client's text from adding lines to the SDP.
std::string_view get_first_line(std::string_view text) { return text.substr(0, text.find_first_of("\r\n")); }

std::string format_encoding(const proto::Codec& codec) {
  return fmt::format("{}/{}{}", get_first_line(codec.name()), codec.clock_rate(),
                     codec.channel_count() > 1 ? fmt::format("/{}", codec.channel_count()) : "");
}

std::string format_description(const Party& party, const Codecs& codecs) {
  std::string payload_types;
  std::string attributes;
  for (const proto::Codec& codec : codecs) {
    payload_types += fmt::format(" {}", codec.payload_type());
    attributes += fmt::format("a=rtpmap:{} {}\r\n", codec.payload_type(), format_encoding(codec));
    if (const std::string_view parameters = get_first_line(codec.format_parameters()); !parameters.empty()) {
      attributes += fmt::format("a=fmtp:{} {}\r\n", codec.payload_type(), parameters);
    }
  }
  if (party.media.ptime_ms() != 0) attributes += fmt::format("a=ptime:{}\r\n", party.media.ptime_ms());
  return fmt::format(
      "v=0\r\no=- 1 1 IN IP4 {0}\r\ns=-\r\nc=IN IP4 {0}\r\nt=0 0\r\nm=audio {1} RTP/AVP{2}\r\n{3}a=rtcp-mux\r\n",
      to_string(party.endpoint.address), party.endpoint.port, payload_types, attributes);
}

object make_negotiation(std::string_view name, const CallRequest& request, const Party& party, const Codecs& codecs) {
  object command = make_command(name, request);
  command["sdp"] = format_description(party, codecs);
  // Without these, rtpengine latches onto whichever socket sends first, and forwards from any source.
  command["flags"] = array{"asymmetric", "strict source", "trust address"};
  command["ICE"] = "remove";
  if (request.is_recorded) command["record call"] = "yes";
  return command;
}

}  // namespace

object make_command(std::string_view command, const CallRequest& request) {
  return {{"command", command}, {"call-id", request.name}, {"from-tag", "party0"}};
}

object make_offer(const CallRequest& request) {
  const auto& [offerer, answerer] = request.parties;
  object command = make_negotiation("offer", request, offerer, list_codecs(offerer.media));
  const bool can_pass_through = find_same_encoding(list_codecs(answerer.media), offerer.media.codec()) != nullptr &&
                                find_same_encoding(list_codecs(offerer.media), answerer.media.codec()) != nullptr;
  if (!can_pass_through) {
    command["codec"] = object{{"transcode", array{format_encoding(answerer.media.codec())}},
                              {"accept", array{offerer.media.codec().name()}}};
  }
  if (offerer.media.ptime_ms() != answerer.media.ptime_ms()) {
    command["ptime"] = answerer.media.ptime_ms();
    command["ptime-reverse"] = offerer.media.ptime_ms();
  }
  return command;
}

// The answer keeps the payload types of rtpengine's offer, which chooses its own for the codecs that it adds.
Result<Answer> make_answer(const CallRequest& request, const proto::Media& offered) {
  const Party& answerer = request.parties[1];
  PartyBinding binding{to_endpoint(offered.endpoint())};
  Codecs accepted;
  for (const proto::Codec& codec : list_codecs(answerer.media)) {
    const proto::Codec* match = find_same_encoding(offered.codecs(), codec);
    if (match == nullptr || find_same_encoding(accepted, codec) != nullptr) continue;
    accepted.push_back(*match);
    binding.payload_types.push_back(
        {static_cast<std::uint8_t>(codec.payload_type()), static_cast<std::uint8_t>(match->payload_type())});
  }
  if (std::ranges::none_of(accepted, sdp::is_voice_codec)) {
    return make_error("rtpengine cannot transcode from {:?} to {:?}", request.parties[0].media.codec().name(),
                      answerer.media.codec().name());
  }
  object command = make_negotiation("answer", request, answerer, accepted);
  command["to-tag"] = "party1";
  return Answer{std::move(command), std::move(binding)};
}

Result<proto::Media> parse_reply_media(const object& reply) {
  const boost::json::value* text = reply.if_contains("sdp");
  if (text == nullptr || !text->is_string()) return make_error("the ng reply has no sdp");
  const Result<sdp::Description> description = sdp::parse_description(text->get_string());
  if (!description) return tl::make_unexpected(description.error());
  if (sdp::is_disabled(description->audio)) return make_error("rtpengine disabled the audio stream");
  return description->audio;
}

}  // namespace pomona::agent
