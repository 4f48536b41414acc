#pragma once

#include "packet/tunnel.hpp"
#include "tests/simulation/environment.hpp"

namespace pomona::simulation {

// What an engine sends on one leg. It changes its source, and with mixed media has the irregularities of real senders:
// wrong clocks, changes of the payload type, reordering, and sequence numbers that step back at a digit.
class LegSender {
 public:
  using PacketSink = std::function<void(packet::TunnelType, const Packet&)>;

  LegSender(Environment& environment, CallNumber call, std::uint32_t leg_index);

  void pause_clock(Duration duration) { stream_.pause_clock(duration); }
  // Sends the packets of the ptime at `media_time`.
  void send_packets(const proto::Leg& leg, TimePoint media_time, const PacketSink& sink);

 private:
  void restart_source(TimePoint media_time);
  void change_audio_format(const proto::Leg& leg, TimePoint media_time);
  void trace_change(std::string_view description);
  bool draw_irregularity(double probability);

  Environment& environment_;
  CallNumber call_;
  std::uint32_t leg_index_;
  bool is_irregular_;
  TaggedStream stream_;
  RtpFormat audio_format_;
  double clock_speed_ = 1;
  // Ptimes since the source or its sequence numbers restarted.
  int source_age_ = 0;
  bool was_audio_replaced_ = false;
  // Sent after its successor.
  std::optional<Packet> delayed_packet_;
};

}  // namespace pomona::simulation
