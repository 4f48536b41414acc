#include "replication/journal.hpp"

#include <utility>

#include "replication/chunk_compression.hpp"

namespace pomona::replication {
namespace {

using Type = JournalRecord::Type;

// Between two attempts to replace a file that is missing or cannot follow.
constexpr Duration kRepairInterval = 250ms;
// Bounds the buffer, and the work that is repeated while writes fail.
constexpr std::size_t kMaxWriteSize = 256 << 10;

}  // namespace

JournalConfig make_journal_config(const VirtualEndpointSpace& virtual_endpoints) {
  return {
      .scope = fmt::format("first_address={} first_port={} port_count={}", to_string(virtual_endpoints.first_address),
                           virtual_endpoints.first_port, virtual_endpoints.port_count),
      .capacity = virtual_endpoints.get_slot_count(),
      .accepts_compressed_chunks = true};
}

std::optional<LogIndex> Journal::FileState::find_match(const Log& log) const {
  const std::optional<LogIndex> match = log.find_match(term_ends);
  return match >= applied_index ? match : std::nullopt;
}

Journal::Journal(JournalStorage& storage, JournalConfig config) : storage_(storage), config_(std::move(config)) {}

bool Journal::load_records(ReplicaState& state) {
  if (!reader_) {
    remove_next_file();
    current_.reset();
    status_ = {};
    if (!open_runtime_file() && !open_disk_copy()) {
      finish_load(state);
      return true;
    }
  }
  const Result<bool> has_ended = reader_->replay_records(state);
  if (has_ended && !*has_ended) return false;
  if (!has_ended) add_load_error(has_ended.error());
  // A prefix of the disk copy is an earlier state. One of the runtime file would lack confirmed entries.
  const bool is_runtime_file = status_.origin == JournalOrigin::runtime_file;
  if (!reader_->has_snapshot() || (is_runtime_file && !has_ended)) {
    state.is_restoring |= reader_->has_reset_state();
    reader_.reset();
    if (is_runtime_file && open_disk_copy()) return false;
  }
  finish_load(state);
  return true;
}

bool Journal::open_runtime_file() {
  status_.origin = JournalOrigin::runtime_file;
  const Result<std::string_view> file = storage_.read_current_file();
  if (file && file->empty()) return false;
  const Result<std::uint64_t> size = file.and_then(decode_journal_preamble);
  if (!size || *size < kJournalPreambleSize || *size > file->size()) {
    add_load_error(size ? fmt::format("it has {} bytes, expected {}", file->size(), *size) : size.error());
    return false;
  }
  // Any further bytes are of a write that has not completed, and so were never confirmed.
  completed_size_ = *size;
  reader_.emplace(file->substr(0, *size).substr(kJournalPreambleSize), config_.scope, config_.capacity);
  return true;
}

bool Journal::open_disk_copy() {
  status_.origin = JournalOrigin::disk_copy;
  const Result<std::string_view> file = storage_.read_disk_copy();
  if (!file) add_load_error(file.error());
  if (!file || file->empty()) return false;
  completed_size_ = decode_journal_preamble(*file).value_or(UINT64_MAX);
  reader_.emplace(file->substr(std::min(file->size(), kJournalPreambleSize)), config_.scope, config_.capacity);
  return true;
}

void Journal::add_load_error(std::string_view reason) {
  status_.load_error += fmt::format("{}{}: {}", status_.load_error.empty() ? "" : "; ",
                                    status_.origin == JournalOrigin::disk_copy ? "disk copy" : "runtime file", reason);
}

void Journal::finish_load(ReplicaState& state) {
  status_.has_loaded_synced_records = reader_ && kJournalPreambleSize + reader_->get_replayed_size() >= completed_size_;
  if (!reader_) {
    status_.origin = JournalOrigin::none;
    if (state.is_restoring) {
      state.state_machine.reset_state();
      state.state_machine.finish_restore();
    }
    state.restart_log({});
  }
  if (status_.origin == JournalOrigin::runtime_file && reader_->get_capacity() == config_.capacity) {
    status_.id = reader_->get_journal_id();
    current_ = {completed_size_, reader_->get_snapshot_size(), state.log.get_term_ends(), state.applied_index,
                state.metadata};
  } else {
    status_.id = Incarnation{to_underlying(state.config.self.incarnation) + new_id_count_++};
    storage_.remove_file(File::current);
  }
  reader_.reset();
  storage_.release_content();
  ++log_version_;
  write_entries(state, false);
}

LogIndex Journal::write_entries(const ReplicaState& state, bool is_active) {
  if (state.metadata != metadata_) {
    metadata_ = state.metadata;
    ++log_version_;
  }
  if (state.is_restoring) return 0;
  const EntryId end = state.log.get_term_ends().back();
  if (end != log_end_) ++log_version_;
  log_end_ = end;
  if (written_version_ == log_version_) return end.index;

  if (snapshot_ && !write_log_changes(File::next, *next_, state)) remove_next_file();
  if (current_ && write_log_changes(File::current, *current_, state)) {
    if (has_failed()) status_.write_error.clear();
    status_.file_size = current_->size;
    written_version_ = log_version_;
    storage_.publish_version({written_version_, end}, current_->size);
    return end.index;
  }
  if (current_ && is_active) remove_current_file();
  return current_ ? current_->find_match(state.log).value_or(0) : 0;
}

bool Journal::write_log_changes(File file, FileState& file_state, const ReplicaState& state) {
  const Log& log = state.log;
  const std::optional<LogIndex> match = file_state.find_match(log);
  if (!match) return false;
  if (file_state.metadata != metadata_) append_journal_record({.type = Type::metadata, .payload = metadata_}, buffer_);
  if (*match < file_state.term_ends.back().index) append_journal_record({Type::truncation, {.index = *match}}, buffer_);
  for (LogIndex index = *match; index < log.get_last_index() || !buffer_.empty();) {
    while (index < log.get_last_index() && buffer_.size() < kMaxWriteSize) {
      ++index;
      const EntryId id{log.get_term_end(index).term, index};
      append_journal_record({Type::entry, id, std::min(state.commit_index, index), log.get_entry(index).payload},
                            buffer_);
    }
    if (!write_buffer(file, file_state)) return false;
    file_state.metadata = metadata_;
    file_state.term_ends = log.get_term_ends();
    while (file_state.term_ends.back().term != log.get_term_end(index).term) file_state.term_ends.pop_back();
    file_state.term_ends.back().index = index;
    file_state.applied_index = std::max(file_state.applied_index, std::min(state.commit_index, index));
  }
  return true;
}

bool Journal::write_buffer(File file, FileState& file_state) {
  const std::uint64_t size = file_state.size + buffer_.size();
  const Result<> result = storage_.write_file(file, file_state.size, buffer_).and_then([&] {
    return storage_.write_file(file, 0, encode_journal_preamble(size));
  });
  buffer_.clear();
  if (result) file_state.size = size;
  return check_result(result);
}

bool Journal::check_result(const Result<>& result) {
  if (!result) status_.write_error = result.error();
  return result.has_value();
}

bool Journal::is_file_large() const {
  return current_->size - current_->snapshot_size >
         std::max<std::uint64_t>(config_.min_compaction_size, current_->snapshot_size / 2);
}

bool Journal::is_blocking_compaction(const Log& log) const {
  return current_ && has_failed() && !has_compaction_finished_ && (is_file_large() || !current_->find_match(log)) &&
         storage_.get_synced_version().number == written_version_;
}

TimePoint Journal::compact_file(const ReplicaState& state, TimePoint now) {
  if (now >= total_size_time_ + 1s) {
    total_size_time_ = now;
    status_.total_size = storage_.read_total_size();
  }
  if (state.is_restoring) return TimePoint::max();
  const bool needs_repair = !current_ || !current_->find_match(state.log) || has_failed();
  if (!snapshot_) {
    if (!needs_repair && !is_file_large()) return TimePoint::max();
    const Duration interval = needs_repair ? kRepairInterval : config_.compaction_interval;
    if (compaction_time_ && now < *compaction_time_ + interval) return *compaction_time_ + interval;
    compaction_time_ = now;
    // A restart before the next file is complete loads the disk copy, under a new identifier.
    if (is_blocking_compaction(state.log)) remove_current_file();
    has_compaction_finished_ = false;
    begin_snapshot({state.log.get_term_end(state.applied_index).term, state.applied_index});
    if (next_ && write_log_changes(File::next, *next_, state)) {
      snapshot_ = state.state_machine.create_snapshot();
    } else {
      remove_next_file();
    }
    return now;
  }
  if (!needs_repair && now < chunk_time_) return chunk_time_;
  chunk_time_ = now + config_.chunk_interval;
  if (const std::optional<std::string> chunk = snapshot_->read_chunk()) {
    append_chunk(*chunk);
  } else if (write_log_changes(File::next, *next_, state)) {
    finish_snapshot();
  } else {
    remove_next_file();
  }
  return needs_repair ? now : chunk_time_;
}

void Journal::begin_snapshot(EntryId base) {
  remove_next_file();
  if (!check_result(storage_.create_next_file())) return;
  next_ = {.size = kJournalPreambleSize, .term_ends = {base}, .applied_index = base.index};
  append_to_next_file(
      {Type::header, {{.incarnation = status_.id}, kJournalFormatVersion}, config_.capacity, config_.scope});
  append_to_next_file({Type::snapshot_begin, base});
}

void Journal::append_chunk(std::string_view chunk) {
  if (!next_) return;
  std::string frame;
  if (may_compress_ && config_.accepts_compressed_chunks) chunk = frame = compress_chunk(chunk);
  next_->snapshot_size += chunk.size();
  append_to_next_file({.type = Type::snapshot_chunk, .payload = chunk});
}

void Journal::finish_snapshot() {
  append_to_next_file({.type = Type::metadata, .payload = metadata_});
  append_to_next_file({Type::snapshot_end});
  if (next_ && check_result(storage_.replace_current_file())) {
    current_ = std::exchange(next_, std::nullopt);
    current_->metadata = metadata_;
    status_.write_error.clear();
    ++status_.compaction_count;
    has_compaction_finished_ = true;
  }
  remove_next_file();
  // The next write_entries publishes the new file, or finds that the previous one cannot follow.
  ++log_version_;
}

void Journal::append_to_next_file(const JournalRecord& record) {
  if (!next_) return;
  append_journal_record(record, buffer_);
  if (!write_buffer(File::next, *next_)) remove_next_file();
}

void Journal::remove_current_file() {
  storage_.remove_file(File::current);
  current_.reset();
  status_.file_size = 0;
}

void Journal::remove_next_file() {
  snapshot_.reset();
  if (std::exchange(next_, std::nullopt)) storage_.remove_file(File::next);
}

}  // namespace pomona::replication
