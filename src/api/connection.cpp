#include "api/connection.hpp"

#include <boost/asio/write.hpp>

#include "api/pending_response.hpp"

namespace pomona::api {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

// A DELETE waits for the drain interval, so 50,000 teardowns per second keep about 5,000 requests in flight.
constexpr std::size_t kMaxRequestsInFlight = 8192;
// No request is dispatched while this many bytes wait to be written. The bodies that HEAD omits count too, since this
// also bounds the duration of one handler.
constexpr std::size_t kMaxQueuedOutputSize = 64 << 10;
constexpr std::size_t kMaxQueuedEventSize = 2 << 20;
// Comments at this interval keep proxies from closing an idle event stream.
constexpr Duration kEventKeepAliveInterval = 15s;
// A request behind a pending DELETE cannot be answered before that one's drain interval ends. So such requests are
// read only once in this interval, and share their wake-ups (journal/setup-latency.md).
constexpr Duration kTeardownReadInterval = 10ms;
// Connections read at different times, since one large batch would delay a setup. The golden ratio spreads them evenly.
constexpr Duration kReadPhasePerDescriptor = kTeardownReadInterval * 618 / 1000;
// With more requests in flight, they arrive in batches anyway, and larger ones would delay the setups.
constexpr std::size_t kMaxRequestsInFlightToDefer = 256;
constexpr int kDeferredWakeupSize = 16 << 10;

}  // namespace

Connection::Connection(Socket socket, asio::ssl::context* tls_context, const Router& router, const ServerConfig& config,
                       std::function<bool()> admit_persistent)
    : socket_(std::move(socket)), router_(router), config_(config), admit_persistent_(std::move(admit_persistent)) {
  if (tls_context != nullptr) tls_stream_.emplace(socket_, *tls_context);
}

void Connection::start() {
  ErrorCode ignored_error;
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored_error);
  if (!tls_stream_) return advance_state();
  tls_stream_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](ErrorCode error) {
    error ? self->close() : self->advance_state();
  });
}

void Connection::close() {
  ErrorCode ignored_error;
  socket_.close(ignored_error);
}

void Connection::answer_overdue_requests(TimePoint now) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    ResponseSlot& slot = slots_[index];
    slot.deadline = std::min(slot.deadline, now + config_.response_timeout);
    if (slot.response || now < slot.deadline) continue;
    const std::string message = fmt::format("no result within {:g} s; the request may still take effect, so repeat it",
                                            to_seconds(config_.response_timeout));
    store_response(first_sequence_number_ + index, make_unavailable_response("timeout", message));
  }
}

void Connection::check_timeouts(TimePoint now) {
  answer_overdue_requests(now);
  if (!active_output_.empty()) {
    if (now - write_start_time_ > config_.transfer_timeout) close();
  } else if (state_ == State::streaming_events) {
    if (now - write_start_time_ > kEventKeepAliveInterval) send_events(": keep-alive\n\n");
  } else if (slots_.empty()) {
    const bool may_idle = is_persistent_ && state_ == State::serving && !reader_.has_partial_request();
    const Duration timeout = may_idle ? config_.idle_timeout : config_.transfer_timeout;
    if (now - std::max(read_start_time_, write_start_time_) > timeout) close();
  }
}

void Connection::send_events(std::string_view text) {
  if (state_ != State::streaming_events) return;
  if (queued_output_.size() > kMaxQueuedEventSize) return close();
  queued_output_ += text;
  advance_state();
}

Connection::Concurrency Connection::classify_request(const HttpRequest& request) {
  if (!request.target().starts_with("/v1/calls/")) return Concurrency::exclusive;
  if (request.method() == http::verb::put || request.method() == http::verb::delete_) return Concurrency::call_write;
  return request.method() == http::verb::get ? Concurrency::call_read : Concurrency::exclusive;
}

void Connection::advance_state() {
  if (!is_open()) return;
  is_advance_pending_ = true;
  do {
    serialize_responses();
  } while (dispatch_request());
  is_advance_pending_ = false;

  start_write();
  if (state_ != State::serving && slots_.empty() && active_output_.empty()) {
    if (has_input_ended_) return close();
    // Closing with unread input would reset the connection and could discard the last response. So the client closes.
    ErrorCode ignored_error;
    if (state_ == State::closing) socket_.shutdown(Socket::shutdown_send, ignored_error);
  }
  start_read();
}

