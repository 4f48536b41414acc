#pragma once

#include <array>

#include "api/handlers.hpp"

namespace pomona::api {

enum class Access : std::uint8_t { anonymous, read_only, full };

// Authorizes requests and passes them to their handlers. Each server thread has one.
class Router {
 public:
  explicit Router(const HandlerContext& context);

  // Call after a change to the tokens of the context's configuration.
  void update_tokens();

  // Returns the access that the token of `request` grants.
  Access route_request(const HttpRequest& request, Responder send_response) const;

  // Returns "METHOD PATH" of every operation, with paths in OpenAPI's notation.
  static std::vector<std::string> list_operations();

 private:
  using TokenDigest = std::array<unsigned char, 32>;

  static TokenDigest compute_digest(std::string_view token);
  Access authenticate_request(const HttpRequest& request) const;

  HandlerContext context_;
  TokenDigest token_digest_{};
  TokenDigest read_only_token_digest_{};
};

}  // namespace pomona::api
