#include "control/unconfirmed_legs.hpp"

#include <algorithm>
#include <utility>

#include "common/keyed_hash.hpp"
#include "control/missing_copies.hpp"

namespace pomona::control {
namespace {

// Each confirmation sends the call's rule to its engine.
constexpr std::size_t kLegsPerRound = 512;
constexpr std::uint32_t kSlotsPerRound = 8192;

std::uint64_t compute_digest(std::span<const std::uint64_t> values) {
  static const KeyedHash kHash("", "pending confirmation");
  return kHash.compute_tag(to_bytes(fmt::format("{}", fmt::join(values, " "))));
}

// The result is not 0, and differs for each revision of the table.
std::uint32_t create_token(const rules::RuleTable& table) {
  return static_cast<std::uint32_t>(compute_digest(std::array{table.get_revision()})) | 1U;
}

proto::MergeBaseline create_baseline(const TableCopy& copy) {
  std::vector<std::uint64_t> values{copy.roster.merge().revision()};
  for (const proto::EngineRecord& record : copy.roster.engines()) {
    values.insert(values.end(), {record.incarnation(), record.is_up(), record.is_vacated(), record.vacated_revision()});
  }
  proto::MergeBaseline baseline;
  baseline.set_revision(copy.revision);
  baseline.set_roster_digest(compute_digest(values));
  return baseline;
}

const proto::PendingConfirmation& get_confirmation(const rules::RuleTable& table) {
  return table.get_merge_state().confirmation();
}

// A `confirmation` without a token ends the pending one.
void store_confirmation(const proto::PendingConfirmation& confirmation, ReplicatedTable& state) {
  state.execute_command([&](proto::Command& command) {
    proto::MergeState& merge = *command.mutable_set_merge_state() = state.get_table().get_merge_state();
    *merge.mutable_confirmation() = confirmation;
  });
  state.get_transaction().changes_roster = true;
}

const proto::SilentEngine* find_silent_engine(const proto::PendingConfirmation& confirmation,
                                              std::uint64_t incarnation) {
  const auto engine = std::ranges::find(confirmation.silent_engines(), incarnation, &proto::SilentEngine::incarnation);
  return engine != confirmation.silent_engines().end() ? &*engine : nullptr;
}

bool has_reported(const proto::PendingConfirmation& confirmation, std::uint64_t incarnation) {
  return std::ranges::count(confirmation.reported_incarnations(), incarnation) > 0;
}

void record_report(std::uint64_t incarnation, proto::PendingConfirmation& confirmation) {
  if (incarnation == 0 || has_reported(confirmation, incarnation)) return;
  confirmation.add_reported_incarnations(incarnation);
  auto& engines = *confirmation.mutable_silent_engines();
  const auto engine = std::ranges::find(engines, incarnation, &proto::SilentEngine::incarnation);
  if (engine != engines.end()) engines.erase(engine);
}

// An engine that is already silent keeps its baseline.
void set_baseline(const TableCopy& copy, proto::PendingConfirmation& confirmation) {
  *confirmation.mutable_baseline() = create_baseline(copy);
  for (const proto::EngineRecord& record : copy.roster.engines()) {
    if (has_reported(confirmation, record.incarnation()) ||
        find_silent_engine(confirmation, record.incarnation()) != nullptr ||
        (record.is_vacated() && (record.is_draining() || record.is_leaving()))) {
      continue;
    }
    proto::SilentEngine& engine = *confirmation.add_silent_engines();
    engine.set_incarnation(record.incarnation());
    *engine.mutable_baseline() = confirmation.baseline();
    engine.set_is_up(record.is_up() && !record.is_unmerged());
    engine.set_is_vacated(record.is_vacated());
  }
}

// Returns whether `copy` is of a silent or unknown engine, and shows a change of the roster after its baseline.
bool has_later_roster(const TableCopy& copy, const rules::RuleTable& table,
                      const proto::PendingConfirmation& confirmation) {
  if (copy.engine_incarnation == 0 || has_reported(confirmation, copy.engine_incarnation)) return false;
  const proto::SilentEngine* engine = find_silent_engine(confirmation, copy.engine_incarnation);
  // It has joined the group since the merge.
  if (engine == nullptr && copy.revision >= table.get_merge_state().revision()) return false;
  const proto::MergeBaseline& baseline = engine != nullptr ? engine->baseline() : confirmation.baseline();
  return copy.revision > baseline.revision() && create_baseline(copy).roster_digest() != baseline.roster_digest();
}

// Vacated engines may have returned and served the group alone, so at least half of all engines must have reported.
bool has_enough_reports(const proto::PendingConfirmation& confirmation) {
  return confirmation.baseline().revision() != 0 &&
         std::ranges::all_of(confirmation.silent_engines(), &proto::SilentEngine::is_vacated) &&
         confirmation.silent_engines_size() <= confirmation.reported_incarnations_size();
}

// The markers of claimed endpoints expire after the same time.
bool has_expired(const proto::PendingConfirmation& confirmation, GroupTime time) {
  return time >= GroupTime(confirmation.start_time_us()) + kMaxAdoptionTime;
}

// Returns whether a merge of `copies` can continue the confirmation of an earlier merge.
bool can_continue_confirmation(std::span<const TableCopy> copies, const ReplicatedTable& state) {
  const proto::PendingConfirmation& confirmation = get_confirmation(state.get_table());
  const auto& records = find_newest_copy(copies).roster.engines();
  const auto is_awaited = [&](const proto::SilentEngine& engine) {
    const auto record = std::ranges::find(records, engine.incarnation(), &proto::EngineRecord::incarnation);
    return engine.is_vacated() || (record != records.end() && record->is_unmerged());
  };
  return confirmation.token() != 0 && !has_expired(confirmation, state.get_time()) &&
         std::ranges::all_of(confirmation.silent_engines(), is_awaited) &&
         std::ranges::none_of(
             copies, [&](const TableCopy& copy) { return has_later_roster(copy, state.get_table(), confirmation); });
}

// Returns whether the pending confirmation has no prospect of getting enough reports.
bool is_abandoned(const ReplicatedTable& state) {
  const proto::PendingConfirmation& confirmation = get_confirmation(state.get_table());
  const auto is_lost = [&](const proto::SilentEngine& engine) {
    return !engine.is_vacated() && state.get_table().find_engine(engine.incarnation()) == nullptr;
  };
  return has_expired(confirmation, state.get_time()) || std::ranges::any_of(confirmation.silent_engines(), is_lost) ||
         (confirmation.baseline().revision() == 0 && !may_lack_calls(state));
}

// Differs between two confirmations, so that a marker ends with its confirmation.
std::uint64_t compute_claim_key(const rules::RuleTable& table, Endpoint endpoint, bool is_shared) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return (std::uint64_t{to_underlying(endpoint.address)} << 17 | std::uint64_t{endpoint.port} << 1 |
          (is_shared ? 1U : 0U)) +
         static_cast<std::uint64_t>(get_confirmation(table).start_time_us()) * kMultiplier;
}

// Setting the same pin gives `rule` a new revision, so that its engine stores it, at the latest in a reconciliation.
// Otherwise the next merge would restore the leg as unconfirmed, and its SBC may never send.
void confirm_leg(const rules::Rule& rule, LegSlot slot, ReplicatedTable& state) {
  state.execute_command([&](proto::Command& command) { command.set_confirm_leg(to_underlying(slot)); });
  state.execute_command([&](proto::Command& command) {
    proto::SetPins& pins = *command.mutable_set_pins();
    pins.add_slots(to_underlying(rule.get_first_slot()));
    pins.add_engines(to_underlying(rule.pin.engine));
    pins.add_pin_tokens(to_underlying(rule.pin.token));
  });
}

}  // namespace