// Returns true if it added a slot.
bool Connection::dispatch_request() {
  if (state_ != State::serving) return false;
  if (std::optional<HttpResponse> error = is_reading_ ? std::nullopt : reader_.parse_input()) {
    slots_.push_back({.response = std::move(error)});
    state_ = State::closing;
    return true;
  }
  const HttpRequest* request = reader_.get_request();
  if (request == nullptr) {
    if (has_input_ended_) state_ = State::closing;
    if (slots_.empty() && reader_.take_continue_expectation()) queued_output_ += "HTTP/1.1 100 Continue\r\n\r\n";
    return false;
  }
  const Concurrency concurrency = classify_request(*request);
  const bool may_overlap = concurrency == concurrency_ && concurrency != Concurrency::exclusive;
  if (slots_.size() >= (may_overlap ? kMaxRequestsInFlight : 1) ||
      queued_output_.size() + omitted_body_size_ >= kMaxQueuedOutputSize) {
    return false;
  }
  concurrency_ = concurrency;
  const std::uint64_t sequence_number = first_sequence_number_ + slots_.size();
  slots_.push_back({.keeps_alive = request->keep_alive(),
                    .omits_body = request->method() == http::verb::head,
                    .is_teardown = request->method() == http::verb::delete_});
  // The backend may hold a request for long, which must not keep the buffers of a closed connection allocated.
  const Access access =
      router_.route_request(*request, [weak_self = weak_from_this(), sequence_number](HttpResponse response) {
        if (const auto self = weak_self.lock()) self->store_response(sequence_number, std::move(response));
      });
  if (access != Access::anonymous && !is_persistent_) {
    is_authenticated_ = true;
    is_persistent_ = admit_persistent_();
    slots_.back().keeps_alive &= is_persistent_;
  }
  if (!slots_.back().keeps_alive) state_ = State::closing;
  reader_.start_request();
  return true;
}

void Connection::store_response(std::uint64_t sequence_number, HttpResponse response) {
  // The request may have timed out.
  if (sequence_number < first_sequence_number_ || slots_[sequence_number - first_sequence_number_].response) return;
  slots_[sequence_number - first_sequence_number_].response = std::move(response);
  // Posting lets the rest of the backend's batch arrive before the write.
  if (sequence_number == first_sequence_number_ && !std::exchange(is_advance_pending_, true)) {
    asio::post(socket_.get_executor(), [self = shared_from_this()] { self->advance_state(); });
  }
}

void Connection::serialize_responses() {
  for (; !slots_.empty() && slots_.front().response; slots_.pop_front(), ++first_sequence_number_) {
    const ResponseSlot& slot = slots_.front();
    const HttpResponse& response = *slot.response;
    serialize_response(response, slot.keeps_alive && !response.is_event_stream, queued_output_);
    if (slot.omits_body) {
      queued_output_.resize(queued_output_.size() - response.body.size());
      omitted_body_size_ += response.body.size();
    }
    if (response.is_event_stream) state_ = slot.omits_body ? State::closing : State::streaming_events;
  }
}

void Connection::set_wakeup_size(int size) {
  ErrorCode ignored_error;
  socket_.set_option(Socket::receive_low_watermark(size), ignored_error);
}

bool Connection::defer_read() {
  if (is_read_deferred_) return true;
  if (std::exchange(is_read_due_, false) || slots_.empty() || !slots_.back().is_teardown ||
      slots_.size() > kMaxRequestsInFlightToDefer) {
    return false;
  }
  is_read_deferred_ = true;
  // Asio keeps the socket in its epoll set, so arrivals would wake this thread even without a read.
  set_wakeup_size(kDeferredWakeupSize);
  const TimePoint now = Clock::now();
  const Duration phase = socket_.native_handle() * kReadPhasePerDescriptor;
  read_timer_.expires_at(now + kTeardownReadInterval - (now.time_since_epoch() + phase) % kTeardownReadInterval);
  read_timer_.async_wait([self = shared_from_this()](ErrorCode /*error*/) {
    self->set_wakeup_size(1);
    self->is_read_deferred_ = false;
    self->is_read_due_ = true;
    self->advance_state();
  });
  return true;
}

// Reads only while no complete request is buffered, so TCP flow control holds back a client that is too fast.
void Connection::start_read() {
  if (is_reading_ || has_input_ended_ || reader_.get_request() != nullptr || defer_read()) return;
  is_reading_ = true;
  auto handler = [this, self = shared_from_this()](ErrorCode error, std::size_t size) {
    is_reading_ = false;
    has_input_ended_ = error.failed();
    if (state_ == State::serving) {
      if (!reader_.has_partial_request()) read_start_time_ = Clock::now();
      reader_.commit_input(size);
    }
    advance_state();
  };
  if (tls_stream_) return tls_stream_->async_read_some(reader_.prepare_input(), std::move(handler));
  socket_.async_read_some(reader_.prepare_input(), std::move(handler));
}

void Connection::start_write() {
  if (!active_output_.empty() || queued_output_.empty()) return;
  active_output_.swap(queued_output_);
  omitted_body_size_ = 0;
  write_start_time_ = Clock::now();
  auto handler = [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
    self->active_output_.clear();
    error ? self->close() : self->advance_state();
  };
  if (tls_stream_) return asio::async_write(*tls_stream_, asio::buffer(active_output_), std::move(handler));
  asio::async_write(socket_, asio::buffer(active_output_), std::move(handler));
}

}  // namespace pomona::api
