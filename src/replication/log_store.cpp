#include "replication/log_store.hpp"

#include "proto/replication.pb.h"

namespace pomona::replication {
namespace {

// A smaller change of a clock is not worth a record.
constexpr Duration kClockTolerance = 1ms;
// Two hosts' clocks drift apart by less than the elapsed time divided by this.
constexpr int kDriftDivisor = 64;
// Sums and differences of such times do not overflow.
constexpr GroupTime kMaxGroupTime = std::chrono::years(100);

}  // namespace

LogStore::LogStore(ReplicaState& state)
    : state_(state), is_loading_(state.config.journal_storage != nullptr), id_(state.config.self.incarnation) {
  if (is_loading_) journal_.emplace(*state.config.journal_storage, state.config.journal);
}

void LogStore::load_records() {
  is_loading_ = !journal_->load_records(state_);
  if (is_loading_) return;
  id_ = journal_->get_status().id;
  proto::JournalMetadata metadata;
  if (!metadata.ParseFromString(state_.metadata)) metadata.Clear();
  epoch_ = std::max({epoch_, Epoch{metadata.epoch()}, state_.log.get_term_ends().back().term.epoch});
  is_intact_ = metadata.is_intact() && journal_->get_status().has_loaded_synced_records;
  if (metadata.has_local_origin_ns() && !group_clock_) {
    const bool is_same_boot = failover::JournalId{metadata.journal()} == id_;
    group_clock_ = {is_same_boot
                        ? TimePoint(Duration(metadata.local_origin_ns()))
                        : TimePoint(Duration(metadata.wall_origin_ns())) - state_.config.read_wall_clock_offset()};
  }
  update_metadata();
}

bool LogStore::enter_epoch(Epoch epoch) {
  sample_time_.reset();
  if (epoch < epoch_) return false;
  if (std::exchange(epoch_, epoch) != epoch) update_metadata();
  write_entries(/*is_active=*/false);
  // During a snapshot nothing is written, so the next version is the first that can have the epoch.
  if (journal_) epoch_version_ = journal_->get_log_version() + (state_.is_restoring ? 1 : 0);
  return true;
}

LogIndex LogStore::write_entries(bool is_active) {
  if (journal_) return journal_->write_entries(state_, is_active);
  return state_.is_restoring ? 0 : state_.log.get_last_index();
}

EntryId LogStore::get_synced_entry() const {
  if (journal_) return journal_->get_storage().get_synced_version().last_entry;
  return state_.is_restoring ? EntryId{} : state_.log.get_term_ends().back();
}

void LogStore::mark_intact(bool is_active) {
  if (is_intact_ || write_entries(is_active) != state_.log.get_last_index()) return;
  is_intact_ = true;
  update_metadata();
  write_entries(is_active);
}

TimePoint LogStore::compact_journal(bool is_active) {
  if (!journal_) return TimePoint::max();
  const TimePoint now = state_.clock.get_local_time();
  const std::uint64_t written_version = journal_->get_written_version();
  const TimePoint next_time = journal_->compact_file(state_, now);
  write_entries(is_active);
  // A confirmation may have waited for this.
  return journal_->get_written_version() == written_version ? next_time : now;
}

void LogStore::begin_snapshot(EntryId base) {
  if (!state_.is_restoring) last_entry_ = state_.log.get_term_ends().back();
  if (journal_) journal_->begin_snapshot(base);
  state_.state_machine.reset_state();
  state_.restart_log(base);
  state_.is_restoring = true;
}

Result<> LogStore::restore_chunk(std::string_view chunk) {
  return state_.state_machine.restore_chunk(chunk).map([&] {
    if (journal_) journal_->append_chunk(chunk);
  });
}

void LogStore::finish_snapshot() {
  state_.is_restoring = false;
  state_.state_machine.finish_restore();
  if (journal_) journal_->finish_snapshot();
}

void LogStore::abandon_snapshot() {
  if (!state_.is_restoring || is_loading_) return;
  is_loading_ = journal_.has_value();
  if (is_loading_) return;
  begin_snapshot({});
  finish_snapshot();
  id_ = failover::JournalId{to_underlying(id_) + 1};
}

void LogStore::set_group_clock(GroupClock clock) {
  group_clock_ = clock;
  const TimePoint wall_origin = clock.origin + state_.config.read_wall_clock_offset();
  if (!stored_origins_ || abs(clock.origin - stored_origins_->first) > kClockTolerance ||
      abs(wall_origin - stored_origins_->second) > kClockTolerance) {
    update_metadata();
  }
}

// Delay only makes the origin look later, so a later one counts only as far as drift can explain it.
void LogStore::add_clock_sample(GroupTime time) {
  const TimePoint now = state_.clock.get_local_time();
  const TimePoint origin = now - std::clamp(time, -kMaxGroupTime, kMaxGroupTime);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  set_group_clock(
      {previous_time ? std::min(origin, group_clock_->origin + (now - *previous_time) / kDriftDivisor) : origin});
}

void LogStore::update_metadata() {
  proto::JournalMetadata metadata;
  metadata.set_epoch(to_underlying(epoch_));
  metadata.set_journal(to_underlying(id_));
  metadata.set_is_intact(is_intact_);
  // A journal becomes intact only from feature level 2 on.
  if (is_intact_ && journal_) journal_->allow_compression();
  if (group_clock_) {
    stored_origins_.emplace(group_clock_->origin, group_clock_->origin + state_.config.read_wall_clock_offset());
    metadata.set_local_origin_ns(stored_origins_->first.time_since_epoch().count());
    metadata.set_wall_origin_ns(stored_origins_->second.time_since_epoch().count());
  }
  state_.metadata = metadata.SerializeAsString();
}

failover::JournalReport LogStore::get_report() const {
  if (is_loading_) return {};
  const EntryId last_entry = state_.is_restoring ? last_entry_ : state_.log.get_term_ends().back();
  return {.id = id_,
          .process = state_.config.self.incarnation,
          .epoch = epoch_,
          .last_epoch = last_entry.term.epoch,
          .last_index = last_entry.index,
          .has_failed = journal_ && journal_->has_failed(),
          .has_disk_error = journal_ && !journal_->get_storage().get_sync_error().empty(),
          .is_intact = is_intact_};
}

}  // namespace pomona::replication
