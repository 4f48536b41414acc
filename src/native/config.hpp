// The configuration file of pomona-engine. docs/engine.md describes every key.
#pragma once

#include "codec/codec_table.hpp"
#include "engine/config.hpp"
#include "net/logging.hpp"
#include "port/port_config.hpp"
#include "recording/recorder.hpp"

namespace pomona::native {

struct Config {
  engine::Config engine;
  ClusterSecret secret;
  spdlog::level::level_enum log_level = spdlog::level::info;
  std::size_t thread_count = 1;
  Duration tick_interval = 1ms;
  codec::CodecTable codecs;
  std::filesystem::path prompt_directory;
  recording::RecorderConfig recorder;
  bool logs_sessions = false;
  // Empty for kernel sockets.
  std::vector<port::PortConfig> ports;
};

Config read_config(const config::Table& root);

}  // namespace pomona::native
