#include "net/multipath_link.hpp"

#include <sodium.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "common/bytes.hpp"

namespace pomona::net {
namespace {

// The protobuf tags of fields 1001 (48 bytes) and 1000 (8 bytes), which a peer without this protocol skips as unknown.
constexpr std::string_view kHelloTag = "\xca\x3e\x30";
constexpr std::string_view kAcknowledgmentTag = "\xc1\x3e";
constexpr std::size_t kHelloSize = 48;
constexpr std::size_t kLengthSize = 4;

// Type, link identifier and number. Then, encrypted: flags, acknowledged offset and the data's offset.
constexpr std::size_t kOuterHeaderSize = 17;
constexpr std::size_t kInnerHeaderSize = 17;
constexpr std::size_t kTagSize = crypto_aead_chacha20poly1305_ABYTES;
constexpr std::size_t kNonceOffset = kOuterHeaderSize - crypto_aead_chacha20poly1305_NPUBBYTES;
constexpr std::uint8_t kNeedsAcknowledgment = 1;
constexpr std::uint8_t kIsStalled = 2;
constexpr std::uint8_t kIsSuspended = 4;
// The two highest bits of the flags are the session.
constexpr int kSessionShift = 6;
constexpr int kSessionCount = 4;

constexpr std::size_t kSegmentSize = 1200;
// Small, because a busy peer looks like a stall too.
constexpr std::size_t kMinWindowSize = 2 * kSegmentSize;
// An engine that starts thousands of sessions acknowledges only every 10 to 25 ms. Its mailbox holds two such windows.
constexpr std::size_t kMaxWindowSize = 256 * kSegmentSize;
constexpr std::size_t kMaxBufferSize = std::size_t{64} << 20;

// Far below the time after which a standby is evicted or an engine is down.
constexpr Duration kMinRetransmissionTimeout = 8ms;
constexpr Duration kKeepaliveInterval = 50ms;
// Counting keepalives instead of time discounts a stall of this process.
constexpr int kMaxSilentKeepaliveCount = 20;
// A suspended link usually belongs to a dead peer, or has been replaced. It ends after 10 minutes.
constexpr Duration kSuspendedKeepaliveInterval = 200ms;
constexpr int kMaxSuspendedKeepaliveCount = 3000;

template <typename Integer>
void append_integer(std::string& output, Integer value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// `input` has enough bytes.
template <typename Integer>
Integer take_integer(std::string_view& input) {
  const auto value =
      boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(to_bytes(input).data());
  input.remove_prefix(sizeof(Integer));
  return value;
}

// Removes `tag` from `input`, if it starts with that and has `size` further bytes.
bool take_tag(std::string_view& input, std::string_view tag, std::size_t size) {
  if (!input.starts_with(tag) || input.size() < tag.size() + size) return false;
  input.remove_prefix(tag.size());
  return true;
}

}  // namespace

std::optional<std::uint64_t> parse_link_id(std::string_view datagram) {
  if (datagram.size() < kOuterHeaderSize + kInnerHeaderSize + kTagSize ||
      take_integer<std::uint8_t>(datagram) != kLinkDatagramType) {
    return std::nullopt;
  }
  return take_integer<std::uint64_t>(datagram);
}

MultipathLink::MultipathLink(std::uint64_t id, Endpoint local, LinkOptions options)
    : self_{id, local, options.acknowledgment_delay},
      is_enabled_(options.is_dialer),
      is_hello_due_(options.is_dialer),
      window_size_(kMinWindowSize),
      retransmission_timeout_(kMinRetransmissionTimeout) {
  randombytes_buf(self_.key.data(), self_.key.size());
}

std::string MultipathLink::send_message(std::string_view message) {
  if (!is_enabled_) return std::string(message);
  append_integer<std::uint32_t>(buffer_, message.size());
  buffer_ += message;
  return create_frame(message);
}

std::string MultipathLink::create_frame(std::string_view message) {
  std::string frame;
  if (std::exchange(is_hello_due_, false)) {
    frame += kHelloTag;
    append_integer(frame, self_.id);
    append_integer(frame, to_underlying(self_.endpoint.address));
    append_integer(frame, self_.endpoint.port);
    append_integer<std::uint16_t>(frame, self_.acknowledgment_delay.count());
    frame += to_string_view(self_.key);
  }
  frame += kAcknowledgmentTag;
  // Not what datagrams have delivered: the peer detects a stall by this.
  append_integer(frame, frame_offset_);
  frame_acknowledgment_time_ = TimePoint::max();
  frame += message;
  return frame;
}

Result<std::string_view> MultipathLink::handle_frame(std::string_view frame, TimePoint now) {
  if (!std::exchange(has_received_frame_, true)) {
    const bool is_dialer = std::exchange(is_enabled_, take_tag(frame, kHelloTag, kHelloSize));
    is_hello_due_ = is_enabled_ && (is_hello_due_ || !is_dialer);
    if (is_enabled_) {
      peer_ = {take_integer<std::uint64_t>(frame),
               {Ipv4Address{take_integer<std::uint32_t>(frame)}, take_integer<std::uint16_t>(frame)},
               std::chrono::milliseconds(take_integer<std::uint16_t>(frame))};
      for (std::uint8_t& byte : peer_->key) byte = take_integer<std::uint8_t>(frame);
    }
  }
  if (!is_enabled_) return frame;
  if (!take_tag(frame, kAcknowledgmentTag, sizeof(std::uint64_t))) return make_error("a frame has no acknowledgment");
  frame_acknowledged_offset_ = take_integer<std::uint64_t>(frame);
  handle_acknowledgment(frame_acknowledged_offset_, now);
  if (frame.empty()) return frame;

  frame_acknowledgment_time_ = std::min(frame_acknowledgment_time_, now + self_.acknowledgment_delay);
  if (std::exchange(frame_offset_, frame_offset_ + kLengthSize + frame.size()) < delivered_offset_) return {};
  delivered_offset_ = frame_offset_;
  partial_message_ = std::string();
  return frame;
}

std::string MultipathLink::create_datagram(std::uint8_t flags, std::string_view data) {
  std::string datagram;
  append_integer(datagram, kLinkDatagramType);
  append_integer(datagram, peer_->id);
  append_integer(datagram, ++sent_datagram_count_);
  append_integer<std::uint8_t>(datagram, flags | (is_suspended_ ? kIsSuspended : 0) | session_ << kSessionShift);
  append_integer(datagram, get_received_offset());
  append_integer(datagram, segment_offset_);
  datagram.append(data).append(kTagSize, 0);
  auto* bytes = reinterpret_cast<std::uint8_t*>(datagram.data());
  crypto_aead_chacha20poly1305_encrypt(bytes + kOuterHeaderSize, nullptr, bytes + kOuterHeaderSize,
                                       kInnerHeaderSize + data.size(), bytes, kOuterHeaderSize, nullptr,
                                       bytes + kNonceOffset, peer_->key.data());
  is_datagram_acknowledgment_due_ = false;
  return datagram;
}

std::optional<std::vector<std::string>> MultipathLink::handle_datagram(std::string_view datagram, TimePoint now) {
  if (!peer_ || parse_link_id(datagram) != self_.id) return std::nullopt;
  std::string_view nonce = datagram.substr(kNonceOffset);
  const auto number = take_integer<std::uint64_t>(nonce);
  const std::uint8_t* bytes = to_bytes(datagram).data();
  std::vector<std::uint8_t> plaintext(datagram.size() - kOuterHeaderSize - kTagSize);
  if (number <= last_datagram_number_ ||
      crypto_aead_chacha20poly1305_decrypt(plaintext.data(), nullptr, nullptr, bytes + kOuterHeaderSize,
                                           datagram.size() - kOuterHeaderSize, bytes, kOuterHeaderSize,
                                           bytes + kNonceOffset, self_.key.data()) != 0) {
    return std::nullopt;
  }
  last_datagram_number_ = number;
  last_datagram_time_ = now;

  std::string_view data = to_string_view(plaintext);
  const auto flags = take_integer<std::uint8_t>(data);
  const int peer_session = flags >> kSessionShift;
  if (peer_session == (session_ + 1) % kSessionCount) start_next_session(now);
  is_datagram_acknowledgment_due_ |= (flags & kNeedsAcknowledgment) != 0;
  if (peer_session != session_) return std::vector<std::string>();
  if (is_suspended_) keepalive_time_ = now;
  // A peer that stays suspended does not receive this side's datagrams.
  if (std::exchange(is_suspended_, false) || (flags & kIsSuspended) == 0) silent_keepalive_count_ = 0;
  if ((flags & kIsStalled) != 0) duplication_end_time_ = now + kKeepaliveInterval;
  const std::uint64_t previous_offset = acknowledged_offset_;
  handle_acknowledgment(take_integer<std::uint64_t>(data), now);
  window_size_ = std::min(window_size_ + (acknowledged_offset_ - previous_offset), kMaxWindowSize);

  const auto offset = take_integer<std::uint64_t>(data);
  if (offset <= get_received_offset() && get_received_offset() - offset < data.size()) {
    partial_message_ += data.substr(get_received_offset() - offset);
    has_backlog_progress_ |= data.size() == kSegmentSize;
  }
  std::vector<std::string> messages;
  while (partial_message_.size() >= kLengthSize) {
    std::string_view remainder = partial_message_;
    const std::size_t size = take_integer<std::uint32_t>(remainder);
    if (remainder.size() < size) break;
    messages.emplace_back(remainder.substr(0, size));
    partial_message_.erase(0, kLengthSize + size);
    delivered_offset_ += kLengthSize + size;
  }
  return messages;
}

void MultipathLink::start_next_session(TimePoint now) {
  MultipathLink next(self_.id, self_.endpoint, {});
  next.self_ = self_;
  next.peer_ = peer_;
  next.is_enabled_ = next.is_suspended_ = true;
  next.has_connection_ = false;
  next.session_ = (session_ + 1) % kSessionCount;
  // The keys stay, so the nonces must not start again.
  next.sent_datagram_count_ = sent_datagram_count_;
  next.last_datagram_number_ = last_datagram_number_;
  next.keepalive_time_ = now;
  *this = std::move(next);
}

void MultipathLink::handle_acknowledgment(std::uint64_t offset, TimePoint now) {
  if (offset <= acknowledged_offset_ || offset > get_end_offset()) return;
  acknowledged_offset_ = offset;
  has_backlog_progress_ |= get_end_offset() - offset >= kSegmentSize;
  retransmission_timeout_ = kMinRetransmissionTimeout;
  retransmission_time_ = now + retransmission_timeout_;
  if (2 * (offset - buffer_offset_) < buffer_.size()) return;
  buffer_.erase(0, offset - std::exchange(buffer_offset_, offset));
  if (buffer_.capacity() > 4 * std::max(buffer_.size(), kMaxWindowSize)) buffer_.shrink_to_fit();
}

bool MultipathLink::handle_connection_loss(bool is_timeout, TimePoint now) {
  has_connection_ = false;
  keepalive_time_ = now;
  // The peer has been silent already, and needs only the time to notice the loss too.
  silent_keepalive_count_ = kMaxSilentKeepaliveCount / 2;
  return peer_ && (is_timeout || last_datagram_time_ > now - kKeepaliveInterval * kMaxSilentKeepaliveCount / 4);
}

Result<MultipathLink::Output> MultipathLink::poll(TimePoint now) {
  Output output;
  if (!is_enabled_) return output;
  if (std::max(get_end_offset() - acknowledged_offset_, partial_message_.size()) > kMaxBufferSize) {
    return make_error("more than {} bytes are unacknowledged", kMaxBufferSize);
  }
  if (has_connection_) {
    if (is_hello_due_ || now >= frame_acknowledgment_time_) output.frame = create_frame({});
    output.next_poll_time = frame_acknowledgment_time_;
  }
  if (!peer_) return output;

  send_segments(update_stall(now, output), now, output);
  if (!has_connection_) {
    if (now >= keepalive_time_) {
      if (++silent_keepalive_count_ > (is_suspended_ ? kMaxSuspendedKeepaliveCount : kMaxSilentKeepaliveCount)) {
        if (is_suspended_) return make_error("timeout of a suspended link");
        start_next_session(now);
      }
      keepalive_time_ = now + (is_suspended_ ? kSuspendedKeepaliveInterval : kKeepaliveInterval);
      if (silent_keepalive_count_ > 1) output.datagrams.push_back(create_datagram(kNeedsAcknowledgment, {}));
    }
    output.next_poll_time = std::min(output.next_poll_time, keepalive_time_);
  }
  if (is_datagram_acknowledgment_due_) output.datagrams.push_back(create_datagram(0, {}));
  return output;
}

bool MultipathLink::update_stall(TimePoint now, Output& output) {
  if (!has_connection_) return true;
  if (frame_acknowledged_offset_ >= awaited_offset_) {
    awaited_offset_ = get_end_offset();
    stall_time_ = now + peer_->acknowledgment_delay + kMinRetransmissionTimeout;
  }
  if (frame_acknowledged_offset_ >= awaited_offset_) return false;
  if (now < stall_time_) output.next_poll_time = std::min(output.next_poll_time, stall_time_);
  return now >= stall_time_;
}

void MultipathLink::send_segments(bool is_stalled, TimePoint now, Output& output) {
  // An acknowledgment beyond the retransmitted segments shows that the peer was only slow, and will get the others too.
  if (acknowledged_offset_ > segment_offset_) segment_offset_ = std::max(highest_segment_offset_, acknowledged_offset_);
  if (!is_stalled && now >= duplication_end_time_) {
    window_size_ = kMinWindowSize;
    return;
  }
  if (acknowledged_offset_ == get_end_offset()) return;
  if (segment_offset_ > acknowledged_offset_ && now >= retransmission_time_) {
    segment_offset_ = acknowledged_offset_;
    window_size_ = kMinWindowSize;
    retransmission_timeout_ = std::min(2 * retransmission_timeout_, kKeepaliveInterval);
  }
  if (segment_offset_ == acknowledged_offset_) retransmission_time_ = now + retransmission_timeout_;
  while (segment_offset_ < std::min(get_end_offset(), acknowledged_offset_ + window_size_)) {
    const std::string_view data = std::string_view(buffer_).substr(segment_offset_ - buffer_offset_, kSegmentSize);
    output.datagrams.push_back(create_datagram(kNeedsAcknowledgment | (is_stalled ? kIsStalled : 0), data));
    segment_offset_ += data.size();
  }
  highest_segment_offset_ = std::max(highest_segment_offset_, segment_offset_);
  output.next_poll_time = std::min(output.next_poll_time, retransmission_time_);
}

}  // namespace pomona::net
