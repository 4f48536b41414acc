#include "control/call_merge.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/engine_protocol.hpp"
#include "continuity/mapping_shift.hpp"
#include "control/call_record_codec.hpp"
#include "control/endpoint_claims.hpp"
#include "control/missing_copies.hpp"
#include "control/unconfirmed_legs.hpp"

namespace pomona::control {
namespace {

using rules::CallKey;
using rules::Revision;

constexpr std::size_t kBatchSize = 32;

struct Candidate {
  CallKey key{};
  Revision signaling_revision = 0;
  // Until when its media state is known to have been in use. A stream must continue from the last such state, even if
  // that was an old one which a merge had restored.
  Revision media_revision = 0;
  std::uint64_t running_pin_token = 0;
  const proto::Session* record = nullptr;
  const TableCopy* copy = nullptr;
  // Its engine was up, so a response about the call had to wait for this record.
  bool is_current = false;
  // The baseline of the pending confirmation has its engine up, too.
  bool is_confirmable = false;
};

// The newest state of one call.
struct Survivor {
  Candidate signaling;
  const proto::Session* media_record = nullptr;
  GroupTime media_time_offset{};
  // Of the newest session that an engine runs for it.
  std::uint64_t running_pin_token = 0;
  bool is_current = false;
  bool is_confirmable = false;
  bool has_engine_record = false;
};

std::span<const std::uint64_t> to_span(const google::protobuf::RepeatedField<std::uint64_t>& values) {
  return {values.data(), static_cast<std::size_t>(values.size())};
}

// Converts the times of `state` to the table's clock.
void convert_times(const Survivor& survivor, proto::PutRule& state) {
  const GroupTime offset = survivor.signaling.copy->time_offset;
  if (offset == 0s && survivor.media_time_offset == 0s) return;
  state.set_creation_time_us(std::clamp(GroupTime(state.creation_time_us()), -kMaxGroupTime, kMaxGroupTime).count() +
                             offset.count());
  state.set_service_start_time_us(
      std::clamp(GroupTime(state.service_start_time_us()), -kMaxGroupTime, kMaxGroupTime).count() + offset.count());
  state.clear_media_revision();
  for (proto::LegState& leg : *state.mutable_legs()) {
    const EncodedMapping mapping =
        continuity::shift_mapping_times({leg.mapping().begin(), leg.mapping().end()},
                                        std::chrono::floor<continuity::StreamTime>(survivor.media_time_offset));
    leg.mutable_mapping()->assign(mapping.begin(), mapping.end());
  }
}

class CallMerge {
 public:
  CallMerge(std::span<const TableCopy> copies, MergeCoverage coverage, ReplicatedTable& state)
      : copies_(copies), coverage_(coverage), state_(state), table_(state.get_table()) {
    for (const TableCopy& copy : copies) reported_revisions_[copy.engine_incarnation] = copy.revision;
    for (std::size_t index = 0; index < table_.get_ended_calls().get_size(); ++index) {
      ended_calls_.insert(CallKey{table_.get_ended_calls().get_value(index)});
    }
  }

  std::size_t merge_calls(absl::FunctionRef<void()> finish_step) {
    for (const proto::Tombstones* tombstones : list_tombstones(copies_)) {
      apply_tombstones(*tombstones);
      finish_step();
    }
    for (const TableCopy& copy : copies_) {
      if (copy.time_offset != 0s) store_converted_tombstones(copy);
    }
    if (coverage_ == MergeCoverage::partial && may_have_obsolete_roster_ && !is_late_)
      mark_kept_rules_as_stale(finish_step);
    const std::vector<Survivor> survivors = select_survivors(list_candidates());
    std::size_t call_count = 0;
    for (std::size_t first = 0; first < survivors.size(); first += kBatchSize) {
      const auto batch = std::span(survivors).subspan(first, std::min(kBatchSize, survivors.size() - first));
      for (std::size_t index = 0; const bool is_valid : decode_survivors(batch)) {
        call_count += is_valid && merge_call(batch[index], decoded_calls_[index]) ? 1 : 0;
        ++index;
      }
      finish_step();
    }
    return call_count;
  }

 private:
  void apply_tombstones(const proto::Tombstones& tombstones) {
    for (const std::uint64_t key : tombstones.call_keys()) {
      ended_calls_.insert(CallKey{key});
      if (const rules::Rule* rule = table_.find_rule(CallKey{key})) state_.erase_rule(*rule);
    }
    if (!is_complete()) add_markers(state_, MarkerType::ended_call, to_span(tombstones.call_keys()));
    state_.execute_command([&](proto::Command& command) {
      proto::TimedValues& keys = *command.mutable_restore_tombstones();
      *keys.mutable_values() = tombstones.request_keys();
      keys.mutable_deadlines_s()->Resize(keys.values_size(), tombstones.deadline_s());
    });
  }

