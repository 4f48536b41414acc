#pragma once

#include <mutex>
#include <thread>

#include "engine/media_plane.hpp"

namespace pomona::engine {

// Runs a MediaPlane on its own thread. The thread wakes once per `tick_interval` rather than once per packet, which
// bounds its wake-ups and makes its batches grow with the load.
class MediaThread {
 public:
  // `plane` must outlive this object, and no other thread may use it meanwhile.
  MediaThread(MediaPlane& plane, std::vector<std::unique_ptr<Transport>> transports, Duration tick_interval);

  // Moves the entries out of `commands`. Any thread may call it.
  void submit_commands(std::vector<MediaCommand>& commands);
  // Returns the number of commands that the thread has not yet taken.
  std::size_t get_queued_command_count();

 private:
  void run_ticks(const std::stop_token& stop_token);

  MediaPlane& plane_;
  std::vector<std::unique_ptr<Transport>> transports_;
  Duration tick_interval_;
  std::mutex mutex_;
  std::vector<MediaCommand> commands_;
  std::jthread thread_;
};

}  // namespace pomona::engine
