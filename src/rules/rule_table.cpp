#include "rules/rule_table.hpp"

#include <algorithm>
#include <ranges>

#include "common/bytes.hpp"
#include "common/keyed_hash.hpp"
#include "rules/prefetch.hpp"
#include "rules/snapshot.hpp"

namespace pomona::rules {
namespace {

// Returns those of `previous` that `leg` no longer holds.
LegEndpoints list_released_endpoints(const LegEndpoints& previous, const Leg& leg) {
  const LegEndpoints current = leg.list_held_endpoints();
  LegEndpoints released;
  std::ranges::copy_if(previous, std::back_inserter(released),
                       [&](Endpoint endpoint) { return std::ranges::count(current, endpoint) == 0; });
  return released;
}

std::uint64_t estimate_stored_size(const Rule& rule) {
  // Its slot, SSRC and flags, and the mapping that it gets with its first packet.
  constexpr std::size_t kLegSize = 24 + EncodedMapping::static_capacity;
  return rule.call.get_bytes().size() + rule.legs.size() * kLegSize;
}

}  // namespace

std::uint64_t compute_tombstone_key(std::string_view id) {
  static const KeyedHash kHash("", "call tombstone");
  return kHash.compute_tag(to_bytes(id));
}

RuleTable::RuleTable(const TableConfig& config)
    : config_(config), rules_by_slot_(config.slot_count), slots_{.slot_count = config.slot_count} {}

RuleTable::~RuleTable() { check_invariant(snapshots_.empty(), "a rule table outlives its snapshots"); }

const Rule* RuleTable::find_rule(CallKey key) const {
  const LegSlot slot = get_first_slot(key);
  const Rule* rule = to_underlying(slot) < rules_by_slot_.size() ? find_rule(slot) : nullptr;
  return rule != nullptr && rule->get_key() == key ? rule : nullptr;
}

const proto::UndoRecord* RuleTable::find_undo_record(LegSlot first_slot) const {
  const auto entry = undo_records_.find(first_slot);
  return entry == undo_records_.end() ? nullptr : &entry->second;
}

std::vector<LegSlot> RuleTable::list_tentative_rules() const {
  std::vector<LegSlot> slots;
  slots.reserve(undo_records_.size());
  for (const auto& [slot, undo] : undo_records_) slots.push_back(slot);
  std::ranges::sort(slots);
  return slots;
}

std::uint32_t RuleTable::find_free_engine_index() const {
  const Engine* entry = find_engine(0);
  return entry != nullptr ? entry->record.index() : engines_.size();
}

bool RuleTable::has_live_engine() const {
  return std::ranges::any_of(engines_, [](const Engine& engine) { return engine.record.is_up(); });
}

const Engine* RuleTable::find_engine(std::uint64_t incarnation) const {
  const auto engine =
      std::ranges::find(engines_, incarnation, [](const Engine& entry) { return entry.record.incarnation(); });
  return engine == engines_.end() ? nullptr : &*engine;
}

void RuleTable::apply_command(const proto::Command& command, GroupTime now, TableObserver& observer) {
  // A command adds at most one tombstone, so this keeps up.
  tombstones_.erase_expired_keys(std::min(now, tombstone_expiry_limit_), /*max_count=*/2);
  // put_rule counts itself, and an empty command only fills an entry.
  if (!command.has_put_rule() && command.body_case() != proto::Command::BODY_NOT_SET) ++revision_;
  switch (command.body_case()) {
    case proto::Command::kPutRule:
      return put_rule(command.put_rule(), parse_call_description(command.put_rule().call()), now, observer);
    case proto::Command::kEraseRule:
      if (command.end_cause() != proto::END_CAUSE_REFUSED) {
        observer.handle_call_end(modify_rule(LegSlot{command.erase_rule()}), command.end_cause(), now);
      }
      return erase_rule(LegSlot{command.erase_rule()}, now, observer);
    case proto::Command::kWithdrawRule:
      return erase_rule(LegSlot{command.withdraw_rule()}, now, observer);
    case proto::Command::kMarkTentative:
      return mark_tentative(command.mark_tentative(), observer);
    case proto::Command::kFinalizeRules:
      return finalize_rules(command.finalize_rules(), observer);
    case proto::Command::kSetPins:
      return set_pins(command.set_pins(), now, observer);
    case proto::Command::kSetMapping:
      return set_mapping(command.set_mapping(), observer);
    case proto::Command::kDetachLeg:
      return detach_leg(LegSlot{command.detach_leg()}, &Leg::is_detached, observer);
    case proto::Command::kDetachRtcp:
      return detach_leg(LegSlot{command.detach_rtcp()}, &Leg::is_rtcp_detached, observer);
    case proto::Command::kAddRecording: {
      Rule& rule = modify_rule(LegSlot{command.add_recording().slot()});
      rule.recordings.insert_after(std::next(rule.recordings.before_begin(), std::ranges::distance(rule.recordings)),
                                   command.add_recording().part());
      return;
    }
    case proto::Command::kConfirmLeg:
      return set_unconfirmed(LegSlot{command.confirm_leg()}, false, observer);
    case proto::Command::kMarkUnconfirmed:
      return set_unconfirmed(LegSlot{command.mark_unconfirmed()}, true, observer);
    case proto::Command::kMarkAllUnconfirmed: {
      const Bytes bitmap = to_bytes(command.mark_all_unconfirmed());
      for (std::uint32_t slot = 0; slot < 8 * bitmap.size(); ++slot) {
        if ((bitmap[slot / 8] >> slot % 8 & 1) != 0)
          set_unconfirmed(LegSlot{slot}, true, observer, command.awaits_groups());
      }
      return;
    }
    case proto::Command::kChallengeLeg:
      return challenge_leg(LegSlot{command.challenge_leg()}, observer);
    case proto::Command::kScheduleConfirmation:
    case proto::Command::kRebuildFreeSlots:
      return;
    case proto::Command::kSetRevision:
      return set_revision(command.set_revision());
    case proto::Command::kSetClockState:
      clock_offset_ = GroupTime(command.set_clock_state().offset_us());
      return;
    case proto::Command::kSkipFreeSlots:
      return slots_.skip_slots(command.skip_free_slots(), now);
    case proto::Command::kAddTombstone:
      return add_tombstone(command.add_tombstone(), now);
    case proto::Command::kPutEngine:
      return put_engine(command.put_engine(), observer);
    case proto::Command::kEraseEngine: {
      check_invariant(engines_.at(command.erase_engine()).calls.rules.empty(), "an erased engine has no calls");
      proto::EngineRecord free_record;
      free_record.set_index(command.erase_engine());
      return put_engine(free_record, observer);
    }
    case proto::Command::kRestoreFirstUnusedSlot:
      slots_ = {.slot_count = slots_.slot_count, .first_unused_slot = command.restore_first_unused_slot()};
      return;
    case proto::Command::kRestoreFreeSlots:
      return restore_free_slots(command.restore_free_slots());
    case proto::Command::kRestoreTombstones:
      return tombstones_.restore_keys(command.restore_tombstones());
    case proto::Command::kSetClaim:
      return claims_.set_claim(command.set_claim());
    case proto::Command::kSetFleetState:
      return claims_.set_fleet(command.set_fleet_state());
    case proto::Command::kGrantLeg:
      return set_claim_pending(LegSlot{command.grant_leg()}, false, observer);
    case proto::Command::kVoidClaims:
      return void_claims(observer);
    case proto::Command::BODY_NOT_SET:
      // A relay that skipped a command of a later release would confirm a table that it does not have.
      return check_invariant(command.ByteSizeLong() == 0, "the log has only commands that this release knows");
  }
}

void RuleTable::apply_batch(const proto::CommandBatch& batch, TableObserver& observer,
                            std::span<const CallDescription> parsed_calls, std::span<Rule> decoded_rules) {
  constexpr int kGroupSize = 48;
  if (batch.group_time_us() != 0) entry_time_ = GroupTime(batch.group_time_us());
  const TableConfig own_config = config_;
  auto decoded_rule = decoded_rules.begin();
  if (batch.port_quarantine_s() != 0) config_.port_quarantine = batch.port_quarantine_s() * 1s;
  if (batch.tombstone_lifetime_s() != 0) config_.tombstone_lifetime = batch.tombstone_lifetime_s() * 1s;
  for (auto start = batch.commands().begin(); start != batch.commands().end();) {
    const std::ranges::subrange commands(start, std::ranges::next(start, kGroupSize, batch.commands().end()));
    start = commands.end();
    boost::container::static_vector<CallDescription, kGroupSize> buffer;
    for (const proto::Command& command : commands) prefetch_command(command, 0);
    std::span<const CallDescription> calls;
    if (parsed_calls.empty()) {
      for (const proto::Command& command : commands) {
        if (command.has_put_rule()) buffer.push_back(parse_call_description(command.put_rule().call()));
      }
      calls = {buffer.data(), buffer.size()};
    } else {
      calls = parsed_calls.first(std::ranges::count_if(commands, &proto::Command::has_put_rule));
      parsed_calls = parsed_calls.subspan(calls.size());
    }
    for (const proto::Command& command : commands) prefetch_command(command, 1);
    for (const CallDescription& call : calls) prefetch_insertion(call);
    for (const proto::Command& command : commands) prefetch_command(command, 2);
    for (auto call = calls.begin(); const proto::Command& command : commands) {
      if (command.has_put_rule()) {
        put_rule(command.put_rule(), *call++, GroupTime(batch.group_time_us()), observer,
                 decoded_rules.empty() ? nullptr : &*decoded_rule++);
      } else {
        apply_command(command, GroupTime(batch.group_time_us()), observer);
      }
    }
  }
  config_ = own_config;
}

void RuleTable::prefetch_command(const proto::Command& command, int depth) const {
  if (depth == 0 && command.has_add_tombstone()) prefetch_tombstone(command.add_tombstone());
  if (depth == 0 && command.has_put_rule()) prefetch_slot(LegSlot{command.put_rule().legs(0).slot()});
  if (!command.has_erase_rule() && !command.has_set_mapping()) return;
  const LegSlot slot{command.has_erase_rule() ? command.erase_rule() : command.set_mapping().slot()};
  if (depth == 0) prefetch_slot(slot);
  if (depth == 1) prefetch_rule(slot);
  const Rule* rule = depth == 2 ? find_rule(slot) : nullptr;
  if (rule == nullptr) return;
  prefetch_bytes(rule->legs.data(), rule->legs.size() * sizeof(Leg));
  if (command.has_erase_rule()) prefetch_erasure(*rule);
}

void RuleTable::prefetch_insertion(const CallDescription& call) const {
  prefetch_id(call.get_id());
  for (const LegDescription& leg : call.legs) endpoint_holders_.prefetch_entry(leg.remote);
}

void RuleTable::prefetch_erasure(const Rule& rule) const {
  prefetch_id(rule.get_id());
  if (rule.pin.is_set()) prefetch_line(&get_engine(rule.pin.engine).calls.rules[rule.call_set_index]);
  for (const Leg& leg : rule.legs) {
    prefetch_slot(leg.slot);
    endpoint_holders_.prefetch_entry(leg.remote);
  }
}

void RuleTable::claim_slots(const std::shared_ptr<Rule>& rule, const proto::PutRule& command, GroupTime now) {
  for (int index = static_cast<int>(rule->legs.size()); index < command.legs_size(); ++index) {
    const std::uint32_t slot = command.legs(index).slot();
    check_invariant(rules_by_slot_.at(slot) == nullptr, "a new leg has a free slot");
    rules_by_slot_[slot] = rule;
    slots_.claim_slot(LegSlot{slot}, now);
  }
}

void RuleTable::put_rule(const proto::PutRule& command, const CallDescription& call, GroupTime now,
                         TableObserver& observer, Rule* decoded_rule) {
  const LegSlot first_slot{command.legs(0).slot()};
  absl::InlinedVector<LegEndpoints, kMaxLegCount> previous_endpoints(command.legs_size());
  const bool is_new = find_rule(first_slot) == nullptr;
  if (is_new) {
    for (Snapshot* snapshot : snapshots_) snapshot->save_slot(first_slot);
    claim_slots(std::make_shared<Rule>(), command, now);
    ++call_count_;
  } else {
    const Rule& previous = modify_rule(first_slot);
    remove_from_indexes(previous);
    for (std::size_t index = 0; index < previous.legs.size(); ++index) {
      const Leg& leg = previous.legs[index];
      if (index < previous_endpoints.size()) {
        previous_endpoints[index] = leg.list_held_endpoints();
      } else {
        observer.handle_leg_erasure(leg);
        release_leg(leg, now, observer);
      }
    }
    claim_slots(rules_by_slot_[to_underlying(first_slot)], command, now);
  }

  Rule& rule = *rules_by_slot_[to_underlying(first_slot)];
  const Pin previous_pin = rule.pin;
  if (is_new && decoded_rule != nullptr && !decoded_rule->legs.empty()) {
    rule = std::move(*decoded_rule);
  } else {
    decode_rule(command, call, rule);
  }
  record_pin_change(rule, previous_pin, now);
  ++revision_;
  rule.revision = command.revision() != 0 ? command.revision() : revision_;
  add_to_indexes(rule);
  observer.handle_rule_change(rule, previous_pin);
  for (int index = 0; index < command.legs_size(); ++index) {
    if (const std::string& mapping = command.legs(index).mapping(); !mapping.empty()) {
      rule.legs[index].mapping.assign(mapping.begin(), mapping.end());
      observer.handle_mapping_change(rule.legs[index]);
    }
    for (const Endpoint endpoint : list_released_endpoints(previous_endpoints[index], rule.legs[index])) {
      observer.handle_endpoint_release(endpoint);
    }
  }
}

void RuleTable::erase_rule(LegSlot first_slot, GroupTime now, TableObserver& observer) {
  remove_from_indexes(modify_rule(first_slot));
  const std::shared_ptr<const Rule> rule = std::move(rules_by_slot_[to_underlying(first_slot)]);
  undo_records_.erase(first_slot);
  observer.handle_rule_erasure(*rule);
  for (const Leg& leg : rule->legs) release_leg(leg, now, observer);
  --call_count_;
}

void RuleTable::release_leg(const Leg& leg, GroupTime now, TableObserver& observer) {
  for (const Endpoint endpoint : leg.list_held_endpoints()) observer.handle_endpoint_release(endpoint);
  slots_.release_slot(leg.slot, now + config_.port_quarantine);
  rules_by_slot_[to_underlying(leg.slot)].reset();
}

void RuleTable::set_pins(const proto::SetPins& command, GroupTime now, TableObserver& observer) {
  ++placement_version_;
  const auto get_slot = [](std::uint32_t slot) { return LegSlot{slot}; };
  int index = 0;
  process_with_rule_prefetch(
      *this, std::span(command.slots().data(), command.slots_size()), get_slot, [&](std::uint32_t slot) {
        check_invariant(find_rule(LegSlot{slot}) != nullptr, "SetPins names slots that are in use");
        Rule& rule = *rules_by_slot_[slot];
        for (Snapshot* snapshot : snapshots_) snapshot->save_pin(rule);
        const Pin previous_pin = rule.pin;
        get_call_set(rule).remove_rule(rule);
        rule.pin = {static_cast<EngineIndex>(command.engines(index)), PinToken{command.pin_tokens(index)}};
        rule.revision = revision_;
        record_pin_change(rule, previous_pin, now);
        get_call_set(rule).add_rule(rule);
        observer.handle_pin_change(rule, previous_pin);
        ++index;
      });
}

void RuleTable::record_pin_change(Rule& rule, Pin previous_pin, GroupTime now) {
  if (previous_pin.is_set() && previous_pin != rule.pin) {
    add_engine_change(rule.engine_history, get_engine(previous_pin.engine).record, now);
  }
}

void RuleTable::set_mapping(const proto::SetMapping& command, TableObserver& observer) {
  const LegSlot slot{command.slot()};
  Leg& leg = modify_rule(slot).get_leg(slot);
  leg.mapping.assign(command.mapping().begin(), command.mapping().end());
  observer.handle_mapping_change(leg);
}

void RuleTable::detach_leg(LegSlot slot, bool Leg::*flag, TableObserver& observer) {
  Rule& rule = modify_rule(slot);
  Leg& leg = rule.get_leg(slot);
  const LegEndpoints previous_endpoints = leg.list_held_endpoints();
  leg.*flag = true;
  observer.handle_rule_change(rule, rule.pin);
  for (const Endpoint endpoint : list_released_endpoints(previous_endpoints, leg)) {
    endpoint_holders_.remove_holder(endpoint, slot);
    observer.handle_endpoint_release(endpoint);
  }
}

void RuleTable::set_unconfirmed(LegSlot slot, bool is_unconfirmed, TableObserver& observer, bool awaits_groups) {
  Rule& rule = modify_rule(slot);
  rule.get_leg(slot).is_unconfirmed = is_unconfirmed;
  rule.get_leg(slot).awaits_groups = awaits_groups;
  observer.handle_rule_change(rule, rule.pin);
}

void RuleTable::challenge_leg(LegSlot slot, TableObserver& observer) {
  Rule& rule = modify_rule(slot);
  Leg& leg = rule.get_leg(slot);
  leg.is_unconfirmed = true;
  leg.awaits_groups = false;
  ++leg.challenge_number;
  observer.handle_rule_change(rule, rule.pin);
  for (const Endpoint endpoint : leg.list_held_endpoints()) observer.handle_endpoint_release(endpoint);
}

void RuleTable::set_claim_pending(LegSlot slot, bool is_pending, TableObserver& observer) {
  Rule& rule = modify_rule(slot);
  rule.get_leg(slot).is_claim_pending = is_pending;
  if (is_pending) {
    pending_legs_.insert(slot);
  } else {
    pending_legs_.erase(slot);
  }
  observer.handle_rule_change(rule, rule.pin);
}

void RuleTable::void_claims(TableObserver& observer) {
  claims_.erase_own_claims();
  for (std::uint32_t index = 0; index < slots_.first_unused_slot; ++index) {
    const LegSlot slot{index};
    const Rule* rule = find_rule(slot);
    if (rule != nullptr && !claims_.list_claimed_endpoints(rule->get_leg(slot)).empty()) {
      set_claim_pending(slot, true, observer);
    }
  }
}

void RuleTable::mark_tentative(const proto::UndoRecord& undo, TableObserver& observer) {
  const LegSlot first_slot = modify_rule(LegSlot{undo.slot()}).get_first_slot();
  check_invariant(undo_records_.emplace(first_slot, undo).second, "a rule has one undo record");
  observer.handle_tentative_change(*find_rule(first_slot), undo);
}

void RuleTable::finalize_rules(const proto::SlotList& first_slots, TableObserver& observer) {
  for (const std::uint32_t slot : first_slots.slots()) {
    Rule& rule = modify_rule(LegSlot{slot});
    check_invariant(undo_records_.erase(LegSlot{slot}) == 1, "a rule is finalized once");
    if (rule.is_direct() && rule.pin.is_set()) {
      // The engine has accepted the call, so its media moves there.
      packet_rate_ += compute_packet_rate(rule.legs, false) - compute_packet_rate(rule.legs, true);
      rule.direct_token = PinToken::none;
    }
    observer.handle_finalization(rule);
  }
}

void RuleTable::restore_free_slots(const proto::TimedValues& slots) {
  for (int index = 0; index < slots.values_size(); ++index) {
    slots_.restore_slot(static_cast<LegSlot>(slots.values(index)), std::chrono::seconds(slots.deadlines_s(index)));
  }
}

void RuleTable::add_tombstone(std::uint64_t key, GroupTime now) {
  if (!tombstones_.contains(key, now)) tombstones_.insert_key(key, now + config_.tombstone_lifetime);
}

void RuleTable::put_engine(const proto::EngineRecord& record, TableObserver& observer) {
  ++placement_version_;
  while (engines_.size() <= record.index()) {
    const std::uint32_t index = engines_.size();
    engines_.emplace_back().record.set_index(index);
  }
  observer.handle_engine_change(record, std::exchange(engines_[record.index()].record, record));
}

Rule& RuleTable::modify_rule(LegSlot slot) {
  Rule* rule = rules_by_slot_.at(to_underlying(slot)).get();
  check_invariant(rule != nullptr, "a command names a slot that is in use");
  for (Snapshot* snapshot : snapshots_) snapshot->save_slot(rule->get_first_slot());
  return *rule;
}

void RuleTable::set_revision(Revision revision) {
  constexpr std::size_t kMaxServedEpochCount = 256;
  revision_ = revision;
  const Epoch epoch = get_epoch(revision);
  if (epoch <= (served_epochs_.empty() ? Epoch{} : served_epochs_.back())) return;
  if (served_epochs_.size() == kMaxServedEpochCount) served_epochs_.erase(served_epochs_.begin());
  served_epochs_.push_back(epoch);
}

std::uint32_t RuleTable::count_skipped_epochs(Epoch first_epoch) const {
  const auto first = std::ranges::lower_bound(served_epochs_, first_epoch);
  if (first == served_epochs_.end()) return 0;
  return to_underlying(served_epochs_.back()) - to_underlying(*first) -
         static_cast<std::uint32_t>(served_epochs_.end() - first - 1);
}

void RuleTable::add_to_indexes(Rule& rule) {
  stored_size_ += estimate_stored_size(rule);
  rules_by_id_.insert_rule(rule);
  packet_rate_ += compute_packet_rate(rule.legs, rule.is_direct());
  get_call_set(rule).add_rule(rule);
  for (const Leg& leg : rule.legs) {
    if (leg.is_claim_pending) pending_legs_.insert(leg.slot);
    for (const Endpoint endpoint : leg.list_held_endpoints()) {
      endpoint_holders_.add_holder(endpoint, leg.slot);
    }
  }
}

void RuleTable::remove_from_indexes(const Rule& rule) {
  stored_size_ -= estimate_stored_size(rule);
  rules_by_id_.erase_rule(rule);
  packet_rate_ -= compute_packet_rate(rule.legs, rule.is_direct());
  get_call_set(rule).remove_rule(rule);
  for (const Leg& leg : rule.legs) {
    if (leg.is_claim_pending) pending_legs_.erase(leg.slot);
    for (const Endpoint endpoint : leg.list_held_endpoints()) endpoint_holders_.remove_holder(endpoint, leg.slot);
  }
}

CallSet& RuleTable::get_call_set(const Rule& rule) {
  if (rule.pin.is_set()) return engines_.at(to_underlying(rule.pin.engine)).calls;
  return rule.is_direct() ? direct_calls_ : unpinned_calls_;
}

}  // namespace pomona::rules
