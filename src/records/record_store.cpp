#include "records/record_store.hpp"

namespace pomona::records {
namespace {

// Each write lists the directory.
constexpr Duration kWriteInterval = 100ms;

}  // namespace

void RecordStore::run(const std::stop_token& stop_token) {
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kWriteInterval, [&] { return !lookups_.empty(); });
    is_last = stop_token.stop_requested();
    std::vector<Record> records = std::exchange(records_, {});
    const std::vector<Lookup> lookups = std::exchange(lookups_, {});
    const std::size_t size = queued_size_;
    lock.unlock();
    write_records(std::move(records));
    queued_size_ -= size;
    for (const Lookup& lookup : lookups) lookup.send_response(answer_lookup(lookup.call_id));
  }
}

void RecordStore::add_record(Record record) {
  if (config_.directory.empty()) return;
  const std::lock_guard lock(mutex_);
  if (queued_size_ + record.json.size() > kMaxQueuedSize) {
    ++dropped_count_;
    return;
  }
  queued_size_ += record.json.size();
  records_.push_back(std::move(record));
}

void RecordStore::add_lookup(Lookup lookup) {
  if (config_.directory.empty()) {
    return lookup.send_response({control::Outcome::not_found, "this relay stores no call records"});
  }
  std::unique_lock lock(mutex_);
  if (lookups_.size() == kMaxQueuedLookupCount) {
    lock.unlock();
    return lookup.send_response(
        {control::Outcome::overloaded, "too many lookups wait for the disk of the call records"});
  }
  lookups_.push_back(std::move(lookup));
  condition_.notify_one();
}

void RecordStore::write_records(std::vector<Record> batch) {
  std::span<const Record> records = batch;
  try {
    std::vector<Record> new_records;
    for (Record& record : batch) {
      if (!is_repeated(config_.directory, record)) new_records.push_back(std::move(record));
    }
    records = batch = std::move(new_records);
    while (!records.empty()) {
      const std::size_t count = append_records(config_, records);
      written_count_ += count;
      records = records.subspan(count);
    }
  } catch (const std::runtime_error& error) {
    dropped_count_ += records.size();
    if (log_throttle_.try_acquire()) spdlog::warn("event=record_write_failed reason={:?}", error.what());
  }
}

control::Response RecordStore::answer_lookup(const std::string& call_id) const {
  try {
    const std::vector<std::string> records = find_records(config_.directory, call_id);
    if (records.empty())
      return {control::Outcome::not_found, fmt::format("this relay has no record of call {:?}", call_id)};
    return {.message = fmt::format("{{\"records\":[{}]}}\n", fmt::join(records, ","))};
  } catch (const std::runtime_error& error) {
    return {control::Outcome::overloaded, fmt::format("cannot read the call records: {}", error.what())};
  }
}

}  // namespace pomona::records
