// One leg's stream on the active relay, with a log, virtual time and a record of what the SBC receives.
#pragma once

#include <utility>
#include <vector>

#include "continuity/stream.hpp"

namespace pomona::continuity {

inline constexpr std::uint8_t kEventPayloadType = 101;

inline PayloadTypeTable make_payload_types(std::uint32_t clock_rate) {
  PayloadTypeTable payload_types(clock_rate);
  payload_types.add_payload_type(kEventPayloadType, {clock_rate, true});
  return payload_types;
}

struct TestPacket {
  packet::RtpHeader header;
  std::optional<packet::TelephoneEvent> event;
  StreamTime time{};
  std::size_t payload_size = 160;
};

// An engine's RTP source, whose timestamp follows real time.
struct Source {
  Ssrc ssrc{};
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp_origin = 0;
  std::uint32_t clock_rate = 8000;
  std::size_t payload_size = 160;

  TestPacket make_audio(StreamTime time) {
    return {{false, 0, sequence_number++, timestamp_origin + to_ticks(time, clock_rate), ssrc}, {}, {}, payload_size};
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
    const Verdict verdict = offer_packet({packet.header, packet.event, context.now, packet.payload_size});
    if (verdict == Verdict::forward) release_held_packets();
    collect_proposals();
    return verdict;
  }

  void send_audio(Source& source, int packet_count, std::optional<StreamTime> interval = {}) {
    for (int index = 0; index < packet_count; ++index) {
      advance_time(interval.value_or(StreamTime{parameters.ptime_ms}));
      send_packet(source.make_audio(context.now));
    }
  }

