#pragma once

#include "api/handlers.hpp"

namespace pomona::api {

HttpResponse make_invalid_response(std::string_view message);
// Returns a 503 with Retry-After.
HttpResponse make_unavailable_response(std::string_view code, std::string_view message);

// The part of an Exchange that outlives its handler, while the backend works on the request.
class PendingResponse {
 public:
  using SuccessFormatter = HttpResponse (*)(const control::Response&);

  // Takes the responder of `exchange`.
  explicit PendingResponse(Exchange& exchange);

  const HandlerContext& get_context() const { return *context_; }
  void send_response(HttpResponse response) const { send_response_(std::move(response)); }
  // Sends the HTTP equivalent of an outcome other than ok.
  void send_failure(const control::Response& response) const { send_response(format_failure(response)); }

  // Returns a handler for the backend that sends either the result of `format_success` or the failure.
  ResponseHandler make_handler(SuccessFormatter format_success) &&;

 private:
  HttpResponse format_failure(const control::Response& response) const;
  HttpResponse format_redirect(const control::Response& response) const;
  HttpResponse format_wrong_group(const control::Response& response) const;

  const HandlerContext* context_;
  std::string target_;
  Responder send_response_;
};

// Submits `request` and answers `exchange` with its outcome.
void forward_request(Exchange& exchange, control::Request request, PendingResponse::SuccessFormatter format_success);

}  // namespace pomona::api
