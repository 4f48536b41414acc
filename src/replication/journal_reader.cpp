#include "replication/journal_reader.hpp"

namespace pomona::replication {
namespace {

constexpr std::size_t kVerificationStepSize = 1 << 20;
constexpr std::size_t kReplayStepSize = 64 << 10;
// Keeps index arithmetic from wrapping around.
constexpr LogIndex kMaxSnapshotIndex = LogIndex{1} << 62;

}  // namespace

void JournalReader::verify_records() {
  for (std::size_t size = 0; size < kVerificationStepSize && !unread_records_.empty();) {
    verification_result_ = extract_journal_record(unread_records_).map([&](const JournalRecord& record) {
      records_.push_back(record);
      size += sizeof(record) + record.payload.size();
    });
    if (!verification_result_) unread_records_ = {};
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
  for (std::size_t size = 0; result && size < kReplayStepSize && !records_.empty(); records_.pop_front()) {
    result = replay_record(records_.front(), state);
    size += sizeof(JournalRecord) + records_.front().payload.size();
    if (result) replayed_size_ += kJournalRecordHeaderSize + records_.front().payload.size();
  }
  if (has_snapshot()) {
    state.apply_entries(state.commit_index);
    state.log.discard_prefix(state.commit_index, state.config.retention_size);
  }
  if (result && !records_.empty()) return false;
  state.state_machine.expect_payloads({});
  if (result) result = verification_result_;
  if (result && !has_snapshot()) return make_error("the snapshot is incomplete");
  return result.map([] { return true; });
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
