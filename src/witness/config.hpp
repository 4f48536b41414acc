// The witness's configuration file, and the same keys in an agent's (docs/configuration.md).
#pragma once

#include "common/cluster_secret.hpp"
#include "net/logging.hpp"
#include "port/port_config.hpp"
#include "witness/vote_file.hpp"

namespace pomona::witness {

struct ServerConfig {
  VoterDirectories directories;
  // The kernel's sockets, UDP and TCP, usually one on each network.
  std::vector<Endpoint> listen_endpoints;
  // For a media network on which the kernel has no address, such as the lab's segment.
  std::optional<port::PortConfig> port;
  Endpoint port_endpoint;
};

struct Config {
  ClusterSecret secret;
  spdlog::level::level_enum log_level = spdlog::level::info;
  ServerConfig server;
};

// Reads the key `runtime_directory`. The default is systemd's $RUNTIME_DIRECTORY, and without that an empty path.
std::filesystem::path read_runtime_directory(const config::Table& root);
// Reads the key `state_directory`. The default is systemd's $STATE_DIRECTORY, and without that the runtime directory.
std::filesystem::path read_state_directory(const config::Table& root);
// Reads those two and `witness.listen`.
ServerConfig read_server_config(const config::Table& root);
Config read_config(const config::Table& root);

// Returns why the witness would not start on this host.
std::vector<std::string> find_host_faults(const ServerConfig& config);

}  // namespace pomona::witness
