#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <functional>
#include <utility>

#include "common/virtual_endpoint_space.hpp"
#include "port/port.hpp"

namespace pomona::dataplane {

// The UDP port of a relay's media address that carries heartbeats. It belongs to worker 0.
inline constexpr std::uint16_t kVotePort = 7296;
static_assert(kVotePort / 2 % kSteeringBucketCount == 0);

// Carries heartbeats between the heartbeat thread and worker 0, so that votes survive the loss of the control network.
// A datagram that finds its queue full is lost, as on the network.
class VoteChannel {
 public:
  explicit VoteChannel(port::Queue& worker_queue) : worker_queue_(worker_queue) {}

  // Call it before the workers start. `wake_heartbeat_thread` must not block.
  void set_wake_function(std::function<void()> wake_heartbeat_thread) {
    wake_heartbeat_thread_ = std::move(wake_heartbeat_thread);
  }

  // The next four are for the heartbeat thread.
  void queue_datagram(Endpoint destination, std::string payload) { outgoing_.push({destination, std::move(payload)}); }

  bool has_outgoing_datagrams() const { return outgoing_.write_available() < kCapacity; }

  void flush_datagrams() {
    if (has_outgoing_datagrams()) worker_queue_.wake();
  }

  void receive_datagrams(const std::function<void(Endpoint source, Bytes payload)>& handle_datagram) {
    is_wake_pending_.exchange(false);
    Datagram datagram;
    for (std::size_t count = 0; count < kCapacity && incoming_.pop(datagram); ++count) {
      handle_datagram(datagram.remote, to_bytes(datagram.payload));
    }
  }

 private:
  friend class VoteSocket;

  struct Datagram {
    Endpoint remote;
    std::string payload;
  };

  static constexpr std::size_t kCapacity = 128;

  port::Queue& worker_queue_;
  std::function<void()> wake_heartbeat_thread_ = [] {};
  boost::lockfree::spsc_queue<Datagram> outgoing_{kCapacity};
  boost::lockfree::spsc_queue<Datagram> incoming_{kCapacity};
  std::atomic<bool> is_wake_pending_ = false;
};

}  // namespace pomona::dataplane
