#include "api/front_end_loop.hpp"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>

namespace pomona::api {

// The queue needs no capacity of its own: the front ends bound their requests in flight.
FrontEndLoop::FrontEndLoop()
    : completions_(std::make_shared<BatchQueue<Completion>>(context_, SIZE_MAX,
                                                            std::bind_front(&FrontEndLoop::run_handlers, this))) {}

FrontEndLoop::~FrontEndLoop() { stop_thread(); }

void FrontEndLoop::start_thread(const char* name) {
  thread_ = std::thread([this, name] {
    pthread_setname_np(pthread_self(), name);
    const auto work_guard = boost::asio::make_work_guard(context_);
    context_.run();
  });
}

void FrontEndLoop::stop_thread() {
  completions_->close();
  context_.stop();
  if (thread_.joinable()) thread_.join();
  handlers_ = {};
}

ResponseHandler FrontEndLoop::bind_handler(ResponseHandler handler) {
  const std::uint64_t handler_id = handlers_.insert_value(std::move(handler));
  return [completions = completions_, handler_id](control::Response response) {
    completions->push({handler_id, std::move(response)});
  };
}

void FrontEndLoop::run_handlers(std::vector<Completion>& completions) {
  for (Completion& completion : completions) {
    handlers_.extract_value(completion.handler_id)(std::move(completion.response));
  }
}

}  // namespace pomona::api
