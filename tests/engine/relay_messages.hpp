// Builds what a relay sends to an engine.
#pragma once

#include "engine/effects.hpp"
#include "packet/probe.hpp"
#include "packet/rtp.hpp"
#include "sdp/proto_conversion.hpp"

#include "tests/support/packet_builders.hpp"

namespace pomona::test {

using Buffer = std::vector<std::uint8_t>;

inline const std::string kEngineSecret = "a secret for the engine tests";

inline proto::Leg make_leg(std::string_view codec, std::uint32_t ptime_ms = 20, std::uint32_t dtmf_payload_type = 101) {
  proto::Leg leg;
  *leg.mutable_codec() = sdp::to_proto(*sdp::find_codec(codec));
  leg.set_ptime_ms(ptime_ms);
  leg.set_dtmf_payload_type(dtmf_payload_type);
  return leg;
}

// Returns an echo call if there is one leg, otherwise a bridge.
inline proto::Call make_call(const std::vector<proto::Leg>& legs = {make_leg("PCMU")}) {
  proto::Call call;
  call.set_id("call");
  call.set_cost(1);
  call.mutable_legs()->Add(legs.begin(), legs.end());
  call.mutable_service()->set_type(legs.size() == 1 ? proto::Service::TYPE_ECHO : proto::Service::TYPE_BRIDGE);
  return call;
}

inline proto::Call make_prompt_call(const std::string& prompt, bool is_looping = false) {
  proto::Call call = make_call();
  call.mutable_service()->set_type(proto::Service::TYPE_PROMPT);
  call.mutable_service()->set_prompt(prompt);
  call.mutable_service()->set_loop(is_looping);
  return call;
}

inline proto::RelayMessage make_relay_message(std::uint32_t epoch) {
  proto::RelayMessage message;
  message.set_epoch(epoch);
  return message;
}

inline proto::RelayMessage make_activate(std::uint32_t epoch = 1) {
  proto::RelayMessage message = make_relay_message(epoch);
  message.mutable_activate();
  return message;
}

inline proto::RelayMessage make_inventory_request(std::uint32_t epoch = 1) {
  proto::RelayMessage message = make_relay_message(epoch);
  message.mutable_inventory_request();
  return message;
}

// Leg N has the slot 2 * pin_token + N.
inline proto::RelayMessage make_session(std::uint64_t pin_token, const proto::Call& call = make_call(),
                                        Duration elapsed = {}, std::uint32_t epoch = 1) {
  proto::RelayMessage message = make_relay_message(epoch);
  proto::Session& session = *message.mutable_session_batch()->add_sessions();
  session.set_pin_token(pin_token);
  session.set_call(call.SerializeAsString());
  session.set_version(std::hash<std::string>()(session.call()));
  session.set_elapsed_us(elapsed / 1us);
  for (int index = 0; index < call.legs_size(); ++index) session.add_leg_slots(2 * pin_token + index);
  return message;
}

inline proto::RelayMessage make_deletion(std::uint64_t pin_token) {
  proto::RelayMessage message = make_relay_message(1);
  message.mutable_session_batch()->add_ended_pin_tokens(pin_token);
  return message;
}

inline proto::RelayMessage make_commit(const proto::QuotaOffer& offer, std::uint32_t load = 0) {
  proto::RelayMessage message = make_relay_message(1);
  message.mutable_quota_commit()->set_sequence_number(offer.sequence_number());
  message.mutable_quota_commit()->set_quota(std::max(offer.quota(), load));
  return message;
}

inline Buffer make_probe(const packet::Probe& probe, Ipv4Address source, std::string_view secret = kEngineSecret) {
  Buffer bytes(packet::kProbeSize);
  packet::write_probe(bytes.data(), probe, source, Authenticator(secret, packet::kProbeKeyPurpose));
  return bytes;
}

}  // namespace pomona::test
