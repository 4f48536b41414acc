#include "replication/journal_reader.hpp"

#include <future>

namespace pomona::replication {
namespace {

// One step verifies this many bytes on each of this many threads.
constexpr std::size_t kVerificationTaskSize = 2 << 20;
constexpr std::size_t kVerificationTaskCount = 4;
constexpr std::size_t kReplayStepSize = 128 << 10;
// Keeps index arithmetic from wrapping around.
constexpr LogIndex kMaxSnapshotIndex = LogIndex{1} << 62;

struct VerifiedRecords {
  std::vector<JournalRecord> records;
  // Why no more follow.
  Result<> result;
};

VerifiedRecords extract_records(std::string_view bytes) {
  VerifiedRecords verified;
  while (verified.result && !bytes.empty()) {
    verified.result =
        extract_journal_record(bytes).map([&](const JournalRecord& record) { verified.records.push_back(record); });
  }
  return verified;
}

}  // namespace

void JournalReader::verify_records() {
  std::vector<std::future<VerifiedRecords>> tasks;
  while (tasks.size() < kVerificationTaskCount && !unread_records_.empty()) {
    // The first runs on this thread, and so does any other that gets no thread.
    tasks.push_back(std::async(tasks.empty() ? std::launch::deferred : std::launch::async | std::launch::deferred,
                               extract_records, split_journal_records(unread_records_, kVerificationTaskSize)));
  }
  for (std::future<VerifiedRecords>& task : tasks) {
    VerifiedRecords verified = task.get();
    records_.insert(records_.end(), verified.records.begin(), verified.records.end());
    verification_result_ = std::move(verified.result);
    if (verification_result_) continue;
    unread_records_ = {};
    return;
  }
}

std::vector<std::string_view> JournalReader::list_payloads() const {
  std::vector<std::string_view> payloads;
  for (const JournalRecord::Type type : {JournalRecord::Type::snapshot_chunk, JournalRecord::Type::entry}) {
    for (const JournalRecord& record : records_) {
      if (record.type == type && !record.payload.empty()) payloads.push_back(record.payload);
    }
  }
  return payloads;
}

Result<bool> JournalReader::replay_records(ReplicaState& state) {
  verify_records();
  if (!unread_records_.empty()) return false;
  Result<> result;
  const bool may_read = apply_committed_entries(state);
  for (std::size_t size = 0; may_read && result && size < kReplayStepSize && !records_.empty(); records_.pop_front()) {
    result = replay_record(records_.front(), state);
    size += sizeof(JournalRecord) + records_.front().payload.size();
    if (result) replayed_size_ += kJournalRecordHeaderSize + records_.front().payload.size();
  }
  if (!result) {
    verification_result_ = result;
    records_.clear();
  }
  if (!records_.empty() || (has_snapshot() && state.applied_index < state.commit_index)) return false;
  state.state_machine.expect_payloads({});
  if (verification_result_ && !has_snapshot()) return make_error("the snapshot is incomplete");
  return verification_result_.map([] { return true; });
}

// The entries that were written during a compaction precede the snapshot's end, and so are all due at once.
bool JournalReader::apply_committed_entries(ReplicaState& state) const {
  if (!has_snapshot()) return true;
  for (std::size_t size = 0; size < 2 * kReplayStepSize && state.applied_index < state.commit_index;) {
    size += state.log.get_entry(state.applied_index + 1).payload.size();
    state.apply_entries(state.applied_index + 1);
  }
  state.log.discard_prefix(std::min(state.applied_index, state.commit_index), state.config.retention_size);
  return state.applied_index >= state.commit_index;
}

Result<> JournalReader::replay_record(const JournalRecord& record, ReplicaState& state) {
  using Type = JournalRecord::Type;
  const LogIndex index = record.id.index;
  if (record.type == Type::header && stage_ == Stage::header) return read_header(record);
  if (record.type == Type::snapshot_chunk && stage_ == Stage::snapshot) {
    snapshot_size_ += record.payload.size();
    return state.state_machine.restore_chunk(record.payload);
  }
  if (record.type == Type::snapshot_begin && stage_ == Stage::snapshot_begin && index <= kMaxSnapshotIndex) {
    stage_ = Stage::snapshot;
    state.state_machine.expect_payloads(list_payloads());
    state.state_machine.reset_state();
    state.restart_log(record.id);
  } else if (record.type == Type::snapshot_end && stage_ == Stage::snapshot) {
    stage_ = Stage::entries;
    state.state_machine.finish_restore();
  } else if (record.type == Type::entry && has_reset_state() && index == state.log.get_last_index() + 1 &&
             record.commit_index <= index) {
    state.log.append_entry(record.id.term, std::string(record.payload), state.clock.get_time());
    state.commit_index = std::max(state.commit_index, record.commit_index);
  } else if (record.type == Type::truncation && has_reset_state() && index <= state.log.get_last_index() &&
             index >= std::max(state.applied_index, state.commit_index)) {
    state.log.truncate_after(index);
  } else if (record.type == Type::metadata && has_reset_state()) {
    state.metadata = record.payload;
  } else {
    return make_error("a record of type {} and index {} is out of order", to_underlying(record.type), index);
  }
  return {};
}

Result<> JournalReader::read_header(const JournalRecord& record) {
  if (record.id.index != kJournalFormatVersion) {
    return make_error("its format version is {}, expected {}", record.id.index, kJournalFormatVersion);
  }
  if (record.payload != scope_) return make_error("it is for {:?}, expected {:?}", record.payload, scope_);
  capacity_ = record.commit_index;
  if (capacity_ > max_capacity_) return make_error("its capacity is {}, expected at most {}", capacity_, max_capacity_);
  stage_ = Stage::snapshot_begin;
  journal_id_ = record.id.term.incarnation;
  return {};
}

}  // namespace pomona::replication
