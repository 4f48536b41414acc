#include "lab/traffic/evidence_recorder.hpp"

namespace pomona::lab {

void EvidenceRecorder::record_anomaly(const AnomalyRecord& record) {
  if (!writer_.is_keeping_records()) return;
  AnomalyLog& log = anomaly_logs_[to_underlying(record.anomaly)];
  if (log.record_count == kMaxAnomalyRecordCount) {
    ++log.last_record->count;
    return;
  }
  log.last_record = writer_.append_record(record);
  ++log.record_count;
}

void EvidenceRecorder::record_stall(const StallRecord& record) {
  if (last_stall_ != nullptr && record.start_time <= last_stall_->end_time) {
    last_stall_->end_time = record.end_time;
  } else {
    last_stall_ = writer_.append_record(record);
  }
}

void EvidenceRecorder::start_sample(TimePoint now) {
  if (sample_.sent_packet_count != 0 || sample_.received_packet_count != 0) writer_.append_record(sample_);
  sample_ = {.start_time = now - now.time_since_epoch() % SampleRecord::kInterval};
}

}  // namespace pomona::lab
