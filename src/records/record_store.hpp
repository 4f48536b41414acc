// The only thread that waits for the disk of the records.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "control/requests.hpp"
#include "net/logging.hpp"
#include "records/record_files.hpp"

namespace pomona::records {

struct Lookup {
  std::string call_id;
  // With Outcome::ok, the response's message is the JSON object {"records": [...]}.
  std::function<void(control::Response)> send_response;
};

class RecordStore {
 public:
  // 20 s of records at 2,000 calls per second.
  static constexpr std::size_t kMaxQueuedSize = 64 << 20;
  static constexpr std::size_t kMaxQueuedLookupCount = 64;

  explicit RecordStore(FileConfig config) : config_(std::move(config)) {}

  // The body of the thread. It writes what is queued before it returns.
  void run(const std::stop_token& stop_token);

  // The rest is for any thread, and never waits for the disk.
  void add_record(Record record);
  // `lookup` finds every record that was added before.
  void add_lookup(Lookup lookup);
  std::uint64_t get_written_count() const { return written_count_; }
  std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  void write_records(std::vector<Record> batch);
  control::Response answer_lookup(const std::string& call_id) const;

  const FileConfig config_;
  std::atomic<std::uint64_t> written_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  net::LogThrottle log_throttle_;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Record> records_;
  // Includes the records that are being written.
  std::atomic<std::size_t> queued_size_ = 0;
  std::vector<Lookup> lookups_;
};

}  // namespace pomona::records
