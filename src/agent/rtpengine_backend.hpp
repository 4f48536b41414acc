#pragma once

#include <filesystem>

#include "agent/backend.hpp"

namespace pomona::agent {

struct RtpengineConfig {
  Endpoint ng_endpoint{Ipv4Address{0x7f000001}, 2223};
  // rtpengine must be able to read it under the same path.
  std::filesystem::path prompt_directory;
};

// Drives an unmodified rtpengine through its ng protocol.
std::unique_ptr<Backend> make_rtpengine_backend(const RtpengineConfig& config, net::EventLoop& loop);

}  // namespace pomona::agent
