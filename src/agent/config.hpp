// The agent's configuration file. docs/agent.md describes every key.
#pragma once

#include "agent/adapter.hpp"
#include "agent/rtpengine_backend.hpp"
#include "common/cluster_secret.hpp"
#include "config/reader.hpp"
#include "engine/config.hpp"
#include "net/logging.hpp"
#include "witness/config.hpp"

namespace pomona::agent {

struct Config {
  engine::Config engine;
  ClusterSecret secret;
  spdlog::level::level_enum log_level = spdlog::level::info;
  AdapterConfig adapter;
  RtpengineConfig rtpengine;
  bool uses_kernel_forwarding = true;
  // Set if the agent is also a witness.
  std::optional<witness::ServerConfig> witness_server;
};

Config read_config(const config::Table& root);

// Returns why the agent would not start on this host.
std::vector<std::string> find_host_faults(const Config& config);

}  // namespace pomona::agent
