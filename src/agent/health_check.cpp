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
constexpr Duration kCallLifetime = 5s;
// rtpengine stops reading a socket for good once 250 packets are queued on it, which is 1.25 s at the shortest ptime.
constexpr Duration kMaxQueuedDuration = 800ms;
constexpr std::uint32_t kMaxUnansweredPacketCount = 40;
// Up to this count, further packets follow at kRetryInterval. Only their ICMP error shows that a hung engine has ended.
constexpr std::uint32_t kMaxQueuedPacketCount = 200;
// A call gets these packets after its replacement is ready. They show whether the engine restarted between the setups.
constexpr std::uint32_t kOverlapPacketCount = 4;

using Status = BackendCall::Status;

}  // namespace

void HealthCheck::handle_tick(bool has_output, TimePoint now) {
  if (call_ && call_->get_status() == Status::lost) {
    spdlog::warn("event=engine_restarted");
    is_alive_ = false;
    call_.reset();
    next_call_.reset();
    handle_restart_();
  }
  replace_call(now);
  if (!call_) return;
  if (has_output) {
    output_deadline_ = TimePoint::max();
    silent_interval_count_ = 0;
  }
  is_alive_ = has_output || (is_alive_ && now < output_deadline_);
  if (now >= next_send_time_) send_packet(now);
}

bool HealthCheck::is_input_blocked() const { return silent_interval_count_ * kSendInterval > kMaxQueuedDuration; }

void HealthCheck::replace_call(TimePoint now) {
  if (next_call_ && next_call_->get_status() == Status::pending) return;
  if (next_call_ && next_call_->get_status() == Status::ready) {
    if (call_ && overlap_packet_count_ < kOverlapPacketCount) return;
    call_ = std::move(next_call_);
    unanswered_packet_count_ = 0;
    // The last packet of the previous call may not return.
    next_send_time_ = now;
    output_deadline_ = TimePoint::max();
    return;
  }
  const bool is_usable = call_ && unanswered_packet_count_ < kMaxUnansweredPacketCount;
  if ((is_usable || next_call_) && now < create_time_ + (is_usable ? kCallLifetime : kRetryInterval)) return;
  create_time_ = now;
  overlap_packet_count_ = 0;
  next_call_ = std::make_unique<BackendCall>(driver_, std::make_shared<CallRequest>(make_pcmu_request("pomona-health")),
                                             static_cast<Observer*>(this));
  // The engine may have no room for a second call, so each attempt permits one more packet on the first.
  unanswered_packet_count_ = std::min(unanswered_packet_count_, kMaxUnansweredPacketCount - 1);
}

void HealthCheck::send_packet(TimePoint now) {
  next_send_time_ = now + kSendInterval;
  output_deadline_ = std::min(output_deadline_, now + timeout_);
  ++silent_interval_count_;
  if (next_call_ && next_call_->get_status() == Status::ready) {
    ++overlap_packet_count_;
  } else if (unanswered_packet_count_ >=
             (now < last_packet_time_ + kRetryInterval ? kMaxUnansweredPacketCount : kMaxQueuedPacketCount)) {
    return;
  }
  last_packet_time_ = now;
  ++unanswered_packet_count_;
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
  unanswered_packet_count_ = 0;
  confirmed_time_ = TimePoint(Duration(packet::load_big_endian<Duration::rep>(rtp->payload.data())));
  if (Clock::now() - confirmed_time_ <= kMaxTimelyDelay) timely_packet_balance_ += 2;
}

}  // namespace pomona::agent