  // The engine's own deadlines are wrong on the table's clock.
  void store_converted_tombstones(const TableCopy& copy) {
    for (const proto::Tombstones* tombstones : list_tombstones({&copy, 1})) {
      store_tombstones(state_, to_span(tombstones->request_keys()), tombstones->deadline_s());
    }
  }

  bool is_complete() const { return coverage_ == MergeCoverage::all_engines; }

  // An engine that is cut off does not learn that it is down, so the rosters of a minority may all be obsolete.
  bool are_most_engines_missing() const {
    int balance = 0;
    for (const rules::Engine& engine : table_.get_engines()) {
      if (!engine.is_present() || engine.record.is_vacated()) continue;
      const bool has_copy =
          std::ranges::count(copies_, engine.record.incarnation(), &TableCopy::engine_incarnation) > 0;
      balance += engine.record.is_unmerged() && !has_copy ? 1 : -1;
    }
    return balance > 0;
  }

  // These are the rules that this relay already had, and on which their engine agrees.
  void mark_kept_rules_as_stale(absl::FunctionRef<void()> finish_step) {
    for (const rules::Engine& engine : table_.get_engines()) {
      for (const rules::Rule* rule : engine.calls.rules) {
        add_markers(state_, MarkerType::stale_call, std::array{compute_stale_key(table_, rule->get_key())});
        finish_step();
      }
    }
  }

  std::vector<Candidate> list_candidates() const {
    std::vector<Candidate> candidates;
    for (const TableCopy& copy : copies_) {
      const bool is_relay = copy.engine_incarnation == 0;
      const rules::Engine* engine = table_.find_engine(copy.engine_incarnation);
      // An unpinned call has a backup on some engine.
      const bool keeps_unpinned_calls = !is_complete() || copy.revision == newest_.revision;
      const bool was_up = is_up(copy.engine_incarnation);
      const bool matches_baseline = !is_late_ || was_up_at_baseline(table_, copy.engine_incarnation);
      for (const proto::Report& page : copy.pages) {
        for (const proto::Session& record : page.records()) {
          // A source keeps its records current, except those of calls that have moved away.
          const Revision revision =
              std::max(get_revision(record), record.role() == proto::Session::MOVED ? 0 : copy.revision);
          const CallKey key{record.call_key()};
          if (ended_calls_.contains(key) ||
              (has_missed_merge(copy) && has_marker(state_, MarkerType::ended_call, record.call_key())) ||
              (is_relay ? is_superseded(record, keeps_unpinned_calls) : is_vacated(engine, revision))) {
            continue;
          }
          const bool is_current = was_up && record.role() != proto::Session::MOVED;
          candidates.push_back({key, record.signaling_revision(), revision,
                                record.role() == proto::Session::RUNNING ? record.pin_token() : 0, &record, &copy,
                                is_current, is_current && matches_baseline});
        }
      }
    }
    return candidates;
  }

  // By the roster of the newest copy.
  bool is_up(std::uint64_t incarnation) const {
    return std::ranges::any_of(newest_.roster.engines(), [&](const proto::EngineRecord& record) {
      return record.incarnation() == incarnation && record.is_up();
    });
  }

  bool has_missed_merge(const TableCopy& copy) const { return copy.revision < table_.get_merge_state().revision(); }

  static Revision get_revision(const proto::Session& record) {
    return std::max(record.signaling_revision(), record.media_revision());
  }

  // Returns whether other engines have stored what became of the call that `engine` had at `revision`.
  static bool is_vacated(const rules::Engine* engine, Revision revision) {
    return engine == nullptr || revision <= engine->record.vacated_revision();
  }

  // Returns whether the engines know better than a relay's `record`: they have the call, or it has been deleted.
  bool is_superseded(const proto::Session& record, bool keeps_unpinned_calls) const {
    proto::MediaState media;
    if (!media.ParseFromString(record.media_state()) || media.engine_incarnation() == 0) return !keeps_unpinned_calls;
    const rules::Engine* engine = table_.find_engine(media.engine_incarnation());
    if (is_vacated(engine, get_revision(record))) return true;
    const auto report = reported_revisions_.find(media.engine_incarnation());
    if (report != reported_revisions_.end()) return get_revision(record) <= report->second;
    // A late copy can have a re-pin that never reached its engine.
    return !engine->record.is_unmerged() && get_revision(record) <= table_.get_merge_state().source_revision();
  }

