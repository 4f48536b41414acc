#include "agent/adapter.hpp"

#include "engine/file_names.hpp"
#include "packet/rtcp.hpp"

namespace pomona::agent {
namespace {

constexpr Duration kRepairInterval = 1s;

// Returns, serialized, the part of `call` that concerns the engine. The relay alone handles changes to the rest.
std::string serialize_media_settings(const proto::Call& call) {
  proto::Call settings;
  *settings.mutable_service() = call.service();
  *settings.mutable_legs() = call.legs();
  for (proto::Leg& leg : *settings.mutable_legs()) {
    leg.clear_remote();
    leg.clear_remote_rtcp();
    leg.clear_rtcp_mux();
    leg.clear_direction();
    leg.clear_shares_endpoint();
  }
  return settings.SerializeAsString();
}

}  // namespace

Adapter::Adapter(const AdapterConfig& config, const BackendFactory& make_backend, std::function<void()> handle_restart)
    : driver_(make_backend, config.local_address),
      health_check_(driver_, config.health_timeout, std::move(handle_restart)) {}

void Adapter::start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) {
  Session& session = sessions_[index];
  session.description = description;
  session.last_receive_time = now;
  create_call(session);
}

void Adapter::update_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) {
  if (serialize_media_settings(description.call) != serialize_media_settings(sessions_.at(index).description.call)) {
    start_session(index, description, now);
  }
}

void Adapter::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now, engine::MediaOutput&) {
  for (const auto& [index, tunnel] : packets) {
    Session& session = sessions_.at(index);
    if (now - std::exchange(session.last_receive_time, now) > kRepairInterval) session.call->check_existence();
    if (session.call->get_status() == BackendCall::Status::lost) create_call(session);
    session.call->send_packet(tunnel.header.leg_index, tunnel.payload);
  }
}

void Adapter::handle_tick(TimePoint now, engine::MediaOutput& output) {
  output_ = &output;
  driver_.dispatch_events();
  health_check_.handle_tick(now);
  if (now >= next_repair_time_ && is_healthy(now)) {
    next_repair_time_ = now + kRepairInterval;
    repair_calls(now);
  }
}

void Adapter::create_call(Session& session) {
  const proto::Call& call = session.description.call;
  session.call.emplace(driver_,
                       CallRequest{.name = engine::encode_call_id(call.id()),
                                   .parties = {Party{call.legs(0)}, Party{call.legs(call.legs_size() - 1)}},
                                   .service = call.service(),
                                   .start_time = session.description.start_time},
                       std::bind_front(&Adapter::forward_to_relay, this, std::cref(session)));
}

void Adapter::forward_to_relay(const Session& session, std::size_t party_index, Bytes packet) {
  const proto::Call& call = session.description.call;
  const bool is_echo = call.service().type() == proto::Service::TYPE_ECHO;
  const bool is_rtcp = packet::is_rtcp(packet);
  const std::size_t leg_index = is_echo ? 1 - party_index : party_index;
  // Echoed RTCP would be the SBC's own reports.
  if (std::cmp_greater_equal(leg_index, call.legs_size()) || (is_echo && is_rtcp)) return;
  const packet::TunnelType type = is_rtcp ? packet::TunnelType::rtcp : packet::TunnelType::rtp;
  output_->send_packet(session.description.address.make_header(leg_index, type), packet);
}

// An engine may delete a call that has been silent, such as one on hold, but only the relay decides when a call ends.
void Adapter::repair_calls(TimePoint now) {
  for (auto& [index, session] : sessions_) {
    const BackendCall::Status status = session.call->get_status();
    if (status == BackendCall::Status::failed || status == BackendCall::Status::lost) {
      create_call(session);
    } else if (now - session.last_receive_time > kRepairInterval) {
      session.call->check_existence();
    }
  }
}

}  // namespace pomona::agent
