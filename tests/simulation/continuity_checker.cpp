#include "tests/simulation/continuity_checker.hpp"

#include <algorithm>
#include <utility>

#include "packet/rtcp.hpp"

namespace pomona::simulation {
namespace {

constexpr int kMaxSequenceStep = 2999;
constexpr Duration kMaxTimestampError = 500ms;

Duration get_timestamp_step(const packet::RtpHeader& previous, const packet::RtpHeader& next,
                            std::uint32_t clock_rate = kMinClockRate) {
  return static_cast<std::int32_t>(next.timestamp - previous.timestamp) * Duration(1s) / clock_rate;
}

}  // namespace

void ContinuityChecker::check_packet(Bytes packet, const Tag& tag, std::uint16_t epoch, TimePoint send_time,
                                     const UncommittedDurationGetter& get_uncommitted_duration) {
  if (packet::is_rtcp(packet)) return check_rtcp(packet, tag);
  const auto [header, payload] = packet::parse_rtp(packet).value();
  check_ssrc(header.ssrc, tag);
  history_.push_back({header, packet::parse_telephone_event(payload).value(), tag, epoch, send_time});
  if (history_.size() > 1)
    check_sequence_step(history_[history_.size() - 2], history_.back(), get_uncommitted_duration);
  tag.digit_number == 0 ? check_audio(history_.back()) : check_event(history_.back());
}

void ContinuityChecker::forget_position() {
  history_.clear();
  last_audio_.reset();
  last_event_.reset();
}

void ContinuityChecker::check_rtcp(Bytes packet, const Tag& tag) {
  const packet::RtcpCompound compound = packet::parse_rtcp(packet).value();
  for (const packet::RtcpPacket part : compound) {
    check_ssrc(packet::load_big_endian<Ssrc>(part.body.data()), tag);
    check_promise(part.type != packet::RtcpType::goodbye, "P3: call {} has an RTCP BYE", tag.call);
    if (part.type != packet::RtcpType::source_description) continue;
    if (source_description_.empty()) source_description_.assign(part.body.begin(), part.body.end());
    check_promise(std::ranges::equal(part.body, source_description_), "P4: call {} changed its CNAME", tag.call);
  }
}

void ContinuityChecker::check_ssrc(Ssrc ssrc, const Tag& tag) {
  check_promise(ssrc_.value_or(ssrc) == ssrc, "P4: call {} changed its SSRC", tag.call);
  ssrc_ = ssrc;
}

void ContinuityChecker::check_sequence_step(const SentPacket& previous, const SentPacket& packet,
                                            const UncommittedDurationGetter& get_uncommitted_duration) const {
  const std::uint16_t step = packet.header.sequence_number - previous.header.sequence_number;
  const Duration elapsed = packet.time - previous.time;
  // The limit in docs/design/limits.md: if relay and engine are both gone after a long outage, no node knows what
  // they sent. The step then allows for an audio and an event packet per ptime.
  const bool is_history_lost =
      elapsed > 20s && packet.epoch != previous.epoch && packet.tag.sender != previous.tag.sender;
  std::int64_t max_step = kMaxSequenceStep;
  if (is_history_lost) {
    max_step = 1000 + 2 * elapsed / kPtime;
  } else if (packet.epoch != previous.epoch) {
    // Nor does any node know what an active has sent while it went on probing but could not commit.
    max_step = std::max(max_step, 1000 + get_uncommitted_duration(previous.epoch, previous.time) / kPtime);
  }
  check_rule(step >= 1 && step <= max_step, "a sequence step is out of range");
}

void ContinuityChecker::check_audio(const SentPacket& packet) {
  if (last_audio_) {
    const auto get_step = [&](std::uint32_t clock_rate) {
      return get_timestamp_step(last_audio_->header, packet.header, clock_rate);
    };
    // Across a change of the clock rate, the elapsed time may count at any of the rates.
    clock_rates_.insert(packet.tag.format.clock_rate);
    const auto [min_rate, max_rate] = std::ranges::minmax(clock_rates_);
    const Duration elapsed = packet.time - last_audio_->time;
    // No receiver can order the packets around a restart of the counters.
    const auto has_same_source = [&](const Tag& other) {
      return other.sender == packet.tag.sender && other.source_number == packet.tag.source_number;
    };
    if (has_same_source(last_audio_->tag) && has_same_source(history_[history_.size() - 2].tag)) {
      check_rule(packet.tag.audio_number > last_audio_->tag.audio_number, "audio follows later audio of its source");
    }
    check_rule(get_step(min_rate) > 0s, "an audio timestamp does not advance");
    check_rule(get_step(max_rate) <= elapsed + kMaxTimestampError && get_step(min_rate) >= elapsed - kMaxTimestampError,
               "a timestamp step differs from the elapsed time by more than 500 ms");
  }
  if (last_event_) {
    const Duration min_step = last_event_->tag.is_interleaved ? 0ns : 1ns;
    check_rule(get_timestamp_step(last_event_->header, packet.header) >= min_step,
               "audio is behind the previous digit");
  }
  last_audio_ = packet;
  clock_rates_.clear();
  clock_rates_.insert(packet.tag.format.clock_rate);
}

void ContinuityChecker::check_event(const SentPacket& packet) {
  const auto previous = std::exchange(last_event_, packet);
  const Duration step = previous ? get_timestamp_step(previous->header, packet.header) : kPtime;
  if (previous && packet.tag.digit_number <= previous->tag.digit_number) {
    return check_rule(step == 0s, "a digit is heard twice");
  }
  // The rest of a digit whose start was lost can be identical to the rest of the previous one.
  if (step == 0s && !packet.header.marker && packet.event.code == previous->event.code) return;
  check_rule(step > 0s, "a digit does not follow the previous one");
  // Only audio that the source itself sends during a digit may be ahead of its start.
  if (!last_audio_) return;
  const bool is_overtaken =
      last_audio_->tag.sender == packet.tag.sender && last_audio_->tag.packet_number > packet.tag.packet_number;
  if (!packet.tag.is_interleaved || (packet.header.marker && !is_overtaken)) {
    check_rule(get_timestamp_step(last_audio_->header, packet.header) >= 0s, "a digit is behind the previous audio");
  }
}

void ContinuityChecker::check_rule(bool holds, std::string_view description) const {
  if (holds) return;
  throw Violation(fmt::format("P4: {}, on call {} leg {}{}", description, history_.back().tag.call,
                              history_.back().tag.leg, format_history()));
}

std::string ContinuityChecker::format_history() const {
  std::string text;
  for (const auto& [header, event, tag, epoch, time] : history_) {
    text += fmt::format(
        "\n  {:.3f} ms: epoch={} type={} sequence_number={} timestamp={} marker={} sender={:08x} packet_number={}",
        to_milliseconds(time.time_since_epoch()), epoch, header.payload_type, header.sequence_number, header.timestamp,
        header.marker, tag.sender, tag.packet_number);
    if (tag.digit_number == 0) continue;
    text += fmt::format(" digit_number={} code={} duration={} is_end={}", tag.digit_number, event.code, event.duration,
                        event.is_end);
  }
  return text;
}

}  // namespace pomona::simulation
