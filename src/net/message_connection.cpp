#include "net/message_connection.hpp"

#include <atomic>
#include <boost/endian/conversion.hpp>

#include "net/asio_address.hpp"

namespace pomona::net {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::uint32_t kKeepaliveLength = 0xFFFFFFFF;
constexpr std::size_t kLengthSize = sizeof(std::uint32_t);
constexpr std::size_t kInitialReadSize = 4 << 10;
constexpr std::size_t kChunkSize = 128 << 10;

constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kKeepaliveInterval = 250ms;
constexpr Duration kSilenceTimeout = 1s;
// The interval doubles after each tail probe.
constexpr Duration kFirstTailProbeInterval = 5ms;
constexpr Duration kLastTailProbeInterval = 40ms;

ConnectionId allocate_connection_id() {
  static std::atomic<std::uint64_t> last_id = 0;
  return ConnectionId{++last_id};
}

}  // namespace

MessageConnection::MessageConnection(tcp::socket socket, Endpoint remote, std::optional<DialerId> dialer,
                                     const PskContext& context, const TransportOptions& options, Observer& observer)
    : id_(allocate_connection_id()),
      socket_(std::move(socket)),
      remote_(remote),
      dialer_(dialer),
      options_(options),
      observer_(observer),
      session_(context, dialer.has_value(), ciphertext_),
      read_buffer_(kInitialReadSize) {}

void MessageConnection::start() {
  if (!dialer_) return start_session();
  socket_.async_connect(to_asio_endpoint<tcp>(remote_), [self = shared_from_this()](error_code error) {
    if (error || self->is_closed_) return self->close(error.message());
    self->start_session();
  });
}

void MessageConnection::start_session() {
  error_code error;
  socket_.set_option(tcp::no_delay(true), error);
  if (!error) socket_.non_blocking(true, error);
  if (error) return close(error.message());
  is_connected_ = true;
  start_read();
  write_queue();
}

void MessageConnection::close(std::string_view reason) {
  if (std::exchange(is_closed_, true)) return;
  error_code ignored;
  socket_.close(ignored);
  observer_.handle_close(*this, reason);
}

void MessageConnection::handle_tick() {
  const Duration silence = ++silent_tick_count_ * kTickInterval;
  if (!is_connected_ && silence >= kConnectTimeout) return close(kConnectTimeoutReason);
  if (!is_authenticated_ && silence >= kHandshakeTimeout) return close("handshake timeout");
  if (!is_authenticated_) return;
  if (silence > kSilenceTimeout) return close(kKeepaliveTimeoutReason);
  if (++idle_tick_count_ * kTickInterval >= kKeepaliveInterval && get_queued_size() == 0) {
    queue_length(kKeepaliveLength);
    write_queue();
  }
}

void MessageConnection::start_read() {
  socket_.async_read_some(boost::asio::buffer(read_buffer_),
                          [this, self = shared_from_this()](error_code error, std::size_t size) {
                            if (error || is_closed_) return close(error.message());
                            handle_ciphertext({read_buffer_.data(), size});
                            if (size == read_buffer_.size() && size < kChunkSize) read_buffer_.resize(2 * size);
                            if (!is_closed_) start_read();
                          });
}

void MessageConnection::handle_ciphertext(Bytes ciphertext) {
  const Result<> result = session_.decrypt_bytes(ciphertext, received_plaintext_);
  // Handshake messages, or the alert that tells the peer why it was refused.
  write_ciphertext();
  if (!result) return close(is_authenticated_ ? result.error() : result.error() + "; do the secrets and ports match?");
  if (is_closed_) return;
  if (!is_authenticated_) {
    if (!session_.is_authenticated()) return;
    is_authenticated_ = true;
    observer_.handle_open(*this);
  }
  silent_tick_count_ = 0;
  deliver_messages();
}

void MessageConnection::deliver_messages() {
  Bytes remainder = to_bytes(received_plaintext_);
  while (!is_closed_ && remainder.size() >= kLengthSize) {
    const std::uint32_t length = boost::endian::load_big_u32(remainder.data());
    const std::size_t size = length == kKeepaliveLength ? 0 : length;
    if (size > options_.max_message_size) {
      return close(fmt::format("message of {} bytes exceeds max_message_size {}", size, options_.max_message_size));
    }
    if (remainder.size() < kLengthSize + size) break;
    if (length != kKeepaliveLength) observer_.handle_message(*this, remainder.subspan(kLengthSize, size));
    remainder = remainder.subspan(kLengthSize + size);
  }
  received_plaintext_.erase(0, received_plaintext_.size() - remainder.size());
  if (received_plaintext_.empty() && received_plaintext_.capacity() > 4 * kChunkSize) {
    received_plaintext_.shrink_to_fit();
  }
}

void MessageConnection::queue_message(Bytes message) {
  if (queued_size_ + message.size() > options_.max_queued_size) {
    return close(fmt::format("send queue exceeds max_queued_size {}", options_.max_queued_size));
  }
  queue_length(message.size());
  queue_bytes(to_string_view(message));
  has_new_message_ = true;
}

bool MessageConnection::queue_tail_probe(TimePoint now) {
  if (get_queued_size() > 0) return false;
  if (std::exchange(has_new_message_, false)) {
    tail_probe_interval_ = kFirstTailProbeInterval;
    tail_probe_time_ = now + tail_probe_interval_;
  }
  if (now < tail_probe_time_) return false;
  tail_probe_interval_ *= 2;
  tail_probe_time_ = tail_probe_interval_ <= kLastTailProbeInterval ? now + tail_probe_interval_ : TimePoint::max();
  queue_length(kKeepaliveLength);
  return true;
}

void MessageConnection::queue_length(std::uint32_t length) {
  std::array<std::uint8_t, kLengthSize> bytes{};
  boost::endian::store_big_u32(bytes.data(), length);
  queue_bytes(to_string_view(bytes));
  idle_tick_count_ = 0;
}

void MessageConnection::queue_bytes(std::string_view bytes) {
  queued_size_ += bytes.size();
  while (!bytes.empty()) {
    if (send_queue_.empty() || send_queue_.back().size() == kChunkSize) send_queue_.emplace_back();
    const std::string_view part = bytes.substr(0, kChunkSize - send_queue_.back().size());
    send_queue_.back().append(part);
    bytes.remove_prefix(part.size());
  }
}

void MessageConnection::write_queue() {
  while (write_ciphertext() && !send_queue_.empty()) {
    const Result<> result = session_.encrypt_bytes(send_queue_.front());
    if (!result) return close(result.error());
    queued_size_ -= send_queue_.front().size();
    send_queue_.pop_front();
  }
}

bool MessageConnection::write_ciphertext() {
  if (is_closed_ || is_waiting_for_space_) return false;
  error_code error;
  while (!ciphertext_.empty() && !error)
    ciphertext_.erase(0, socket_.write_some(boost::asio::buffer(ciphertext_), error));
  if (error == boost::asio::error::would_block) {
    is_waiting_for_space_ = true;
    socket_.async_wait(tcp::socket::wait_write, [self = shared_from_this()](error_code wait_error) {
      if (wait_error) return self->close(wait_error.message());
      self->is_waiting_for_space_ = false;
      self->write_queue();
    });
  } else if (error) {
    close(error.message());
  }
  return !error;
}

}  // namespace pomona::net
