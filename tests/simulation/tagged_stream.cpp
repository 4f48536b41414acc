#include "tests/simulation/tagged_stream.hpp"

#include <cstring>
#include <utility>

#include "packet/rtcp.hpp"

namespace pomona::simulation {
namespace {

constexpr std::size_t kRtpPacketSize = packet::kRtpHeaderSize + packet::kTelephoneEventSize + sizeof(Tag);

void write_tag(Packet& packet, const Tag& tag) { std::memcpy(&packet[packet.size() - sizeof(Tag)], &tag, sizeof(Tag)); }

}  // namespace

std::optional<Tag> read_tag(Bytes packet) {
  if (packet::is_rtcp(packet) ? packet.size() < sizeof(Tag) : packet.size() != kRtpPacketSize) return std::nullopt;
  Tag tag;
  std::memcpy(&tag, packet.last(sizeof(Tag)).data(), sizeof(Tag));
  return tag;
}

TaggedStream::TaggedStream(CallNumber call, std::uint32_t leg, Scheduler& scheduler)
    : tag_{call, leg, static_cast<std::uint32_t>(scheduler.draw_number())} {
  restart_source(scheduler);
}

void TaggedStream::restart_source(Scheduler& scheduler) {
  const std::uint64_t packets_to_wrap = scheduler.draw_event(0.5) ? scheduler.draw_index(50) : scheduler.draw_number();
  ssrc_ = static_cast<Ssrc>(scheduler.draw_number());
  digit_number_ = 0;
  ++tag_.source_number;
  sequence_number_ = -packets_to_wrap;
  timestamp_offset_ -= packets_to_wrap * (kPtime * audio_format_.clock_rate / 1s) + get_timestamp(scheduler.get_time());
}

void TaggedStream::set_audio_format(RtpFormat format, double clock_speed, TimePoint media_time) {
  const std::uint32_t timestamp = get_timestamp(media_time);
  audio_format_ = format;
  ticks_per_second_ = clock_speed * format.clock_rate;
  timestamp_offset_ += timestamp - get_timestamp(media_time);
}

Packet TaggedStream::create_audio(TimePoint media_time) {
  ++tag_.audio_number;
  return create_rtp({false, 0, ++sequence_number_, get_timestamp(media_time), ssrc_}, audio_format_, {});
}

Packet TaggedStream::create_event(DigitUpdate update, RtpFormat format) {
  if (std::exchange(digit_number_, update.digit_number) != update.digit_number) {
    // RFC 4733 identifies a digit by its timestamp, so even a stopped clock advances for it.
    const std::uint32_t step = ticks_per_second_ == 0 ? kPtime * audio_format_.clock_rate / 1s : 0;
    digit_timestamp_ = get_timestamp(update.start_time) + step;
    timestamp_offset_ += update.mode == DigitMode::replaces_audio ? 2 * step : step;
  }
  if (update.is_first)
    started_digit_ = {update.digit_number, tag_.audio_number, update.mode != DigitMode::replaces_audio};
  if (update.is_last && started_digit_.number == update.digit_number) tag_.completed_digit = started_digit_;
  update.event.duration *= format.clock_rate / kMinClockRate;
  const bool has_second_ssrc = update.mode == DigitMode::second_ssrc;
  return create_rtp({update.is_first, 0, ++(has_second_ssrc ? second_sequence_number_ : sequence_number_),
                     digit_timestamp_, has_second_ssrc ? Ssrc{~to_underlying(ssrc_)} : ssrc_},
                    format, update);
}

Packet TaggedStream::create_report(TimePoint media_time) const {
  Packet compound;
  const auto append_part = [&](packet::RtcpType type, std::uint8_t count, std::size_t content_size) {
    const std::size_t offset = compound.size();
    compound.resize(offset + packet::kRtcpHeaderSize + sizeof(Ssrc) + content_size);
    std::uint8_t* const body = packet::write_rtcp_header(&compound[offset], type, count, sizeof(Ssrc) + content_size);
    packet::store_big_endian(body, ssrc_);
    return body + sizeof(Ssrc);
  };
  std::uint8_t* const sender_info = append_part(packet::RtcpType::sender_report, 0, packet::kRtcpSenderInfoSize);
  packet::store_big_endian(sender_info + 8, get_timestamp(media_time));
  fmt::format_to(append_part(packet::RtcpType::source_description, 1, 12), "\x01\x08{:08x}", to_underlying(ssrc_));
  append_part(packet::RtcpType::goodbye, 1, 0);
  append_part(packet::RtcpType::application, 0, sizeof(Tag));
  write_tag(compound, tag_);
  return compound;
}

std::uint32_t TaggedStream::count_ticks(Duration duration) const {
  return static_cast<std::int64_t>(to_seconds(duration) * ticks_per_second_);
}

Packet TaggedStream::create_rtp(packet::RtpHeader header, RtpFormat format, const DigitUpdate& update) {
  header.payload_type = format.payload_type;
  ++tag_.packet_number;
  Tag tag = tag_;
  tag.digit_number = update.digit_number;
  tag.digit_code = update.event.code;
  tag.format = format;
  tag.is_interleaved = update.mode != DigitMode::replaces_audio;
  Packet bytes(kRtpPacketSize);
  packet::write_telephone_event(packet::write_rtp_header(bytes.data(), header), update.event);
  write_tag(bytes, tag);
  return bytes;
}

}  // namespace pomona::simulation
