#include "dataplane/sbc_monitor.hpp"

#include <utility>

#include "dataplane/echo_probe.hpp"

namespace pomona::dataplane {
namespace {

constexpr Duration kRoundInterval = 50ms;
// Spreads the probes of addresses that appear together. A round sends more if there are too many addresses for this.
constexpr std::size_t kProbesPerRound = 128;
constexpr Duration kAwaitedProbeInterval = 1s;

// An address is major if it has this fraction of the legs.
constexpr int kMaxMajorSbcCount = 32;
constexpr Duration kMajorProbeInterval = 50ms;
// After a missed reply the probes are repeated at kRetryInterval, so that a lossy path does not look silent.
constexpr Duration kRetrySilence = 70ms;
constexpr Duration kRetryInterval = 10ms;
constexpr Duration kMaxConfirmedSilence = 100ms;
constexpr Duration kSilenceTimeout = 150ms;

}  // namespace

SbcMonitor::SbcMonitor(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors,
                       PathChecker& path_checker)
    : context_(context), transmitter_(transmitter), neighbors_(neighbors), path_checker_(path_checker) {}

void SbcMonitor::replace_address(Ipv4Address previous, Ipv4Address address, Duration idle_timeout) {
  // An outage that explains an idle leg must exceed it.
  const Duration timeout = std::min(idle_timeout * 3 / 4, kSbcTimeout);
  if (previous == address && timeout == kSbcTimeout) return;
  if (address != Ipv4Address{}) {
    Sbc& sbc = sbcs_[address];
    if (sbc.leg_count++ == 0) sbc.first_leg_time = context_.now;
    sbc.timeout = std::min(sbc.timeout, timeout);
    sbc.next_probe_time = std::min(sbc.next_probe_time, context_.now + sbc.get_probe_interval());
    min_probe_interval_ = std::min(min_probe_interval_, sbc.get_probe_interval());
  }
  if (previous != Ipv4Address{}) --sbcs_.at(previous).leg_count;
  leg_count_ += (address != Ipv4Address{} ? 1 : 0) - (previous != Ipv4Address{} ? 1 : 0);
}

void SbcMonitor::send_due_probes() {
  if (context_.now >= next_round_time_) run_round();
  if (context_.now >= major_check_time_ + kRetryInterval / 2) probe_major_sbcs();
}

void SbcMonitor::run_round() {
  next_round_time_ = context_.now + kRoundInterval;
  // An entry outlasts its legs, so that the next call finds that its SBC has answered.
  absl::erase_if(sbcs_, [&](const auto& entry) {
    const Sbc& sbc = entry.second;
    return sbc.leg_count == 0 &&
           context_.now - kSbcTimeout >
               std::max(sbc.next_probe_time, sbc.reply_time.value_or(TimePoint{}) + sbc.get_probe_interval());
  });
  const auto is_major = [&](const Sbc& sbc) {
    return sbc.leg_count > 0 && std::cmp_greater_equal(sbc.leg_count * kMaxMajorSbcCount, leg_count_);
  };
  absl::erase_if(major_sbcs_, [&](const auto& entry) {
    const auto sbc = sbcs_.find(entry.first);
    return sbc == sbcs_.end() || !is_major(sbc->second);
  });
  auto probe_budget =
      std::max<std::size_t>(kProbesPerRound, std::ssize(sbcs_) * 2 * kRoundInterval / min_probe_interval_);
  for (auto& [address, sbc] : sbcs_) {
    if (is_major(sbc) && sbc.has_answered_echo) {
      major_sbcs_.try_emplace(address);
    } else if (sbc.leg_count > 0 && probe_budget > 0 && probe_sbc(address, sbc, is_major(sbc))) {
      --probe_budget;
    }
  }
}

bool SbcMonitor::probe_sbc(Ipv4Address address, Sbc& sbc, bool is_major) {
  const bool is_awaited = sbc.is_reply_awaited && context_.now >= sbc.probe_time + kAwaitedProbeInterval;
  if (context_.now < sbc.next_probe_time && !is_awaited) return false;
  const bool uses_echo = is_routed(address) || is_major;
  const bool uses_arp = !is_routed(address) && (is_awaited || sbc.timeout < kSbcTimeout);
  if (uses_arp) neighbors_.advance_refresh(address);
  if (!(uses_echo ? send_probe(address) : uses_arp)) return false;
  sbc.is_reply_awaited = false;
  sbc.probe_time = context_.now;
  sbc.next_probe_time = context_.now + sbc.get_probe_interval();
  const bool has_answered = sbc.reply_time > context_.now - 2 * sbc.get_probe_interval();
  if (is_routed(address) && !has_answered && context_.has_bulk_event_space()) {
    context_.queue_event(SbcProbed{address, sbc.heard_time});
  }
  return true;
}

void SbcMonitor::probe_major_sbcs() {
  // A longer interval means that this worker was stalled.
  const Duration elapsed = std::min(context_.now - std::exchange(major_check_time_, context_.now), 2 * kRetryInterval);
  LegCounts counts{.total = leg_count_};
  for (auto& [address, sbc] : major_sbcs_) {
    sbc.silence += elapsed;
    if (sbc.silence > kMaxConfirmedSilence) sbc.outage_time = context_.now;
    const auto leg_count = static_cast<int>(sbcs_.at(address).leg_count);
    counts.probed += leg_count;
    counts.silent += sbc.silence >= kSilenceTimeout ? leg_count : 0;
    counts.unconfirmed += sbc.outage_time > context_.now - kConfirmationDelay ? leg_count : 0;

    // Every worker learns of every reply, so one request per interval serves them all.
    const bool is_retry = sbc.silence >= kRetrySilence && sbc.silence < kSilenceTimeout + kMajorProbeInterval;
    const Duration age = get_echo_request_age(context_, address, sbc.probe_time);
    if (age < (is_retry ? kRetryInterval : kMajorProbeInterval) || !send_probe(address)) continue;
    sbc.probe_time = context_.now;
  }
  publish_leg_counts(counts);
}

bool SbcMonitor::send_probe(Ipv4Address address) {
  const Neighbor& next_hop = neighbors_.find_next_hop(address);
  if (next_hop.is_resolved) send_echo_request(context_, transmitter_, next_hop.mac, address);
  return next_hop.is_resolved;
}

void SbcMonitor::publish_leg_counts(const LegCounts& counts) {
  MediaPaths& paths = context_.shared.media_paths;
  const LegCounts previous = std::exchange(published_counts_, counts);
  paths.leg_count += counts.total - previous.total;
  paths.probed_leg_count += counts.probed - previous.probed;
  paths.unconfirmed_leg_count += counts.unconfirmed - previous.unconfirmed;
  paths.silent_leg_count += counts.silent - previous.silent;
}

bool SbcMonitor::handle_echo_reply(const packet::Ipv4Packet& packet, TimePoint min_arrival_time) {
  const std::optional<TimePoint> request_time = find_echo_request_time(context_, packet);
  if (!request_time) return false;
  const Ipv4Address address = packet.header.source;
  for (WorkerChannel& channel : context_.shared.channels) channel.bindings.push({address});
  path_checker_.record_echo_reply(address, *request_time);
  // The time for which the reply may have waited for this worker is no delay of the path.
  neighbors_.report_delay(address, std::max(min_arrival_time, *request_time) - *request_time);
  return true;
}

void SbcMonitor::record_reply(Ipv4Address address) {
  const auto entry = sbcs_.find(address);
  if (entry == sbcs_.end()) return;
  entry->second.reply_time = context_.now;
  record_packet(address, context_.now);
}

void SbcMonitor::record_packet(Ipv4Address address, TimePoint time) {
  const auto entry = sbcs_.find(address);
  if (entry == sbcs_.end() || time <= entry->second.heard_time) return;
  Sbc& sbc = entry->second;
  if (sbc.is_unreachable(time)) sbc.outage_end_time = time;
  sbc.heard_time = time;
}

void SbcMonitor::record_echo_reply(Ipv4Address address) {
  const auto entry = sbcs_.find(address);
  if (entry == sbcs_.end()) return;
  record_reply(address);
  if (const auto major = major_sbcs_.find(address); major != major_sbcs_.end()) major->second.silence = {};
  Sbc& sbc = entry->second;
  sbc.has_answered_echo = true;
  // Every worker learns of every reply, so the earliest worker's probe usually serves the others.
  const Duration interval = sbc.get_probe_interval();
  sbc.next_probe_time = context_.now + interval + interval / 80 * static_cast<int>(context_.worker_index);
}

std::optional<TimePoint> SbcMonitor::confirm_reachability(Ipv4Address address, TimePoint min_time, Duration duration) {
  Sbc& sbc = sbcs_.at(address);
  if (sbc.is_unreachable(context_.now)) return std::nullopt;
  const TimePoint time = std::max(min_time, sbc.outage_end_time + duration);
  if (sbc.heard_time >= time) return time;
  sbc.is_reply_awaited |= context_.now >= time;
  return std::nullopt;
}

}  // namespace pomona::dataplane
