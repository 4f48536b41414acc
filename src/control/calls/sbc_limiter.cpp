#include "control/calls/sbc_limiter.hpp"

#include <algorithm>

namespace pomona::control {
namespace {

// An SBC that has been idle may use this much of its rate at once.
constexpr Duration kBurstDuration = 1s;

Duration get_setup_interval(const SbcLimit& limit) { return Duration(1s) / limit.max_setups_per_s; }

// Returns the network bits of `prefix`, after a 1 that marks their number.
std::uint64_t pack_prefix(Ipv4Prefix prefix) {
  return (std::uint64_t{1} << 32 | to_underlying(prefix.address)) >> (32 - prefix.length);
}

}  // namespace

void SbcLimiter::set_limits(const std::vector<SbcLimit>& limits, const rules::RuleTable& table) {
  if (std::ranges::equal(limits, sbcs_, {}, {}, &Sbc::limit)) return;
  const std::vector<Sbc> previous_sbcs = std::exchange(sbcs_, {});
  for (const SbcLimit& limit : limits) {
    const auto previous = std::ranges::find(previous_sbcs, limit.name, [](const Sbc& sbc) { return sbc.limit.name; });
    sbcs_.push_back(previous != previous_sbcs.end() ? *previous : Sbc{});
    sbcs_.back().limit = limit;
  }
  sbcs_by_prefix_.clear();
  prefix_lengths_.clear();
  for (Sbc& sbc : sbcs_) {
    sbc.call_count = 0;
    for (const Ipv4Prefix& prefix : sbc.limit.prefixes) {
      sbcs_by_prefix_[pack_prefix(prefix)] = &sbc;
      prefix_lengths_.insert(prefix.length);
    }
  }
  sbcs_by_call_.assign(sbcs_.empty() ? 0 : table.get_slots().slot_count, nullptr);
  for (std::uint32_t slot = 0; slot < table.get_slots().first_unused_slot; ++slot) {
    if (const rules::Rule* rule = table.find_rule(LegSlot{slot})) handle_rule_change(*rule);
  }
}

void SbcLimiter::handle_rule_change(const rules::Rule& rule) {
  if (!sbcs_.empty()) assign_call(rule.get_first_slot(), find_sbc(rule.legs[0].remote));
}

void SbcLimiter::handle_rule_erasure(const rules::Rule& rule) {
  if (!sbcs_.empty()) assign_call(rule.get_first_slot(), nullptr);
}

void SbcLimiter::clear_calls() {
  std::ranges::fill(sbcs_by_call_, nullptr);
  for (Sbc& sbc : sbcs_) sbc.call_count = 0;
}

void SbcLimiter::assign_call(LegSlot first_slot, Sbc* sbc) {
  if (Sbc* previous = std::exchange(sbcs_by_call_[to_underlying(first_slot)], sbc)) --previous->call_count;
  if (sbc != nullptr) ++sbc->call_count;
}

Result<> SbcLimiter::check_setup(const rules::CallDescription& call, GroupTime now) {
  Sbc* sbc = find_limited_sbc(call);
  if (sbc == nullptr) return {};
  const SbcLimit& limit = sbc->limit;
  const auto refuse_setup = [&](std::string_view key, std::uint32_t value) {
    ++sbc->refused_call_count;
    return make_error("the call would exceed {} of SBC {:?}, which is {}", key, limit.name, value);
  };
  if (limit.max_call_count != 0 && sbc->call_count >= limit.max_call_count) {
    return refuse_setup("max_calls", limit.max_call_count);
  }
  if (limit.max_setups_per_s == 0) return {};
  // The group time may have stepped back since this relay was last active.
  sbc->backlog_end_time = std::clamp<Duration>(sbc->backlog_end_time, now, now + kBurstDuration);
  if (sbc->backlog_end_time + get_setup_interval(limit) > now + kBurstDuration) {
    return refuse_setup("max_setups_per_s", limit.max_setups_per_s);
  }
  return {};
}

void SbcLimiter::record_setup(const rules::CallDescription& call) {
  Sbc* sbc = find_limited_sbc(call);
  if (sbc != nullptr && sbc->limit.max_setups_per_s != 0) sbc->backlog_end_time += get_setup_interval(sbc->limit);
}

void SbcLimiter::revert_setup(const rules::Rule& rule) {
  Sbc* sbc = rule.is_emergency ? nullptr : find_sbc(rule.legs[0].remote);
  if (sbc != nullptr && sbc->limit.max_setups_per_s != 0) sbc->backlog_end_time -= get_setup_interval(sbc->limit);
}

std::vector<SbcStatus> SbcLimiter::get_status() const {
  std::vector<SbcStatus> status;
  status.reserve(sbcs_.size());
  for (const Sbc& sbc : sbcs_) status.push_back({sbc.limit.name, sbc.call_count, sbc.refused_call_count});
  return status;
}

SbcLimiter::Sbc* SbcLimiter::find_sbc(Endpoint remote) {
  if (!remote.is_specified()) return nullptr;
  for (const std::uint8_t length : prefix_lengths_) {
    const auto entry = sbcs_by_prefix_.find(pack_prefix({remote.address, length}));
    if (entry != sbcs_by_prefix_.end()) return entry->second;
  }
  return nullptr;
}

SbcLimiter::Sbc* SbcLimiter::find_limited_sbc(const rules::CallDescription& call) {
  return call.is_emergency ? nullptr : find_sbc(call.legs[0].remote);
}

}  // namespace pomona::control
