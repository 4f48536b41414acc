#include "lab/verdict/interruptions.hpp"

#include <ranges>

namespace pomona::lab {
namespace {

// A tag's send time is rounded down by up to this much.
constexpr Duration kSendTimeResolution{1 << kSendTimeShift};

Duration get_latency(const Reception& reception) { return reception.arrival_time - reception.send_time; }

class StreamAnalyzer {
 public:
  StreamAnalyzer(const RunLog& log, const Evidence& evidence, const CallEvidence& call,
                 std::span<const FaultWindow> windows, StreamId stream)
      : log_(log),
        evidence_(evidence),
        call_(call),
        windows_(windows),
        stream_(stream),
        source_stream_(get_source_stream(call.profile, stream)),
        schedule_(call.profile, stream),
        interval_(call.profile.get_interval()),
        senders_(call.find_receivers(get_reverse_stream(source_stream_))),
        range_{std::max(call.response_time, log.start_time), std::min(call.get_lifetime().end, log.end_time)} {}

  std::vector<Interruption> analyze_stream() && {
    std::vector<const LegEvidence*> receivers;
    for (const LegEvidence& leg : call_.find_receivers(stream_)) {
      if (leg.last_reception.has_arrived()) receivers.push_back(&leg);
    }
    std::ranges::sort(receivers, {}, [](const LegEvidence* leg) { return leg->first_reception.send_time; });
    Reception last;
    for (std::size_t index = 0; index < receivers.size(); ++index) {
      // What a paused engine reads from its queue after another has taken over the call is not heard.
      const TimePoint limit =
          std::min(find_replacement_time(*receivers[index]),
                   index + 1 < receivers.size() ? receivers[index + 1]->first_reception.arrival_time : kNever);
      if (receivers[index]->first_reception.arrival_time - kMaxUnaffectedGap > limit) continue;
      analyze_pair(last, receivers[index]->first_reception, /*changes_receiver=*/last.has_arrived());
      last = analyze_receiver(*receivers[index], limit);
    }
    analyze_pair(last, {}, /*changes_receiver=*/false);
    return std::move(interruptions_);
  }

 private:
  // Returns when another session started while the engine of `receiver` was suspended. If the sender is silent, that is
  // long before the other session's first packet.
  TimePoint find_replacement_time(const LegEvidence& receiver) const {
    for (const LegEvidence& leg : call_.find_receivers(stream_)) {
      const TimePoint time = leg.lifetime.start;
      if (leg.process != receiver.process && time > receiver.first_reception.send_time &&
          is_suspended(log_, receiver.process->node, {time, time + 1ns})) {
        return time;
      }
    }
    return kNever;
  }

  // Returns the last packet that `receiver` got before it was replaced at `limit`.
  Reception analyze_receiver(const LegEvidence& receiver, TimePoint limit) {
    const TimeRange arrivals{receiver.first_reception.arrival_time, receiver.last_reception.arrival_time};
    for (const GapEvidence& gap : call_.gaps) {
      if (gap.stream != stream_ || gap.process != receiver.process || !arrivals.contains(gap.next.arrival_time))
        continue;
      if (gap.next.arrival_time > limit) return gap.previous;
      analyze_pair(gap.previous, gap.next, /*changes_receiver=*/false, gap.timestamp_excess);
    }
    return receiver.last_reception;
  }

  // `previous` has not arrived at the start of the stream, nor `next` at its end.
  void analyze_pair(const Reception& previous, Reception next, bool changes_receiver, Duration timestamp_excess = {}) {
    const LegEvidence* previous_sender = find_sender(previous);
    const LegEvidence* next_sender = find_sender(next);
    if (next.arrival_time < range_.start || (previous_sender != nullptr && previous.send_time > range_.end)) return;
    // A reordered packet can be the first that a new engine gets.
    if (previous.has_arrived() && next.has_arrived() && next.precedes(previous)) return;
    // A lost machine's last sessions have no record. The following pair counts their packets as never delivered.
    if (next.has_arrived() && next_sender == nullptr) return;
    Interruption interruption{.changes_path = changes_receiver};
    interruption.packet_range = {previous.has_arrived() ? previous.send_time : range_.start,
                                 next.has_arrived() ? next.send_time : range_.end};
    if (previous_sender != nullptr && next_sender != nullptr) {
      interruption.changes_path |= previous_sender != next_sender || previous.epoch != next.epoch ||
                                   is_forwarded_across_repin({previous.send_time, next.arrival_time});
      interruption.has_stale_sender = next_sender < previous_sender && !is_injected(next, 0, next.send_time);
    }
    if (next_sender == nullptr || next.send_time > range_.end) {
      add_unserved_time(previous, range_.end, interruption);
      // No packet follows that could show a re-pin.
      if (previous_sender != nullptr && next_sender == nullptr) {
        interruption.changes_path = is_lost_in_repin(previous, interruption.loss_times);
      }
      split_at_silence(interruption, range_.end);
      interruption.range.end = range_.end;
    } else {
      if (previous_sender == next_sender) {
        add_sent_packets(*next_sender, previous.send_time, next.packet_index - previous.packet_index - 1, next,
                         interruption);
      } else {
        add_unserved_time(previous, next_sender->first_send_time, interruption);
        interruption.gap -=
            next_sender->process->measure_stalls({next_sender->lifetime.start, next_sender->first_send_time});
        add_sent_packets(*next_sender, std::nullopt, next.packet_index, next, interruption);
      }
      split_at_silence(interruption, next.send_time);
      add_delay(previous, next, timestamp_excess, interruption);
    }
    store_interruption(std::move(interruption));
  }

