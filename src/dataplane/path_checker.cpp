#include "dataplane/path_checker.hpp"

#include "dataplane/echo_probe.hpp"

namespace pomona::dataplane {
namespace {

constexpr Duration kRoundInterval = 4ms;
constexpr std::size_t kMaxProbesPerRound = 256;
// That of SbcMonitor for an address with many legs, which therefore gets no further requests.
constexpr Duration kEchoInterval = 50ms;
// Switches limit the rate of ARP. So an echo request gets time to be answered first, and more if it usually is.
constexpr Duration kArpInterval = 100ms;
constexpr Duration kArpDelay = 60ms;
constexpr Duration kArpDelayWithEcho = 250ms;
constexpr Duration kHostLifetime = 10min;
// Bounds the memory that forged ARP replies take.
constexpr std::size_t kMaxArpHostCount = 1 << 17;

}  // namespace

bool PathChecker::Probe::is_awaited(TimePoint start_time, TimePoint now) const {
  // A wait is timed from the start of the silence. If each check waited anew, the setups of one dead SBC would block
  // all of a proxy's workers.
  return now < std::min(start_time, unanswered_time.value_or(start_time)) +
                   std::max(kPathCheckTimeout, round_trip_time * 3 / 2);
}

void PathChecker::Probe::record_request(TimePoint now) {
  request_time = now;
  if (!unanswered_time) unanswered_time = now;
}

void PathChecker::Probe::record_reply(TimePoint send_time, TimePoint now) {
  answered_time = std::max(answered_time.value_or(send_time), send_time);
  unanswered_time.reset();
  round_trip_time = now - send_time;
}

void PathChecker::start_checks(const CheckPaths& command) {
  const TimePoint start_time = std::chrono::floor<std::chrono::milliseconds>(context_.now);
  for (const Ipv4Address address : command.addresses) checks_[address].push_back({command.number, start_time});
}

void PathChecker::continue_checks() {
  if (context_.now < next_round_time_) return;
  next_round_time_ = context_.now + kRoundInterval;
  probe_count_ = 0;
  for (auto entry = checks_.begin(); entry != checks_.end() && context_.has_bulk_event_space();) {
    auto& [address, checks] = *entry;
    std::optional<std::uint64_t> number;
    for (; !checks.empty() && continue_check(address, checks.front().start_time); checks.pop_front()) {
      number = checks.front().number;
    }
    if (number) context_.queue_event(PathChecked{address, *number});
    entry = checks.empty() ? checks_.erase(entry) : std::next(entry);
  }
  if (context_.now < next_erasure_time_) return;
  next_erasure_time_ = context_.now + kHostLifetime;
  absl::erase_if(hosts_, [&](const auto& entry) { return entry.second.use_time + kHostLifetime < context_.now; });
}

bool PathChecker::continue_check(Ipv4Address address, TimePoint start_time) {
  const TimePoint now = context_.now;
  const Ipv4Address next_hop_address = context_.config.get_next_hop_address(address);
  if (!use_host(next_hop_address).mac) {
    // A frame leaves only for a next hop that has answered an ARP request. But a predecessor may have had that answer
    // before a stall, which now holds both its last packets and this relay's request.
    const bool has_predecessor = !context_.role.is_active || context_.role.epoch > Epoch{1};
    return !has_predecessor || now >= table_reset_time_ + kPathCheckTimeout;
  }
  Probe& echo = use_host(address).echo;
  Host& next_hop = hosts_.at(next_hop_address);
  Probe& arp = next_hop.arp;
  // The gateway's reply covers only the first hop.
  const bool uses_arp = next_hop_address == address || !echo.expects_reply(now);
  if (echo.answered_time >= start_time || (uses_arp && arp.answered_time >= start_time)) return true;
  const bool uses_echo = (!uses_arp || echo.answered_time) && echo.is_awaited(start_time, now);
  const bool is_awaited = uses_echo || (uses_arp && arp.is_awaited(start_time, now));
  if (probe_count_ >= kMaxProbesPerRound) return !is_awaited;

  // A host that appears to ignore the probes gets few, so that it can prove otherwise.
  const Duration echo_interval = echo.expects_reply(now) ? kEchoInterval : kMaxEchoAge;
  if (get_echo_request_age(context_, address, echo.request_time) >= echo_interval) {
    send_echo_request(context_, transmitter_, *next_hop.mac, address);
    echo.record_request(now);
    ++probe_count_;
  }
  // Another worker may send all the requests.
  if (!echo.unanswered_time) echo.unanswered_time = now;
  // An ARP reply does not name its request, so only one may be open. The sender address 0 (RFC 5227) tells its reply
  // from those to other requests.
  const TimePoint arp_time = arp.request_time + (arp.unanswered_time ? kPathCheckTimeout : kArpInterval);
  if (uses_arp && now >= arp_time && (!is_awaited || now >= start_time + (uses_echo ? kArpDelayWithEcho : kArpDelay))) {
    transmitter_.send_arp(Fencing::exempt, *next_hop.mac,
                          {{.sender_mac = context_.mac, .target_address = next_hop_address}});
    arp.record_request(now);
    ++probe_count_;
  }
  return !is_awaited;
}

void PathChecker::record_echo_request(Ipv4Address address) { use_host(address).echo.record_request(context_.now); }

void PathChecker::record_echo_reply(Ipv4Address address, TimePoint request_time) {
  use_host(address).echo.record_reply(request_time, context_.now);
}

void PathChecker::record_arp_reply(const packet::ArpMessage& reply) {
  if (hosts_.size() >= kMaxArpHostCount && !hosts_.contains(reply.sender_address)) return;
  Host& host = use_host(reply.sender_address);
  host.mac = reply.sender_mac;
  if (reply.target_address == Ipv4Address{} && host.arp.unanswered_time) {
    host.arp.record_reply(host.arp.request_time, context_.now);
  }
}

PathChecker::Host& PathChecker::use_host(Ipv4Address address) {
  Host& host = hosts_[address];
  host.use_time = context_.now;
  return host;
}

}  // namespace pomona::dataplane
