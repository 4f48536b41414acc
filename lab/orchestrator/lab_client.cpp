#include "lab/orchestrator/lab_client.hpp"

#include "lab/cluster/errors.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/process.hpp"

namespace pomona::lab {

LabClient::LabClient(const ClusterPlan& plan) : plan_(plan), commands_(loop_, plan.settings.cluster_secret) {}

Endpoint LabClient::get_supervisor(std::uint32_t host_index) const {
  return {plan_.settings.hosts[host_index], kSupervisorPort};
}

void LabClient::send_command(Endpoint server, Command command, std::string_view argument, ResultHandler handler) {
  commands_.send_command(
      server, command, argument, [this, server, handler = std::move(handler)](const Result<std::string>& result) {
        if (!result)
          return fail_run(fmt::format("{} refused a lab command: {}", pomona::to_string(server), result.error()));
        if (handler) handler(*result);
      });
}

void LabClient::poll_server(Endpoint server, Command command, ResultHandler handler) {
  if (!commands_.is_pending(server, command)) send_command(server, command, {}, std::move(handler));
}

Result<std::string> LabClient::call_command(Endpoint server, Command command, std::string_view argument,
                                            Duration timeout) {
  const auto response = std::make_shared<std::optional<Result<std::string>>>();
  commands_.send_command(server, command, argument,
                         [response](Result<std::string> result) { *response = std::move(result); });
  if (wait_until(Clock::now() + timeout, [&] { return response->has_value(); })) return std::move(**response);
  return make_error("{} did not answer within {} s", pomona::to_string(server), to_seconds(timeout));
}

void LabClient::send_relay_request(const RelayPlan& relay, net::HttpRequest request,
                                   net::HttpClient::ResponseHandler handler) {
  request.headers["Authorization"] = "Bearer " + plan_.settings.api_token;
  get_http_client(relay.api_endpoint).send_request(std::move(request), std::move(handler));
}

net::HttpClient& LabClient::get_http_client(Endpoint server) {
  return http_clients_
      .try_emplace(server, loop_, net::Url{.host = pomona::to_string(server.address), .port = server.port})
      .first->second;
}

void LabClient::fail_run(const std::string& message) {
  if (failure_.empty()) failure_ = message;
}

bool LabClient::wait_until(TimePoint deadline, const std::function<bool()>& condition) {
  while (true) {
    check_interrupt();
    if (!failure_.empty()) throw LabError(ExitCode::failure, std::exchange(failure_, {}));
    if (condition()) return true;
    const Duration remaining = deadline - Clock::now();
    if (remaining <= 0s) return false;
    loop_.run_ready_handlers(std::min<Duration>(remaining, 50ms));
  }
}

void LabClient::sleep_until(TimePoint deadline) {
  wait_until(deadline, [] { return false; });
}

}  // namespace pomona::lab
