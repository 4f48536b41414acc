#include "service/digit_sender.hpp"

#include <boost/crc.hpp>

#include "audio/dtmf.hpp"
#include "common/media_controls.hpp"

namespace pomona::service {
namespace {

constexpr Duration kEventInterval = 20ms;
// A digit that has ended within this time may have fallen into the outage of the previous engine. The relay remembers
// the keys of all such digits, so it drops those that it has forwarded.
constexpr Duration kMaxOutageDuration = 300ms;

constexpr std::int64_t count_event_intervals(Duration duration) {
  return (duration + kEventInterval - 1ns) / kEventInterval;
}

Ssrc derive_event_ssrc(const std::string& call_id) {
  boost::crc_32_type checksum;
  checksum.process_bytes(call_id.data(), call_id.size());
  return Ssrc{checksum.checksum()};
}

}  // namespace

void DigitSender::set_description(const codec::CodecTable& codecs, const engine::SessionDescription& description,
                                  int leg_index, TimePoint now) {
  const proto::Leg& leg = description.call.legs(leg_index);
  const PayloadFormats formats(leg, LegDirection::to_sbc);
  const PayloadFormat* const events = formats.find_telephone_event(leg.codec().clock_rate());
  event_format_.reset();
  if (events != nullptr) event_format_ = {events->payload_type, events->clock_rate};
  event_ssrc_ = derive_event_ssrc(description.call.id());

  const std::vector<Entry> previous_entries = std::exchange(entries_, {});
  TimePoint earliest_time = now;
  for (const proto::Digit& digit : get_leg_controls(description.call, leg_index).digits()) {
    const auto previous =
        std::ranges::find(previous_entries, digit.id(), [](const Entry& entry) { return entry.digit.id(); });
    const bool is_known = previous != previous_entries.end();
    Entry& entry = entries_.emplace_back(is_known ? *previous : Entry{});
    entry.digit = digit;
    if (!entry.is_scheduled() && digit.has_start_time_ms()) {
      entry.start_time = description.start_time + 1ms * digit.start_time_ms();
      // No engine has started a digit that this one has known without a start time.
      if (is_known) {
        entry.start_time = std::max(entry.start_time, earliest_time);
      } else if (entry.start_time < now) {
        resume_digit(entry, now);
      }
    }
    if (entry.is_scheduled()) earliest_time = std::max(earliest_time, entry.get_finish_time());
  }

  if (event_format_ || entries_.empty()) return tone_source_.reset();
  if (!tone_source_) {
    tone_source_.emplace(now);
    tone_origin_ = now;
    tone_position_ = 0;
  }
  tone_source_->set_leg(codecs, leg);
}

void DigitSender::resume_digit(Entry& entry, TimePoint now) const {
  const Duration elapsed = now - entry.start_time;
  if (!event_format_ || elapsed > entry.get_duration() + kMaxOutageDuration) {
    entry.position = entry.get_length();
  } else {
    entry.position =
        kEventInterval * std::min(count_event_intervals(elapsed), count_event_intervals(entry.get_duration()) - 1);
  }
}

TimePoint DigitSender::send_due_packets(Epoch epoch, TimePoint now, const LegOutput& output) {
  TimePoint deadline = TimePoint::max();
  for (Entry& entry : entries_) {
    if (!entry.is_scheduled()) break;
    while (entry.position < entry.get_length() && entry.start_time + entry.position <= now) {
      event_format_ ? send_event(entry, output) : send_tone(entry, epoch, now, output);
    }
    if (entry.position < entry.get_length()) deadline = std::min(deadline, entry.start_time + entry.position);
    if (entry.get_finish_time() > now) deadline = std::min(deadline, entry.get_finish_time());
  }
  return deadline;
}

void DigitSender::send_event(Entry& entry, const LegOutput& output) const {
  const std::int64_t index = entry.position / kEventInterval;
  entry.position += kEventInterval;
  if (index >= count_event_intervals(entry.get_duration()) - 1 + kEndPacketCount) return;
  const auto [payload_type, clock_rate] = *event_format_;
  const std::int64_t tick_count = count_ticks(std::min(entry.position, entry.get_duration()), clock_rate);
  // A segment (section 2.5.1.3) has as many whole intervals as its duration field holds.
  const std::int64_t segment_size = UINT16_MAX - UINT16_MAX % count_ticks(kEventInterval, clock_rate);
  const std::int64_t segment_start = (tick_count - 1) / segment_size * segment_size;
  std::array<std::uint8_t, packet::kTelephoneEventSize> payload{};
  packet::write_telephone_event(
      payload.data(),
      {static_cast<std::uint8_t>(entry.digit.code()), entry.position >= entry.get_duration(),
       static_cast<std::uint8_t>(entry.digit.volume()), static_cast<std::uint16_t>(tick_count - segment_start)});
  const Duration start_time = 1ms * entry.digit.start_time_ms();
  output.send_rtp({index == 0, payload_type, static_cast<std::uint16_t>(start_time / kEventInterval + index),
                   static_cast<std::uint32_t>(count_ticks(start_time, clock_rate) + segment_start), event_ssrc_},
                  payload);
}

void DigitSender::send_tone(Entry& entry, Epoch epoch, TimePoint now, const LegOutput& output) {
  const auto sample_count = static_cast<std::int64_t>(tone_source_->get_packet_sample_count());
  if (sample_count == 0) {
    entry.position = entry.get_length();
    return;
  }
  // A takeover has cut a gap into the tone, after which its rest would be a second digit.
  if (!entry.epoch) entry.epoch = epoch;
  const Duration duration = entry.epoch == epoch ? entry.get_duration() : Duration{};
  const std::int64_t start = audio::count_samples(entry.position);
  audio::Samples samples =
      audio::generate_dtmf(entry.digit.code(), entry.digit.volume(), start,
                           std::clamp<std::int64_t>(audio::count_samples(duration) - start, 0, sample_count));
  samples.resize(sample_count);
  // The last frame of the previous digit's trailer may reach into this digit.
  tone_position_ = std::max(tone_position_, audio::count_samples(entry.start_time - tone_origin_) + start);
  tone_source_->send_frame(samples, tone_position_, now, output);
  tone_position_ += sample_count;
  entry.position += audio::SampleDuration(sample_count);
}

bool DigitSender::is_sending(TimePoint now) const {
  return std::ranges::any_of(entries_, [now](const Entry& entry) {
    return now >= entry.start_time && now - entry.start_time < entry.get_length();
  });
}

void DigitSender::add_progress(bool is_ready, TimePoint now, engine::PlaybackProgress& progress) const {
  for (const Entry& entry : entries_) {
    if (entry.is_scheduled() && now >= entry.get_finish_time()) {
      progress.finished_ids.push_back(entry.digit.id());
    } else if (is_ready && !entry.digit.has_start_time_ms()) {
      progress.ready_items.emplace_back(entry.digit.id(), 0);
    }
  }
}

}  // namespace pomona::service
