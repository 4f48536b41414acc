#include "continuity/packet_sequencer.hpp"

#include <utility>

namespace pomona::continuity {
namespace {

constexpr StreamTime kMaxReorderTimeout = 60ms;
// Some senders always send three or four packets at a time.
constexpr int kMinBacklogPacketCount = 5;
constexpr StreamTime kMaxRestartTimeout = 130ms;

bool is_same_packet(const packet::RtpHeader& left, const packet::RtpHeader& right) {
  return left.ssrc == right.ssrc && left.sequence_number == right.sequence_number;
}

}  // namespace

void PacketSequencer::end_source() { reorder_timeout_ = std::exchange(*this, {}).reorder_timeout_; }

void PacketSequencer::finish_wait(const packet::RtpHeader& header) {
  if (wait_ && !precedes_packet(header, wait_->header)) wait_.reset();
}

StreamTime PacketSequencer::get_release_time(const Arrival& arrival, std::int32_t missing_count, ShortTime due_time,
                                             StreamTime now) {
  const packet::RtpHeader& header = arrival.header;
  if (has_waiting_packet(now) && !is_same_packet(header, wait_->header) && !precedes_packet(header, wait_->header)) {
    return wait_->time.extend_near(now);
  }
  // After an outage, waiting would only lengthen the silence.
  if (missing_count <= 0 || missing_count >= kMaxNeighborDistance) return now;
  const bool is_first_wait = gap_.missing_count == 0 && !wait_;
  gap_ = {arrival.time, header.sequence_number, static_cast<std::uint8_t>(missing_count)};
  const StreamTime timeout =
      std::clamp<StreamTime>(due_time - arrival.time + kWaitTimeout, reorder_timeout_, kMaxReorderTimeout);
  // A packet that a successor has held for the whole timeout may have its predecessor just behind it in that queue.
  const StreamTime end_time = std::max(arrival.time.extend_near(now) + timeout, is_first_wait ? now + 1ms : now);
  if (now < end_time) start_wait(header, end_time);
  return end_time;
}

void PacketSequencer::record_late_packet(const Arrival& arrival) {
  const std::uint16_t index = gap_.sequence_number - arrival.header.sequence_number - 1;
  const StreamTime delay = arrival.time - gap_.arrival_time;
  if (index < gap_.missing_count && delay >= 0ms && delay < kMaxReorderTimeout) {
    reorder_timeout_ = std::clamp<StreamTime>(delay + 2 * kWaitTimeout, reorder_timeout_, kMaxReorderTimeout);
  }
}

bool PacketSequencer::detect_backlog(const Arrival& arrival, bool is_lagging, std::uint32_t clock_rate) {
  const packet::RtpHeader& header = arrival.header;
  const StreamTime interval = arrival.time - burst_.arrival_time;
  const bool is_close = burst_.packet_count != 0 && interval < kWaitTimeout && interval > -kMaxReorderDelay;
  const bool is_counted = is_close && static_cast<std::int16_t>(header.sequence_number - burst_.sequence_number) <= 0;
  if (!is_counted) {
    // The second condition excludes a source whose ptime is below kWaitTimeout.
    const StreamTime duration = to_stream_time(subtract_serial(header.timestamp, burst_.timestamp), clock_rate);
    const bool extends_burst = is_close && (interval <= 1ms || interval < duration);
    if (!extends_burst && !is_lagging) return false;
    const int packet_count = extends_burst ? std::min(burst_.packet_count + 1, kMinBacklogPacketCount) : 1;
    burst_ = {arrival.time, header.timestamp, header.sequence_number, static_cast<std::uint8_t>(packet_count)};
  }
  return burst_.packet_count == kMinBacklogPacketCount;
}

StreamTime PacketSequencer::get_backlog_decision_time(const Arrival& arrival, StreamTime now) const {
  return now + std::min(burst_.arrival_time - now + kWaitTimeout,
                        arrival.time - now + (kMinBacklogPacketCount - 1) * kWaitTimeout);
}

bool PacketSequencer::has_recent_backlog(StreamTime now) const {
  return burst_.packet_count == kMinBacklogPacketCount && abs(now - burst_.arrival_time) <= kMaxReorderDelay;
}

// A source that restarts again can reuse the candidate's sequence number.
bool PacketSequencer::is_restart_candidate(const Arrival& arrival) const {
  return candidate_ && is_same_packet(candidate_->header, arrival.header) &&
         arrival.time - candidate_->time <= kMaxRestartTimeout;
}

bool PacketSequencer::follows_restart_candidate(const Arrival& arrival, std::uint16_t output_sequence) const {
  return candidate_ && output_sequence == candidate_output_sequence_ &&
         precedes_packet(candidate_->header, arrival.header);
}

// The packet is a stray one if the stream goes on without it. It is a restart if its neighbor or nothing follows.
PacketSequencer::Restart PacketSequencer::confirm_restart(const Arrival& arrival, const SentState& sent,
                                                          StreamTime ptime, StreamTime now) {
  const StreamTime timeout = std::min(2 * ptime + kWaitTimeout, kMaxRestartTimeout);
  const bool is_candidate = is_restart_candidate(arrival);
  // The last packet before the restart may have been overtaken by the candidate.
  const int max_sent_count =
      candidate_ && candidate_->header.ssrc == sent.ssrc && sent.audio_time - candidate_->time < kWaitTimeout ? 1 : 0;
  const bool is_candidate_valid =
      candidate_ && static_cast<std::uint16_t>(sent.sequence_number - candidate_output_sequence_) <= max_sent_count;
  if (is_candidate ? !is_candidate_valid : sent.audio_time - arrival.time > 0ms) return {.end_time = now};
  const bool is_predecessor = is_candidate_valid && precedes_packet(arrival.header, candidate_->header);
  if (is_predecessor || (is_candidate_valid && precedes_packet(candidate_->header, arrival.header))) {
    // Another source also waits until the anchored one's next packet is overdue, and for its own overtaken packets.
    const StreamTime decision_time =
        std::max(candidate_->time.extend_near(now), sent.audio_time.extend_near(now) + ptime) + kWaitTimeout;
    if (arrival.header.ssrc != sent.ssrc && now < decision_time) return {.end_time = decision_time};
    return {!is_predecessor && now - candidate_->time <= timeout ? *candidate_ : arrival};
  }
  candidate_ = arrival;
  if (!is_candidate) candidate_output_sequence_ = sent.sequence_number;
  const StreamTime end_time = arrival.time.extend_near(now) + timeout;
  return now < end_time ? Restart{.end_time = end_time} : Restart{arrival};
}

}  // namespace pomona::continuity
