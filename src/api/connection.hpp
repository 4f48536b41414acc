#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>

#include "api/request_reader.hpp"
#include "api/router.hpp"

namespace pomona::api {

using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// One HTTP/1.1 connection. Pipelined requests run concurrently; their responses are written in request order, as many
// per write as are ready. All methods run on the socket's thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `tls_context` is nullptr for plain HTTP. `admit_persistent` is called at the first valid token; if it returns
  // false, the connection closes after that request.
  Connection(Socket socket, boost::asio::ssl::context* tls_context, const Router& router, const ServerConfig& config,
             std::function<bool()> admit_persistent);

  void start();
  void close();

  // Answers the requests that exceed response_timeout, and closes the connection if another timeout has expired.
  void check_timeouts(TimePoint now);
  // Sends `text` if this is an event stream. Closes a stream whose client does not keep up.
  void send_events(std::string_view text);

  bool is_open() const { return socket_.is_open(); }
  bool is_event_stream() const { return state_ == State::streaming_events; }
  bool is_persistent() const { return is_persistent_; }
  // Returns whether a request has had a valid token.
  bool is_authenticated() const { return is_authenticated_; }

 private:
  // Consecutive requests overlap only if both are call_write or both are call_read.
  enum class Concurrency : std::uint8_t { call_write, call_read, exclusive };
  enum class State : std::uint8_t {
    serving,
    // No further request is accepted; the remaining responses are sent.
    closing,
    streaming_events,
  };

  struct ResponseSlot {
    bool keeps_alive = false;
    bool omits_body = false;
    bool is_teardown = false;
    std::optional<HttpResponse> response;
    // Set by the first check_timeouts, so that a request needs no reading of the clock.
    TimePoint deadline = TimePoint::max();
  };

  static Concurrency classify_request(const HttpRequest& request);

  // Does all the work that the current state allows. Every completion handler ends here.
  void advance_state();
  bool dispatch_request();
  void store_response(std::uint64_t sequence_number, HttpResponse response);
  void answer_overdue_requests(TimePoint now);
  void serialize_responses();
  // Sets the number of received bytes at which the socket becomes readable.
  void set_wakeup_size(int size);
  // Returns true if the next read must wait for read_timer_.
  bool defer_read();
  void start_read();
  void start_write();

  Socket socket_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_stream_;
  const Router& router_;
  const ServerConfig& config_;
  const std::function<bool()> admit_persistent_;
  RequestReader reader_;
  boost::asio::steady_timer read_timer_{socket_.get_executor()};
  State state_ = State::serving;

  // One slot per request in flight; the first has first_sequence_number_.
  std::deque<ResponseSlot> slots_;
  std::uint64_t first_sequence_number_ = 0;
  Concurrency concurrency_ = Concurrency::exclusive;

  std::string queued_output_;
  // The sum over the HEAD responses in queued_output_.
  std::size_t omitted_body_size_ = 0;
  // Not empty while a write is in progress.
  std::string active_output_;

  bool is_authenticated_ = false;
  bool is_persistent_ = false;
  bool is_reading_ = false;
  bool is_read_deferred_ = false;
  // read_timer_ has expired, and no read has started since.
  bool is_read_due_ = false;
  bool has_input_ended_ = false;
  bool is_advance_pending_ = false;
  // When the connection was accepted, or last began to receive a request or to send responses.
  TimePoint read_start_time_ = Clock::now();
  TimePoint write_start_time_ = read_start_time_;
};

}  // namespace pomona::api
