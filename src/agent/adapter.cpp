#include "agent/adapter.hpp"

#include <spdlog/spdlog.h>

#include "engine/file_names.hpp"
#include "packet/rtcp.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

constexpr Duration kRepairInterval = 1s;

// Returns, serialized, the part of `call` that concerns the engine. The relay alone handles changes to the rest.
std::string serialize_media_settings(const proto::Call& call) {
  proto::Call settings;
  *settings.mutable_service() = call.service();
  for (const proto::Leg& leg : call.legs()) *settings.add_legs() = extract_media_settings(leg);
  return settings.SerializeAsString();
}

}  // namespace

Adapter::Adapter(const AdapterConfig& config, std::uint32_t capacity, const BackendFactory& make_backend,
                 Handlers handlers)
    : capacity_(capacity),
      prepared_call_count_(config.prepared_call_count),
      handlers_(std::move(handlers)),
      prompts_(config.prompt_directory, disk_thread_),
      driver_(make_backend, config.local_address),
      health_check_(driver_, capacity, config.health_timeout, [this] { handle_restart(); }) {}

void Adapter::start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) {
  Session& session = sessions_[index];
  session.description = description;
  session.last_relay_packet_time = now;
  create_call(session, now);
}

void Adapter::update_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) {
  if (serialize_media_settings(description.call) != serialize_media_settings(sessions_.at(index).description.call)) {
    start_session(index, description, now);
  }
}

void Adapter::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now, engine::MediaOutput&) {
  for (const auto& [index, tunnel] : packets) {
    Session& session = sessions_.at(index);
    if (now - std::exchange(session.last_relay_packet_time, now) > kRepairInterval) session.call->check_existence();
    if (session.call->get_status() == BackendCall::Status::lost) create_call(session, now);
    session.call->send_packet(tunnel.header.leg_index, tunnel.payload);
  }
}

void Adapter::handle_tick(TimePoint now, engine::MediaOutput& output) {
  output_ = &output;
  driver_.dispatch_events();
  health_check_.handle_tick(now);
  for (auto& [index, session] : sessions_) {
    const BackendCall::Status status = session.call->get_status();
    if (status == BackendCall::Status::ready && session.prompt) send_prompt(session, now);
    if (status == BackendCall::Status::failed && !session.is_failure_reported) report_failure(session);
  }
  if (capacity_probe_) update_usable_capacity();
  if (now >= next_repair_time_ && is_healthy(now)) {
    next_repair_time_ = now + kRepairInterval;
    repair_calls(now);
  }
  if (is_healthy(now)) refill_pool();
}

void Adapter::handle_restart() {
  pool_.limit_size(0);
  handlers_.handle_restart();
}

void Adapter::create_call(Session& session, TimePoint now) {
  const proto::Call& call = session.description.call;
  CallRequest& request = session.request;
  request = {.name = engine::encode_call_id(call.id()),
             .parties = {Party{call.legs(0)}, Party{call.legs(call.legs_size() - 1)}},
             .is_recorded = call.service().record()};
  session.is_failure_reported = false;
  session.last_engine_packet_time = {};
  if (call.service().type() == proto::Service::TYPE_PROMPT) {
    // The engine transcodes from PCMU to the codecs that the agent cannot encode.
    proto::Codec& codec = *request.parties[1].media.mutable_codec();
    if (!audio::make_audio_codec(codec.name())) codec = sdp::to_proto(*sdp::find_codec("PCMU"));
    session.prompt = {{prompts_, call.service(), session.description.start_time, now},
                      audio::make_audio_codec(codec.name()),
                      {.marker = true,
                       .payload_type = static_cast<std::uint8_t>(codec.payload_type()),
                       .ssrc = static_cast<Ssrc>(random_())}};
  } else {
    session.prompt.reset();
  }
  const auto handle_packet = std::bind_front(&Adapter::forward_to_relay, this, std::ref(session));
  session.call = pool_.take_call(request);
  if (session.call) return session.call->set_packet_handler(handle_packet);
  pool_.limit_size(get_max_pool_size());
  session.call = std::make_unique<BackendCall>(driver_, request, handle_packet);
}

