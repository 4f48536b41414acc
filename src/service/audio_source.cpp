#include "service/audio_source.hpp"

#include "common/random.hpp"
#include "packet/rtcp.hpp"
#include "service/route_table.hpp"

namespace pomona::service {
namespace {

constexpr Duration kReportInterval = 5s;
constexpr std::uint32_t kNtpSecondsAtUnixEpoch = 2'208'988'800;

}  // namespace

Result<std::unique_ptr<Packetizer>> create_source_packetizer(const codec::CodecTable& codecs, const proto::Leg& leg,
                                                             double& cost) {
  std::string error;
  for (const PayloadFormat& format : PayloadFormats(leg, LegDirection::to_sbc)) {
    auto packetizer = create_packetizer(codecs, format, leg, audio::kSampleRate);
    if (packetizer) {
      cost += find_codec_type(codecs, format)->cost;
      return packetizer;
    }
    if (error.empty())
      error = fmt::format("the engine cannot transcode L16 to {}: {}", format.name, packetizer.error());
  }
  // A leg that has not been signaled receives nothing.
  return leg.has_codec() ? Result<std::unique_ptr<Packetizer>>(tl::unexpect, error) : nullptr;
}

AudioSource::AudioSource(TimePoint now)
    : ssrc_(static_cast<Ssrc>(generate_random_integer())), report_time_(now + kReportInterval / 2) {}

void AudioSource::set_leg(const codec::CodecTable& codecs, const proto::Leg& leg) {
  if (const std::size_t hash = hash_formats(leg, leg); std::exchange(format_hash_, hash) == hash) return;
  double cost = 0;
  packetizer_ = create_source_packetizer(codecs, leg, cost).value_or(nullptr);
}

void AudioSource::send_frame(std::span<const std::int16_t> samples, std::int64_t position, TimePoint now,
                             const LegOutput& output) {
  const std::uint32_t timestamp = packetizer_->to_ticks(position);
  packetizer_->append_samples(samples, timestamp, packet_count_ == 0,
                              [&](packet::RtpHeader header, Bytes payload, Duration) {
                                header.ssrc = ssrc_;
                                header.sequence_number = packet_count_++;
                                octet_count_ += payload.size();
                                output.send_rtp(header, payload);
                              });
  if (now < report_time_) return;
  report_time_ = now + kReportInterval;
  send_report(timestamp, output);
}

void AudioSource::send_report(std::uint32_t timestamp, const LegOutput& output) const {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  // The relay replaces the CNAME, so one character and the end of the chunk suffice.
  constexpr std::uint32_t kNameItem = 0x01'01'70'00;
  std::array<std::uint8_t, 2 * packet::kRtcpHeaderSize + 8 * sizeof(std::uint32_t)> bytes{};
  std::uint8_t* cursor = bytes.data();
  const auto write_packet = [&](packet::RtcpType type, std::uint8_t count, std::initializer_list<std::uint32_t> words) {
    cursor = packet::write_rtcp_header(cursor, type, count, sizeof(std::uint32_t) * words.size());
    for (const std::uint32_t word : words) packet::store_big_endian(std::exchange(cursor, cursor + sizeof(word)), word);
  };
  write_packet(packet::RtcpType::sender_report, 0,
               {to_underlying(ssrc_), static_cast<std::uint32_t>(wall_time / 1s + kNtpSecondsAtUnixEpoch),
                static_cast<std::uint32_t>(count_ticks(wall_time % 1s, std::int64_t{1} << 32)), timestamp,
                packet_count_, octet_count_});
  write_packet(packet::RtcpType::source_description, 1, {to_underlying(ssrc_), kNameItem});
  output.send_copy(packet::TunnelType::rtcp, bytes);
}

}  // namespace pomona::service