  // The tags of a forwarded stream do not name its engine.
  bool is_forwarded_across_repin(TimeRange range) const {
    return call_.profile.is_forwarded &&
           std::ranges::any_of(call_.find_sessions() | std::views::drop(1),
                               [&](const LegEvidence& session) { return range.contains(session.lifetime.start); });
  }

  // Returns whether a session started after `previous`, and within kMaxUnaffectedGap of the first of `loss_times`.
  bool is_lost_in_repin(const Reception& previous, std::span<const TimePoint> loss_times) const {
    return !loss_times.empty() && std::ranges::any_of(call_.find_sessions(), [&](const LegEvidence& session) {
      const TimePoint time = session.lifetime.start;
      return time > previous.arrival_time && std::chrono::abs(time - loss_times.front()) <= kMaxUnaffectedGap;
    });
  }

  // Stores the losses that precede sender silence as an interruption of their own, if the silence lasts until
  // `end_time` or until after another fault. The stream may have recovered at any time during it.
  void split_at_silence(Interruption& interruption, TimePoint end_time) {
    if (!call_.profile.is_full_rate()) return;
    std::vector<TimePoint>& times = interruption.loss_times;
    for (auto next = times.begin(); next != times.end();) {
      const TimePoint start_time = *next++ + interval_;
      const TimeRange silence{start_time, next == times.end() ? end_time : *next};
      const auto starts_in_silence = [&](const FaultWindow& window) {
        return window.affects_streams() &&
               TimeRange{silence.start, silence.end + kMaxFlightTime}.contains(window.start_time);
      };
      if (silence.end - silence.start <= kMaxUnaffectedGap || measure_audio(silence) > 2 * interval_ ||
          (next != times.end() && std::ranges::none_of(windows_, starts_in_silence))) {
        continue;
      }
      Interruption first{.packet_range = interruption.packet_range, .changes_path = interruption.changes_path};
      first.gap = next == times.end() ? interruption.gap : (next - times.begin()) * interval_;
      first.range.end = start_time;
      first.loss_times.assign(times.begin(), next);
      interruption.gap -= first.gap;
      next = times.erase(times.begin(), next);
      store_interruption(std::move(first));
    }
  }

  // Returns when `sender` was to send the packet after the one at `send_time`, or its first.
  TimePoint find_due_time(const LegEvidence& sender, std::optional<TimePoint> send_time) const {
    if (!send_time) return sender.first_send_time;
    return schedule_.find_audio_time(
        std::max(*send_time + kSendTimeResolution, sender.lifetime.start + call_.profile.get_ptime()));
  }

  // Adds the `count` packets of `sender` between the one at `send_time` and `next`. Any other time between those is
  // sender silence, unless a fault suspended the sender.
  void add_sent_packets(const LegEvidence& sender, std::optional<TimePoint> send_time, std::uint16_t count,
                        const Reception& next, Interruption& interruption) const {
    if (const TimeRange range{find_due_time(sender, send_time), next.send_time};
        is_suspended(log_, sender.process->node, range)) {
      interruption.gap += std::max(measure_audio(range) - count * interval_, Duration{});
    }
    for (int index_offset = -count; index_offset < 0; ++index_offset) {
      send_time = std::min(find_due_time(sender, send_time), next.send_time);
      if (is_injected(next, index_offset, *send_time)) continue;
      // The relay passes an SBC's own reordering on to the engine.
      const bool may_be_overtaken = index_offset == -1 && get_direction(stream_) == Direction::to_engine &&
                                    call_.profile.irregularities.reorder_fraction > 0;
      if (!may_be_overtaken) interruption.gap += interval_;
      if (!evidence_.has_arrived_late(make_tag(stream_, next, index_offset, *send_time)))
        interruption.loss_times.push_back(*send_time);
    }
  }

