#pragma once

#include "agent/backend_call.hpp"

namespace pomona::agent {

// Passes RTP through a call of its own in the engine, and tells three conditions apart:
//
//   ended      the call's port is closed
//   hung       the engine sends nothing, on this call or any other
//   saturated  it sends, but most packets of this call are late or lost
//
// The call is replaced every few seconds, so that a limit on the duration of calls does not close its port. It is also
// replaced when its packets do not return, because only a bounded number may wait in the engine's socket.
class HealthCheck final : private BackendCall::Observer {
 public:
  // Calls `handle_restart` from handle_tick when the engine has lost its calls.
  HealthCheck(BackendDriver& driver, Duration timeout, std::function<void()> handle_restart)
      : driver_(driver), timeout_(timeout), handle_restart_(std::move(handle_restart)) {}

  // `has_output` tells whether the engine has sent a packet on any call since the last tick.
  void handle_tick(bool has_output, TimePoint now);

  // Silence counts only from a packet that was sent until a tick that looked for output, so a stall or a slow tick of
  // the agent is not taken for the engine's.
  bool is_alive() const { return is_alive_; }
  // Returns whether the engine has hung for so long that more media would make it abandon the calls' sockets.
  bool is_input_blocked() const;
  // Returns the latest time after which the engine is known to have had this call.
  TimePoint get_confirmed_time() const { return confirmed_time_; }
  // Returns whether most packets since the last call were late or lost.
  bool take_delay_flag() { return std::exchange(timely_packet_balance_, 0) < 0; }

 private:
  void handle_status_change() override {}
  void handle_engine_packet(std::size_t party_index, MutableBytes bytes) override;
  void replace_call(TimePoint now);
  void send_packet(TimePoint now);

  BackendDriver& driver_;
  Duration timeout_;
  std::function<void()> handle_restart_;
  // Null, or has been ready.
  std::unique_ptr<BackendCall> call_;
  std::unique_ptr<BackendCall> next_call_;
  // Packets of `call_` since one returned, and since `next_call_` became ready.
  std::uint32_t unanswered_packet_count_ = 0;
  std::uint32_t overlap_packet_count_ = 0;
  // Send intervals since the engine's last output on any call.
  std::int64_t silent_interval_count_ = 0;
  std::uint32_t sent_packet_count_ = 0;
  // The number of timely packets less that of the others.
  std::int64_t timely_packet_balance_ = 0;
  TimePoint next_send_time_;
  TimePoint last_packet_time_;
  TimePoint create_time_;
  bool is_alive_ = false;
  TimePoint output_deadline_ = TimePoint::max();
  TimePoint confirmed_time_;
};

}  // namespace pomona::agent
