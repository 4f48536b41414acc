#pragma once

#include <filesystem>

#include "agent/backend.hpp"

namespace pomona::agent {

struct RtpengineConfig {
  Endpoint ng_endpoint{Ipv4Address{0x7f000001}, 2223};
  // Must be less than rtpengine's num-threads. Otherwise a burst of commands occupies all of them, and stops all media.
  // See journal/agent.md.
  std::size_t max_pending_command_count = 3;
  // rtpengine's recording-dir, until a reply names a file in another.
  std::filesystem::path recording_directory = "/var/spool/rtpengine";
};

// Drives an unmodified rtpengine through its ng protocol. It first deletes the calls that an earlier agent with the
// same `media_address` has left there.
std::unique_ptr<Backend> make_rtpengine_backend(const RtpengineConfig& config, Ipv4Address media_address,
                                                net::EventLoop& loop);

}  // namespace pomona::agent
