// The HTTP API, on its own threads.
#pragma once

#include <memory>

#include "api/backend.hpp"
#include "api/server_config.hpp"

namespace pomona::api {

class Server {
 public:
  // Listens and starts the threads. Throws std::runtime_error if the endpoint or the TLS files cannot be used.
  Server(const ServerConfig& config, Backend& backend);
  // Stops the threads. `backend` may still call or destroy the handlers that it holds.
  ~Server();

  std::uint16_t get_port() const;
  // Returns the Unix time at which the first of the TLS certificates in use expires, or 0 without TLS. Thread-safe.
  std::int64_t get_certificate_expiry_time_s() const;
  // Sends `event` to the subscribers of /v1/events and records failovers for /v1/status. Thread-safe; does no I/O.
  void publish_event(control::Event event);
  // Applies all of `config` except `listen` and `thread_count`, and reloads the TLS files. Thread-safe. Throws as the
  // constructor does, and then changes nothing.
  void update_config(const ServerConfig& config);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pomona::api
