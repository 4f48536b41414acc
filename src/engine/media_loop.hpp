#pragma once

#include <functional>
#include <mutex>
#include <stop_token>

#include "engine/media_plane.hpp"

namespace pomona::engine {

// The media thread's main loop. It wakes once per `tick_interval` rather than once per packet, which
// bounds its wake-ups and makes its batches grow with the load.
class MediaLoop {
 public:
  // `plane` must outlive this object, and no other thread may use it meanwhile.
  MediaLoop(MediaPlane& plane, std::vector<std::unique_ptr<Transport>> transports, Duration tick_interval);

  // Calls `poll_control` once per tick, before the submitted commands are applied, and `handle_results` after each tick
  // in which the application reported any.
  void run_ticks(const std::stop_token& stop_token, const std::function<void()>& poll_control,
                 const std::function<void(std::vector<SessionResult>)>& handle_results);

  // Moves the entries out of `commands`. Any thread may call it.
  void submit_commands(std::vector<MediaCommand>& commands);
  // Returns the number of commands that the thread has not yet taken.
  std::size_t get_queued_command_count();

 private:
  MediaPlane& plane_;
  std::vector<std::unique_ptr<Transport>> transports_;
  Duration tick_interval_;
  std::mutex mutex_;
  std::vector<MediaCommand> commands_;
};

}  // namespace pomona::engine
