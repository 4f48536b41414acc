#include "failover/view_tracker.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pomona::failover {

ViewTracker::ViewTracker(const Timers& timers, TimePoint now) : timers_(timers), id_origin_(now - 1ns) {}

Result<> ViewTracker::learn_view(const std::string& text, TimePoint now) {
  if (text == text_) {
    return {};
  }
  auto view = decode_view(text);
  if (!view) {
    return tl::make_unexpected(view.error());
  }
  if (is_newer(*view, text)) {
    view_ = std::move(*view);
    text_ = text;
    adopted_at_ = now;
    sent_before_adoption_ = sent_at_;
    proposal_.reset();
    regression_.reset();
  }
  return {};
}

bool ViewTracker::is_newer(const View& view, const std::string& text) const {
  // The text decides only between two histories, which exist after the store has lost data.
  return !view_ || std::tie(view.epoch, view.sequence, text) > std::tie(view_->epoch, view_->sequence, *text_);
}

std::optional<ViewTracker::UnrelatedView> ViewTracker::decode_unrelated_view(const std::optional<std::string>& text,
                                                                             TimePoint now) const {
  if (!view_ || !text || text == text_) {
    return std::nullopt;
  }
  const Result<View> view = decode_view(*text);
  if (!view || !view->is_unrelated_to(*view_) || !is_newer(*view, *text)) {
    return std::nullopt;
  }
  return UnrelatedView{*view, now};
}

void ViewTracker::handle_result(const StoreResult& result, TimePoint now) {
  const TimePoint request_sent_at = id_origin_ + std::chrono::nanoseconds(result.id);
  if (request_sent_at == sent_at_) {
    retry_at_ = std::min(retry_at_, now + timers_.store_retry_interval);
  }
  if (result.outcome == StoreResult::Outcome::unknown) {
    ++failure_count_;
    return;
  }
  std::optional<UnrelatedView> unrelated_view = decode_unrelated_view(result.value, now);
  const Result<> decoded = result.value && !unrelated_view ? learn_view(*result.value, now) : Result<>();
  const bool is_older = decoded && result.value != text_;
  if (request_sent_at < answered_request_sent_at_ || (is_older && request_sent_at <= sent_before_adoption_)) {
    return;
  }
  answered_request_sent_at_ = request_sent_at;
  answered_at_ = now;
  store_error_ = decoded ? "" : decoded.error();
  if (!is_older) {
    regression_.reset();
  } else if (!regression_) {
    regression_ = Regression{now, result.value, std::move(unrelated_view)};
    ++regression_count_;
  } else if (regression_->stored_value != result.value) {
    regression_ = Regression{regression_->detected_at, result.value, std::move(unrelated_view)};
  }
}

void ViewTracker::propose_view(View view) {
  check_invariant(!proposal_ || view.cause == EpochCause::operator_recovery,
                  "only an operator's recovery replaces a pending proposal");
  view.sequence = view_ ? view_->sequence + 1 : 1;
  if (view.origin == Incarnation{}) {
    view.origin = view.active.incarnation;
  }
  proposal_ = std::move(view);
  retry_at_ = TimePoint::min();
}

bool ViewTracker::verify_store(TimePoint since, TimePoint now) {
  if (answered_request_sent_at_ >= since && is_store_reachable(now) && !regression_ && store_error_.empty()) {
    return true;
  }
  if (now >= since) {
    is_read_requested_ = true;
    if (sent_at_ < since) {
      retry_at_ = TimePoint::min();
    }
  }
  return false;
}

std::optional<StoreRequest> ViewTracker::take_request(ViewConfidence confidence, TimePoint now) {
  const bool is_repair_due =
      regression_ && !regression_->unrelated_view &&
      (confidence == ViewConfidence::current || now >= regression_->detected_at + timers_.repair_delay);
  const bool is_urgent = std::exchange(is_read_requested_, false) || is_repair_due || proposal_;
  if (now < (is_urgent ? retry_at_ : sent_at_ + timers_.store_poll_interval)) {
    return std::nullopt;
  }
  sent_at_ = std::max(now, sent_at_ + 1ns);
  retry_at_ = now + timers_.store_timeout;
  const auto id = static_cast<std::uint64_t>((sent_at_ - id_origin_).count());
  if (is_repair_due) {
    return StoreRequest{id, StoreRequest::Type::compare_and_swap, regression_->stored_value, *text_};
  }
  if (proposal_ &&
      (confidence != ViewConfidence::stale || (starts_empty(proposal_->cause) && proposal_->epoch > view_->epoch))) {
    return StoreRequest{id, StoreRequest::Type::compare_and_swap, text_, encode_view(*proposal_)};
  }
  return StoreRequest{.id = id};
}

bool ViewTracker::is_store_reachable(TimePoint now) const {
  return now <= answered_at_ + timers_.store_poll_interval + timers_.store_timeout;
}

}  // namespace pomona::failover
