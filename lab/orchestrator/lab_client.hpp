// The orchestrator's connections to the supervisors, nodes and relays, on one event loop.
#pragma once

#include "lab/channel/channel.hpp"
#include "lab/node/plan.hpp"
#include "net/http_client.hpp"

namespace pomona::lab {

class LabClient {
 public:
  using ResultHandler = std::function<void(const std::string&)>;

  explicit LabClient(const ClusterPlan& plan);

  net::EventLoop& get_loop() { return loop_; }
  Endpoint get_supervisor(std::uint32_t host_index) const;

  // An error response fails the run.
  void send_command(Endpoint server, Command command, std::string_view argument = {}, ResultHandler handler = {});
  // Sends `command` unless `server` has yet to answer an earlier one.
  void poll_server(Endpoint server, Command command, ResultHandler handler);
  // Waits for the response, and returns an error if none comes within `timeout`.
  Result<std::string> call_command(Endpoint server, Command command, std::string_view argument, Duration timeout);

  // Adds the API token to `request`.
  void send_relay_request(const RelayPlan& relay, net::HttpRequest request, net::HttpClient::ResponseHandler handler);
  net::HttpClient& get_http_client(Endpoint server);

  // Makes the current or next wait throw `message`.
  void fail_run(const std::string& message);

  // These run the loop. They throw on an interrupt or after fail_run(). wait_until returns false at `deadline`.
  bool wait_until(TimePoint deadline, const std::function<bool()>& condition);
  void sleep_until(TimePoint deadline);

 private:
  const ClusterPlan& plan_;
  std::string failure_;
  net::EventLoop loop_;
  CommandClient commands_;
  std::map<Endpoint, net::HttpClient> http_clients_;
};

}  // namespace pomona::lab
