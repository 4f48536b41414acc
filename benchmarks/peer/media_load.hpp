#pragma once

#include <deque>

#include "benchmarks/peer/signaling.hpp"
#include "engine/socket_set.hpp"

namespace pomona::peer {

struct MediaResult {
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  // Packets that arrived after a later packet of their stream.
  std::uint64_t stale_count = 0;
  std::uint64_t misdelivered_count = 0;
  // The longest time without a packet on any stream, less one packet interval.
  Duration worst_gap{};
  Duration worst_delay{};
  // When the first and the last packet were due that had not arrived when their successors were.
  std::optional<std::pair<TimePoint, TimePoint>> miss_times;
};

// One thread's calls. Each party is a kernel UDP socket that sends PCMU and checks every packet that it receives.
class MediaLoad {
 public:
  // Creates the calls.
  explicit MediaLoad(const ClientConfig& config);

  // Sends each stream at the packet interval if `window_size` is 0. Otherwise keeps that many packets in flight, taking
  // the streams in turn.
  MediaResult exchange_media(Duration duration, std::uint32_t window_size);

 private:
  struct Party {
    std::optional<engine::SocketSet::Socket> socket;
    Endpoint relay_endpoint;
    std::uint32_t sent_count = 0;
    std::uint32_t highest_received_number = 0;
    TimePoint last_send_time;
    TimePoint last_receive_time;
  };

  void send_next_packet(TimePoint now);
  void check_packet(std::uint32_t party_index, const port::ReceivedDatagram& datagram);
  void record_gap(Party& party, TimePoint now);

  Duration packet_interval_;
  engine::SocketSet sockets_;
  // The parties of a call are adjacent.
  std::deque<Party> parties_;
  std::uint32_t next_party_index_ = 0;
  MediaResult result_;
};

}  // namespace pomona::peer
