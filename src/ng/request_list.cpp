#include "ng/request_list.hpp"

#include "ng/sip_event.hpp"

namespace pomona::ng {
namespace {

using proto::Request;

constexpr int kMaxRequestCount = 8;

Request* find_newest_request(DialogMatch match, const auto& predicate) {
  auto& requests = *match.dialog->mutable_requests();
  const auto request = std::find_if(requests.rbegin(), requests.rend(), [&](const Request& other) {
    return static_cast<int>(other.sender_index()) == match.from_index && predicate(other);
  });
  return request != requests.rend() ? &*request : nullptr;
}

bool is_completed(const Request& request) {
  return request.phase() == Request::COMPLETED || request.phase() == Request::LATE_COMPLETED;
}

bool has_failed(const Request& request) {
  return request.phase() == Request::FAILED || request.phase() == Request::LATE_FAILED;
}

void supersede_request(Request& request) {
  request.set_phase(get_transition(request.phase(), SipMessage::later_answer).next_phase);
  request.clear_previous_legs();
  // Another fork may still answer the first INVITE.
  if (is_completed(request) && !request.is_first_invite()) request.clear_offer();
}

// An open request outlives any number of later ones that the other side rejects.
void forget_request(proto::Dialog& dialog) {
  auto& requests = *dialog.mutable_requests();
  const auto first = requests.begin() + (find_first_invite(dialog) != nullptr ? 1 : 0);
  auto oldest = std::find_if(first, requests.end(),
                             [](const Request& request) { return is_completed(request) || has_failed(request); });
  if (oldest == requests.end()) oldest = first;
  proto::Party& sender = *dialog.mutable_parties(static_cast<int>(oldest->sender_index()));
  sender.set_min_cseq(std::max({sender.min_cseq(), oldest->cseq() + 1, oldest->prack_cseq() + 1}));
  requests.erase(oldest);
}

}  // namespace

Request* find_request(DialogMatch match, std::uint32_t cseq) {
  return find_newest_request(match, [cseq](const Request& request) { return request.cseq() == cseq; });
}

Request* find_acknowledged_invite(DialogMatch match, std::uint32_t cseq) {
  return find_newest_request(match, [cseq](const Request& request) {
    return request.cseq() < cseq && (request.phase() == Request::LATE_OFFERED || cseq <= request.prack_cseq());
  });
}

Request& add_request(DialogMatch match, Request request) {
  if (match.dialog->requests_size() >= kMaxRequestCount) forget_request(*match.dialog);
  request.set_sender_index(match.from_index);
  // Its sender has given up on its failed requests, whose offers would otherwise fill the call's state.
  for (Request& earlier : *match.dialog->mutable_requests()) {
    if (!has_failed(earlier) || earlier.sender_index() != request.sender_index() || earlier.cseq() > request.cseq())
      continue;
    supersede_request(earlier);
  }
  return *match.dialog->add_requests() = std::move(request);
}

Request copy_unanswered_request(const Request& request) {
  Request copy;
  copy.set_sender_index(request.sender_index());
  copy.set_cseq(request.cseq());
  copy.set_via_branch(request.via_branch());
  copy.set_is_first_invite(request.is_first_invite());
  if (request.has_offer() && !has_late_offer(request)) {
    copy.set_phase(Request::OFFERED);
    *copy.mutable_offer() = request.offer();
    copy.mutable_offer()->clear_is_new();
  }
  return copy;
}

void supersede_requests(proto::Dialog& dialog, const Request& answered) {
  // The dialog may have begun before the proxy sent CSeq.
  if (dialog.parties(0).transaction().has_offer() && !dialog.has_initial_offerer())
    *dialog.mutable_initial_offerer() = dialog.parties(0);
  for (proto::Party& party : *dialog.mutable_parties()) party.clear_transaction();
  for (Request& request : *dialog.mutable_requests()) {
    if (&request == &answered) return;
    supersede_request(request);
  }
}

const proto::Offer* find_answered_offer(const DialogSet& dialogs, const Command& command) {
  const DialogKeys keys = command.get_header_keys();
  const auto find_offer = [&](DialogMatch match) -> const proto::Offer* {
    if (match.get_from_party().tag() != keys.from_tag) return nullptr;
    const Request* request = find_request(match, *command.sip.cseq);
    if (request == nullptr && command.sip.method == SipKeys::Method::prack) {
      request = find_acknowledged_invite(match, *command.sip.cseq);
    }
    return request != nullptr && has_late_offer(*request) != command.sip.is_response ? &request->offer() : nullptr;
  };
  const auto find_dialog = [&](const auto& predicate) {
    return dialogs.find_match([&](DialogMatch match) { return predicate(match) && find_offer(match) != nullptr; });
  };
  auto match = find_dialog([&](DialogMatch other) { return other.get_to_party().tag() == keys.to_tag; });
  if (!match) match = find_dialog([&](DialogMatch other) { return other.dialog->via_branch() == keys.via_branch; });
  if (!match) match = find_dialog([](DialogMatch) { return true; });
  return match ? find_offer(*match) : nullptr;
}

}  // namespace pomona::ng
