#include "records/service.hpp"

#include <thread>

#include "common/stack_message.hpp"

namespace pomona::records {
namespace {

// A worker's queue holds the statistics of over 100 ms at the highest rate of teardowns.
constexpr Duration kRoundInterval = 20ms;
constexpr std::size_t kMaxQueuedCallCount = 65536;
// The workers' queues are emptied after this many records, because a backlog of calls may take longer than they last.
constexpr std::size_t kRecordsPerPoll = 1024;

}  // namespace

Service::Service(FileConfig files, Origin origin, VirtualEndpointSpace endpoints, Links links)
    : origin_(std::move(origin)),
      links_(std::move(links)),
      store_(std::move(files)),
      calls_(kMaxQueuedCallCount, [] {}),
      lookups_(SIZE_MAX, [] {}),
      assembler_(endpoints) {}

void Service::run_assembler(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kRoundInterval)) run_round(/*is_last=*/false);
  run_round(/*is_last=*/true);
}

void Service::add_call(control::EndedCall call) {
  if (!calls_.push_item(std::move(call), /*is_urgent=*/false)) ++dropped_call_count_;
}

// The front end bounds its requests in flight.
void Service::add_lookup(Lookup lookup) { lookups_.push_item(std::move(lookup), /*is_urgent=*/false); }

Counters Service::get_counters() {
  const std::lock_guard lock(sbc_mutex_);
  return {store_.get_written_count(), store_.get_dropped_count() + dropped_call_count_, sbc_quality_.get_totals()};
}

void Service::run_round(bool is_last) {
  calls_.take_items(call_batch_);
  for (control::EndedCall& call : call_batch_) assembler_.add_call(std::move(call));
  call_batch_.clear();
  for (std::size_t count = 0;; ++count) {
    if (count % kRecordsPerPoll == 0) {
      links_.take_final_statistics(statistics_batch_);
      for (const dataplane::FinalLegStatistics& leg : statistics_batch_) assembler_.add_statistics(leg);
      statistics_batch_.clear();
    }
    const std::optional<CompletedCall> completed = assembler_.take_call(/*may_wait=*/!is_last);
    if (!completed) break;
    report_call(*completed);
  }
  assembler_.finish_round();
  for (Lookup& lookup : lookup_batch_) store_.add_lookup(std::move(lookup));
  lookup_batch_.clear();
  lookups_.take_items(lookup_batch_);
  const std::lock_guard lock(sbc_mutex_);
  sbc_quality_.remove_idle_addresses(Clock::now());
}

void Service::report_call(const CompletedCall& completed) {
  const control::EndedCall& end = completed.end;
  StackMessage<proto::Call> call;
  const std::string_view bytes = end.call.get_bytes();
  check_invariant(call->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "a rule holds a Call");
  const TimePoint now = Clock::now();
  const WallTime end_time = std::chrono::system_clock::now() - (end.clock.to_group_time(now) - end.end_time);
  Record record{call->id(), format_record(completed, *call, origin_, end_time), end.end_revision};
  if (end.is_on_active) {
    links_.publish_event({.type = control::Event::Type::call_ended,
                          .epoch = end.end_epoch,
                          .subject = call->id(),
                          .cause = std::string(get_cause_name(end.cause)),
                          .call_count = 1,
                          .record = record.json});
    const std::lock_guard lock(sbc_mutex_);
    sbc_quality_.add_call(*call, completed.legs, now);
  }
  if (end.precedes_start) record.repeated_key = format_key(end, origin_);
  store_.add_record(std::move(record));
}

}  // namespace pomona::records