void Adapter::send_prompt(Session& session, TimePoint now) const {
  auto& [player, encoder, header] = *session.prompt;
  if (const auto error = player.take_due_error(now)) handlers_.handle_failure(session.description.address, *error);
  while (const auto frame = player.take_due_frame(audio::count_packet_samples(session.description.call.legs(0)), now)) {
    std::vector<std::uint8_t> bytes = encoder->encode_samples(frame->samples);
    bytes.insert(bytes.begin(), packet::kRtpHeaderSize, 0);
    header.timestamp = frame->timestamp;
    packet::write_rtp_header(bytes.data(), header);
    session.call->send_packet(1, bytes);
    header.marker = false;
    ++header.sequence_number;
  }
}

void Adapter::forward_to_relay(Session& session, std::size_t party_index, Bytes packet) {
  session.last_engine_packet_time = Clock::now();
  const proto::Call& call = session.description.call;
  const bool is_echo = call.service().type() == proto::Service::TYPE_ECHO;
  const bool is_rtcp = packet::is_rtcp(packet);
  const std::size_t leg_index = is_echo ? 1 - party_index : party_index;
  // Echoed RTCP would be the SBC's own reports.
  if (std::cmp_greater_equal(leg_index, call.legs_size()) || (is_echo && is_rtcp)) return;
  const packet::TunnelType type = is_rtcp ? packet::TunnelType::rtcp : packet::TunnelType::rtp;
  output_->send_packet(session.description.address.make_header(leg_index, type), packet);
}

void Adapter::report_failure(Session& session) {
  session.is_failure_reported = true;
  handlers_.handle_failure(session.description.address, session.call->get_error());
  // One plain call tells a shortage from a cause that is specific to the session, whatever the engine's error text.
  if (!capacity_probe_ && usable_capacity_ == capacity_) capacity_probe_.emplace(driver_, 1);
}

void Adapter::update_usable_capacity() {
  const std::optional<std::uint32_t> spare_call_count = capacity_probe_->poll_result();
  if (!spare_call_count) return;
  capacity_probe_.reset();
  if (usable_capacity_ == capacity_ && *spare_call_count > 0) return;
  const std::uint32_t usable_capacity = std::min(capacity_, sum_ready_costs() + *spare_call_count);
  if (std::exchange(usable_capacity_, usable_capacity) == usable_capacity) return;
  spdlog::warn("event=engine_capacity usable_capacity={} capacity={}", usable_capacity, capacity_);
  pool_.limit_size(get_max_pool_size());
  handlers_.handle_capacity_change(usable_capacity);
}

std::uint32_t Adapter::sum_ready_costs() const {
  std::uint32_t sum = 0;
  for (const auto& [index, session] : sessions_) {
    if (session.call->get_status() == BackendCall::Status::ready) sum += session.description.call.cost();
  }
  return sum;
}

// An engine may time a call out, on hold or after a stall, but only the relay decides when a call ends.
void Adapter::repair_calls(TimePoint now) {
  for (auto& [index, session] : sessions_) {
    if (session.call->is_defunct()) {
      create_call(session, now);
    } else if (now - session.last_engine_packet_time > kRepairInterval) {
      session.call->check_existence();
    }
  }
  if (usable_capacity_ < capacity_ && !capacity_probe_)
    capacity_probe_.emplace(driver_, capacity_ - std::min(capacity_, sum_ready_costs()));
  pool_.check_calls();
  // Replacing the oldest call lets the pool follow a change in the codec mix.
  if (pool_.get_size() > 1) pool_.limit_size(pool_.get_size() - 1);
}

// Prepared calls occupy only capacity that no session uses.
std::size_t Adapter::get_max_pool_size() const {
  if (usable_capacity_ < capacity_) return 0;
  return std::min(prepared_call_count_, capacity_ - std::min<std::size_t>(capacity_, sessions_.size()));
}

// The calls of a failed engine resemble this engine's, so the sessions serve as templates in turn.
void Adapter::refill_pool() {
  if (sessions_.empty() || pool_.get_size() >= get_max_pool_size()) return;
  const auto next = sessions_.upper_bound(last_sampled_index_);
  const auto& [index, session] = next != sessions_.end() ? *next : *sessions_.begin();
  last_sampled_index_ = index;
  if (session.call->get_status() == BackendCall::Status::ready) pool_.prepare_call(session.request);
}

}  // namespace pomona::agent
