// One ordered stream of messages in each direction, over a connection and, when that stalls, over datagrams on a second
// network. docs/design/engine-protocol.md gives the formats. No I/O and no clock.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"

namespace pomona::net {

// The first byte of a link's datagram. No tunnel packet starts with it.
inline constexpr std::uint8_t kLinkDatagramType = 0x14;

// Returns the identifier that the receiver of `datagram` gave to its link.
std::optional<std::uint64_t> parse_link_id(std::string_view datagram);

struct LinkOptions {
  bool is_dialer = false;
  // How long an acknowledgment may wait for a message to carry it. The peer sees a stall that much later.
  std::chrono::milliseconds acknowledgment_delay = 3ms;
};

class MultipathLink {
 public:
  struct Output {
    std::optional<std::string> frame;
    // For get_remote.
    std::vector<std::string> datagrams;
    TimePoint next_poll_time = TimePoint::max();
  };

  // The link receives datagrams at `local`. `id` is unique there.
  MultipathLink(std::uint64_t id, Endpoint local, LinkOptions options);

  // Returns the frame to send on the connection. `message` is not empty, and the link is not suspended.
  std::string send_message(std::string_view message);
  // Returns the message in `frame`, which is empty if there is none or a datagram has delivered it.
  Result<std::string_view> handle_frame(std::string_view frame, TimePoint now);
  // Returns the messages that `datagram` completes, or nothing unless it is authentic and newer than all before it.
  std::optional<std::vector<std::string>> handle_datagram(std::string_view datagram, TimePoint now);
  // Returns whether the link goes on with datagrams alone. Without `is_timeout`, the peer has probably closed it.
  bool handle_connection_loss(bool is_timeout, TimePoint now);
  // Call it after each batch of the calls above. An error ends the link.
  Result<Output> poll(TimePoint now);

  // Returns whether, since the previous call, the peer has worked on a backlog in either direction. A message that was
  // queued behind it is then late, and not lost.
  bool take_backlog_progress() { return std::exchange(has_backlog_progress_, false); }

  bool has_connection() const { return has_connection_; }
  // After a silence on both networks, the streams are discarded and the link is suspended. Once the peer answers, it
  // resumes with new streams, as a new connection would.
  bool is_suspended() const { return is_suspended_; }
  // Changes whenever the streams are discarded. handle_datagram can do that and resume in one call.
  std::uint8_t get_session() const { return session_; }
  Endpoint get_remote() const { return peer_->endpoint; }

 private:
  using Key = std::array<std::uint8_t, 32>;

  // How to send datagrams to one side. The connection is encrypted, so it can carry the key.
  struct Hello {
    std::uint64_t id = 0;
    Endpoint endpoint;
    std::chrono::milliseconds acknowledgment_delay{};
    Key key{};
  };

  std::uint64_t get_end_offset() const { return buffer_offset_ + buffer_.size(); }
  std::uint64_t get_received_offset() const { return delivered_offset_ + partial_message_.size(); }
  std::string create_frame(std::string_view message);
  std::string create_datagram(std::uint8_t flags, std::string_view data);
  void start_next_session(TimePoint now);
  void handle_acknowledgment(std::uint64_t offset, TimePoint now);
  // Returns whether the connection has failed to deliver something in time.
  bool update_stall(TimePoint now, Output& output);
  void send_segments(bool is_stalled, TimePoint now, Output& output);

  Hello self_;
  std::optional<Hello> peer_;
  // False while the peer may not know this protocol: frames are then plain messages.
  bool is_enabled_;
  bool is_hello_due_;
  bool has_received_frame_ = false;
  bool has_connection_ = true;
  bool is_suspended_ = false;
  bool has_backlog_progress_ = false;
  // A side advances only from a session in which it has heard the other, so the two differ by at most 1.
  std::uint8_t session_ = 0;

  // Offsets count the bytes of the stream, in which a 4-byte length precedes each message.
  // The sent stream from buffer_offset_ on.
  std::string buffer_;
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t acknowledged_offset_ = 0;
  // The connection is stalled if no frame has acknowledged awaited_offset_ by stall_time_.
  std::uint64_t frame_acknowledged_offset_ = 0;
  std::uint64_t awaited_offset_ = 0;
  TimePoint stall_time_;
  // The peer has reported a stall, so this side's answers go as datagrams too.
  TimePoint duplication_end_time_ = TimePoint::min();

  // Datagrams use go-back-N with slow start.
  std::uint64_t segment_offset_ = 0;
  std::uint64_t highest_segment_offset_ = 0;
  std::size_t window_size_ = 0;
  Duration retransmission_timeout_{};
  TimePoint retransmission_time_;
  std::uint64_t sent_datagram_count_ = 0;
  TimePoint keepalive_time_;
  int silent_keepalive_count_ = 0;

  std::uint64_t delivered_offset_ = 0;
  std::string partial_message_;
  // Of the next message on the connection.
  std::uint64_t frame_offset_ = 0;
  std::uint64_t last_datagram_number_ = 0;
  TimePoint last_datagram_time_ = TimePoint::min();
  TimePoint frame_acknowledgment_time_ = TimePoint::max();
  bool is_datagram_acknowledgment_due_ = false;
};

}  // namespace pomona::net
