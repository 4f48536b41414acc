#pragma once

#include "failover/config.hpp"
#include "failover/record_store.hpp"
#include "failover/running_clock.hpp"

namespace pomona::failover {

// Conducts all exchanges with the record store, and keeps its newest answer.
class RecordTracker {
 public:
  // A value of the group's key. With `text`, exactly one of the next three fields is set.
  struct StoredValue {
    std::optional<std::string> text;
    std::optional<Record> record;
    std::optional<View> version_1_view;
    std::string error;
    // It has replaced a record from which it does not descend.
    bool is_regression = false;
  };

  explicit RecordTracker(TimePoint now) : id_origin_(now - 1ns) {}

  // Returns whether the stored value has changed.
  bool handle_result(const StoreResult& result, TimePoint now, RunningTime running_time);
  // Asks for a compare-and-swap from the stored value to `record`. It holds only for the next call of take_request, so
  // a write is not repeated after its reason has passed.
  void request_write(Record record) { requested_record_ = std::move(record); }
  // Makes the next call of take_request retry a failed read soon.
  void request_retry() { is_retry_requested_ = true; }
  // Makes a read due at once, unless a request has been sent since `time`.
  void request_verification(TimePoint time) { min_send_time_ = time; }
  // Returns the request that is due. A `known_record` that has come from a voter makes a read due at once.
  std::optional<StoreRequest> take_request(const std::optional<Record>& known_record, TimePoint now);

  // Empty until the store has answered.
  const std::optional<StoredValue>& get_value() const { return value_; }
  // When the stored value was first received.
  TimePoint get_change_time() const { return change_time_; }
  // The stored value was current at this time or later.
  TimePoint get_verification_time() const { return answered_request_time_; }
  RunningTime get_answer_time() const { return answer_time_; }
  bool is_store_reachable(RunningTime running_time) const;
  bool is_store_read_only() const { return is_read_only_; }
  std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  // A request's identifier is its send time, in nanoseconds after this time.
  TimePoint id_origin_;
  std::optional<StoredValue> value_;
  TimePoint change_time_;
  std::optional<Record> requested_record_;
  RecordId known_record_id_;
  bool is_retry_requested_ = false;
  bool was_write_sent_ = false;
  bool is_read_only_ = false;
  TimePoint send_time_ = TimePoint::min();
  TimePoint min_send_time_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();
  TimePoint answered_request_time_ = TimePoint::min();
  RunningTime answer_time_;
  std::uint64_t failure_count_ = 0;
};

}  // namespace pomona::failover
