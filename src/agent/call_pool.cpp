#include "agent/call_pool.hpp"

#include <spdlog/spdlog.h>

#include "agent/payload_mapping.hpp"

namespace pomona::agent {
namespace {

using Status = BackendCall::Status;

// Unassigned payload types, which an SBC is unlikely to send without having negotiated them.
constexpr std::uint8_t kFirstPayloadType = 40;
constexpr std::size_t kFormatCount = 10;
// A new call is set up while the prepared call that it displaces is still being deleted.
constexpr std::uint32_t kUnpreparedCallCount = 16;
// Outside a measurement the limit is 1, so that at most one preparation delays the setup of a session.
constexpr std::size_t kMaxPendingCallCount = 8;
constexpr int kMaxKeepalivesPerTick = 4;

CallRequest make_prepared_request() {
  Codecs codecs(kFormatCount);
  for (std::uint32_t payload_type = kFirstPayloadType; proto::Codec & codec : codecs) {
    codec.set_name(fmt::format("x-pomona-{}", payload_type));
    codec.set_clock_rate(8000);
    codec.set_payload_type(payload_type++);
  }
  return {.name = "pomona-prepared", .parties = {Party{.sent_codecs = codecs}}};
}

}  // namespace

CallPool::CallPool(BackendDriver& driver, std::uint32_t capacity, std::uint32_t max_size)
    : driver_(driver),
      capacity_(capacity),
      max_size_(max_size),
      request_(std::make_shared<CallRequest>(make_prepared_request())) {}

std::optional<CallPool::PreparedCall> CallPool::take_call(const CallRequest& request) {
  remove_lost_calls();
  if (ready_calls_.empty() || request.is_recorded || needs_transcoding(request)) return std::nullopt;
  EngineFormats formats = list_sent_formats(request);
  if (formats.size() > kFormatCount) return std::nullopt;
  for (std::uint8_t type = kFirstPayloadType; EngineFormat & format : formats) format.engine_payload_type = type++;
  PreparedCall result{std::move(ready_calls_.back().call), std::move(formats)};
  ready_calls_.pop_back();
  return result;
}

void CallPool::set_load(SessionLoad load) {
  // A status change never raises `assigned`. It must destroy no call, whose socket may have an event in the same batch.
  if (std::exchange(load_, load).assigned < load.assigned) delete_surplus_calls();
}

void CallPool::handle_refusal() {
  if (is_capacity_verified_ && usable_capacity_ == capacity_ && !measured_size_)
    measured_size_ = ready_calls_.size() + 1;
}

void CallPool::handle_restart() {
  is_capacity_verified_ = false;
  measured_size_.reset();
  next_measurement_time_ = {};
  pending_calls_.clear();
  ready_calls_.clear();
}

void CallPool::handle_tick(TimePoint now) {
  if (driver_.take_refusal_flag()) handle_refusal();
  if (!collect_pending_calls(now)) {
    finish_measurement(false, now);
  } else if (measured_size_ && ready_calls_.size() >= get_target_size()) {
    finish_measurement(true, now);
  } else if ((!is_capacity_verified_ || usable_capacity_ < capacity_) && now >= next_measurement_time_) {
    measured_size_ = capacity_;
  }
  delete_surplus_calls();
  while (pending_calls_.size() < (measured_size_ ? kMaxPendingCallCount : 1) &&
         ready_calls_.size() + pending_calls_.size() < get_target_size()) {
    pending_calls_.push_back(std::make_unique<BackendCall>(driver_, request_));
  }
  send_keepalives(now);
}

std::size_t CallPool::get_target_size() const {
  if (measured_size_) return std::min<std::size_t>(*measured_size_, get_free_capacity());
  if (!is_capacity_verified_ || usable_capacity_ < capacity_) return 0;
  return std::min(max_size_, get_free_capacity() - std::min(get_free_capacity(), kUnpreparedCallCount));
}

// Closing the sockets of thousands of calls at once would delay the probe replies.
void CallPool::delete_surplus_calls() {
  for (std::size_t count = 0; count < kUnpreparedCallCount && ready_calls_.size() > get_target_size(); ++count) {
    ready_calls_.pop_front();
  }
}

bool CallPool::collect_pending_calls(TimePoint now) {
  for (; !pending_calls_.empty() && pending_calls_.front()->get_status() != Status::pending;
       pending_calls_.pop_front()) {
    if (pending_calls_.front()->get_status() == Status::failed) {
      pending_calls_.clear();
      return false;
    }
    ready_calls_.push_back({std::move(pending_calls_.front()), now + kKeepaliveInterval});
  }
  return true;
}

void CallPool::finish_measurement(bool has_reached_target, TimePoint now) {
  measured_size_.reset();
  const std::uint32_t held_count =
      has_reached_target ? capacity_ : std::min<std::size_t>(capacity_, load_.held + ready_calls_.size());
  is_capacity_verified_ |= has_reached_target;
  next_measurement_time_ = now + (is_capacity_verified_ ? 1s : 5s);
  if (!is_capacity_verified_) {
    spdlog::error("event=capacity_check_failed capacity={} call_count={}", capacity_, held_count);
  } else if (std::exchange(usable_capacity_, held_count) != held_count) {
    spdlog::warn("event=engine_capacity usable_capacity={} capacity={}", held_count, capacity_);
  }
}

// A lost call is noticed after its keepalive, and so at the end of the queue.
void CallPool::remove_lost_calls() {
  while (!ready_calls_.empty() && ready_calls_.back().call->get_status() != Status::ready) ready_calls_.pop_back();
}

void CallPool::send_keepalives(TimePoint now) {
  for (int count = 0; count < kMaxKeepalivesPerTick; ++count) {
    remove_lost_calls();
    if (ready_calls_.empty() || now < ready_calls_.front().keepalive_time) return;
    ready_calls_.push_back({std::move(ready_calls_.front().call), now + kKeepaliveInterval});
    ready_calls_.pop_front();
    ready_calls_.back().call->send_keepalive();
  }
}

}  // namespace pomona::agent
