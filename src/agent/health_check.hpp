#pragma once

#include "agent/backend_call.hpp"

namespace pomona::agent {

// Passes RTP through a call of its own in the engine. The same call tells a restarted engine from a stalled one.
//
// Before that, it creates and deletes `capacity` calls. This shows that the engine can hold them, and grows the
// descriptor tables of both processes, which would otherwise stall them during their first large re-pin.
class HealthCheck {
 public:
  // Calls `handle_restart` when the engine turns out to have lost its calls.
  HealthCheck(BackendDriver& driver, std::uint32_t capacity, Duration timeout, std::function<void()> handle_restart)
      : driver_(driver), capacity_(capacity), timeout_(timeout), handle_restart_(std::move(handle_restart)) {}

  void handle_tick(TimePoint now);

  // Returns whether a packet that was sent within the timeout has come back.
  bool is_healthy(TimePoint now) const { return now < returned_send_time_ + timeout_; }

 private:
  void repair_calls(TimePoint now);
  void create_calls();
  std::size_t count_calls(BackendCall::Status status) const;
  void send_packet(TimePoint now);
  void handle_packet(Bytes bytes);

  BackendDriver& driver_;
  std::uint32_t capacity_;
  Duration timeout_;
  std::function<void()> handle_restart_;
  // The first carries the RTP. The others exist only during the capacity check.
  std::deque<BackendCall> calls_;
  std::uint32_t sent_packet_count_ = 0;
  TimePoint next_send_time_;
  TimePoint next_repair_time_;
  TimePoint returned_send_time_;
  bool was_healthy_ = false;
};

}  // namespace pomona::agent
