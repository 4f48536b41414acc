#pragma once

#include "service/converter.hpp"

namespace pomona::service {

// One direction of a bridge, or an echo. A packet that needs only another payload type or the other law of G.711 keeps
// its counters, so the receiver sees the sender's stream.
class Forwarder {
 public:
  // `start_time` is when the session reached this engine.
  explicit Forwarder(TimePoint start_time) : start_time_(start_time) {}
  Forwarder(const Forwarder&) = delete;

  // The codecs keep their state unless a format changes.
  void set_legs(const codec::CodecTable& codecs, const proto::Leg& source, const proto::Leg& destination);
  void handle_packet(const packet::TunnelPacket& tunnel, TimePoint now, const LegOutput& output);
  // Returns when handle_timer is due, or TimePoint::max().
  TimePoint get_deadline() const { return converter_ ? converter_->get_deadline() : TimePoint::max(); }
  void handle_timer(TimePoint now, const LegOutput& output) {
    if (converter_) converter_->handle_timer(now, output);
  }
  void flush_output(TimePoint now, const LegOutput& output) {
    if (converter_) converter_->flush_output(now, output);
  }

  // Returns the event of `rtp`, or of its primary block.
  std::optional<InputEvent> find_event(const packet::RtpPacket& rtp) const;
  // Returns whether the leg has sent, for a second, only a codec that cannot reach the receiver.
  bool has_failed() const { return failed_payload_type_.has_value(); }
  Result<> get_status() const { return has_failed() ? routes_.get_error(*failed_payload_type_) : Result<>(); }

 private:
  void forward_rtcp(Bytes bytes, const LegOutput& output) const;

  // Created for the first packet that is not stateless. All later ones go through it, because it renumbers them.
  std::unique_ptr<Converter> converter_;
  TimePoint voice_time_;
  std::optional<std::uint8_t> failed_payload_type_;
  RouteTable routes_;
  std::size_t format_hash_ = 0;
  TimePoint start_time_;
  // Converts the jitter in the source's reports about the opposite direction to the clock of that stream's sender.
  double jitter_scale_ = 1;
};

}  // namespace pomona::service
