#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <vector>

#include "common/time.hpp"
#include "packet/rtp.hpp"

namespace pomona::service {

// The state of one SSRC.
struct Source {
  Ssrc ssrc{};
  std::uint16_t next_input_number = 0;
  // It skips the numbers of lost input, so that the receiver conceals and reports that loss.
  std::uint16_t next_output_number = 0;
  // Of the last packet, extended beyond 32 bits.
  std::uint64_t timestamp = 0;
  TimePoint arrival_time;
  // How many sequence numbers the last packet has skipped.
  int skipped_count = 0;

  // Returns `input` on another clock. Until the input's clock wraps, this depends on nothing but the arguments.
  std::uint32_t scale_timestamp(std::uint32_t input, std::uint32_t input_clock_rate,
                                std::uint32_t output_clock_rate) const {
    if (input_clock_rate == output_clock_rate) return input;
    return (timestamp + static_cast<std::int32_t>(input - timestamp)) * output_clock_rate / input_clock_rate;
  }
};

// Puts a leg's packets in order and removes duplicates, for a decoder. A packet waits only if its predecessor is
// missing.
class InputSequencer {
 public:
  // The relay waits as long.
  static constexpr Duration kMaxWait = 10ms;

  // Takes each packet with its epoch. The Source stays valid until a packet of another SSRC is added.
  using Receiver = absl::FunctionRef<void(Source&, const packet::RtpPacket&, Bytes bytes, Epoch)>;

  // `rtp` is `bytes`, parsed. `audio_clock_rate` is 0 unless it is audio.
  void add_packet(const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch, std::uint32_t audio_clock_rate, TimePoint now,
                  Receiver receive_packet);
  // Returns when release_packets is due, or TimePoint::max().
  TimePoint get_deadline() const { return waiting_packets_.empty() ? TimePoint::max() : deadline_; }
  // Gives up on the missing packets.
  void release_packets(TimePoint now, Receiver receive_packet);
  // Returns nullptr for an SSRC that is not one of the last two.
  Source* find_source(Ssrc ssrc);

 private:
  struct WaitingPacket {
    std::uint16_t sequence_number;
    Epoch epoch;
    std::vector<std::uint8_t> bytes;
  };

  void deliver_packet(const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch, TimePoint now, Receiver receive_packet);
  void deliver_first_waiting_packet(TimePoint now, Receiver receive_packet);

  // Some senders alternate between an SSRC for audio and one for events.
  std::array<std::optional<Source>, 2> sources_;
  std::size_t source_index_ = 0;
  // Of the current source, in order.
  std::vector<WaitingPacket> waiting_packets_;
  TimePoint deadline_;
  // A packet that is behind the current source. It starts restarted counters if its successor comes next.
  std::optional<WaitingPacket> restart_candidate_;
};

}  // namespace pomona::service
