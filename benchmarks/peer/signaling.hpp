// The client's ng side. It knows nothing of the system that it drives.
#pragma once

#include "agent/ng_client.hpp"
#include "agent/rtpengine_commands.hpp"

namespace pomona::peer {

// The client runs on this many threads, each with its own calls.
inline constexpr std::uint32_t kThreadCount = 4;

struct ClientConfig {
  Ipv4Address local_address{};
  Endpoint ng_endpoint;
  Duration duration{};
  // These three are per thread.
  std::uint32_t call_count = 0;
  std::uint32_t window_size = 0;
  std::uint32_t thread_index = 0;
  // Of each stream.
  Duration packet_interval = 20ms;
};

// Per party.
using Endpoints = std::array<Endpoint, agent::kPartyCount>;

// A reply that is an error, or has no usable SDP, throws from run_until.
class Signaling {
 public:
  Signaling(const ClientConfig& config, std::size_t window_size);

  // Returns a PCMU call with a new call-id, on the least recently used ports of this thread.
  agent::CallRequest make_call();
  // Sends the offer and then the answer. `handle_endpoints` gets the endpoint that each party sends to.
  void create_call(const agent::CallRequest& call, const std::function<void(Endpoints)>& handle_endpoints);
  void delete_call(const agent::CallRequest& call, const std::function<void()>& handle_deleted);
  // Throws if `condition` is still false 30 s after the last reply.
  void run_until(const std::function<bool()>& condition);

 private:
  void send_command(const boost::json::object& command, std::function<void(const boost::json::object&)> handle_reply);

  ClientConfig config_;
  net::EventLoop loop_;
  agent::NgClient client_;
  std::uint32_t call_count_ = 0;
  TimePoint last_reply_time_;
};

// Returns the number of offer, answer and delete cycles completed in config.duration, config.window_size at a time.
std::uint64_t count_setups(const ClientConfig& config);

}  // namespace pomona::peer
