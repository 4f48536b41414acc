#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <thread>

#include "api/backend.hpp"
#include "api/batch_queue.hpp"
#include "common/slab.hpp"

namespace pomona::api {

// One thread of a front end. It receives the backend's responses in batches.
class FrontEndLoop {
 public:
  static constexpr Duration kDelegationTimeout = 20ms;

  FrontEndLoop();
  ~FrontEndLoop();

  void start_thread(const char* name);
  // Joins the thread and destroys the handlers that still wait for a response.
  void stop_thread();

  // Asks this loop's thread to sleep for kDelegationTimeout after its next handler. If it sleeps, runs the ready
  // handlers on the calling thread, until `deadline`. Returns their number.
  std::size_t poll_handlers(TimePoint deadline);
  void resume_thread();

  boost::asio::io_context& get_context() { return context_; }

  // Returns a handler that may be called on any thread, even after stop_thread, and that runs `handler` on this
  // loop's thread. Call bind_handler on this loop's thread.
  ResponseHandler bind_handler(ResponseHandler handler);

 private:
  struct Completion {
    std::uint64_t handler_id = 0;
    control::Response response;
  };

  BatchQueue<Completion>& create_queue();
  void run_handlers(std::vector<Completion>& completions);

  boost::asio::io_context context_{1};
  BatchQueue<Completion>* completions_;
  Slab<ResponseHandler> handlers_;
  // Held by the thread that runs or waits for handlers.
  std::mutex handler_mutex_;
  std::condition_variable resume_condition_;
  std::atomic<TimePoint> resume_time_ = TimePoint{};
  std::thread thread_;
};

}  // namespace pomona::api
