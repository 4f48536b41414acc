#include "control/endpoints/outage_monitor.hpp"

#include "control/endpoints/claim_service.hpp"

namespace pomona::control {

// After a reboot, the wall clock supplies the duration of the outage. A wrong one must not make a stream's counters
// step back or wrap around, or end the tombstones.
std::optional<GroupTime> OutageMonitor::continue_group_time(const failover::Assignment& assignment) {
  // At 100 packets per second, the step of the sequence numbers stays below 2^15.
  constexpr GroupTime kMaxPlausibleOutage = 5min;
  const rules::RuleTable& table = state_.get_table();
  if (!assignment.may_lack_commits) {
    state_.continue_group_time(0s, GroupTime::max());
    return std::nullopt;
  }
  // A log that lacks changes may have ended long before the outage began.
  const GroupTime max_outage = assignment.may_lack_changes ? GroupTime::max() : kMaxPlausibleOutage;
  const GroupTime outage = state_.get_time() - table.get_entry_time();
  is_outage_duration_unknown_ = outage < -kMaxUnloggedTime || outage > max_outage;
  const GroupTime unlogged_time = table.get_call_count() > 0 ? kMaxUnloggedTime : 0s;
  const GroupTime end_time = table.get_entry_time() + unlogged_time;
  // A clock that may be right stays. Each step of it would add to the next step of a silent stream's timestamps.
  state_.continue_group_time(is_outage_duration_unknown_ ? unlogged_time : 0s, max_outage);
  return end_time;
}

void OutageMonitor::begin_epoch(bool has_lost_changes, FeatureLevel feature_level) {
  feature_level_ = feature_level;
  const rules::Revision first_revision = state_.get_table().get_revision();
  const GroupTime entry_time = state_.get_table().get_entry_time();
  // An active of an earlier release appends nothing while it is idle.
  service_time_ = feature_level >= FeatureLevel::release_0_3 && entry_time > 0s ? entry_time : state_.get_time();
  const bool may_be_gone = feature_level >= FeatureLevel::release_0_3_1 &&
                           state_.get_table().get_claims().has_other_groups() &&
                           state_.get_time() - service_time_ > get_claim_timeout(config_);
  if (has_lost_changes) suspend_legs(/*includes_silent_legs=*/true);
  if (is_outage_duration_unknown_) suspend_legs(/*includes_silent_legs=*/false);
  check_outage_duration();
  if (may_be_gone) suspend_legs(/*includes_silent_legs=*/true, /*awaits_groups=*/true);
  // The other groups may have left since the legs began to wait.
  const proto::FleetState& fleet = state_.get_table().get_claims().get_fleet();
  if (fleet.members_size() + fleet.former_members_size() > 1)
    unchecked_slot_count_ = state_.get_table().get_slots().first_unused_slot;
  if (state_.get_table().get_revision() != first_revision) activation_revision_ = state_.get_table().get_revision();
}

void OutageMonitor::finish_round(bool has_lease) {
  check_outage_duration();
  if (!has_lease) return;
  service_time_ = state_.get_time();
  const rules::RuleTable& table = state_.get_table();
  if (table.get_call_count() > 0 && service_time_ >= table.get_entry_time() + kMaxEntryInterval) {
    state_.advance_revision();
  }
}

// If the group was declared gone, the legs lack their claims by now, and send nothing without them.
void OutageMonitor::resume_waiting_legs() {
  constexpr std::size_t kMaxSlotsPerRound = 1024;
  for (std::size_t count = 0; count < kMaxSlotsPerRound && unchecked_slot_count_ > 0; ++count) {
    const LegSlot slot{--unchecked_slot_count_};
    const rules::Rule* rule = state_.get_table().find_rule(slot);
    if (rule == nullptr || !rule->get_leg(slot).awaits_groups) continue;
    state_.execute_command([&](proto::Command& command) { command.set_confirm_leg(to_underlying(slot)); });
  }
}

// A teardown that is lost in a shorter outage leaves its call no longer than any other lost teardown does.
void OutageMonitor::check_outage_duration() {
  if (state_.get_time() - service_time_ > config_.idle_timeout) suspend_legs(/*includes_silent_legs=*/false);
}

// One entry marks all the legs, so that a successor has all of them or none. Only a bitmap fits for every table.
void OutageMonitor::suspend_legs(bool includes_silent_legs, bool awaits_groups) {
  service_time_ = state_.get_time();
  const rules::RuleTable& table = state_.get_table();
  std::string bitmap;
  for (std::uint32_t slot = 0; slot < table.get_slots().first_unused_slot; ++slot) {
    const rules::Rule* rule = table.find_rule(LegSlot{slot});
    if (rule == nullptr) continue;
    const rules::Leg& leg = rule->get_leg(LegSlot{slot});
    const bool is_sending = leg.direction == proto::SENDRECV || leg.direction == proto::SENDONLY;
    const bool is_suspended = leg.is_unconfirmed && (awaits_groups || !leg.awaits_groups);
    // A detached leg counts too, because the revert of a tentative change attaches it again.
    if (!leg.remote.is_specified() || is_suspended || !(includes_silent_legs || is_sending)) continue;
    if (feature_level_ < FeatureLevel::release_0_3_1) {
      state_.execute_command([&](proto::Command& command) { command.set_mark_unconfirmed(slot); });
    } else {
      bitmap.resize(slot / 8 + 1);
      bitmap.back() = static_cast<char>(bitmap.back() | 1 << slot % 8);
    }
  }
  if (bitmap.empty()) return;
  state_.execute_command([&](proto::Command& command) {
    command.set_mark_all_unconfirmed(bitmap);
    command.set_awaits_groups(awaits_groups);
  });
}

}  // namespace pomona::control
