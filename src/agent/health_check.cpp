#include "agent/health_check.hpp"

#include <spdlog/spdlog.h>

#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {
namespace {

constexpr Duration kSendInterval = 5ms;
// kSendInterval of PCMU.
constexpr std::uint32_t kPayloadSize = 40;
constexpr Duration kRepairInterval = 250ms;
constexpr Duration kCapacityRetryInterval = 5s;

using Status = BackendCall::Status;

}  // namespace

void HealthCheck::handle_tick(TimePoint now) {
  if (std::exchange(was_healthy_, is_healthy(now)) != is_healthy(now)) {
    spdlog::log(was_healthy_ ? spdlog::level::info : spdlog::level::warn, "event=engine_health healthy={}",
                was_healthy_);
  }
  if (!is_healthy(now) && now >= next_repair_time_) {
    next_repair_time_ = now + kRepairInterval;
    repair_calls(now);
  }
  if (calls_.size() == 1 && now >= next_send_time_) {
    next_send_time_ = now + kSendInterval;
    send_packet(now);
  }
}

void HealthCheck::repair_calls(TimePoint now) {
  if (count_calls(Status::lost) != 0) {
    spdlog::warn("event=engine_restarted");
    handle_restart_();
    calls_.clear();
  }
  if (calls_.empty()) return create_calls();
  if (count_calls(Status::pending) != 0) return;
  if (const std::size_t failed_count = count_calls(Status::failed)) {
    spdlog::error("event=capacity_check_failed capacity={} failed_call_count={}", capacity_, failed_count);
    calls_.clear();
    next_repair_time_ = now + kCapacityRetryInterval;
    return;
  }
  while (calls_.size() > 1) calls_.pop_back();
  calls_.front().check_existence();
}

void HealthCheck::create_calls() {
  const CallRequest request = make_pcmu_request("pomona-health");
  while (calls_.size() <= capacity_) {
    calls_.emplace_back(driver_, request, [this](std::size_t, Bytes bytes) { handle_packet(bytes); });
  }
}

std::size_t HealthCheck::count_calls(Status status) const {
  return std::ranges::count(calls_, status, &BackendCall::get_status);
}

void HealthCheck::send_packet(TimePoint now) {
  ++sent_packet_count_;
  std::array<std::uint8_t, packet::kRtpHeaderSize + kPayloadSize> bytes{};
  std::uint8_t* payload =
      packet::write_rtp_header(bytes.data(), {.sequence_number = static_cast<std::uint16_t>(sent_packet_count_),
                                              .timestamp = sent_packet_count_ * kPayloadSize,
                                              .ssrc = Ssrc{1}});
  packet::store_big_endian(payload, now.time_since_epoch().count());
  calls_.front().send_packet(0, bytes);
}

void HealthCheck::handle_packet(Bytes bytes) {
  const auto rtp = packet::parse_rtp(bytes);
  if (!rtp || packet::is_rtcp(bytes) || rtp->payload.size() != kPayloadSize) return;
  returned_send_time_ = TimePoint(Duration(packet::load_big_endian<Duration::rep>(rtp->payload.data())));
}

}  // namespace pomona::agent