  // Returns the calls with the latest signaling first, because they win an identifier, a slot or an endpoint.
  std::vector<Survivor> select_survivors(std::vector<Candidate> candidates) const {
    std::ranges::stable_sort(candidates, {}, &Candidate::key);
    std::vector<Survivor> survivors;
    survivors.reserve(candidates.size());
    for (auto first = candidates.begin(); first != candidates.end();) {
      const auto last =
          std::find_if(first, candidates.end(), [&](const auto& entry) { return entry.key != first->key; });
      const std::span group(std::exchange(first, last), last);
      const auto get_running_rank = [](const Candidate& entry) {
        return std::pair(entry.running_pin_token != 0, entry.media_revision);
      };
      const bool has_stale_copy = group.size() > 1 && is_stale(group.front().key);
      const auto get_signaling_rank = [&](const Candidate& entry) {
        return std::pair(has_stale_copy ? entry.record->version() : 0, entry.signaling_revision);
      };
      const auto is_engine_record = [](const Candidate& entry) { return entry.copy->engine_incarnation != 0; };
      const Candidate media = std::ranges::max(group, {}, &Candidate::media_revision);
      survivors.push_back({std::ranges::max(group, {}, get_signaling_rank), media.record, media.copy->time_offset,
                           std::ranges::max(group, {}, get_running_rank).running_pin_token,
                           std::ranges::any_of(group, &Candidate::is_current),
                           std::ranges::any_of(group, &Candidate::is_confirmable),
                           std::ranges::any_of(group, is_engine_record)});
    }
    std::ranges::stable_sort(survivors, std::greater<>(),
                             [](const Survivor& survivor) { return survivor.signaling.signaling_revision; });
    return survivors;
  }

  // Fills decoded_calls_, and returns which are valid. Each loop reads what the previous one has loaded, so that the
  // cache misses of a batch overlap.
  boost::container::static_vector<bool, kBatchSize> decode_survivors(std::span<const Survivor> batch) {
    const auto list_fields = [](const Survivor& survivor) {
      const proto::Session& record = *survivor.signaling.record;
      return std::array{&record.call(), &record.signaling_state(), &survivor.media_record->media_state()};
    };
    for (const Survivor& survivor : batch) prefetch_bytes(survivor.signaling.record, sizeof(proto::Session));
    for (const Survivor& survivor : batch) {
      for (const std::string* field : list_fields(survivor)) prefetch_line(field);
    }
    for (const Survivor& survivor : batch) {
      for (const std::string* field : list_fields(survivor)) prefetch_bytes(field->data(), field->size());
    }
    boost::container::static_vector<bool, kBatchSize> validity;
    for (const Survivor& survivor : batch) {
      RecoveredCall& call = decoded_calls_[validity.size()];
      validity.push_back(decoder_.decode_records(*survivor.signaling.record, *survivor.media_record, call).has_value());
      if (validity.back()) table_.prefetch_insertion(call.description);
    }
    return validity;
  }

  // Restores `call`, and schedules the confirmation of those legs that a complete merge would have resumed.
  bool merge_call(const Survivor& survivor, RecoveredCall& call) {
    const bool has_current_record =
        survivor.is_confirmable && (call.engine_incarnation == 0 || is_up(call.engine_incarnation));
    std::array<bool, kMaxLegCount> is_leg_confirmable{};
    for (std::size_t index = 0; proto::LegState & leg : *call.state.mutable_legs()) {
      is_leg_confirmable.at(index++) = has_current_record && !leg.is_detached() &&
                                       is_confirmable(table_, leg.is_unconfirmed(), leg.confirmation_token());
      leg.clear_confirmation_token();
    }
    if (survivor.has_engine_record && is_stale(survivor.signaling.key)) {
      add_markers(state_, MarkerType::reported_call, std::array{compute_stale_key(table_, survivor.signaling.key)});
    }
    const bool is_restored = restore_call(survivor, call);
    if (is_restored && !survivor.has_engine_record) record_original_engine(survivor, call);
    const rules::Rule* rule = table_.find_rule(survivor.signaling.key);
    if (rule == nullptr || rule->legs.size() != call.description.legs.size()) return is_restored;
    for (std::size_t index = 0; index < rule->legs.size(); ++index) {
      const rules::Leg& leg = rule->legs[index];
      if (!is_leg_confirmable.at(index) || is_confirmable(table_, leg.is_unconfirmed, leg.confirmation_token) ||
          leg.remote != call.description.legs[index].remote) {
        continue;
      }
      schedule_confirmation(leg.slot, state_);
      if (is_late_) {
        state_.get_transaction().record_changes.push_back(
            {RecordChange::Type::rule, rule->pin, to_underlying(rule->get_key())});
      }
    }
    return is_restored;
  }

