#pragma once

#include "lab/traffic/records.hpp"

namespace pomona::lab {

// Writes the records of one media thread.
class EvidenceRecorder {
 public:
  // The limit on GapRecords, for short and long gaps separately. It bounds the storage and the verdict's time when an
  // overloaded cluster loses packets of every stream all the time.
  static constexpr std::int64_t kMaxGapBurstCount = 150'000;
  static constexpr Duration kMeanGapSpacing = 200us;

  explicit EvidenceRecorder(RecordStore& store) : writer_(store) {}

  // Returns the sample that covers `now`, after storing the previous one if it has ended.
  SampleRecord& get_sample(TimePoint now) {
    if (now >= sample_.start_time + SampleRecord::kInterval) [[unlikely]] {
      start_sample(now);
    }
    return sample_;
  }

  // `interval` is the stream's packet interval. Beyond the rate limit, a gap is only added to the sample.
  // Returns whether the gap has lost packets and no record.
  bool record_gap(const GapRecord& record, Duration interval);
  [[gnu::cold]] void record_anomaly(const AnomalyRecord& record);
  void record_digit(const DigitRecord& record) { writer_.append_record(record); }
  // Extends the previous stall if the two overlap.
  void record_stall(const StallRecord& record);

 private:
  // Per type. It bounds the storage of a run in which every packet is wrong.
  static constexpr std::uint32_t kMaxAnomalyRecordCount = 1'000'000;

  struct AnomalyLog {
    AnomalyRecord* last_record = nullptr;
    std::uint32_t record_count = 0;
  };

  void start_sample(TimePoint now);

  RecordWriter writer_;
  SampleRecord sample_;
  // The times up to which the rate limits are used up.
  TimePoint short_gap_limit_time_ = TimePoint::min();
  TimePoint long_gap_limit_time_ = TimePoint::min();
  StallRecord* last_stall_ = nullptr;
  std::array<AnomalyLog, kAnomalyCount> anomaly_logs_{};
};

}  // namespace pomona::lab
