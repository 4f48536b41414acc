// The agent's configuration file. docs/agent.md describes every key.
#pragma once

#include "agent/adapter.hpp"
#include "agent/rtpengine_backend.hpp"
#include "config/reader.hpp"
#include "engine/config.hpp"
#include "net/logging.hpp"

namespace pomona::agent {

struct Config {
  engine::Config engine;
  std::string secret;
  spdlog::level::level_enum log_level = spdlog::level::info;
  AdapterConfig adapter;
  RtpengineConfig rtpengine;
};

Config read_config(const config::Table& root);

}  // namespace pomona::agent
