#include "api/front_end_loop.hpp"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <deque>

#include "common/prefetch.hpp"

namespace pomona::api {

FrontEndLoop::FrontEndLoop() : completions_(&create_queue()) {}

// Queues last until the process ends, because handlers may outlive their loop. With a shared_ptr instead, each handler
// would need an allocation and a reference count, both of which move between cores.
ContextQueue<FrontEndLoop::Completion>& FrontEndLoop::create_queue() {
  static std::mutex mutex;
  static std::deque<ContextQueue<Completion>> queues;
  const std::lock_guard lock(mutex);
  // The queue needs no capacity of its own: the front ends bound their requests in flight.
  return queues.emplace_back(context_, SIZE_MAX, std::bind_front(&FrontEndLoop::run_handlers, this));
}

FrontEndLoop::~FrontEndLoop() { stop_thread(); }

void FrontEndLoop::start_thread(const char* name) {
  thread_ = std::thread([this, name] {
    pthread_setname_np(pthread_self(), name);
    const auto work_guard = boost::asio::make_work_guard(context_);
    context_.run();
  });
}

void FrontEndLoop::stop_thread() {
  completions_->close_queue();
  context_.stop();
  if (thread_.joinable()) thread_.join();
  handlers_ = {};
}

ResponseHandler FrontEndLoop::bind_handler(ResponseHandler handler) {
  const std::uint64_t handler_id = handlers_.insert_value(std::move(handler));
  return [completions = completions_, handler_id](control::Response response) {
    completions->push_item({handler_id, std::move(response)});
  };
}

void FrontEndLoop::run_handlers(std::vector<Completion>& completions) {
  for (const Completion& completion : completions) {
    handlers_.prefetch_value(completion.handler_id);
    const auto& calls = completion.response.calls;
    if (!calls.empty()) prefetch_bytes(calls.data(), sizeof(control::CallRecord));
  }
  for (Completion& completion : completions) {
    handlers_.extract_value(completion.handler_id)(std::move(completion.response));
  }
}

}  // namespace pomona::api
