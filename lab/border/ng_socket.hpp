// The UDP socket of a border's SIP proxy. Its frames pass through queue 0 of the border's port, which gets all IPv4
// fragments too.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "packet/udp.hpp"

namespace pomona::lab {

class NgSocket {
 public:
  struct Datagram {
    Endpoint destination;
    std::string payload;
  };

  // The media thread calls `handle_replies`.
  explicit NgSocket(std::function<void(std::vector<std::string>)> handle_replies)
      : handle_replies_(std::move(handle_replies)) {}

  // The signaling thread calls these. Returns whether the media thread needs a wake-up.
  bool queue_request(Datagram request);
  void set_awaits_reply(bool awaits_reply) { awaits_reply_ = awaits_reply; }

  // The media thread calls these.
  bool awaits_reply() const { return awaits_reply_; }
  std::vector<Datagram> take_requests();
  // Drops a datagram whose fragments are not consecutive. Its request is repeated. Returns false for a whole datagram
  // that lacks a valid checksum, a numeric cookie or a result.
  bool receive_packet(const packet::Ipv4Packet& ipv4);
  void deliver_replies();

 private:
  std::function<void(std::vector<std::string>)> handle_replies_;
  std::atomic<bool> awaits_reply_ = false;
  std::mutex mutex_;
  std::vector<Datagram> requests_;
  std::vector<std::string> replies_;
  std::vector<std::uint8_t> fragments_;
  std::uint16_t identification_ = 0;
};

}  // namespace pomona::lab