  // A re-pin replaces the pin and the revision by which the report of a call's engine would refute the call.
  void record_original_engine(const Survivor& survivor, const RecoveredCall& call) {
    const rules::Engine* engine = table_.find_engine(call.engine_incarnation);
    if (coverage_ != MergeCoverage::partial || engine == nullptr || !engine->record.is_unmerged()) return;
    add_markers(state_, MarkerType::unreported_call,
                std::array{compute_stale_key(table_, survivor.signaling.key) ^ call.engine_incarnation});
    const Revision revision = std::max(survivor.signaling.signaling_revision, survivor.media_record->media_revision());
    if (revision <= engine->record.restored_revision()) return;
    proto::EngineRecord record = engine->record;
    record.set_restored_revision(revision);
    state_.put_engine(record);
  }

  bool restore_call(const Survivor& survivor, RecoveredCall& call) {
    const rules::Rule* present = table_.find_rule(survivor.signaling.key);
    if (present == nullptr && has_missed_merge(*survivor.signaling.copy) && was_deleted(call.description.get_id()))
      return false;
    if (present != nullptr ? !replaces_rule(*present, survivor, call) : !displace_older_calls(survivor, call))
      return false;

    const rules::Engine* engine = call.engine_incarnation != 0 ? table_.find_engine(call.engine_incarnation) : nullptr;
    const bool is_newest = is_complete() && (engine == nullptr || engine->record.is_up());
    const rules::Pin pin = present != nullptr ? present->pin : select_pin(call, engine, survivor.running_pin_token);
    proto::PutRule& state = call.state;
    convert_times(survivor, state);
    if (to_underlying(pin.token) != state.pin_token()) state.clear_media_revision();
    state.set_engine(to_underlying(pin.engine));
    state.set_pin_token(to_underlying(pin.token));
    for (std::size_t index = 0; proto::LegState & leg : *state.mutable_legs()) {
      const rules::LegDescription& description = call.description.legs[index++];
      leg.set_is_unconfirmed(leg.is_unconfirmed() || !is_newest ||
                             (has_missed_merge(*survivor.signaling.copy) &&
                              was_endpoint_claimed(state_, description, GroupTime(state.creation_time_us()))));
    }
    if (present != nullptr) keep_live_state(*present, survivor, call);
    yield_endpoints(survivor, call, present);
    // The call's present engine has to store the new state.
    if (present != nullptr) state.clear_signaling_revision();
    state_.put_rule(state, call.description);
    claim_endpoints(state_, *table_.find_rule(survivor.signaling.key));
    if (coverage_ == MergeCoverage::partial && (!survivor.is_current || may_have_obsolete_roster_)) {
      add_markers(state_, MarkerType::stale_call, std::array{compute_stale_key(table_, survivor.signaling.key)});
    }
    return true;
  }

  // A client can delete a call while the table lacks it.
  bool was_deleted(std::string_view id) const {
    const std::uint64_t key = rules::compute_tombstone_key(id);
    return table_.has_tombstone(key, state_.get_time()) || has_marker(state_, MarkerType::deleted_id, key);
  }

  // A stale call gets no update, but it gets a new revision when one of its legs is detached. So its revision does not
  // show whether a client's change of it, or of another call, is later.
  bool is_stale(CallKey key) const {
    return has_marker(state_, MarkerType::stale_call, compute_stale_key(table_, key));
  }

  // Returns whether `call` should replace `present`, which has the same key.
  bool replaces_rule(const rules::Rule& present, const Survivor& survivor, const RecoveredCall& call) const {
    const auto get_slot = [](const proto::LegState& leg) { return LegSlot{leg.slot()}; };
    if (!std::ranges::equal(present.legs, call.state.legs(), {}, &rules::Leg::slot, get_slot)) return false;
    return call.state.signaling_revision() > present.signaling_revision ||
           (is_stale(present.get_key()) && call.state.version() + (survivor.is_current ? 1 : 0) > present.version);
  }

