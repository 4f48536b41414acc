#include "tests/simulation/checker.hpp"

#include <algorithm>

#include "continuity/packet_sequencer.hpp"
#include "control/config.hpp"
#include "engine/media_plane.hpp"
#include "packet/rtcp.hpp"

namespace pomona::simulation {
namespace {

// From the first packet of a digit until the audio after it.
constexpr Duration kMaxDigitTime = 10 * kPtime;

Tag get_tag(Bytes packet) {
  const std::optional<Tag> tag = read_tag(packet);
  check_promise(tag.has_value(), "P2: a packet of {} bytes was never sent", packet.size());
  return *tag;
}

// Sets `expected` if it is absent.
bool match_ssrc(std::optional<Ssrc>& expected, Ssrc ssrc) {
  if (!expected) expected = ssrc;
  return expected == ssrc;
}

}  // namespace

void Checker::set_expectations(Expectations expectations) {
  check_running_gaps();
  expectations_ = expectations;
  expectations_time_ = scheduler_.get_time();
}

void Checker::record_acknowledgment(CallNumber call, const std::vector<Endpoint>& remotes,
                                    const control::CallRecord& record, bool has_ssrcs) {
  Call& state = calls_[call];
  for (std::size_t index = 0; index < remotes.size(); ++index) {
    Leg& leg = state.legs[index];
    const control::LegRecord& answer = record.legs.at(index);
    check_promise(!has_ssrcs || match_ssrc(leg.ssrc, answer.ssrc), "P1: call {} changed its SSRC", call);
    if (state.leg_count > 0) {
      check_promise(answer.local == leg.record.local, "P1: call {} changed its virtual endpoint", call);
      continue;
    }
    if (const auto owner = endpoint_owners_.find(answer.local); owner != endpoint_owners_.end()) {
      check_promise(!live_calls_.contains(owner->second.first), "P1: calls {} and {} both have {}", owner->second.first,
                    call, to_string(answer.local));
    }
    leg.record = answer;
    leg.to_border.last_arrival = leg.to_engine.last_arrival = scheduler_.get_time();
    endpoint_owners_[remotes[index]] = endpoint_owners_[answer.local] = {call, index};
    live_calls_.insert(call);
  }
  state.leg_count = remotes.size();
}

void Checker::record_call_end(CallNumber call) { live_calls_.erase(call); }

void Checker::record_deletion(CallNumber call, bool is_drained) {
  calls_[call].is_drained = is_drained;
  calls_[call].drain_deadline = scheduler_.get_time() + (is_drained ? 0s : control::Config{}.drain_interval);
  if (!calls_[call].has_overdue_setup) calls_[call].deletion_time = scheduler_.get_time();
}

void Checker::record_mapping_loss(CallNumber call, TimePoint durable_time) {
  for (Leg& leg : calls_[call].legs) {
    if (leg.mapping_time >= durable_time) leg.continuity.forget_position();
  }
}

void Checker::record_deletion_loss(CallNumber call, TimePoint durable_time) {
  std::optional<TimePoint>& deletion_time = calls_[call].deletion_time;
  if (deletion_time >= durable_time) deletion_time.reset();
}

void Checker::check_listed_call(CallNumber call, TimePoint request_time) {
  check_promise(calls_[call].deletion_time.value_or(request_time) >= request_time, "P1: deleted call {} has returned",
                call);
}

void Checker::record_sender_delay(CallNumber call, std::size_t leg, Duration delay) {
  Stream& stream = calls_[call].legs.at(leg).to_border;
  stream.sender_delay = std::max(stream.sender_delay, delay);
  stream.sender_delay_end = scheduler_.get_time() + delay;
}

void Checker::record_reaping(CallNumber call) {
  if (calls_[call].leg_count == 0) calls_[call].reap_time = scheduler_.get_time();
}

void Checker::record_stored_epoch(std::size_t group, std::uint16_t epoch) {
  TimePoint& replacement_time = epoch_times_[{group, epoch - 1}].replacement_time;
  replacement_time = std::min(replacement_time, scheduler_.get_time());
}

void Checker::forget_epochs(std::size_t group) {
  highest_epochs_.erase(group);
  std::erase_if(epoch_times_, [&](const auto& entry) { return entry.first.first == group; });
}

void Checker::check_epoch(std::size_t group, std::uint16_t epoch) {
  std::uint16_t& highest_epoch = highest_epochs_[group];
  check_promise(epoch >= highest_epoch, "P5: a frame of epoch {} followed one of epoch {}", epoch, highest_epoch);
  highest_epoch = epoch;
  EpochTimes& times = epoch_times_[{group, epoch}];
  const TimePoint now = scheduler_.get_time();
  if (now < times.replacement_time || now - times.last_frame_time < engine::MediaPlane::kReturnPathTimeout) {
    times.last_frame_time = now;
  }
}

void Checker::check_continuity(std::size_t group, Bytes packet, std::uint16_t epoch, TimePoint send_time) {
  const Tag tag = get_tag(packet);
  Call& call = calls_[tag.call];
  if (call.is_lost) return;
  // A setup whose response was lost is reaped as idle. If it is still retried after its tombstone, it starts a new
  // call.
  if (call.reap_time && send_time >= *call.reap_time + control::Config{}.tombstone_lifetime) {
    call.reap_time.reset();
    for (Leg& leg : call.legs) leg.continuity = {};
  }
  // So does the repetition of a setup that was reverted after it had sent audio.
  Leg& leg = call.legs.at(tag.leg);
  const auto ssrc = packet::load_big_endian<Ssrc>(packet.data() + (packet::is_rtcp(packet) ? 4 : 8));
  if (leg.early_ssrc.value_or(ssrc) != ssrc) {
    leg.continuity = {};
    leg.digits = {};
  }
  leg.early_ssrc = call.leg_count == 0 ? std::optional(ssrc) : std::nullopt;
  const auto get_uncommitted_duration = [&](std::uint16_t previous_epoch, TimePoint previous_time) {
    // The sender of a bridged call goes on during an outage, with up to two packets per ptime, and no node sees them.
    if (call.is_bridged) return 2 * (send_time - previous_time);
    const EpochTimes& times = epoch_times_[{group, previous_epoch}];
    return times.last_frame_time - std::min(times.last_frame_time, std::max(times.replacement_time, previous_time));
  };
  call.legs.at(tag.leg).continuity.check_packet(packet, tag, epoch, send_time, get_uncommitted_duration);
  if (packet::is_rtcp(packet)) return;
  call.legs[tag.leg].digits.check_packet(packet, tag, epoch, expectations_.max_gap != Duration::max());
}

void Checker::record_lost_packet(Bytes packet) {
  const Tag tag = get_tag(packet);
  if (packet::is_rtcp(packet) || tag.digit_number != 0) return;
  calls_[tag.call].legs.at(tag.leg).continuity.record_lost_audio(tag.format.clock_rate);
}

void Checker::check_border_packet(Endpoint source, Endpoint destination, Bytes packet, Duration hold_duration) {
  const Tag tag = get_tag(packet);
  const bool is_rtcp = packet::is_rtcp(packet);
  // RTCP uses the port after that of RTP, on both sides.
  source.port -= is_rtcp;
  destination.port -= is_rtcp;
  Call& call = calls_[tag.call];
  // The reply to an ng delete waits for no drain, so it bounds only the relay's sending. The next owner's reply waits.
  check_promise(scheduler_.get_time() - (call.is_drained ? 0s : hold_duration) < call.drain_deadline,
                "P2: a packet of call {} arrived after its teardown was acknowledged", tag.call);
  // Media may overtake the acknowledgment of its own setup.
  if (call.leg_count == 0) return;
  Leg& leg = call.legs.at(tag.leg);
  const auto [owner_call, owner_leg] = endpoint_owners_[destination];
  check_promise(owner_call == tag.call && (call.is_lost || (owner_leg == tag.leg && source == leg.record.local)),
                "P2: a packet of call {} leg {} from {} reached call {} leg {}", tag.call, tag.leg, to_string(source),
                owner_call, owner_leg);
  if (is_rtcp || call.is_lost) return;
  check_promise(match_ssrc(leg.ssrc, packet::parse_rtp(packet).value().header.ssrc),
                "P4: call {} does not have its acknowledged SSRC", tag.call);
  record_arrival(tag, leg.to_border, "border");
}

void Checker::check_engine_packet(CallNumber session_call, std::size_t leg, Bytes packet) {
  const Tag tag = get_tag(packet);
  const bool is_bridged = calls_[tag.call].is_bridged;
  // A re-INVITE of the callee creates a lost call again with its legs swapped.
  check_promise(tag.call == session_call && (tag.leg == (is_bridged ? leg ^ 1 : leg) || calls_[tag.call].is_lost),
                "P2: a packet of call {} leg {} reached session {} leg {}", tag.call, tag.leg, session_call, leg);
  if (!packet::is_rtcp(packet) && !is_bridged) record_arrival(tag, calls_[tag.call].legs.at(leg).to_engine, "engine");
}

std::optional<Outage> find_outage(std::string_view message) {
  if (message.ends_with("no engine answers the new active")) return Outage::engines;
  if (message.ends_with("the new active does not have the log yet")) return Outage::voters;
  if (message.find("no majority of the voters' disks has synced") != std::string_view::npos) return Outage::disks;
  return std::nullopt;
}

void Checker::check_refusal(const control::Response& response) const {
  check_promise(!expectations_.forbids_refusals && permits_outages_ && find_outage(response.message).has_value(),
                "liveness: a request was refused: {}", response.message);
}

void Checker::check_running_gaps() const {
  for (const CallNumber number : live_calls_) {
    const Call& call = calls_.at(number);
    for (const Leg& leg : std::span(call.legs).first(call.leg_count)) {
      check_gap(number, leg.to_border, "border");
      if (!call.is_bridged) check_gap(number, leg.to_engine, "engine");
    }
  }
}

Duration Checker::get_longest_silence() const {
  TimePoint oldest = scheduler_.get_time();
  for (const CallNumber number : live_calls_) {
    const Call& call = calls_.at(number);
    for (const Leg& leg : std::span(call.legs).first(call.leg_count)) {
      oldest = std::min(oldest, leg.to_border.get_silence_start() + get_move_allowance(number, leg.to_border));
      if (!call.is_bridged) oldest = std::min(oldest, leg.to_engine.last_arrival);
    }
  }
  return scheduler_.get_time() - oldest;
}

void Checker::record_arrival(const Tag& tag, Stream& stream, std::string_view receiver) {
  ++packet_count_;
  if (!live_calls_.contains(tag.call)) return;
  // The first audio after a digit is the first that the new source orders.
  if (TimePoint& end_time = calls_[tag.call].move_end_time; tag.digit_number != 0 && scheduler_.get_time() < end_time) {
    end_time = std::max(end_time, scheduler_.get_time() + 3 * kPtime);
  }
  check_gap(tag.call, stream, receiver);
  check_move_loss(tag, stream);
  if (expectations_.forbids_loss && get_move_allowance(tag.call, stream) == 0ms &&
      stream.last_arrival > expectations_time_ && tag.sender == stream.last_tag.sender &&
      tag.packet_number != stream.last_tag.packet_number + 1) {
    throw Violation(
        fmt::format("P3: call {} lost a packet toward the {}{}", tag.call, receiver, format_history(tag.call, stream)));
  }
  stream.last_arrival = scheduler_.get_time();
  stream.last_tag = tag;
  if (tag.digit_number != 0) stream.last_event_time = stream.last_arrival;
  if (stream.last_arrival >= stream.sender_delay_end) stream.sender_delay = {};
}

void Checker::record_move_start(CallNumber number) {
  Call& call = calls_[number];
  call.move_count = scheduler_.get_time() < call.move_end_time ? call.move_count + 1 : 1;
  call.move_end_time = TimePoint::max();
}

// A packet that its sender has delayed travels with the next one, so a move can lose both.
void Checker::check_move_loss(const Tag& tag, const Stream& stream) const {
  const Call& call = calls_.at(tag.call);
  const Tag& previous = stream.last_tag;
  if (!expectations_.forbids_loss || scheduler_.get_time() >= call.move_end_time ||
      stream.last_arrival <= expectations_time_ || tag.digit_number != 0 || previous.digit_number != 0) {
    return;
  }
  const std::uint32_t max_step = 1 + call.move_count + (stream.sender_delay >= kPtime ? 1 : 0);
  check_promise(tag.audio_number <= previous.audio_number + max_step, "P3: {} moves of call {} have lost {} packets",
                call.move_count, tag.call, tag.audio_number - previous.audio_number - 1);
}

Duration Checker::get_move_allowance(CallNumber call, const Stream& stream) const {
  const TimePoint now = scheduler_.get_time();
  const TimePoint end_time = calls_.at(call).move_end_time;
  if (expectations_.has_switchover && stream.last_event_time < end_time &&
      now < stream.last_event_time + kMaxDigitTime) {
    return kMaxDigitTime;
  }
  // The rest of a digit also waits for the packet that a move has lost.
  return now < end_time ? 2 * kPtime * calls_.at(call).move_count : 0ms;
}

Duration Checker::get_wait_allowance(CallNumber call, const Stream& stream) const {
  const bool is_in_digit = stream.last_event_time + kPtime > stream.last_arrival;
  // A successor does not know which packets of an inserted digit are missing. Any digit may be inserted.
  if (expectations_.has_switchover && is_in_digit) return continuity::kWaitTimeout;
  if (!expectations_.has_drain || !calls_.at(call).is_bridged) return 0ms;
  // The lost packet is exactly one ptime, because no new engine sends at once. The rest of a digit waits for it.
  return kJitter + (is_in_digit ? kPtime : 0ms);
}

void Checker::check_gap(CallNumber call, const Stream& stream, std::string_view receiver) const {
  const Duration gap = scheduler_.get_time() - std::max(stream.get_silence_start() + kPtime, expectations_time_);
  if (gap - get_move_allowance(call, stream) - get_wait_allowance(call, stream) <= expectations_.max_gap) return;
  throw Violation(fmt::format("P3: call {} has a gap of {} ms at the {}{}", call, to_milliseconds(gap), receiver,
                              format_history(call, stream)));
}

std::string Checker::format_history(CallNumber call, const Stream& stream) const {
  for (const Leg& leg : calls_.at(call).legs) {
    if (&leg.to_border == &stream) return leg.continuity.format_history();
  }
  return {};
}

}  // namespace pomona::simulation
