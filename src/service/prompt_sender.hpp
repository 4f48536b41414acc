#pragma once

#include "audio/prompt_player.hpp"
#include "service/leg_output.hpp"
#include "service/packetizer.hpp"

namespace pomona::service {

// Returns a packetizer for the first codec of `leg` that can be encoded, and adds that codec's cost to `cost`.
Result<std::unique_ptr<Packetizer>> create_prompt_packetizer(const codec::CodecTable& codecs, const proto::Leg& leg,
                                                             double& cost);

// Plays a service's prompt to one leg, as an RTP source with sender reports.
class PromptSender {
 public:
  PromptSender(audio::PromptLibrary& library, const engine::SessionDescription& description, TimePoint now);

  // Returns whether `service` has the same prompt, which then goes on.
  bool is_playing(const proto::Service& service) const {
    return service.prompt() == name_ && service.loop() == is_looping_;
  }
  // The encoder keeps its state unless a format changes.
  void set_leg(const codec::CodecTable& codecs, const proto::Leg& leg);
  // Returns when it is due again, or TimePoint::max().
  TimePoint send_due_packets(TimePoint now, const LegOutput& output);

  std::optional<Result<>> poll_status(TimePoint now) { return player_.poll_status(now); }
  // Returns the time of the prompt's first sample, once a packet has been sent.
  std::optional<TimePoint> get_start_time() const {
    return packet_count_ > 0 ? std::optional(player_.get_start_time()) : std::nullopt;
  }

 private:
  void send_report(std::uint32_t timestamp, const LegOutput& output) const;

  audio::PromptPlayer player_;
  std::string name_;
  bool is_looping_;
  // Null if no codec of the leg can be encoded.
  std::unique_ptr<Packetizer> packetizer_;
  std::size_t format_hash_ = 0;
  Ssrc ssrc_;
  std::uint32_t packet_count_ = 0;
  std::uint32_t octet_count_ = 0;
  TimePoint report_time_;
};

}  // namespace pomona::service
