#include "dataplane/source_monitor.hpp"

namespace pomona::dataplane {
namespace {

// The most that one packet adds to a burst. So neither a few stray packets, nor those that a stalled worker reads late,
// add up to kCandidateDuration.
constexpr Duration kMaxPacketInterval = 40ms;
// After this, a holder whose endpoint sends to another leg may be the wrong one. It exceeds the usual ptimes.
constexpr Duration kMinHolderSilence = kCandidateDuration / 2;

}  // namespace

void SourceMonitor::set_candidates(const SetLeg& command) {
  const bool has_candidate =
      command.offered_remote.is_specified() || std::ranges::any_of(command.candidates, &Endpoint::is_specified);
  if (!has_candidate && (sources_.empty() || !sources_.contains(command.slot))) return;
  Sources& sources = sources_[command.slot];
  sources.offered_remote = command.offered_remote;
  for (std::size_t index = 0; const Endpoint candidate : command.candidates) {
    Burst& burst = sources.candidates[index++];
    if (burst.source != candidate) burst = {candidate};
  }
}

bool SourceMonitor::update_confirmation(const Leg& leg, const SetLeg& command, bool has_same_remote) {
  const bool is_challenge =
      command.awaits_source && has_same_remote && command.challenge_number != leg.challenge_number;
  if (is_challenge) sources_[command.slot].challenge_end_time = context_.now + kCandidateDuration;
  if (const auto entry = sources_.empty() ? sources_.end() : sources_.find(command.slot); entry != sources_.end()) {
    Sources& sources = entry->second;
    if (!command.awaits_source) sources.challenge_end_time = TimePoint::min();
    if (command.awaits_source || !has_same_remote) sources.muting_end_time.reset();
    if (sources.muting_end_time) return true;
  }
  return is_challenge || (command.awaits_source && !(has_same_remote && leg.has_confirmed_source()));
}

void SourceMonitor::confirm_source(Leg& leg) {
  if (const auto entry = sources_.find(*leg.slot); entry != sources_.end()) {
    if (context_.now < entry->second.challenge_end_time) return;
    entry->second.muting_end_time.reset();
  }
  leg.set_awaits_source(false);
}

void SourceMonitor::expire_muting(Leg& leg) {
  const auto entry = sources_.find(*leg.slot);
  if (entry != sources_.end() && entry->second.muting_end_time.value_or(TimePoint::max()) <= context_.now)
    confirm_source(leg);
}

void SourceMonitor::remove_leg(LegSlot slot) {
  if (!sources_.empty()) sources_.erase(slot);
}

bool SourceMonitor::handle_packet(Leg& leg, Endpoint source, Bytes media) {
  if (!source.is_specified() || packet::is_rtcp(media) || !(leg.inbound.is_opaque || packet::parse_rtp(media)))
    return false;
  Sources& sources = sources_[*leg.slot];
  if (source == sources.offered_remote) {
    leg.activity_time = context_.now;
    return true;
  }
  if (const auto candidate = std::ranges::find(sources.candidates, source, &Burst::source);
      candidate != sources.candidates.end()) {
    if (candidate->last_packet_time < context_.now - kCandidateDuration) *candidate = {source};
    extend_burst(*candidate, leg);
    if (candidate->duration >= kCandidateDuration && context_.has_bulk_event_space()) {
      candidate->duration = {};
      context_.emit_event(CandidateHeard{*leg.slot, leg.outbound.ssrc, source});
    }
    return false;
  }
  // Early media may precede the answer that names its source.
  if (leg.inbound.remote_port == 0) return false;
  if (sources.unsignaled.source != source) sources.unsignaled = {source};
  extend_burst(sources.unsignaled, leg);
  if (sources.unsignaled.duration >= kWrongSourceDuration && sources.reported_source != source &&
      context_.has_bulk_event_space()) {
    sources.reported_source = source;
    context_.emit_event(WrongSource{*leg.slot, leg.outbound.ssrc, source});
  }
  return false;
}

void SourceMonitor::extend_burst(Burst& burst, Leg& leg) const {
  leg.record_activity(context_.now);
  const TimePoint previous_time = std::exchange(burst.last_packet_time, context_.now);
  burst.duration = leg.activity_time > previous_time
                       ? Duration{}
                       : burst.duration + std::min(context_.now - previous_time, kMaxPacketInterval);
}

void SourceMonitor::check_holder(Leg& holder, const CheckHolder& command) {
  // The holder's SetLeg may not have been committed yet.
  const Endpoint source = command.report.source;
  if (source != Endpoint{holder.inbound.remote_address, holder.inbound.remote_port} && source != holder.remote_rtcp) {
    return;
  }
  holder.record_activity(context_.now);
  Sources& sources = sources_[command.slot];
  const bool is_unconfirmed = holder.inbound.awaits_source && !sources.muting_end_time;
  if (!is_unconfirmed && context_.now >= holder.activity_time + kMinHolderSilence) {
    holder.set_awaits_source(true);
    sources.muting_end_time = context_.now + kHolderTimeout;
  }
  // The previous active may have received from the endpoint until the end.
  const TimePoint deadline = is_unconfirmed ? sources.challenge_end_time
                                            : std::max(holder.activity_time, context_.activation_time) + kHolderTimeout;
  if (context_.now < deadline || !context_.has_bulk_event_space()) return;
  CandidateHeard report = command.report;
  report.silent_holder = command.slot;
  context_.emit_event(report);
}

std::optional<Endpoint> SourceMonitor::find_wrong_source(const Leg& leg) const {
  const auto entry = sources_.find(*leg.slot);
  if (entry == sources_.end()) return std::nullopt;
  const Burst& burst = entry->second.unsignaled;
  const bool is_current = burst.duration >= kWrongSourceDuration && !leg.inbound.has_received &&
                          leg.activity_time <= burst.last_packet_time;
  return is_current ? std::optional(burst.source) : std::nullopt;
}

}  // namespace pomona::dataplane