  // Sends packets `first_index` to `last_index` of a digit whose packet `first_index` is due in one ptime.
  void send_digit(Source& source, std::uint8_t code, int first_index = 0, int last_index = 11) {
    const StreamTime start_time = context.now + (1 - first_index) * 20ms;
    for (int index = first_index; index <= last_index; ++index) {
      advance_time(20ms);
      send_packet(source.make_event(code, start_time, index));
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
    while (true) {
      const StreamTime time =
          std::min({next_sweep_time_, retry_time_, context.reports_positions ? next_report_time_ : StreamTime::max()});
      if (time > end_time) break;
      context.now = std::max(context.now, time);
      run_timer(time);
      collect_proposals();
    }
    context.now = end_time;
  }

  void commit_proposal() {
    if (!replicate_proposal()) return;
    stream.install_mapping(*replicated_mapping_);
    release_held_packets();
    proposal = stream.take_proposal(context);
  }

  // Commits the window that the control thread adds to a new leg's rule.
  void install_initial_mapping() {
    proposal = make_initial_mapping(Ssrc{0x8765'4321}, parameters.payload_types.get_default_clock_rate(),
                                    parameters.ptime_ms, context.epoch, context.now);
    commit_proposal();
  }

  void expire_held_packets() { held_packets_.clear(); }

  void repin_call() {
    parameters.pin_token = PinToken{to_underlying(parameters.pin_token) + 1};
    stream.set_parameters(parameters, context.epoch);
    proposal.reset();
    held_packets_.clear();
  }

  // Replaces the active with a standby that has the log and the delivered position reports.
  void take_over(bool has_pending_proposal = false) {
    if (has_pending_proposal) replicate_proposal();
    proposal.reset();
    held_packets_.clear();
    stream = standby_;
    stream.set_parameters(parameters);
    context = {context.now, Epoch{to_underlying(context.epoch) + 1}, context.now, 1ms, context.reports_positions};
  }

  void report_final_position() {
    if (const auto report = stream.report_position(context, /*is_final=*/true))
      standby_.receive_position(*report, context.epoch);
  }

  // When the standby installs the pending proposal.
  enum class Replication : std::uint8_t { never, before_final_report, after_final_report };

  void switch_over(Replication replication = Replication::never) {
    if (replication == Replication::before_final_report) replicate_proposal();
    report_final_position();
    const std::vector<TestPacket> forwarded_packets = held_packets_;
    take_over(replication == Replication::after_final_report);
    context.follows_switchover = true;
    for (const TestPacket& packet : forwarded_packets) send_packet(packet);
  }

  // Returns the keys of the digits that a receiver hears: it starts one at each new event timestamp.
  std::string list_digits() const {
    std::string keys;
    std::optional<std::uint32_t> timestamp;
    for (const TestPacket& packet : output) {
      if (packet.event && std::exchange(timestamp, packet.header.timestamp) != packet.header.timestamp) {
        keys += "0123456789*#ABCD"[packet.event->code];
      }
    }
    return keys;
  }

  int count_digits() const { return list_digits().size(); }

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
        const StreamTime error =
            to_stream_time(ticks, parameters.payload_types.get_class(previous->header.payload_type).clock_rate) -
            (packet.time - previous->time);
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

  StreamParameters parameters{.pin_token = PinToken{1}, .payload_types = make_payload_types(8000)};
  Context context{10s, Epoch{1}, 0s};
  Stream stream;
  bool commits_at_once = true;
  bool delivers_reports = true;
  std::optional<Mapping> proposal;
  int commit_count = 0;
  std::vector<TestPacket> output;

 private:
  Verdict offer_packet(const TestPacket& packet) {
    std::array<std::uint8_t, 160> buffer{};
    const MutableBytes payload = std::span(buffer).first(packet.payload_size);
    if (packet.event) packet::write_telephone_event(payload.data(), *packet.event);
    packet::RtpHeader header = packet.header;
    const Verdict verdict = stream.translate_steady_packet(header, payload.size(), context)
                                ? Verdict::forward
                                : stream.translate_irregular_packet(header, payload, packet.time, context);
    if (verdict == Verdict::forward) output.push_back({header, packet.event, context.now, payload.size()});
    if (verdict == Verdict::wait) retry_time_ = std::min(retry_time_, stream.get_retry_time(context.now));
    if (verdict == Verdict::hold || verdict == Verdict::wait) {
      const auto is_successor = [&](const TestPacket& held) { return precedes_packet(packet.header, held.header); };
      held_packets_.insert(std::ranges::find_if(held_packets_, is_successor), packet);
    }
    return verdict;
  }

  // As in the data plane, a packet is held for at most 200 ms.
  void release_held_packets() {
    for (bool has_progress = true; has_progress;) {
      has_progress = false;
      retry_time_ = StreamTime::max();
      for (const TestPacket& packet : std::exchange(held_packets_, {})) {
        has_progress |= context.now - packet.time < 200ms && offer_packet(packet) == Verdict::forward;
      }
    }
  }

  void run_timer(StreamTime time) {
    if (time == retry_time_) return release_held_packets();
    if (time == next_sweep_time_) {
      next_sweep_time_ += 1s;
      return stream.check_window(context);
    }
    next_report_time_ = context.now + kPositionInterval;
    const auto report = stream.report_position(context);
    if (report && delivers_reports) standby_.receive_position(*report, context.epoch);
  }

  void collect_proposals() {
    if (stream.has_unsent_proposal()) proposal = stream.take_proposal(context);
    for (int count = 0; commits_at_once && proposal; ++count) {
      if (count == 100) throw std::logic_error("the held packets need an endless series of commits");
      commit_proposal();
    }
  }

  bool replicate_proposal() {
    if (!proposal) return false;
    replicated_mapping_ = decode_mapping(encode_mapping(*std::exchange(proposal, {}))).value();
    standby_.install_mapping(*replicated_mapping_);
    ++commit_count;
    return true;
  }

  StreamTime next_sweep_time_ = context.now;
  StreamTime next_report_time_ = context.now;
  StreamTime retry_time_ = StreamTime::max();
  Stream standby_;
  std::optional<Mapping> replicated_mapping_;
  std::vector<TestPacket> held_packets_;
};

}  // namespace pomona::continuity
