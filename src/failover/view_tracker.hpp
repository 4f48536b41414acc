#pragma once

#include <optional>
#include <string>

#include "failover/config.hpp"
#include "failover/view_store.hpp"

namespace pomona::failover {

// Whether the known view is of the latest epoch.
enum class ViewConfidence : std::uint8_t {
  stale,  // a later epoch was seen: a proposal that keeps the table is not sent, since a restored store would accept it
  unknown,
  current,  // proven by a lease: a repair need not wait
};

// Keeps the newest view known to have been stored, and conducts all exchanges with the view store: periodic reads, one
// proposal that is repeated until a newer view settles it (rule 6), and the repair of a store that went back.
class ViewTracker {
 public:
  // A stored view that looks newer than the known one, but has another origin. It is a backup from before a total loss,
  // or this relay's view is. Only a peer can settle that, so the store's word neither replaces the known view nor is
  // overwritten, and role changes wait as they do for an unreachable store.
  struct UnrelatedView {
    View view;
    TimePoint read_at;
  };

  ViewTracker(const Timers& timers, TimePoint now);

  // Adopts `text`, a value that has been in the store, if it is newer than the known view.
  Result<> learn_view(const std::string& text, TimePoint now);
  void handle_result(const StoreResult& result, TimePoint now);
  // Starts a compare-and-swap from the known view to `view`, and sets its sequence and origin. Only an operator's
  // recovery may replace a pending proposal.
  void propose_view(View view);
  // Returns true if the store has recently shown the known view, in answer to a request sent at or after `since`.
  // Otherwise requests a read.
  bool verify_store(TimePoint since, TimePoint now);
  // Lets the repair overwrite the unrelated view.
  void dismiss_unrelated_view() { regression_->unrelated_view.reset(); }
  // Returns the request that is due.
  std::optional<StoreRequest> take_request(ViewConfidence confidence, TimePoint now);

  const std::optional<View>& get_view() const { return view_; }
  const std::optional<std::string>& get_text() const { return text_; }
  TimePoint get_adoption_time() const { return adopted_at_; }
  // While it is set, the store holds either this view or the known one, or has moved on.
  const std::optional<View>& get_proposal() const { return proposal_; }
  const UnrelatedView* find_unrelated_view() const {
    return regression_ && regression_->unrelated_view ? &*regression_->unrelated_view : nullptr;
  }
  bool is_store_reachable(TimePoint now) const;
  const std::string& get_store_error() const { return store_error_; }
  std::uint64_t get_failure_count() const { return failure_count_; }
  std::uint64_t get_regression_count() const { return regression_count_; }

 private:
  // The store holds an older view than the known one, an unrelated one, or none.
  struct Regression {
    TimePoint detected_at;
    std::optional<std::string> stored_value;
    std::optional<UnrelatedView> unrelated_view;
  };

  bool is_newer(const View& view, const std::string& text) const;
  std::optional<UnrelatedView> decode_unrelated_view(const std::optional<std::string>& text, TimePoint now) const;

  Timers timers_;
  // A request's identifier is its send time, in nanoseconds after this time.
  TimePoint id_origin_;
  std::optional<View> view_;
  std::optional<std::string> text_;
  TimePoint adopted_at_ = TimePoint::min();
  // A request sent up to this time may correctly return an older view than the known one.
  TimePoint sent_before_adoption_ = TimePoint::min();
  std::optional<View> proposal_;
  std::optional<Regression> regression_;
  bool is_read_requested_ = false;
  TimePoint sent_at_ = TimePoint::min();
  TimePoint retry_at_ = TimePoint::min();
  TimePoint answered_request_sent_at_ = TimePoint::min();
  TimePoint answered_at_ = TimePoint::min();
  std::string store_error_;
  std::uint64_t failure_count_ = 0;
  std::uint64_t regression_count_ = 0;
};

}  // namespace pomona::failover