  // Adds the audio that was due after `previous` and before `end_time`, none of which arrived.
  void add_unserved_time(const Reception& previous, TimePoint end_time, Interruption& interruption) const {
    const LegEvidence* sender = find_sender(previous);
    TimePoint start_time = call_.response_time;
    if (sender != nullptr) {
      start_time = find_due_time(*sender, previous.send_time);
    } else if (get_direction(source_stream_) == Direction::to_engine) {
      start_time = senders_.empty() ? kNever : senders_.front().first_send_time;
    }
    if (start_time >= end_time) return;
    const auto measure_stalls = [&](TimeRange range) {
      return sender != nullptr ? sender->process->measure_stalls(range) : Duration{};
    };
    Duration gap = measure_audio({start_time, end_time}) - measure_stalls({start_time, end_time});
    int index_offset = 0;
    for (TimePoint time = schedule_.find_audio_time(start_time); time < end_time;
         time = schedule_.find_audio_time(time + 1ns)) {
      if (measure_stalls({time, time + 1ms}) > Duration{}) continue;
      // The packet may be from a later session, of which none has arrived.
      if ((sender != nullptr && is_injected(previous, ++index_offset, time)) ||
          evidence_.is_loss_injected(source_stream_,
                                     {time - kSendTimeResolution, time + call_.profile.get_ptime() / 2})) {
        gap -= interval_;
      } else {
        interruption.loss_times.push_back(time);
      }
    }
    interruption.gap += std::max(gap - call_.profile.get_max_hold_time(), Duration{});
  }

  void add_delay(const Reception& previous, const Reception& next, Duration timestamp_excess,
                 Interruption& interruption) const {
    const TimePoint arrival_time = std::min(next.arrival_time, range_.end);
    const Duration delay =
        arrival_time - next.send_time - (previous.has_arrived() ? get_latency(previous) : Duration{});
    interruption.gap += delay;
    // A reordered packet, which is two ptimes late per link, is still the next one if no other overtakes it.
    if (is_injected(next, 0, next.send_time))
      interruption.gap -= std::clamp(delay, Duration{}, 4 * call_.profile.get_ptime());
    interruption.range.end = arrival_time;
    if (!interruption.loss_times.empty() && delay < GapRecord::kMinDelay) {
      interruption.range.end = std::min(arrival_time, interruption.loss_times.back() + interval_ + get_latency(next));
    }
    // A receiver plays by timestamp, so it stays silent for as long as the timestamp leads the arrival.
    const Duration lead = std::max(timestamp_excess - std::max(delay, Duration{}), Duration{});
    interruption.gap += lead;
    interruption.range.end += lead;
  }

  void store_interruption(Interruption interruption) {
    // The teardown may overtake the last packets.
    std::erase_if(interruption.loss_times, [&](TimePoint time) {
      return time < range_.start || time > range_.end - kMaxUnaffectedGap - call_.profile.get_max_hold_time();
    });
    interruption.gap = std::max(std::min(interruption.gap, interruption.range.end - range_.start), Duration{});
    interruption.range.start = interruption.range.end - interruption.gap;
    if (!interruption.loss_times.empty()) {
      interruption.range.start = std::min(interruption.range.start, interruption.loss_times.front());
    }
    if (interruption.gap > Duration{} || !interruption.loss_times.empty() || interruption.changes_path) {
      interruptions_.push_back(std::move(interruption));
    }
  }

  // Returns the leg that sent the packet, or nullptr if there is no packet.
  const LegEvidence* find_sender(const Reception& reception) const {
    const LegEvidence* sender = nullptr;
    for (const LegEvidence& leg : senders_) {
      if (reception.has_arrived() && (!leg.is_at_engine() || leg.process->node->index == reception.sender) &&
          leg.first_send_time <= reception.send_time + kSendTimeResolution) {
        sender = &leg;
      }
    }
    return sender;
  }

  Duration measure_audio(TimeRange range) const { return range.get_overlap(range) - schedule_.measure_silence(range); }

  static PayloadTag make_tag(StreamId stream, const Reception& reference, int index_offset, TimePoint time) {
    return {stream, reference.sender, static_cast<std::uint16_t>(reference.packet_index + index_offset), time};
  }

  bool is_injected(const Reception& reference, int index_offset, TimePoint time) const {
    return evidence_.is_loss_injected(make_tag(source_stream_, reference, index_offset, time));
  }

  const RunLog& log_;
  const Evidence& evidence_;
  const CallEvidence& call_;
  std::span<const FaultWindow> windows_;
  StreamId stream_;
  StreamId source_stream_;
  StreamSchedule schedule_;
  Duration interval_;
  // By start time.
  std::span<const LegEvidence> senders_;
  // The period that is judged.
  TimeRange range_;
  std::vector<Interruption> interruptions_;
};

}  // namespace

std::vector<Interruption> find_interruptions(const RunLog& log, const Evidence& evidence, const CallEvidence& call,
                                             std::span<const FaultWindow> windows, StreamId stream) {
  return StreamAnalyzer(log, evidence, call, windows, stream).analyze_stream();
}

}  // namespace pomona::lab
