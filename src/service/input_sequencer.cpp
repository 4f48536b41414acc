#include "service/input_sequencer.hpp"

#include <algorithm>
#include <utility>

namespace pomona::service {
namespace {

// RFC 3550 appendix A.1.
constexpr int kMaxDropout = 3000;
constexpr int kMaxMisorder = 100;
constexpr std::size_t kMaxWaitingPacketCount = 8;
// After this long without a packet in order, old numbers are a restart or a replayed digit, and not late packets.
constexpr Duration kMaxLateness = 200ms;
// As for the relay: audio whose timestamp is up to this far behind is never taken for a restart.
constexpr Duration kMaxReorderDelay = 500ms;
// Keeps an extended timestamp positive. Scaled between any two of 8, 16 and 48 kHz, it is a multiple of 2^32.
constexpr std::uint64_t kTimestampOrigin = std::uint64_t{6} << 32;

int count_steps(const Source& source, std::uint16_t sequence_number) {
  return static_cast<std::int16_t>(sequence_number - source.next_input_number);
}

// Requires a negative `step`. Counters that have restarted at random are rarely whole frames behind.
bool is_late(const Source& source, const packet::RtpHeader& header, int step, TimePoint now) {
  constexpr int kMaxStepWithAnyClock = 16;
  constexpr int kMinFrameTickCount = 40;
  constexpr int kMaxTickCount = 48000;
  // The stream goes on where it was, so the last packet was a stray one.
  if (std::cmp_greater(source.skipped_count, kMaxWaitingPacketCount) && -step >= source.skipped_count) return false;
  const std::int64_t lag = static_cast<std::int32_t>(source.timestamp - header.timestamp);
  return step >= -kMaxMisorder && now < source.arrival_time + kMaxLateness &&
         (step >= -kMaxStepWithAnyClock || (lag >= 0 && lag <= kMaxTickCount && lag % kMinFrameTickCount == 0));
}

// For a packet that is_late(). An event's timestamp does not show how late it is.
bool may_restart_counters(const Source& source, const packet::RtpHeader& header, std::uint32_t audio_clock_rate) {
  const std::uint32_t lag = source.timestamp - header.timestamp;
  return audio_clock_rate != 0 && lag > kMaxReorderDelay * audio_clock_rate / 1s;
}

}  // namespace

void InputSequencer::add_packet(const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch, std::uint32_t audio_clock_rate,
                                TimePoint now, Receiver receive_packet) {
  const packet::RtpHeader& header = rtp.header;
  const auto is_current = [&] { return sources_[source_index_] && sources_[source_index_]->ssrc == header.ssrc; };
  if (!is_current()) {
    release_packets(now, receive_packet);
    source_index_ ^= 1;
    restart_candidate_.reset();
  }
  if (!is_current()) {
    sources_[source_index_] = {header.ssrc, header.sequence_number, header.sequence_number,
                               kTimestampOrigin + header.timestamp};
  }
  Source& source = *sources_[source_index_];
  const int step = count_steps(source, header.sequence_number);
  if (step < 0 && is_late(source, header, step, now)) {
    if (!may_restart_counters(source, header, audio_clock_rate)) return;
    const std::optional<WaitingPacket> candidate =
        std::exchange(restart_candidate_, WaitingPacket{header.sequence_number, epoch, {bytes.begin(), bytes.end()}});
    if (!candidate || static_cast<std::uint16_t>(candidate->sequence_number + 1) != header.sequence_number) return;
    release_packets(now, receive_packet);
    deliver_packet(*packet::parse_rtp(candidate->bytes), candidate->bytes, candidate->epoch, now, receive_packet);
  }
  if (step > 0 && step <= kMaxMisorder) {
    if (waiting_packets_.empty()) deadline_ = now + kMaxWait;
    const auto position = std::ranges::lower_bound(waiting_packets_, step, {}, [&](const WaitingPacket& packet) {
      return count_steps(source, packet.sequence_number);
    });
    if (position != waiting_packets_.end() && position->sequence_number == header.sequence_number) return;
    waiting_packets_.insert(position, {header.sequence_number, epoch, {bytes.begin(), bytes.end()}});
    if (waiting_packets_.size() > kMaxWaitingPacketCount) release_packets(now, receive_packet);
    return;
  }
  if (step != 0) release_packets(now, receive_packet);
  deliver_packet(rtp, bytes, epoch, now, receive_packet);
  while (!waiting_packets_.empty() && waiting_packets_.front().sequence_number == source.next_input_number)
    deliver_first_waiting_packet(now, receive_packet);
}

void InputSequencer::release_packets(TimePoint now, Receiver receive_packet) {
  while (!waiting_packets_.empty()) deliver_first_waiting_packet(now, receive_packet);
}

Source* InputSequencer::find_source(Ssrc ssrc) {
  const auto source =
      std::ranges::find_if(sources_, [ssrc](const auto& entry) { return entry && entry->ssrc == ssrc; });
  return source != sources_.end() ? &**source : nullptr;
}

void InputSequencer::deliver_packet(const packet::RtpPacket& rtp, Bytes bytes, Epoch epoch, TimePoint now,
                                    Receiver receive_packet) {
  Source& source = *sources_[source_index_];
  const int step = count_steps(source, rtp.header.sequence_number);
  source.skipped_count = step > 0 && step < kMaxDropout ? step : 0;
  source.next_output_number += source.skipped_count;
  source.next_input_number = rtp.header.sequence_number + 1;
  source.timestamp += static_cast<std::int32_t>(rtp.header.timestamp - source.timestamp);
  source.arrival_time = now;
  restart_candidate_.reset();
  receive_packet(source, rtp, bytes, epoch);
}

void InputSequencer::deliver_first_waiting_packet(TimePoint now, Receiver receive_packet) {
  const WaitingPacket waiting = std::move(waiting_packets_.front());
  waiting_packets_.erase(waiting_packets_.begin());
  deliver_packet(*packet::parse_rtp(waiting.bytes), waiting.bytes, waiting.epoch, now, receive_packet);
}

}  // namespace pomona::service