bool has_recent_copy(std::span<const TableCopy> copies) {
  return std::ranges::any_of(copies, [](const TableCopy& copy) {
    return copy.engine_incarnation != 0 && copy.revision != 0 &&
           std::cmp_less(copy.pages.front().record_age_ms(), kMaxRecordAge.count());
  });
}

bool needs_source_packet(const rules::Leg& leg, const Config& config, bool is_outdated) {
  const bool is_sending = leg.direction == proto::SENDRECV || leg.direction == proto::SENDONLY;
  const bool is_foreign =
      leg.holds_endpoint() && find_owner_group(config.group_prefixes, leg.remote.address) != config.replication.group;
  return (is_outdated && is_sending) || is_foreign;
}

void start_confirmation(std::span<const TableCopy> copies, ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  const bool is_continued = can_continue_confirmation(copies, state);
  proto::PendingConfirmation confirmation;
  if (is_continued) {
    confirmation = get_confirmation(table);
    confirmation.clear_reported_incarnations();
  } else {
    confirmation.set_token(create_token(table));
    confirmation.set_start_time_us(state.get_time().count());
  }
  if (!has_recent_copy(copies)) confirmation.set_is_outdated(true);
  for (const TableCopy& copy : copies) record_report(copy.engine_incarnation, confirmation);
  set_baseline(find_newest_copy(copies), confirmation);
  if (!is_continued && has_enough_reports(confirmation)) confirmation.Clear();
  store_confirmation(confirmation, state);
}

void update_baseline(std::span<const TableCopy> copies, ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  for (const TableCopy& copy : copies) {
    proto::PendingConfirmation confirmation = get_confirmation(table);
    if (confirmation.token() == 0 || !has_later_roster(copy, table, confirmation)) continue;
    confirmation.set_token(create_token(table));
    confirmation.clear_silent_engines();
    set_baseline(copy, confirmation);
    store_confirmation(confirmation, state);
  }
}

