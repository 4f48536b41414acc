// One leg's stream on the active relay, with a log, virtual time and a record of what the SBC receives.
#pragma once

#include <utility>
#include <vector>

#include "continuity/stream.hpp"

namespace pomona::continuity {

inline constexpr std::uint8_t kEventPayloadType = 101;

struct TestPacket {
  packet::RtpHeader header;
  std::optional<packet::TelephoneEvent> event;
  StreamTime time{};
};

// An engine's RTP source, whose timestamp follows real time.
struct Source {
  Ssrc ssrc{};
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp_origin = 0;
  std::uint32_t clock_rate = 8000;

  TestPacket make_audio(StreamTime time) {
    return {{false, 0, sequence_number++, timestamp_origin + to_ticks(time, clock_rate), ssrc}};
  }

  // Returns packet `index` of a 12-packet digit, whose last three packets have the end bit.
  TestPacket make_event(std::uint8_t code, StreamTime start_time, int index) {
    TestPacket packet = make_audio(start_time);
    packet.header.marker = index == 0;
    packet.header.payload_type = kEventPayloadType;
    const auto duration = static_cast<std::uint16_t>(to_ticks(20ms * std::min(index + 1, 10), clock_rate));
    packet.event = {.code = code, .is_end = index >= 9, .duration = duration};
    return packet;
  }
};

class StreamHarness {
 public:
  StreamHarness() { stream.set_parameters(parameters); }

  Verdict send_packet(const TestPacket& packet) {
    const Verdict verdict = offer_packet(packet);
    collect_proposals();
    return verdict;
  }

  void send_audio(Source& source, int packet_count, std::optional<StreamTime> interval = {}) {
    for (int index = 0; index < packet_count; ++index) {
      advance_time(interval.value_or(StreamTime{parameters.ptime_ms}));
      send_packet(source.make_audio(context.now));
    }
  }

  // The packets arrive together, `delay` after the last of them was due.
  void send_delayed_audio(Source& source, int packet_count, StreamTime delay) {
    const StreamTime start_time = context.now;
    const StreamTime ptime{parameters.ptime_ms};
    advance_time(packet_count * ptime + delay);
    for (int index = 1; index <= packet_count; ++index) send_packet(source.make_audio(start_time + index * ptime));
  }

  void advance_time(StreamTime duration) {
    collect_proposals();
    const StreamTime end_time = context.now + duration;
    for (; next_sweep_time_ <= end_time; next_sweep_time_ += 1s) {
      context.now = std::max(context.now, next_sweep_time_);
      stream.check_band(context);
      collect_proposals();
    }
    context.now = end_time;
  }

  void commit_proposal() {
    if (!replicate_proposal()) return;
    stream.install_mapping(*replicated_mapping_);
    for (const TestPacket& packet : std::exchange(held_packets_, {})) offer_packet(packet);
    proposal = stream.take_proposal(context);
  }

  void expire_held_packets() { held_packets_.clear(); }

  void repin_call() {
    parameters.pin_token = PinToken{to_underlying(parameters.pin_token) + 1};
    stream.set_parameters(parameters);
    proposal.reset();
    held_packets_.clear();
  }

  // Replaces the active with a standby that has only the log.
  void take_over(bool has_pending_proposal = false) {
    if (has_pending_proposal) replicate_proposal();
    proposal.reset();
    held_packets_.clear();
    stream = {};
    stream.set_parameters(parameters);
    if (replicated_mapping_) stream.install_mapping(*replicated_mapping_);
    context = {context.now, Epoch{to_underlying(context.epoch) + 1}, context.now};
  }

  // Returns how many digits a receiver hears: it starts one at each new event timestamp.
  int count_digits() const {
    int digit_count = 0;
    std::optional<std::uint32_t> timestamp;
    for (const TestPacket& packet : output) {
      if (packet.event && std::exchange(timestamp, packet.header.timestamp) != packet.header.timestamp) ++digit_count;
    }
    return digit_count;
  }

  // Describes the first violation of promise P4 in `output`; empty if there is none.
  std::string find_violation() const {
    const TestPacket* previous_audio = nullptr;
    for (std::size_t index = 0; index < output.size(); ++index) {
      const TestPacket& packet = output[index];
      const std::uint16_t step = index > 0 ? get_sequence_step(index) : 1;
      if (step == 0 || step >= 3000) return fmt::format("packet {} has sequence step {}", index, step);
      if (packet.event) continue;
      if (index > 0 && get_timestamp_step(index) < 0)
        return fmt::format("packet {} has a negative timestamp step", index);
      if (const TestPacket* previous = std::exchange(previous_audio, &packet)) {
        const std::int32_t ticks = subtract_serial(packet.header.timestamp, previous->header.timestamp);
        const StreamTime error = to_stream_time(ticks, parameters.clock_rate) - (packet.time - previous->time);
        if (ticks <= 0 || std::chrono::abs(error) > 500ms) {
          return fmt::format("packet {} has timestamp step {}, {} ms from elapsed time", index, ticks, error.count());
        }
      }
    }
    return {};
  }

  std::uint16_t get_sequence_step(std::size_t index) const {
    return output.at(index).header.sequence_number - output.at(index - 1).header.sequence_number;
  }

  std::int32_t get_timestamp_step(std::size_t index) const {
    return subtract_serial(output.at(index).header.timestamp, output.at(index - 1).header.timestamp);
  }

  StreamParameters parameters{.pin_token = PinToken{1}, .dtmf_payload_type = kEventPayloadType};
  Context context{10s, Epoch{1}, 0s};
  Stream stream;
  bool commits_at_once = true;
  std::optional<Mapping> proposal;
  int commit_count = 0;
  std::vector<TestPacket> output;

 private:
  Verdict offer_packet(const TestPacket& packet) {
    std::array<std::uint8_t, 160> payload{};
    if (packet.event) packet::write_telephone_event(payload.data(), *packet.event);
    packet::RtpHeader header = packet.header;
    const Verdict verdict = stream.translate_packet(header, payload, context);
    if (verdict == Verdict::forward) output.push_back({header, packet.event, context.now});
    if (verdict == Verdict::hold) held_packets_.push_back(packet);
    return verdict;
  }

  void collect_proposals() {
    if (stream.has_unsent_proposal()) proposal = stream.take_proposal(context);
    while (commits_at_once && proposal) commit_proposal();
  }

  bool replicate_proposal() {
    if (!proposal) return false;
    replicated_mapping_ = decode_mapping(encode_mapping(*std::exchange(proposal, {}))).value();
    ++commit_count;
    return true;
  }

  StreamTime next_sweep_time_ = context.now;
  std::optional<Mapping> replicated_mapping_;
  std::vector<TestPacket> held_packets_;
};

}  // namespace pomona::continuity
