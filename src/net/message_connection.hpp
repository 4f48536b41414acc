// One connection of a MessageTransport: framing, the send queue and keepalives.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <vector>

#include "net/message_transport.hpp"
#include "net/psk_session.hpp"

namespace pomona::net {

class MessageConnection : public std::enable_shared_from_this<MessageConnection> {
 public:
  // Timeouts count ticks, so that time during which this process was stalled does not count against the peer.
  static constexpr Duration kTickInterval = 125ms;
  static constexpr std::string_view kConnectTimeoutReason = "connect timeout";

  class Observer {
   public:
    virtual void handle_open(MessageConnection& connection) = 0;
    virtual void handle_message(MessageConnection& connection, Bytes message) = 0;
    // The last call for `connection`.
    virtual void handle_close(MessageConnection& connection, std::string_view reason) = 0;

   protected:
    ~Observer() = default;
  };

  // `context`, `options` and `observer` must exist until the connection is closed.
  MessageConnection(boost::asio::ip::tcp::socket socket, Endpoint remote, std::optional<DialerId> dialer,
                    const PskContext& context, const TransportOptions& options, Observer& observer);

  // Connects if there is a dialer, then performs the handshake.
  void start();
  void close(std::string_view reason);
  void handle_tick();

  void queue_message(Bytes message);
  // Queues a keepalive if one is due behind the last message. Returns whether it did.
  bool queue_tail_probe(TimePoint now);
  void write_queue();

  ConnectionId get_id() const { return id_; }
  Endpoint get_remote() const { return remote_; }
  std::optional<DialerId> get_dialer() const { return dialer_; }
  bool is_authenticated() const { return is_authenticated_; }
  const std::string& get_secret_value() const { return session_.get_secret_value(); }
  std::size_t get_queued_size() const { return queued_size_ + ciphertext_.size(); }

 private:
  void start_session();
  void start_read();
  void handle_ciphertext(Bytes ciphertext);
  void deliver_messages();
  void queue_length(std::uint32_t length);
  void queue_bytes(std::string_view bytes);
  // Returns whether all of ciphertext_ was written.
  bool write_ciphertext();

  const ConnectionId id_;
  boost::asio::ip::tcp::socket socket_;
  const Endpoint remote_;
  const std::optional<DialerId> dialer_;
  const TransportOptions& options_;
  Observer& observer_;
  // What `session_` has produced, and the socket has not taken yet.
  std::string ciphertext_;
  PskSession session_;

  bool is_connected_ = false;
  bool is_authenticated_ = false;
  bool is_closed_ = false;
  bool is_waiting_for_space_ = false;
  int silent_tick_count_ = 0;
  int idle_tick_count_ = 0;
  bool has_new_message_ = false;
  Duration tail_probe_interval_{};
  TimePoint tail_probe_time_ = TimePoint::max();

  std::vector<std::uint8_t> read_buffer_;
  std::string received_plaintext_;
  // Chunks of plaintext, encrypted one at a time so that a backlog is held once and freed as it drains.
  std::deque<std::string> send_queue_;
  std::size_t queued_size_ = 0;
};

}  // namespace pomona::net
