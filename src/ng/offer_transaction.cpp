#include "ng/offer_transaction.hpp"

namespace pomona::ng {
namespace {

using proto::OfferTransaction;

// SIP's transaction timeout (RFC 3261, Timer B). It bounds the wait for a rejection, ACK or PRACK.
constexpr Duration kReofferTimeout = 32s;

bool awaits_response(const OfferTransaction& transaction) {
  return transaction.state() == OfferTransaction::PENDING || transaction.state() == OfferTransaction::REFUSED;
}

bool has_timed_out(const OfferTransaction& transaction, Duration call_age) {
  return call_age - std::chrono::milliseconds(transaction.start_time_ms()) >= kReofferTimeout;
}

void close_transaction(OfferTransaction& transaction) {
  transaction.set_state(OfferTransaction::CLOSED);
  transaction.clear_offer();
  transaction.clear_previous_legs();
  transaction.clear_suspended();
}

}  // namespace

void start_initial_offer(OfferTransaction& transaction, proto::Offer offer) {
  transaction.Clear();
  transaction.set_state(OfferTransaction::INITIAL);
  *transaction.mutable_offer() = std::move(offer);
}

void start_reoffer(OfferTransaction& transaction, std::optional<proto::Offer> offer, const std::string& via_branch,
                   Duration call_age) {
  if (via_branch.empty() || !is_open_request(transaction, via_branch)) {
    OfferTransaction previous = std::exchange(transaction, {});
    if (!via_branch.empty() && !previous.via_branch().empty() && previous.state() == OfferTransaction::PENDING &&
        !previous.is_overtaken() && !has_timed_out(previous, call_age)) {
      previous.clear_suspended();
      *transaction.mutable_suspended() = std::move(previous);
    }
  }
  const bool is_canceled = transaction.state() == OfferTransaction::CANCELED;
  transaction.clear_offer();
  transaction.set_state(OfferTransaction::REFUSED);
  if (offer) {
    transaction.set_state(is_canceled ? OfferTransaction::CANCELED : OfferTransaction::PENDING);
    *transaction.mutable_offer() = std::move(*offer);
  }
  transaction.set_start_time_ms(call_age / 1ms);
  transaction.set_via_branch(via_branch);
}

bool is_open_request(const OfferTransaction& transaction, const std::string& via_branch) {
  return transaction.via_branch() == via_branch &&
         (awaits_response(transaction) || transaction.state() == OfferTransaction::CANCELED);
}

bool has_suspended_request(const OfferTransaction& transaction, const std::string& via_branch) {
  return transaction.has_suspended() && transaction.suspended().via_branch() == via_branch;
}

OfferTransaction resume_suspended_offer(OfferTransaction& transaction) {
  OfferTransaction later = std::exchange(transaction, OfferTransaction(transaction.suspended()));
  later.clear_suspended();
  return later;
}

bool accepts_answer(const OfferTransaction& transaction, const std::string& via_branch, bool is_known_branch,
                    Duration call_age) {
  const bool may_be_own_branch = via_branch.empty() || via_branch == transaction.via_branch();
  // An answer in an ACK or PRACK has a via-branch of its own, so only a known earlier one excludes it.
  switch (transaction.state()) {
    case OfferTransaction::INITIAL:
      return !is_known_branch;
    case OfferTransaction::PENDING:
      return may_be_own_branch ||
             (!is_known_branch && (transaction.via_branch().empty() || !has_timed_out(transaction, call_age)));
    case OfferTransaction::ANSWERED:
      return may_be_own_branch || !is_known_branch || via_branch == transaction.answer_via_branch();
    case OfferTransaction::CANCELED:
      return via_branch == transaction.via_branch();
    default:
      return false;
  }
}

void complete_offer(OfferTransaction& transaction, OfferTransaction& reverse_transaction,
                    const std::string& via_branch) {
  const bool is_first_answer = transaction.state() != OfferTransaction::ANSWERED;
  transaction.set_state(OfferTransaction::ANSWERED);
  transaction.set_answer_via_branch(via_branch);
  transaction.clear_suspended();
  if (!is_first_answer) return;
  close_completed_offer(reverse_transaction);
  // A side does not answer while its own offer is open, so the proxy has not reported how that one ended.
  if (reverse_transaction.is_overtaken() && !reverse_transaction.via_branch().empty())
    close_transaction(reverse_transaction);
}

void close_completed_offer(OfferTransaction& transaction) {
  if (!awaits_response(transaction)) close_transaction(transaction);
}

// Kamailio's rtpengine_manage() sends delete for a rejected re-INVITE too. Without a via-branch, that looks like a BYE
// from the offerer. It is taken as the rejection: if that is wrong, the idle or hold timeout removes the call.
bool is_rejection(const OfferTransaction& transaction, const std::string& via_branch, Duration call_age) {
  if (!transaction.via_branch().empty()) return transaction.via_branch() == via_branch;
  return awaits_response(transaction) && !has_timed_out(transaction, call_age);
}

void cancel_offer(OfferTransaction& transaction) {
  if (transaction.has_suspended()) {
    resume_suspended_offer(transaction);
    return;
  }
  // The delete may be for a CANCEL that crosses the 200. Only a via-branch tells that answer from a repeated one.
  if (transaction.via_branch().empty() || !transaction.has_offer()) return close_transaction(transaction);
  if (transaction.state() == OfferTransaction::ANSWERED && transaction.previous_legs().empty()) return;
  transaction.set_state(OfferTransaction::CANCELED);
  transaction.clear_previous_legs();
}

}  // namespace pomona::ng