  // Carries over what has happened to `present` since the merge: its streams continue, and its legs stay detached.
  void keep_live_state(const rules::Rule& present, const Survivor& survivor, RecoveredCall& call) const {
    const bool was_detached = present.signaling_revision > call.state.signaling_revision();
    for (int index = 0; const rules::Leg& leg : present.legs) {
      const bool keeps_remote = call.description.legs[index].remote == leg.remote;
      proto::LegState& state = *call.state.mutable_legs(index++);
      // An unconfirmed leg has sent nothing since the merge.
      if (!leg.is_unconfirmed || !survivor.is_current) state.clear_mapping();
      if (!keeps_remote) continue;
      state.set_is_unconfirmed(leg.is_unconfirmed);
      state.set_confirmation_token(leg.confirmation_token);
      if (!was_detached) continue;
      if (leg.is_detached && !state.is_detached() && may_be_stale(state_, present))
        report_detached_call(state_, present);
      state.set_is_detached(state.is_detached() || leg.is_detached);
      state.set_is_rtcp_detached(state.is_rtcp_detached() || leg.is_rtcp_detached);
    }
  }

  // Erases the calls that have the identifier or a slot of `call`, unless one is newer; returns false then.
  bool displace_older_calls(const Survivor& survivor, const RecoveredCall& call) {
    const auto find_rival = [&](int index) {
      return index < 0 ? table_.find_rule(call.description.get_id())
                       : table_.find_rule(LegSlot{call.state.legs(index).slot()});
    };
    for (int index = -1; index < call.state.legs_size(); ++index) {
      const rules::Rule* rival = find_rival(index);
      if (rival == nullptr) continue;
      const bool is_newer =
          is_stale(rival->get_key()) || is_stale(survivor.signaling.key)
              ? rival->creation_time - survivor.signaling.copy->time_offset >= GroupTime(call.state.creation_time_us())
              : rival->signaling_revision >= call.state.signaling_revision();
      if (is_newer) return false;
    }
    for (int index = -1; index < call.state.legs_size(); ++index) {
      if (const rules::Rule* rival = find_rival(index)) state_.erase_rule(*rival);
    }
    return true;
  }

  // A call whose engine is known not to run it gets no pin, and is placed anew.
  rules::Pin select_pin(const RecoveredCall& call, const rules::Engine* engine, std::uint64_t running_pin_token) const {
    if (engine == nullptr) return {};
    // By the time of a late copy, the engine may have new calls, and may have given the rest to other groups.
    const std::uint32_t max_load = is_late_ ? engine->record.quota() : engine->record.capacity();
    if ((call.state.pin_token() != running_pin_token && !engine->record.is_unmerged()) ||
        engine->calls.load + call.description.cost > max_load) {
      return {};
    }
    return {engine->get_index(), PinToken{call.state.pin_token()}};
  }

  // Detaches the legs of `call` from the endpoints that a newer call holds.
  void yield_endpoints(const Survivor& survivor, RecoveredCall& call, const rules::Rule* present) const {
    const Revision revision = call.state.signaling_revision();
    for (int index = 0; index < call.state.legs_size(); ++index) {
      const rules::LegDescription& description = call.description.legs[index];
      const auto has_newer_holder = [&](Endpoint endpoint) {
        const rules::Rule* holder = find_displaced_call(table_, present, description, endpoint);
        if (holder == nullptr || holder->signaling_revision <= revision) return false;
        const bool was_only_detached = is_late_ && may_be_stale(state_, *holder) &&
                                       holder->signaling_revision >= table_.get_merge_state().revision();
        return !was_only_detached || !survivor.is_current;
      };
      proto::LegState& leg = *call.state.mutable_legs(index);
      if (leg.is_detached() || !description.remote.is_specified()) continue;
      if (has_newer_holder(description.remote)) {
        leg.set_is_detached(true);
        call.state.clear_signaling_revision();
      } else if (!leg.is_rtcp_detached() && has_newer_holder(description.remote_rtcp)) {
        leg.set_is_rtcp_detached(true);
        call.state.clear_signaling_revision();
      }
    }
  }

  std::span<const TableCopy> copies_;
  MergeCoverage coverage_;
  ReplicatedTable& state_;
  const rules::RuleTable& table_;
  const TableCopy& newest_ = find_newest_copy(copies_);
  bool is_late_ = has_missed_merge(newest_);
  // Engines whose records are outdated cannot tell whether the group had no active, or went on without them.
  bool may_have_obsolete_roster_ = are_most_engines_missing() || table_.get_merge_state().confirmation().is_outdated();
  absl::flat_hash_map<std::uint64_t, Revision> reported_revisions_;
  absl::flat_hash_set<CallKey> ended_calls_;
  RecordDecoder decoder_{table_.get_slots().slot_count};
  std::array<RecoveredCall, kBatchSize> decoded_calls_;
};

}  // namespace

std::size_t merge_calls(std::span<const TableCopy> copies, MergeCoverage coverage, ReplicatedTable& state,
                        absl::FunctionRef<void()> finish_step) {
  return CallMerge(copies, coverage, state).merge_calls(finish_step);
}

}  // namespace pomona::control
