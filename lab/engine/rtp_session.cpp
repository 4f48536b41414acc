#include "lab/engine/rtp_session.hpp"

#include "packet/rtcp.hpp"

namespace pomona::lab {
namespace {

using packet::RtcpType;

// RFC 3550 appendix A.1.
constexpr int kMaxDropout = 3000;
constexpr int kMaxMisorder = 100;
constexpr std::chrono::microseconds kReportInterval = 5s;
constexpr std::uint32_t kNtpSecondsAtUnixEpoch = 2'208'988'800;

std::uint32_t count_ticks(Duration duration, std::uint64_t rate) { return duration / 1us * rate / 1'000'000; }

}  // namespace

RtpSession::RtpSession(const engine::SessionAddress& address, std::size_t leg_index, std::uint32_t seed, TimePoint now)
    : address_(address), leg_index_(leg_index), random_(seed), next_report_time_(now + kReportInterval / 2) {
  restart_source();
}

bool RtpSession::receive_rtp(const packet::RtpHeader& header, TimePoint now) {
  const std::uint32_t transit = count_ticks(now.time_since_epoch(), clock_rate_) - header.timestamp;
  const int step = remote_ ? static_cast<std::int16_t>(header.sequence_number - remote_->highest_sequence_number) : 0;
  if (!remote_ || remote_->ssrc != header.ssrc || step >= kMaxDropout || step < -kMaxMisorder ||
      (step < 0 && static_cast<std::int32_t>(header.timestamp - remote_->last_timestamp) > 0)) {
    remote_ = RemoteSource{header.ssrc, header.sequence_number, header.sequence_number - 1U, transit, header.timestamp};
    return true;
  }
  if (step <= 0) return false;
  remote_->last_timestamp = header.timestamp;
  remote_->highest_sequence_number += step;
  remote_->lost_count += step - 1;
  const double variation = static_cast<std::int32_t>(transit - std::exchange(remote_->last_transit, transit));
  remote_->jitter += (std::abs(variation) - remote_->jitter) / 16;
  return true;
}

void RtpSession::receive_rtcp(Bytes bytes, TimePoint now) {
  const auto compound = packet::parse_rtcp(bytes);
  if (!compound || !remote_) return;
  for (const packet::RtcpPacket& report : *compound) {
    if (report.type != RtcpType::sender_report) continue;
    if (packet::load_big_endian<Ssrc>(report.body.data()) != remote_->ssrc) continue;
    remote_->last_report_ntp = packet::load_big_endian<std::uint32_t>(&report.body[6]);
    remote_->last_report_time = now;
  }
}

void RtpSession::restart_source() {
  source_ = {Ssrc{draw_random()}, static_cast<std::uint16_t>(draw_random()), draw_random()};
}

void RtpSession::follow_input(const packet::RtpHeader& input) {
  const auto has_source = [&] { return source_.latest_input && source_.latest_input->ssrc == input.ssrc; };
  if (!has_source()) std::swap(source_, other_source_);
  if (!has_source()) {
    restart_source();
  } else {
    source_.sequence_number += input.sequence_number - source_.latest_input->sequence_number - 1;
  }
  source_.latest_input = input;
}

bool RtpSession::is_next_input(const packet::RtpHeader& input) const {
  const auto& latest = source_.latest_input;
  return latest && latest->ssrc == input.ssrc &&
         input.sequence_number == static_cast<std::uint16_t>(latest->sequence_number + 1);
}

void RtpSession::send_rtp(std::uint8_t payload_type, bool marker, std::uint32_t timestamp, Bytes payload, TimePoint now,
                          engine::MediaOutput& output) {
  std::uint8_t* buffer = output.allocate_packet(address_.make_header(leg_index_, packet::TunnelType::rtp),
                                                packet::kRtpHeaderSize + payload.size());
  if (buffer == nullptr) return;
  source_.last_timestamp = timestamp + source_.timestamp_offset;
  source_.last_send_time = now;
  ++source_.packet_count;
  source_.octet_count += payload.size();
  const packet::RtpHeader header{marker, payload_type, source_.sequence_number++, source_.last_timestamp, source_.ssrc};
  std::ranges::copy(payload, packet::write_rtp_header(buffer, header));
}

void RtpSession::send_report_if_due(TimePoint now, engine::MediaOutput& output) {
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval / 2 + draw_random() * 1us % kReportInterval;

  const bool is_sender = source_.packet_count != 0 && now - source_.last_send_time < 2 * kReportInterval;
  std::vector<std::uint32_t> words = {to_underlying(source_.ssrc)};
  if (is_sender) append_sender_info(words, now);
  if (remote_) append_report_block(words, now);
  // A CNAME item of 16 characters, and two null bytes that end the chunk on a word boundary.
  const std::string items = fmt::format("\x01\x10{:016x}", to_underlying(address_.pin_token)) + '\0' + '\0';

  std::uint8_t* cursor = output.allocate_packet(address_.make_header(leg_index_, packet::TunnelType::rtcp),
                                                2 * packet::kRtcpHeaderSize + 4 * words.size() + 4 + items.size());
  if (cursor == nullptr) return;
  cursor = packet::write_rtcp_header(cursor, is_sender ? RtcpType::sender_report : RtcpType::receiver_report,
                                     remote_ ? 1 : 0, 4 * words.size());
  for (const std::uint32_t word : words) packet::store_big_endian(std::exchange(cursor, cursor + 4), word);
  cursor = packet::write_rtcp_header(cursor, RtcpType::source_description, 1, 4 + items.size());
  packet::store_big_endian(cursor, source_.ssrc);
  std::ranges::copy(items, cursor + 4);
}

void RtpSession::append_sender_info(std::vector<std::uint32_t>& words, TimePoint now) const {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  words.insert(words.end(), {static_cast<std::uint32_t>(wall_time / 1s + kNtpSecondsAtUnixEpoch),
                             count_ticks(wall_time % 1s, std::uint64_t{1} << 32),
                             source_.last_timestamp + count_ticks(now - source_.last_send_time, clock_rate_),
                             source_.packet_count, source_.octet_count});
}

void RtpSession::append_report_block(std::vector<std::uint32_t>& words, TimePoint now) {
  RemoteSource& remote = *remote_;
  const std::uint32_t expected_count =
      remote.highest_sequence_number - std::exchange(remote.reported_sequence_number, remote.highest_sequence_number);
  const std::uint32_t lost_count = remote.lost_count - std::exchange(remote.reported_lost_count, remote.lost_count);
  const std::uint32_t lost_fraction = lost_count * 256 / std::max(expected_count, 1U);
  words.insert(words.end(),
               {to_underlying(remote.ssrc), lost_fraction << 24 | std::min(remote.lost_count, 0x7fffffU),
                remote.highest_sequence_number, static_cast<std::uint32_t>(remote.jitter), remote.last_report_ntp,
                remote.last_report_ntp != 0 ? count_ticks(now - remote.last_report_time, 1 << 16) : 0});
}

}  // namespace pomona::lab
