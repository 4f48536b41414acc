#include "ng/offer_transaction.hpp"

namespace pomona::ng {
namespace {

using proto::OfferTransaction;

// SIP's transaction timeout (RFC 3261, Timer B). A later delete cannot be the rejection of a re-INVITE.
constexpr Duration kReofferTimeout = 32s;

bool awaits_response(const OfferTransaction& transaction) {
  return transaction.state() == OfferTransaction::PENDING || transaction.state() == OfferTransaction::REFUSED;
}

void close_transaction(OfferTransaction& transaction) {
  transaction.set_state(OfferTransaction::CLOSED);
  transaction.clear_offer();
}

}  // namespace

void start_initial_offer(OfferTransaction& transaction, proto::Offer offer) {
  transaction.Clear();
  transaction.set_state(OfferTransaction::INITIAL);
  *transaction.mutable_offer() = std::move(offer);
}

void start_reoffer(OfferTransaction& transaction, std::optional<proto::Offer> offer, const std::string& via_branch,
                   Duration call_age) {
  transaction.set_state(offer ? OfferTransaction::PENDING : OfferTransaction::REFUSED);
  transaction.clear_offer();
  if (offer) *transaction.mutable_offer() = std::move(*offer);
  transaction.set_start_time_ms(call_age / 1ms);
  if (via_branch != transaction.via_branch()) transaction.set_previous_via_branch(transaction.via_branch());
  transaction.set_via_branch(via_branch);
}

bool accepts_answer(const OfferTransaction& transaction, const std::string& via_branch,
                    const std::string& initial_via_branch) {
  switch (transaction.state()) {
    case OfferTransaction::INITIAL:
      return true;
    case OfferTransaction::PENDING:
    case OfferTransaction::ANSWERED:
      // An answer in an ACK or PRACK has a via-branch of its own, so only a known earlier one excludes it.
      return via_branch.empty() || transaction.via_branch().empty() ||
             (via_branch != initial_via_branch && via_branch != transaction.previous_via_branch());
    case OfferTransaction::CANCELED:
      return via_branch == transaction.via_branch();
    default:
      return false;
  }
}

void complete_offer(OfferTransaction& transaction, OfferTransaction& reverse_transaction) {
  transaction.set_state(OfferTransaction::ANSWERED);
  // A retransmitted answer to the other side's earlier offer must not restore the earlier endpoints.
  if (!awaits_response(reverse_transaction)) close_transaction(reverse_transaction);
}

// Kamailio's rtpengine_manage() sends delete for a rejected re-INVITE too. Without a via-branch, that looks like a BYE
// from the offerer. It is taken as the rejection: if that is wrong, the idle timeout removes the call.
bool is_rejection(const OfferTransaction& transaction, const std::string& via_branch, Duration call_age) {
  if (!transaction.via_branch().empty()) return transaction.via_branch() == via_branch;
  return awaits_response(transaction) &&
         call_age - std::chrono::milliseconds(transaction.start_time_ms()) < kReofferTimeout;
}

void cancel_offer(OfferTransaction& transaction) {
  // The delete may be for a CANCEL that crosses the 200. Only a via-branch tells that answer from a repeated one.
  if (transaction.via_branch().empty() || !transaction.has_offer()) return close_transaction(transaction);
  transaction.set_state(OfferTransaction::CANCELED);
}

}  // namespace pomona::ng
