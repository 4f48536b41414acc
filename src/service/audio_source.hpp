#pragma once

#include "service/leg_output.hpp"
#include "service/packetizer.hpp"

namespace pomona::service {

// Returns a packetizer for the first codec of `leg` that can be encoded, and adds that codec's cost to `cost`.
Result<std::unique_ptr<Packetizer>> create_source_packetizer(const codec::CodecTable& codecs, const proto::Leg& leg,
                                                             double& cost);

// Sends audio of the engine's own to one leg, as an RTP source with sender reports.
class AudioSource {
 public:
  explicit AudioSource(TimePoint now);

  // The encoder keeps its state unless a format changes.
  void set_leg(const codec::CodecTable& codecs, const proto::Leg& leg);
  // Returns 0 if no codec of the leg can be encoded. Samples are at audio::kSampleRate.
  std::size_t get_packet_sample_count() const { return packetizer_ ? packetizer_->get_packet_sample_count() : 0; }
  // `samples` fill one packet, and `position` counts the samples before them.
  void send_frame(std::span<const std::int16_t> samples, std::int64_t position, TimePoint now, const LegOutput& output);
  bool has_sent_packet() const { return packet_count_ > 0; }

 private:
  void send_report(std::uint32_t timestamp, const LegOutput& output) const;

  std::unique_ptr<Packetizer> packetizer_;
  std::size_t format_hash_ = 0;
  Ssrc ssrc_;
  std::uint32_t packet_count_ = 0;
  std::uint32_t octet_count_ = 0;
  TimePoint report_time_;
};

}  // namespace pomona::service
