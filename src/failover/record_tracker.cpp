#include "failover/record_tracker.hpp"

#include <utility>

namespace pomona::failover {
namespace {

// A challenge is seen in time to clear it.
constexpr Duration kPollInterval = kMaxLeaseDuration / 3;
// An unanswered request is repeated after kRequestTimeout, a failed one after kRetryDelay.
constexpr Duration kRequestTimeout = kPollInterval / 2;
constexpr Duration kRetryDelay = kPollInterval / 10;

RecordTracker::StoredValue decode_value(const std::optional<std::string>& text) {
  if (!text) return {};
  if (Result<View> view = decode_version_1_view(*text)) return {.text = text, .version_1_view = std::move(*view)};
  Result<Record> record = decode_record(*text);
  if (!record) return {.text = text, .error = record.error()};
  return {.text = text, .record = std::move(*record)};
}

}  // namespace

bool RecordTracker::handle_result(const StoreResult& result, TimePoint now, RunningTime running_time) {
  const TimePoint request_time = id_origin_ + std::chrono::nanoseconds(result.id);
  is_read_only_ = result.is_read_only;
  if (result.outcome == StoreResult::Outcome::unknown) {
    if (request_time == send_time_) retry_time_ = std::min(retry_time_, now + kRetryDelay);
    ++failure_count_;
    return false;
  }
  answer_time_ = running_time;
  if (value_ && value_->text == result.value) {
    answered_request_time_ = std::max(answered_request_time_, request_time);
    return false;
  }
  StoredValue value = decode_value(result.value);
  // A request from before the last change may correctly return the value from before it.
  const bool is_newer_record = value.record && (!value_ || !value_->record || value.record->id > value_->record->id);
  if (value_ && request_time < change_time_ && !is_newer_record) return false;
  value.is_regression =
      value_ && value_->record && (!is_newer_record || value.record->origin != value_->record->origin);
  value_ = std::move(value);
  change_time_ = now;
  answered_request_time_ = request_time;
  was_write_sent_ = false;
  return true;
}

std::optional<StoreRequest> RecordTracker::take_request(const std::optional<Record>& known_record, TimePoint now) {
  // Refused writes would take the place of the reads on which a lease can depend.
  if (is_read_only_) requested_record_.reset();
  const std::optional<Record> record = std::exchange(requested_record_, std::nullopt);
  const bool is_retry = std::exchange(is_retry_requested_, false) && answered_request_time_ < send_time_;
  const bool is_new_write = record && !was_write_sent_;
  const bool is_outdated = known_record && std::exchange(known_record_id_, known_record->id) != known_record->id &&
                           value_ && value_->record != known_record;
  const bool is_due =
      send_time_ < min_send_time_ || now >= (record || is_retry ? retry_time_ : send_time_ + kPollInterval);
  if (!is_new_write && !is_outdated && !is_due) return std::nullopt;
  was_write_sent_ = record.has_value();
  send_time_ = std::max(now, send_time_ + 1ns);
  retry_time_ = now + kRequestTimeout;
  const auto id = static_cast<std::uint64_t>((send_time_ - id_origin_).count());
  if (!record) return StoreRequest{.id = id};
  return StoreRequest{id, StoreRequest::Type::compare_and_swap, value_->text, encode_record(*record)};
}

bool RecordTracker::is_store_reachable(RunningTime running_time) const {
  return value_ && running_time <= answer_time_ + kPollInterval + kRequestTimeout;
}

}  // namespace pomona::failover
