#include "lab/verdict/evidence.hpp"

#include "lab/traffic/leg_table.hpp"

namespace pomona::lab {
namespace {

// Far shorter than the period of a 16-bit packet counter.
constexpr Duration kPacketMatchRange = 60s;

std::uint64_t make_packet_key(StreamId stream, std::uint16_t sender, std::uint16_t packet_index) {
  return std::uint64_t{to_underlying(stream)} << 32 | std::uint64_t{sender} << 16 | packet_index;
}

std::uint64_t make_packet_key(Ssrc ssrc, std::uint16_t sequence_number) {
  return std::uint64_t{to_underlying(ssrc)} << 16 | sequence_number;
}

bool contains_packet(const auto& index, std::uint64_t key, TimeRange range) {
  const auto entry = std::ranges::lower_bound(index, std::pair(key, range.start));
  return entry != index.end() && *entry <= std::pair(key, range.end);
}

bool contains_packet(const auto& index, std::uint64_t key, TimePoint time) {
  return contains_packet(index, key, TimeRange{time - kPacketMatchRange, time + kPacketMatchRange});
}

TimePoint find_kill_time(const RunLog& log, const NodePlan* node, TimePoint process_start_time) {
  TimePoint kill_time = kNever;
  for (const AppliedFault& applied : log.faults) {
    const bool is_kill = applied.fault.action == FaultAction::kill || applied.fault.action == FaultAction::restart;
    if (is_kill && has_target(applied, node) && applied.start_time > process_start_time) {
      kill_time = std::min(kill_time, applied.start_time);
    }
  }
  return kill_time;
}

std::vector<TimeRange> load_stalls(const RunLog& log, const NodeRecords& records) {
  std::vector<TimeRange> stalls;
  visit_records<StallRecord>(records.records, [&](const StallRecord& record) {
    const TimeRange stall{record.start_time, record.end_time};
    if (!is_suspended(log, records.node, stall)) stalls.push_back(stall);
  });
  std::ranges::sort(stalls, {}, &TimeRange::start);
  std::vector<TimeRange> merged;
  for (const TimeRange& stall : stalls) {
    if (merged.empty() || stall.start > merged.back().end) merged.push_back(stall);
    merged.back().end = std::max(merged.back().end, stall.end);
  }
  return merged;
}

// Removes the items up to those of `call` from the front of `items`, and returns those of `call`.
template <typename Item>
std::span<const Item> take_call_items(std::span<const Item>& items, CallNumber call, auto stream_member) {
  const auto get_call = [&](const Item& item) { return get_call_number(item.*stream_member); };
  const auto begin = std::ranges::find_if(items, [&](const Item& item) { return get_call(item) >= call; });
  const auto end = std::find_if(begin, items.end(), [&](const Item& item) { return get_call(item) > call; });
  items = {end, items.end()};
  return {begin, end};
}

CallNumber get_number(const CallEvidence& call) { return call.profile.call; }

}  // namespace

bool is_suspended(const RunLog& log, const NodePlan* node, TimeRange range) {
  return std::ranges::any_of(log.faults, [&](const AppliedFault& applied) {
    return (applied.fault.action == FaultAction::pause || applied.fault.action == FaultAction::stall_media) &&
           has_target(applied, node) && range.overlaps({applied.start_time, applied.end_time});
  });
}

Duration ProcessEvidence::measure_stalls(TimeRange range) const {
  Duration total{};
  for (auto stall = std::ranges::lower_bound(stalls, range.start, {}, &TimeRange::end);
       stall != stalls.end() && stall->start < range.end; ++stall) {
    total += stall->get_overlap(range);
  }
  return total;
}

std::span<const LegEvidence> CallEvidence::find_receivers(StreamId stream) const {
  return std::ranges::equal_range(legs, stream, {}, &LegEvidence::received_stream);
}

bool CallEvidence::has_session_on(std::uint32_t engine_index) const {
  return std::ranges::any_of(find_sessions(),
                             [&](const auto& leg) { return leg.process->node->index == engine_index; });
}

Evidence::Evidence(const RunLog& log) : processes(log.records.size()) {
  for (std::size_t index = 0; index < processes.size(); ++index)
    load_process(log, log.records[index], processes[index]);
  load_sessions(log);
  std::ranges::sort(calls, {}, get_number);
  std::ranges::sort(legs, {},
                    [](const LegEvidence& leg) { return std::pair(leg.received_stream, leg.lifetime.start); });
  std::ranges::stable_sort(gaps_, {},
                           [](const GapEvidence& gap) { return std::pair(gap.stream, gap.next.arrival_time); });
  std::ranges::sort(digits, {},
                    [](const DigitRecord& digit) { return std::tuple(digit.stream, digit.start_time, digit.is_sent); });
  std::ranges::stable_sort(anomalies, {}, &AnomalyRecord::time);
  for (PacketIndex* index :
       {&injected_losses_, &injected_loss_times_, &injected_disorders_, &overtaken_packets_, &late_arrivals_})
    std::ranges::sort(*index);
  std::span<const LegEvidence> remaining_legs = legs;
  std::span<const GapEvidence> remaining_gaps = gaps_;
  for (CallEvidence& call : calls) {
    call.legs = take_call_items(remaining_legs, call.profile.call, &LegEvidence::received_stream);
    call.gaps = take_call_items(remaining_gaps, call.profile.call, &GapEvidence::stream);
    for (const GapEvidence& gap : call.gaps) {
      if (gap.previous.epoch == gap.next.epoch) continue;
      TimePoint& time = takeover_times.try_emplace({call.group_index, gap.next.epoch}, kNever).first->second;
      time = std::min(time, gap.next.send_time);
    }
  }
}

void Evidence::load_process(const RunLog& log, const NodeRecords& records, ProcessEvidence& process) {
  process = {.node = records.node, .stalls = load_stalls(log, records)};
  const std::size_t first_leg_index = legs.size();
  TimePoint start_time = kNever;
  visit_records<LegRecord>(records.records, [&](const LegRecord& leg) {
    if (leg.start_time == kNever) return;
    start_time = std::min(start_time, leg.start_time);
    legs.push_back({&process, leg.checker.get_stream(), leg.sender.get_profile().cost,
                    TimeRange{leg.start_time, leg.end_time}, leg.sender.get_first_send_time(),
                    leg.checker.get_first_reception(), leg.checker.get_last_reception(), leg.sender.get_digit_count(),
                    leg.checker.get_digit_count(), leg.checker.has_unrecorded_loss()});
  });
  process.end_time = find_kill_time(log, records.node, start_time);
  for (LegEvidence& leg : std::span(legs).subspan(first_leg_index)) {
    leg.lifetime.end = std::min(leg.lifetime.end, std::max(process.end_time, leg.lifetime.start));
  }
  visit_records<CallRecord>(records.records, [&](const CallRecord& call) { calls.push_back({call, &process}); });
  visit_records<GapRecord>(records.records, [&](const GapRecord& gap) { gaps_.push_back({gap, &process}); });
  visit_records<DigitRecord>(records.records, [&](const DigitRecord& digit) { digits.push_back(digit); });
  visit_records<AnomalyRecord>(records.records, [&](const AnomalyRecord& anomaly) {
    if (anomaly.anomaly != Anomaly::late_packet) return anomalies.push_back({anomaly, &process});
    late_arrivals_.emplace_back(make_packet_key(anomaly.stream, 0, anomaly.actual), anomaly.time);
  });
  visit_records<ImpairmentRecord>(records.records, [&](const ImpairmentRecord& record) {
    ++impaired_packet_counts.at(to_underlying(record.effect));
    if (record.is_audio && record.effect == ImpairmentEffect::dropped) audio_drop_times.push_back(record.time);
    const PayloadTag& tag = record.tag;
    const bool is_overtaken = record.effect == ImpairmentEffect::overtaken;
    if (record.is_audio && record.effect != ImpairmentEffect::duplicated && !is_overtaken) {
      injected_losses_.emplace_back(make_packet_key(tag.stream, tag.sender, tag.packet_index), record.time);
      injected_loss_times_.emplace_back(to_underlying(tag.stream), tag.send_time);
    }
    if (!record.is_tunneled && record.effect != ImpairmentEffect::dropped) {
      PacketIndex& index = is_overtaken ? overtaken_packets_ : injected_disorders_;
      index.emplace_back(make_packet_key(record.ssrc, record.sequence_number), record.time);
    }
  });
}

void Evidence::load_sessions(const RunLog& log) {
  for (const auto& [engine, call_number, cost, start_time, end_time] : log.sessions) {
    const ProcessEvidence& process = engine_processes_.try_emplace(engine, ProcessEvidence{engine}).first->second;
    legs.push_back({&process, make_stream_id(CallNumber{call_number}, 0, Direction::to_engine), cost,
                    TimeRange{start_time, std::min(end_time, find_kill_time(log, engine, start_time))}});
  }
}

const CallEvidence* Evidence::find_call(CallNumber number) const {
  const auto call = std::ranges::lower_bound(calls, number, {}, get_number);
  return call != calls.end() && call->profile.call == number ? &*call : nullptr;
}

bool Evidence::is_loss_injected(const PayloadTag& tag) const {
  return contains_packet(injected_losses_, make_packet_key(tag.stream, tag.sender, tag.packet_index), tag.send_time);
}

bool Evidence::is_loss_injected(StreamId stream, TimeRange range) const {
  return contains_packet(injected_loss_times_, to_underlying(stream), range);
}

bool Evidence::is_disorder_injected(const AnomalyRecord& anomaly) const {
  return contains_packet(injected_disorders_, make_packet_key(anomaly.ssrc, anomaly.sequence_number), anomaly.time);
}

bool Evidence::is_overtaken_in_bridge(const AnomalyRecord& anomaly) const {
  return contains_packet(overtaken_packets_, make_packet_key(anomaly.ssrc, anomaly.sequence_number), anomaly.time);
}

bool Evidence::has_arrived_late(const PayloadTag& tag) const {
  return contains_packet(late_arrivals_, make_packet_key(tag.stream, 0, tag.packet_index), tag.send_time);
}

}  // namespace pomona::lab
