// One HTTP/1.1 client connection with pipelining. It connects on demand and batches its writes.
#pragma once

#include <functional>
#include <memory>

#include "common/address.hpp"
#include "net/event_loop.hpp"

namespace pomona::lab {

// The views are valid during the handler.
struct PipelinedResponse {
  unsigned status = 0;
  std::string_view location;
  std::string_view body;
};

class HttpPipeline {
 public:
  // Responses arrive in the order of the requests. After `handle_error`, no earlier request is answered.
  HttpPipeline(net::EventLoop& loop, Endpoint server, std::function<void(const PipelinedResponse&)> handle_response,
               std::function<void()> handle_error);
  HttpPipeline(const HttpPipeline&) = delete;
  HttpPipeline& operator=(const HttpPipeline&) = delete;
  ~HttpPipeline() { close_connection(); }

  // `request` is a whole serialized request.
  void send_request(std::string_view request);
  // Abandons the unanswered requests.
  void close_connection();

 private:
  class Connection;

  net::EventLoop& loop_;
  Endpoint server_;
  std::function<void(const PipelinedResponse&)> handle_response_;
  std::function<void()> handle_error_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace pomona::lab
