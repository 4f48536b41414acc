#include "lab/traffic/leg_table.hpp"

namespace pomona::lab {
namespace {

constexpr std::size_t kMaxSendBatchSize = 1024;

}  // namespace

LegTable::LegTable(std::uint16_t sender, std::uint64_t seed, RecordStore& store, PacketAllocator allocate_packet)
    : recorder_(store), context_{std::move(allocate_packet), sender, std::mt19937_64(seed), recorder_}, pool_(store) {}

LegRecord& LegTable::create_leg(const CallProfile& profile, StreamId sent_stream, const LegRoute& route) {
  return pool_.allocate_record(
      {.checker = {profile, get_reverse_stream(sent_stream)}, .route = route, .sender = {profile, sent_stream}});
}

void LegTable::start_leg(LegRecord& leg, TimePoint now) {
  leg.start_time = now;
  leg.is_scheduled = true;
  leg.sender.start_stream(now, context_);
  started_legs_.push_back(&leg);
}

void LegTable::end_leg(LegRecord& leg, TimePoint now) {
  leg.end_time = now;
  leg.sender.end_stream(now);
}

void LegTable::release_leg(LegRecord& leg) {
  leg.is_released = true;
  if (!leg.is_scheduled) pool_.release_record(leg);
}

bool LegTable::refill_due_legs(TimePoint now) {
  due_index_ = 0;
  if (started_legs_.empty()) {
    const TimePoint due_time = wheel_.pop_due_items(now, due_legs_);
    if (now - due_time >= StallRecord::kMinDuration) recorder_.record_stall({due_time, now});
  } else {
    due_legs_.assign(started_legs_.begin(), started_legs_.end());
    started_legs_.clear();
  }
  return !due_legs_.empty();
}

// Reaches each leg twice, as process_with_prefetch does.
void LegTable::prefetch_senders() {
  const std::size_t end_index = std::min(due_index_ + 2 * kPrefetchBurstSize, due_legs_.size());
  for (const LegRecord* leg : std::span(due_legs_).first(end_index).subspan(due_index_)) prefetch_line(&leg->route);
}

TimePoint LegTable::send_due_packets(TimePoint now) {
  // An idle thread must still store its last sample.
  const TimePoint sample_end_time = recorder_.get_sample(now).start_time + SampleRecord::kInterval;
  for (std::size_t count = 0; count < kMaxSendBatchSize; ++count) {
    if (due_index_ == due_legs_.size() && !refill_due_legs(now)) return wheel_.find_next_due_time(sample_end_time);
    if (due_index_ % kPrefetchBurstSize == 0) prefetch_senders();
    LegRecord& leg = *due_legs_[due_index_++];
    if (const TimePoint next_time = leg.sender.send_due_packets(now, leg.route, context_); next_time != kNever) {
      wheel_.schedule_item(&leg, next_time, now);
    } else {
      leg.is_scheduled = false;
      if (leg.is_released) pool_.release_record(leg);
    }
  }
  return now;
}

}  // namespace pomona::lab
