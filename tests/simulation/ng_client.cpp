#include "tests/simulation/ng_client.hpp"

#include "common/endpoint_proto.hpp"
#include "ng/bencode.hpp"
#include "ng/message.hpp"
#include "sdp/description.hpp"
#include "tests/simulation/bridged_call.hpp"

namespace pomona::simulation {
namespace {

namespace json = boost::json;
using control::Outcome;
using control::Response;

constexpr Duration kRetransmissionInterval = 100ms;

std::string get_party_tag(int leg) { return fmt::format("leg{}", leg); }

std::string format_description(const proto::Leg& leg) {
  return fmt::format(
      "v=0\r\no=- 1 1 IN IP4 {0}\r\ns=-\r\nc=IN IP4 {0}\r\nt=0 0\r\nm=audio {1} RTP/AVP 0 {2}\r\n"
      "a=rtpmap:{2} telephone-event/8000\r\n",
      to_string(to_endpoint(leg.remote()).address), leg.remote().port(), kEventPayloadType);
}

std::string encode_command(const json::object& command) {
  std::string body;
  ng::encode_bencode(command, body);
  return body;
}

std::string get_text(const json::object& reply, std::string_view key) {
  return reply.contains(key) ? std::string(reply.at(key).as_string()) : "";
}

Response to_response(const json::object& reply) {
  if (get_text(reply, "result") == "ok") return {};
  if (get_text(reply, "result") == "load limit") return {Outcome::no_capacity, get_text(reply, "message")};
  // Within a dialog, only its text tells a refusal from other errors.
  const std::string reason = get_text(reply, "error-reason");
  if (reason.find("cannot be claimed") != std::string::npos) return {Outcome::claim_unavailable, reason};
  if (reason.find("the engines refuse") != std::string::npos) return {Outcome::engine_refused, reason};
  const bool is_refusal = reason.ends_with("was refused before") || find_outage(reason).has_value();
  return {is_refusal ? Outcome::overloaded : Outcome::invalid, reason};
}

}  // namespace

void NgClient::negotiate_media(const proto::Call& call, int offering_leg, const ResponseHandler& handle_response) {
  const int answering_leg = 1 - offering_leg;
  json::object offer{{"command", "offer"},
                     {"call-id", call.id()},
                     {"from-tag", get_party_tag(offering_leg)},
                     {"via-branch", std::to_string(last_cookie_)},
                     {"sdp", format_description(call.legs(offering_leg))}};
  json::object answer = offer;
  answer["command"] = "answer";
  answer["to-tag"] = get_party_tag(answering_leg);
  answer["sdp"] = format_description(call.legs(answering_leg));
  // Only the caller's party sends an offer outside a dialog.
  if (offering_leg != 0) offer["to-tag"] = get_party_tag(answering_leg);
  offer["supports"].emplace_array().emplace_back("load limit");
  json::array& flags = offer["flags"].emplace_array();
  flags.emplace_back(fmt::format("cost={}", call.cost()));
  if (!is_bridged(call)) flags.emplace_back("route=engine");
  if (call.is_emergency()) flags.emplace_back("emergency");

  send_command(encode_command(offer),
               [=, this, body = encode_command(answer)](const Response& offer_response, Endpoint answerer_local) {
                 if (offer_response.outcome != Outcome::ok) return handle_response(offer_response);
                 send_command(body, [=](Response response, Endpoint offerer_local) {
                   auto& legs = response.calls.emplace_back().legs;
                   legs.resize(kMaxLegCount);
                   legs[offering_leg].local = offerer_local;
                   legs[answering_leg].local = answerer_local;
                   handle_response(response);
                 });
               });
}

void NgClient::set_recording(const proto::Call& call, const ResponseHandler& handle_response) {
  const std::string_view name = call.service().record() ? "start recording" : "stop recording";
  send_command(encode_command({{"command", name}, {"call-id", call.id()}}),
               [handle_response](Response response, Endpoint /*local*/) {
                 for (const char* cause : {"no free capacity", "no engine processes media", "the engines refuse"}) {
                   if (response.message.find(cause) != std::string::npos) response.outcome = Outcome::no_capacity;
                 }
                 handle_response(response);
               });
}

void NgClient::delete_dialog(const proto::Call& call, const ResponseHandler& handle_response) {
  send_command(encode_command({{"command", "delete"}, {"call-id", call.id()}, {"from-tag", get_party_tag(0)}}),
               [handle_response](const Response& response, Endpoint /*local*/) { handle_response(response); });
}

void NgClient::receive_datagram(std::string_view datagram) {
  const ng::Message message = ng::split_message(datagram).value();
  const auto node = pending_commands_.extract(std::stoull(std::string(message.cookie)));
  if (!node) return;
  const json::object reply = ng::decode_body(message).value();
  const std::string description = get_text(reply, "sdp");
  Endpoint local;
  if (!description.empty()) local = to_endpoint(sdp::parse_description(description).value().audio.endpoint());
  const Response response = to_response(reply);
  if (response.outcome == Outcome::overloaded) {
    refused_cookies_.insert(node.key());
  }
  node.mapped().handle_reply(response, local);
}

Duration NgClient::get_longest_wait() const {
  if (pending_commands_.empty()) return {};
  return environment_.scheduler.get_time() - pending_commands_.begin()->second.start_time;
}

void NgClient::send_command(const std::string& body, ReplyHandler handle_reply) {
  const std::uint64_t cookie = ++last_cookie_;
  pending_commands_[cookie] = {fmt::format("{} {}", cookie, body), std::move(handle_reply),
                               environment_.scheduler.get_time()};
  send_attempt(cookie);
}

void NgClient::send_attempt(std::uint64_t cookie) {
  const auto pending = pending_commands_.find(cookie);
  if (pending == pending_commands_.end()) return;
  send_datagram_(pending->second.datagram);
  environment_.schedule_duplicate(group_, [this, cookie, datagram = pending->second.datagram] {
    if (!refused_cookies_.contains(cookie)) send_datagram_(datagram);
  });
  environment_.scheduler.schedule_task(kRetransmissionInterval, [this, cookie] { send_attempt(cookie); });
}

}  // namespace pomona::simulation