void record_late_copies(std::span<const TableCopy> copies, ReplicatedTable& state) {
  proto::PendingConfirmation confirmation = get_confirmation(state.get_table());
  if (confirmation.token() == 0) return;
  for (const TableCopy& copy : copies) record_report(copy.engine_incarnation, confirmation);
  store_confirmation(confirmation, state);
}

void record_engine_revision(std::uint64_t incarnation, rules::Revision revision, ReplicatedTable& state) {
  const proto::SilentEngine* engine = find_silent_engine(get_confirmation(state.get_table()), incarnation);
  if (engine == nullptr || revision > engine->baseline().revision()) return;
  proto::PendingConfirmation confirmation = get_confirmation(state.get_table());
  record_report(incarnation, confirmation);
  store_confirmation(confirmation, state);
}

bool was_up_at_baseline(const rules::RuleTable& table, std::uint64_t incarnation) {
  const proto::SilentEngine* engine = find_silent_engine(get_confirmation(table), incarnation);
  return engine != nullptr && engine->is_up();
}

bool is_confirmable(const rules::RuleTable& table, bool is_unconfirmed, std::uint32_t confirmation_token) {
  return !is_unconfirmed || (confirmation_token != 0 && confirmation_token == get_confirmation(table).token());
}

void schedule_confirmation(LegSlot slot, ReplicatedTable& state) {
  if (get_confirmation(state.get_table()).token() == 0) return;
  state.execute_command([&](proto::Command& command) { command.set_schedule_confirmation(to_underlying(slot)); });
}

void record_claimed_endpoints(const rules::CallDescription& call, const proto::PutRule& put_command,
                              ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  if (get_confirmation(table).token() == 0 || !table.is_adopting(state.get_time())) return;
  std::vector<std::uint64_t> keys;
  for (int index = 0; const rules::LegDescription& leg : call.legs) {
    const proto::LegState& leg_state = put_command.legs(index++);
    if (!leg.remote.is_specified() || leg_state.is_detached()) continue;
    for (const Endpoint endpoint : {leg.remote, leg.remote_rtcp}) {
      if (!rules::is_default_rtcp_endpoint(endpoint, leg.remote) &&
          std::ranges::count(table.find_endpoint_holders(endpoint), LegSlot{leg_state.slot()}) == 0) {
        keys.push_back(compute_claim_key(table, endpoint, leg.shares_endpoint));
      }
    }
  }
  add_markers(state, MarkerType::claimed_endpoint, keys);
}

bool was_endpoint_claimed(const ReplicatedTable& state, const rules::LegDescription& leg, GroupTime creation_time) {
  const rules::RuleTable& table = state.get_table();
  const auto has_claim = [&](Endpoint endpoint, bool is_shared) {
    return has_marker(state, MarkerType::claimed_endpoint, compute_claim_key(table, endpoint, is_shared));
  };
  const auto is_claimed = [&](Endpoint endpoint) {
    return has_claim(endpoint, /*is_shared=*/false) || (!leg.shares_endpoint && has_claim(endpoint, true));
  };
  return get_confirmation(table).token() != 0 && creation_time <= GroupTime(get_confirmation(table).start_time_us()) &&
         (is_claimed(leg.remote) || is_claimed(leg.remote_rtcp));
}

void UnconfirmedLegs::confirm_due_legs(const Config& config, ReplicatedTable& state) {
  const rules::RuleTable& table = state.get_table();
  const proto::PendingConfirmation& confirmation = get_confirmation(table);
  if (confirmation.token() == 0) return;
  if (is_abandoned(state)) return store_confirmation({}, state);
  const bool is_due = has_enough_reports(confirmation) && !table.has_unmerged_engine();
  if (std::exchange(token_, confirmation.token()) != confirmation.token() || !is_due) next_slot_ = 0;
  if (!is_due) return;

  const bool is_outdated =
      confirmation.is_outdated() || state.get_time() >= GroupTime(confirmation.start_time_us()) + kMaxRecordAge;
  const std::uint32_t end_slot = std::min(next_slot_ + kSlotsPerRound, table.get_slots().first_unused_slot);
  for (std::size_t leg_count = 0; next_slot_ < end_slot && leg_count < kLegsPerRound; ++next_slot_) {
    const rules::Rule* rule = table.find_rule(LegSlot{next_slot_});
    if (rule == nullptr) continue;
    const rules::Leg& leg = rule->get_leg(LegSlot{next_slot_});
    if (!leg.is_unconfirmed || leg.confirmation_token != token_ || needs_source_packet(leg, config, is_outdated) ||
        was_endpoint_claimed(state, leg, rule->creation_time)) {
      continue;
    }
    confirm_leg(*rule, leg.slot, state);
    ++leg_count;
  }
  if (next_slot_ >= table.get_slots().first_unused_slot) store_confirmation({}, state);
}

}  // namespace pomona::control
