#pragma once

#include <atomic>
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

  // A command that is unanswered for this long is overdue.
  static constexpr Duration kReplyTimeout = 500ms;

  NgClient(net::EventLoop& loop, Endpoint server, std::size_t window_size);

  // The caller bounds the number of unanswered commands.
  //
  // `may_block` marks a command that can wait for a disk. Each copy of it would occupy another of the server's threads,
  // so it is retransmitted only if the server's port was closed meanwhile, or after 30 s.
  void send_command(const boost::json::object& command, Priority priority, ReplyHandler handle_reply,
                    bool may_block = false);
  // Calls `handle_completion` once all commands are answered, or none has been for 2 s.
  void flush_commands(std::function<void()> handle_completion);
  std::size_t get_queued_command_count() const { return queued_requests_.size(); }

  // Any thread may call these two.
  bool has_overdue_command() const { return has_overdue_command_; }
  // Returns whether a command without `may_block` is overdue, or overdue commands fill the window.
  bool is_stalled() const { return is_stalled_; }

 private:
  struct Request {
    std::string cookie;
    std::string datagram;
    ReplyHandler handle_reply;
    bool may_block = false;
    TimePoint reply_deadline;
    TimePoint retransmit_time;
  };

  std::string allocate_cookie();
  void fill_window();
  void transmit_request(Request& request);
  void send_datagram(std::string_view datagram);
  void handle_socket_error(boost::system::error_code error);
  void retransmit_requests();
  void update_status();
  void receive_reply();
  void handle_datagram(std::string_view datagram);

  boost::asio::ip::udp::socket socket_;
  std::size_t window_size_;
  // Starts at a random value, because the server remembers the cookies of an earlier process.
  std::uint64_t next_cookie_;
  std::multimap<Priority, Request> queued_requests_;
  std::vector<Request> sent_requests_;
  std::vector<char> receive_buffer_;
  std::atomic<bool> has_overdue_command_ = false;
  std::atomic<bool> is_stalled_ = false;
  std::function<void()> handle_flush_completion_;
  TimePoint flush_deadline_;
  net::Timer timer_;
};

}  // namespace pomona::agent
