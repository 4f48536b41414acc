#include "control/unconfirmed_legs.hpp"

#include <algorithm>

namespace pomona::control {
namespace {

// Each confirmation sends the call's rule to its engine.
constexpr std::size_t kLegsPerRound = 512;

bool has_same_engine_states(const proto::Roster& left, const proto::Roster& right) {
  const auto get_state = [](const proto::EngineRecord& record) {
    return std::tuple(record.incarnation(), record.is_up(), record.is_vacated(), record.vacated_revision());
  };
  return left.merge().revision() == right.merge().revision() &&
         std::ranges::equal(left.engines(), right.engines(), {}, get_state, get_state);
}

}  // namespace

bool needs_source_packet(const rules::Leg& leg, const Config& config, bool is_outdated) {
  const bool is_sending = leg.direction == proto::SENDRECV || leg.direction == proto::SENDONLY;
  const bool is_foreign =
      leg.holds_endpoint() && find_owner_group(config.group_prefixes, leg.remote.address) != config.replication.group;
  return (is_outdated && is_sending) || is_foreign;
}

void UnconfirmedLegs::start_merge(std::span<const TableCopy> copies, TimePoint now) {
  roster_ = find_newest_copy(copies).roster;
  for (const proto::EngineRecord* record : list_missing_engines(copies)) {
    missing_incarnations_.insert(record->incarnation());
  }
  is_active_ = !missing_incarnations_.empty();
  merge_time_ = now;
}

void UnconfirmedLegs::record_late_copies(std::span<const TableCopy> copies, TimePoint now) {
  for (const TableCopy& copy : copies) {
    if (!is_active_ || copy.engine_incarnation == 0) continue;
    // By this roster, the records that the merge took as current may be obsolete.
    if (!has_same_engine_states(copy.roster, roster_)) return cancel_confirmation();
    missing_incarnations_.erase(copy.engine_incarnation);
    is_outdated_ = now >= merge_time_ + kMaxRecordAge;
  }
}

void UnconfirmedLegs::add_leg(rules::CallKey key, std::uint32_t call_version, LegSlot slot,
                              std::uint64_t engine_incarnation) {
  const auto is_its_engine_down = [&](const proto::EngineRecord& record) {
    return record.incarnation() == engine_incarnation && !record.is_up();
  };
  if (is_active_ && std::ranges::none_of(roster_.engines(), is_its_engine_down)) {
    entries_.push_back({key, call_version, slot});
  }
}

void UnconfirmedLegs::confirm_due_legs(const Config& config, ReplicatedTable& state) {
  if (!is_active_ || state.get_table().has_unmerged_engine()) return;
  if (entries_.empty() || !missing_incarnations_.empty()) return cancel_confirmation();
  record_released_endpoints(state.get_transaction().released_endpoints);
  for (std::size_t count = std::min(entries_.size(), kLegsPerRound); count > 0; --count, entries_.pop_back()) {
    const Entry& entry = entries_.back();
    const rules::Rule* rule = state.get_table().find_rule(entry.key);
    if (rule == nullptr || rule != state.get_table().find_rule(entry.slot) || rule->version != entry.call_version)
      continue;
    const rules::Leg& leg = rule->get_leg(entry.slot);
    if (!leg.is_unconfirmed || needs_source_packet(leg, config, is_outdated_)) continue;
    if (released_endpoints_.contains(leg.remote) || released_endpoints_.contains(leg.remote_rtcp)) continue;
    state.execute_command([&](proto::Command& command) { command.set_confirm_leg(to_underlying(entry.slot)); });
    // Otherwise the next merge would restore the leg as unconfirmed, and its SBC may never send.
    state.get_transaction().record_changes.push_back({RecordChange::Type::rule, rule->pin, to_underlying(entry.key)});
  }
}

}  // namespace pomona::control
