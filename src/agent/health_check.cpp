#include "agent/health_check.hpp"

#include <spdlog/spdlog.h>

#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {
namespace {

constexpr Duration kSendInterval = 5ms;
// kSendInterval of PCMU.
constexpr std::uint32_t kPayloadSize = 40;
constexpr Duration kMaxTimelyDelay = 10ms;
constexpr Duration kRetryInterval = 1s;

using Status = BackendCall::Status;

}  // namespace

void HealthCheck::handle_tick(bool has_output, TimePoint now) {
  if (call_ && call_->get_status() == Status::lost) {
    spdlog::warn("event=engine_restarted");
    is_alive_ = false;
    call_.reset();
    handle_restart_();
  }
  if (!call_ || (call_->get_status() == Status::failed && now >= retry_time_)) {
    retry_time_ = now + kRetryInterval;
    call_.emplace(driver_, std::make_shared<CallRequest>(make_pcmu_request("pomona-health")),
                  static_cast<Observer*>(this));
  }
  if (call_->get_status() != Status::ready) return;
  if (has_output) output_deadline_ = TimePoint::max();
  is_alive_ = has_output || (is_alive_ && now < output_deadline_);
  if (now >= next_send_time_) send_packet(now);
}

void HealthCheck::send_packet(TimePoint now) {
  next_send_time_ = now + kSendInterval;
  output_deadline_ = std::min(output_deadline_, now + timeout_);
  ++sent_packet_count_;
  --timely_packet_balance_;
  std::array<std::uint8_t, packet::kRtpHeaderSize + kPayloadSize> bytes{};
  std::uint8_t* payload =
      packet::write_rtp_header(bytes.data(), {.sequence_number = static_cast<std::uint16_t>(sent_packet_count_),
                                              .timestamp = sent_packet_count_ * kPayloadSize,
                                              .ssrc = Ssrc{1}});
  packet::store_big_endian(payload, now.time_since_epoch().count());
  call_->send_packet(0, bytes);
}

void HealthCheck::handle_engine_packet(std::size_t /*party_index*/, MutableBytes bytes) {
  const auto rtp = packet::parse_rtp(bytes);
  if (!rtp || packet::is_rtcp(bytes) || rtp->payload.size() != kPayloadSize) return;
  confirmed_time_ = TimePoint(Duration(packet::load_big_endian<Duration::rep>(rtp->payload.data())));
  if (Clock::now() - confirmed_time_ <= kMaxTimelyDelay) timely_packet_balance_ += 2;
}

}  // namespace pomona::agent
