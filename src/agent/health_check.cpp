#include "agent/health_check.hpp"

#include <spdlog/spdlog.h>

#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

constexpr Duration kSendInterval = 5ms;
// kSendInterval of PCMU.
constexpr std::uint32_t kPayloadSize = 40;
constexpr Duration kRepairInterval = 250ms;

}  // namespace

void HealthCheck::handle_tick(TimePoint now) {
  if (std::exchange(was_healthy_, is_healthy(now)) != is_healthy(now)) {
    spdlog::log(was_healthy_ ? spdlog::level::info : spdlog::level::warn, "event=engine_health healthy={}",
                was_healthy_);
  }
  if (!is_healthy(now) && now >= next_repair_time_) {
    next_repair_time_ = now + kRepairInterval;
    repair_call();
  }
  if (call_ && call_->get_status() == BackendCall::Status::ready && now >= next_send_time_) {
    next_send_time_ = now + kSendInterval;
    send_packet(now);
  }
}

void HealthCheck::repair_call() {
  const BackendCall::Status status = call_ ? call_->get_status() : BackendCall::Status::failed;
  if (status == BackendCall::Status::ready) call_->check_existence();
  if (status == BackendCall::Status::lost) {
    spdlog::warn("event=engine_restarted");
    handle_restart_();
  }
  if (status == BackendCall::Status::lost || status == BackendCall::Status::failed) create_call();
}

void HealthCheck::create_call() {
  CallRequest request{.name = "pomona-health"};
  for (Party& party : request.parties) *party.media.mutable_codec() = sdp::to_proto(*sdp::find_codec("PCMU"));
  call_.emplace(driver_, std::move(request), [this](std::size_t, Bytes bytes) { handle_packet(bytes); });
}

void HealthCheck::send_packet(TimePoint now) {
  ++sent_packet_count_;
  std::array<std::uint8_t, packet::kRtpHeaderSize + kPayloadSize> bytes{};
  std::uint8_t* payload =
      packet::write_rtp_header(bytes.data(), {.sequence_number = static_cast<std::uint16_t>(sent_packet_count_),
                                              .timestamp = sent_packet_count_ * kPayloadSize,
                                              .ssrc = Ssrc{1}});
  packet::store_big_endian(payload, now.time_since_epoch().count());
  call_->send_packet(0, bytes);
}

void HealthCheck::handle_packet(Bytes bytes) {
  const auto rtp = packet::parse_rtp(bytes);
  if (!rtp || packet::is_rtcp(bytes) || rtp->payload.size() != kPayloadSize) return;
  returned_send_time_ = TimePoint(Duration(packet::load_big_endian<Duration::rep>(rtp->payload.data())));
}

}  // namespace pomona::agent
