#include "witness/config.hpp"

#include <set>

#include "port/host_addresses.hpp"

namespace pomona::witness {
namespace {

std::filesystem::path read_directory(const config::Table& root, std::string_view key, const char* variable_name) {
  if (!root.contains(key)) {
    const char* directory = std::getenv(variable_name);
    return directory != nullptr ? directory : "";
  }
  std::filesystem::path directory = root.get_path(key);
  if (std::error_code error; !std::filesystem::is_directory(directory, error)) {
    root.report_error(key, fmt::format("{:?} is not a directory", directory.string()));
  }
  return directory;
}

}  // namespace

std::filesystem::path read_runtime_directory(const config::Table& root) {
  return read_directory(root, "runtime_directory", "RUNTIME_DIRECTORY");
}

std::filesystem::path read_state_directory(const config::Table& root) {
  const std::filesystem::path directory = read_directory(root, "state_directory", "STATE_DIRECTORY");
  return directory.empty() ? read_runtime_directory(root) : directory;
}

ServerConfig read_server_config(const config::Table& root) {
  const config::Table table = root.get_table("witness");
  const std::vector<Endpoint> endpoints = table.get_parsed_list("listen", parse_endpoint);
  if (endpoints.empty() || std::set(endpoints.begin(), endpoints.end()).size() != endpoints.size()) {
    table.report_error("listen", "expected at least one ADDRESS:PORT, and each only once");
  }
  return {{read_state_directory(root), read_runtime_directory(root)}, endpoints};
}

Config read_config(const config::Table& root) {
  Config result{.secret = config::read_cluster_secret(root), .server = read_server_config(root)};
  result.log_level = root.get_parsed("log_level", result.log_level, net::parse_log_level);
  if (root.contains("port")) {
    ServerConfig& server = result.server;
    server.port_endpoint = root.get_table("witness").get_parsed("media_address", config::kRequired, parse_endpoint);
    server.port = port::read_port_config(root.get_table("port"));
    server.port->name = "witness";
    server.port->local_addresses = {{server.port_endpoint.address}};
  }
  return result;
}

std::vector<std::string> find_host_faults(const ServerConfig& config) {
  std::vector<std::string> faults;
  for (const Endpoint& endpoint : config.listen_endpoints) {
    const Result<> result = port::check_bind_address("witness.listen", endpoint.address);
    if (!result) faults.push_back(result.error());
  }
  return faults;
}

}  // namespace pomona::witness
