#include "lab/traffic/evidence_recorder.hpp"

namespace pomona::lab {

bool EvidenceRecorder::record_gap(const GapRecord& record, Duration interval) {
  const Reception& previous = record.previous;
  const Reception& next = record.next;
  const auto index_step = static_cast<std::int16_t>(next.packet_index - previous.packet_index);
  const bool has_same_sender = next.sender == previous.sender && index_step > 0;
  const Duration send_step = next.send_time - previous.send_time;
  const std::int64_t loss_count = std::max<std::int64_t>(has_same_sender ? index_step : send_step / interval, 1) - 1;
  const Duration delay = next.arrival_time - previous.arrival_time - send_step;
  const Duration gap = loss_count * interval + std::max<Duration>(delay, record.timestamp_excess);
  TimePoint& limit_time = gap > kMaxUnaffectedGap || !has_same_sender ? long_gap_limit_time_ : short_gap_limit_time_;
  if (limit_time < next.arrival_time) {
    limit_time = std::max(limit_time, next.arrival_time - kMaxGapBurstCount * kMeanGapSpacing) + kMeanGapSpacing;
    writer_.append_record(record);
    return false;
  }
  SampleRecord& sample = get_sample(next.arrival_time);
  ++sample.unrecorded_gap_count;
  sample.unrecorded_loss_count += loss_count;
  sample.worst_unrecorded_gap = std::max(sample.worst_unrecorded_gap, gap);
  return loss_count > 0;
}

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
  // A takeover adds one record per stream within 20 ms. Page faults then would lengthen the gap that is being measured.
  const std::size_t stream_count = sample_.received_packet_count / (SampleRecord::kInterval / 20ms);
  writer_.reserve_gap_chunk(stream_count * sizeof(GapRecord));
  sample_ = {.start_time = now - now.time_since_epoch() % SampleRecord::kInterval};
}

}  // namespace pomona::lab
