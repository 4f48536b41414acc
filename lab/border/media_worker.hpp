// The thread that serves one queue of a border's port.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "lab/border/arp_cache.hpp"
#include "lab/border/leg_command.hpp"
#include "lab/border/ng_socket.hpp"
#include "lab/traffic/border_traffic.hpp"
#include "port/port.hpp"

namespace pomona::lab {

class MediaWorker {
 public:
  // Only the worker of queue 0 has an `ng_socket`, and only if the scenario has ng calls.
  MediaWorker(const BorderPlan& border, port::Queue& queue, ArpCache& arp_cache, RecordStore& store, std::uint64_t seed,
              NgSocket* ng_socket);

  // Any thread may call these.
  void post_command(const LegCommand& command);
  void wake_for_ng_requests();
  std::uint64_t get_received_frame_count() const { return received_frame_count_; }

 private:
  void run_loop(const std::stop_token& stop);
  // Returns false if the queue was empty.
  bool receive_frames();
  void apply_commands(TimePoint now);
  void send_ng_requests();
  void handle_request(Bytes frame);
  void handle_arp(Bytes payload);
  void send_arp(const packet::ArpMessage& message);
  std::uint8_t* allocate_packet(const LegRoute& route, bool is_rtcp, std::size_t size);
  std::uint8_t* allocate_frame(std::size_t size);

  MacAddress mac_address_;
  VirtualEndpointSpace local_endpoints_;
  port::Queue& queue_;
  ArpCache& arp_cache_;
  NgSocket* ng_socket_;
  BorderTraffic traffic_;
  std::vector<LegCommand> commands_;
  std::atomic<std::uint64_t> received_frame_count_ = 0;
  alignas(64) std::mutex mutex_;
  std::vector<LegCommand> posted_commands_;
  bool is_woken_ = false;
  bool has_ng_requests_ = false;
  std::condition_variable ng_request_condition_;
  std::jthread thread_;
};

}  // namespace pomona::lab
