#pragma once

#include <deque>

#include "agent/backend_call.hpp"

namespace pomona::agent {

// In cost units.
struct SessionLoad {
  // Of the sessions that the engine has not refused.
  std::uint32_t assigned = 0;
  // Of those among them that have a call.
  std::uint32_t held = 0;
};

// Fills the engine's unused capacity with idle calls, so that a re-pinned session need not wait for a setup. Creating
// them also measures how many calls the engine can hold, and grows the descriptor tables of both processes.
//
// A prepared call negotiates payload formats that the engine does not know and so forwards unchanged. It therefore
// serves any session that needs neither transcoding nor recording.
class CallPool {
 public:
  struct PreparedCall {
    std::unique_ptr<BackendCall> call;
    // For both parties.
    EngineFormats formats;
  };

  CallPool(BackendDriver& driver, std::uint32_t capacity, std::uint32_t max_size);

  // Returns a ready call, if there is one and it can serve `request`.
  std::optional<PreparedCall> take_call(const CallRequest& request);
  // Call it before the calls of new sessions are created.
  void set_load(SessionLoad load);
  // One more plain call tells a shortage from a cause that is specific to the session, whatever the engine's error
  // text.
  void handle_refusal();
  // The engine has lost its calls, and must show its capacity again.
  void handle_restart();
  // Call it while the engine is alive.
  void handle_tick(TimePoint now);

  // Returns whether the engine has held calls for the whole capacity since it started.
  bool is_capacity_verified() const { return is_capacity_verified_; }
  // Less than the capacity while the engine is short of ports or sessions.
  std::uint32_t get_usable_capacity() const { return usable_capacity_; }

 private:
  struct Entry {
    std::unique_ptr<BackendCall> call;
    TimePoint keepalive_time;
  };

  std::uint32_t get_free_capacity() const { return capacity_ - std::min(capacity_, load_.assigned); }
  std::size_t get_target_size() const;
  void delete_surplus_calls();
  // Moves finished setups to `ready_calls_`. Returns false if the engine has refused one.
  bool collect_pending_calls(TimePoint now);
  void finish_measurement(bool has_reached_target, TimePoint now);
  void remove_lost_calls();
  void send_keepalives(TimePoint now);

  BackendDriver& driver_;
  std::uint32_t capacity_;
  std::uint32_t max_size_;
  std::shared_ptr<const CallRequest> request_;
  SessionLoad load_;
  std::uint32_t usable_capacity_ = capacity_;
  bool is_capacity_verified_ = false;
  // During a measurement: the number of calls to reach, if the free capacity allows.
  std::optional<std::size_t> measured_size_;
  TimePoint next_measurement_time_;
  std::deque<std::unique_ptr<BackendCall>> pending_calls_;
  // By keepalive time.
  std::deque<Entry> ready_calls_;
};

}  // namespace pomona::agent
