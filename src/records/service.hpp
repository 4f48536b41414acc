// Turns ended calls into records, events and metrics (docs/records.md). It polls, so no thread that serves calls
// makes a system call for a record.
#pragma once

#include "common/batch_queue.hpp"
#include "control/status.hpp"
#include "records/counters.hpp"
#include "records/record_assembler.hpp"
#include "records/record_json.hpp"
#include "records/record_store.hpp"

namespace pomona::records {

class Service {
 public:
  // Both are called on the thread of run_assembler.
  struct Links {
    std::function<void(std::vector<dataplane::FinalLegStatistics>&)> take_final_statistics;
    std::function<void(control::Event)> publish_event;
  };

  Service(FileConfig files, Origin origin, VirtualEndpointSpace endpoints, Links links);

  // The bodies of two threads. Stop them in this order, and no record is lost.
  void run_assembler(const std::stop_token& stop_token);
  void run_store(const std::stop_token& stop_token) { store_.run(stop_token); }

  // The rest is for any thread, and does not block.
  void add_call(control::EndedCall call);
  // `lookup` waits a round, for the statistics of a call that has just ended.
  void add_lookup(Lookup lookup);
  Counters get_counters();

 private:
  void run_round(bool is_last);
  void report_call(const CompletedCall& completed);

  const Origin origin_;
  const Links links_;
  RecordStore store_;
  BatchQueue<control::EndedCall> calls_;
  BatchQueue<Lookup> lookups_;
  std::atomic<std::uint64_t> dropped_call_count_ = 0;

  RecordAssembler assembler_;
  std::vector<control::EndedCall> call_batch_;
  std::vector<dataplane::FinalLegStatistics> statistics_batch_;
  std::vector<Lookup> lookup_batch_;

  std::mutex sbc_mutex_;
  SbcQuality sbc_quality_;
};

}  // namespace pomona::records
