#pragma once

#include <boost/asio/io_context.hpp>
#include <thread>

#include "api/backend.hpp"
#include "api/context_queue.hpp"
#include "common/slab.hpp"

namespace pomona::api {

// One thread of a front end. It receives the backend's responses in batches.
class FrontEndLoop {
 public:
  FrontEndLoop();
  ~FrontEndLoop();

  void start_thread(const char* name);
  // Joins the thread and destroys the handlers that still wait for a response.
  void stop_thread();

  boost::asio::io_context& get_context() { return context_; }

  // Returns a handler that may be called on any thread, even after stop_thread, and that runs `handler` on this
  // loop's thread. Call bind_handler on this loop's thread.
  ResponseHandler bind_handler(ResponseHandler handler);

 private:
  struct Completion {
    std::uint64_t handler_id = 0;
    control::Response response;
  };

  ContextQueue<Completion>& create_queue();
  void run_handlers(std::vector<Completion>& completions);

  boost::asio::io_context context_{1};
  ContextQueue<Completion>* completions_;
  Slab<ResponseHandler> handlers_;
  std::thread thread_;
};

}  // namespace pomona::api
