// Where one process keeps its evidence: fixed-size records in memory-mapped chunks, which outlive a SIGSTOP or SIGKILL.
#pragma once

#include <array>
#include <atomic>
#include <cstring>
#include <deque>
#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "common/result.hpp"

namespace pomona::lab {

// Every record is trivially copyable and names its type in `kType`. See records.hpp.
enum class RecordType : std::uint32_t { leg, gap, anomaly, stall, impairment, sample, call, digit, count };

inline constexpr std::size_t kRecordChunkSize = std::size_t{128} * 1024;

// Precedes the records of a chunk, which have one type.
struct alignas(64) RecordChunkHeader {
  RecordType type{};
  std::uint32_t record_count = 0;
};

// Shared by the threads of a process, each of which has its own RecordWriter.
class RecordStore {
 public:
  enum class Retention : std::uint8_t { keep, discard };

  // Uses anonymous memory.
  explicit RecordStore(Retention retention = Retention::keep);
  // Creates the file at `path`, which should be on tmpfs: writeback would stall the media threads. An empty `path`
  // means Retention::discard.
  explicit RecordStore(const std::filesystem::path& path);
  RecordStore(const RecordStore&) = delete;
  RecordStore& operator=(const RecordStore&) = delete;
  ~RecordStore();

  bool is_keeping_records() const { return retention_ == Retention::keep; }
  RecordChunkHeader* allocate_chunk(RecordType type);

  // Returns the content that a file would have. No writer may be running.
  std::string copy_content() const;

 private:
  Retention retention_;
  int descriptor_ = -1;
  std::mutex mutex_;
  std::vector<void*> chunks_;
};

class RecordWriter {
 public:
  explicit RecordWriter(RecordStore& store) : store_(store) {}

  bool is_keeping_records() const { return store_.is_keeping_records(); }

  // Returns the stored copy of `record`, or nullptr if the store discards records.
  template <typename Record>
  Record* append_record(const Record& record) {
    return is_keeping_records() ? allocate_record(record) : nullptr;
  }

  // Returns a copy of `record` that may be updated in place while the store exists, whatever its retention.
  template <typename Record>
  Record* allocate_record(const Record& record) {
    RecordChunkHeader*& chunk = chunks_[static_cast<std::size_t>(Record::kType)];
    if (chunk == nullptr || sizeof(*chunk) + (chunk->record_count + 1) * sizeof(Record) > kRecordChunkSize) {
      chunk = take_chunk(Record::kType);
    }
    auto* copy = new (reinterpret_cast<Record*>(chunk + 1) + chunk->record_count) Record(record);
    // The process may be stopped at any instruction, so the count must not precede the content.
    std::atomic_signal_fence(std::memory_order_release);
    ++chunk->record_count;
    return copy;
  }

  // Allocates one chunk for gap records in advance, unless the spare ones already hold `size` bytes.
  void reserve_gap_chunk(std::size_t size);

 private:
  RecordChunkHeader* take_chunk(RecordType type);

  RecordStore& store_;
  std::deque<RecordChunkHeader*> spare_chunks_;
  std::array<RecordChunkHeader*, static_cast<std::size_t>(RecordType::count)> chunks_{};
};

// Allocates records that are also live state. A released record stays as evidence, unless the store discards records.
template <typename Record>
class RecordPool {
 public:
  explicit RecordPool(RecordStore& store) : writer_(store) {}

  Record& allocate_record(const Record& record) {
    if (released_records_.empty()) return *writer_.allocate_record(record);
    Record& reused_record = *released_records_.back();
    released_records_.pop_back();
    return reused_record = record;
  }

  void release_record(Record& record) {
    if (!writer_.is_keeping_records()) released_records_.push_back(&record);
  }

 private:
  RecordWriter writer_;
  std::vector<Record*> released_records_;
};

// Calls `visitor` with each Record in `content`, the content of a store.
template <typename Record, typename Visitor>
void visit_records(std::string_view content, Visitor visitor) {
  for (; content.size() >= kRecordChunkSize; content.remove_prefix(kRecordChunkSize)) {
    RecordChunkHeader header;
    std::memcpy(&header, content.data(), sizeof(header));
    if (header.type != Record::kType) continue;
    check_invariant(sizeof(header) + header.record_count * sizeof(Record) <= kRecordChunkSize,
                    "record_count fits in its chunk");
    for (std::size_t index = 0; index < header.record_count; ++index) {
      Record record;
      std::memcpy(&record, content.data() + sizeof(header) + index * sizeof(Record), sizeof(Record));
      visitor(record);
    }
  }
}

}  // namespace pomona::lab
