#pragma once

#include <boost/asio/ip/udp.hpp>
#include <boost/json/value.hpp>
#include <map>

#include "common/address.hpp"
#include "net/event_loop.hpp"

namespace pomona::agent {

// Sends ng commands over UDP, `window_size` at a time, and retransmits each until it is answered.
class NgClient {
 public:
  // The error is the reply's error-reason.
  using ReplyHandler = std::function<void(const Result<boost::json::object>&)>;
  // Queued commands are sent in this order, and first-in first-out within each priority.
  enum class Priority : std::uint8_t { high, normal };

  NgClient(net::EventLoop& loop, Endpoint server, std::size_t window_size);

  // The caller bounds the number of unanswered commands.
  void send_command(const boost::json::object& command, Priority priority, ReplyHandler handle_reply);
  std::size_t get_queued_command_count() const { return queued_requests_.size(); }

 private:
  struct Request {
    std::string cookie;
    std::string datagram;
    ReplyHandler handle_reply;
    TimePoint send_time;
  };

  void fill_window();
  void transmit_request(Request& request);
  void retransmit_requests();
  void receive_reply();
  void handle_datagram(std::string_view datagram);

  boost::asio::ip::udp::socket socket_;
  std::size_t window_size_;
  // Starts at a random value, because the server remembers the cookies of an earlier process.
  std::uint64_t next_cookie_;
  std::multimap<Priority, Request> queued_requests_;
  std::vector<Request> sent_requests_;
  std::vector<char> receive_buffer_;
  net::Timer timer_;
};

}  // namespace pomona::agent
