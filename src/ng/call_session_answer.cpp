// The part of CallSession that applies answers.
#include "ng/call_session.hpp"
#include "ng/negotiation.hpp"
#include "ng/offer_transaction.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

using control::EndpointClaim;
using proto::OfferTransaction;

// A side that holds with address 0.0.0.0 may use its port for another call, so its resume signals the port anew.
// Returns whether `media` is such a resume.
bool apply_zero_address(proto::Party& party, const proto::Media& media, LegOrigin& origin) {
  const bool is_resume = party.has_zero_address() && media.endpoint().address() != 0 && origin == LegOrigin::new_sdp;
  party.set_has_zero_address(media.endpoint().address() == 0);
  if (party.has_zero_address()) origin = LegOrigin::unchanged;
  return is_resume;
}

}  // namespace

Result<ForwardedMedia> CallSession::apply_answer(const Command& command, const sdp::Description& description) {
  const std::string& via_branch = command.keys.via_branch;
  adopt_untagged_reoffer(command.keys);
  adopt_preceding_reoffer(command.keys);
  const Result<DialogMatch> selected = dialogs_.select_answer_dialog(command.keys);
  if (!selected) return tl::make_unexpected(selected.error());
  const DialogMatch match = resolve_equal_tags(*selected, command, description);
  proto::Dialog& dialog = *match.dialog;
  OfferTransaction& transaction = *match.get_from_party().mutable_transaction();
  std::optional<OfferTransaction> later_transaction;
  if (has_suspended_request(transaction, via_branch)) later_transaction = resume_suspended_offer(transaction);
  const auto restore_later_transaction = [&] {
    if (!later_transaction) return;
    if (command.options.is_provisional) *later_transaction->mutable_suspended() = transaction;
    transaction = std::move(*later_transaction);
  };
  AnswerFacts facts{.has_new_description = history_.add_description(command),
                    .is_acceptance = command.options.is_final && !is_accepted(dialog),
                    .is_in_dialog = history_.has_request(via_branch)};
  if (!facts.is_acceptance && !facts.is_in_dialog &&
      dialogs_.find_ended_dialog(command.keys, /*is_reusable=*/true) != nullptr) {
    // It may be a delayed response of the earlier dialog with these tags.
    facts.has_new_description = false;
  }
  if (!is_current_answer(match, command, description, facts)) {
    if (!is_answered(dialog)) return make_error("via-branch: {:?} is not that of the dialog's offer", via_branch);
    restore_later_transaction();
    return apply_superseded_answer(match, command, description, facts);
  }

  facts.is_first_answer = transaction.state() != OfferTransaction::ANSWERED;
  if (facts.is_first_answer && transaction.state() != OfferTransaction::INITIAL && is_answered(dialog)) {
    facts.is_in_dialog = true;
    *transaction.mutable_previous_legs() = dialog.legs();
  }
  const int answerer_index = 1 - match.from_index;
  const bool may_be_copy =
      !facts.has_new_description && !facts.is_first_answer && !facts.is_acceptance && dialog.is_connected();
  const auto previous_legs = dialog.legs();
  LegOrigins origins = select_origins(match, facts, !via_branch.empty());
  std::array<bool, kMaxLegCount> takes_endpoint{};
  takes_endpoint[match.from_index] =
      apply_zero_address(match.get_from_party(), transaction.offer().media(), origins[match.from_index]);
  takes_endpoint[answerer_index] =
      apply_zero_address(match.get_to_party(), description.audio, origins[answerer_index]) ||
      (origins[answerer_index] == LegOrigin::new_sdp && !is_answered(dialog));
  Result<proto::Media> forwarded = update_legs(match, description.audio, command.options);
  if (!forwarded) return tl::make_unexpected(forwarded.error());
  if (may_be_copy && dialog.legs(answerer_index).has_remote() &&
      to_endpoint(dialog.legs(answerer_index).remote()) != to_endpoint(call_.legs(answerer_index).remote())) {
    set_candidate_legs(call_, dialog.legs());
    *dialog.mutable_legs() = previous_legs;
    restore_later_transaction();
    return forward_media(std::move(*forwarded), description, command.options, dialog, answerer_index);
  }

  // An ACK or PRACK is a request of its own.
  const bool may_be_in_request = facts.is_in_dialog || match.from_index != dialogs_.get_caller_index();
  if (may_be_in_request && !dialogs_.has_fork(via_branch)) history_.add_request(via_branch);
  record_answer(dialog);
  dialog.clear_precedes_answer();
  complete_offer(transaction, *match.get_to_party().mutable_transaction(), via_branch);
  transaction.set_answer_hash(hash_description(description));
  if (!command.options.is_provisional) {
    transaction.clear_previous_legs();
    transaction.set_has_final_answer(command.options.is_final || is_accepted(dialog));
  }
  restore_later_transaction();
  connect_answered_dialog(dialog, facts, command.options.is_provisional, origins);
  for (int index = 0; index < std::ssize(claims_); ++index) {
    if (claims_[index] && takes_endpoint[index]) claims_[index] = EndpointClaim::take;
  }
  return forward_media(std::move(*forwarded), description, command.options, dialog, 1 - match.from_index);
}

bool CallSession::decline_unanswered_offer(DialogKeys keys) {
  // For a query in a response, Kamailio sends the caller's tag as the to-tag.
  if (keys.to_tag == state_.dialogs(0).parties(0).tag()) std::swap(keys.from_tag, keys.to_tag);
  if (keys.to_tag.empty() || dialogs_.get_caller_index() != 0 || has_accepted_dialog()) return false;
  adopt_preceding_reoffer(keys);
  const Result<DialogMatch> match = dialogs_.select_answer_dialog(keys);
  if (!match || !update_legs(*match, proto::Media(), {})) return false;
  record_answer(*match->dialog);
  complete_offer(*match->get_from_party().mutable_transaction(), *match->get_to_party().mutable_transaction(),
                 keys.via_branch);
  return true;
}

// A re-offer without a to-tag looks like a new fork, until its answer names an existing dialog.
void CallSession::adopt_untagged_reoffer(const DialogKeys& keys) {
  const auto fork = dialogs_.find_untagged_reoffer(keys);
  const auto match = dialogs_.find_dialog(keys);
  if (!fork || !match) return;
  record_reoffer(*match, fork->get_from_party().transaction().offer(), keys.via_branch);
  *match->get_from_party().mutable_forwarded_version() = fork->get_from_party().forwarded_version();
  dialogs_.remove_dialog(fork->dialog);
}

// A re-offer that has overtaken its sender's first answer looks like a new fork too. That answer names the real one.
void CallSession::adopt_preceding_reoffer(const DialogKeys& keys) {
  const auto fork = dialogs_.find_dialog(keys);
  if (!fork || !fork->dialog->precedes_answer() || fork->from_index != 0) return;
  const proto::Offer offer = fork->get_to_party().transaction().offer();
  const std::string via_branch = fork->dialog->via_branch();
  dialogs_.remove_dialog(fork->dialog);
  if (const Result<DialogMatch> match = dialogs_.select_answer_dialog(keys)) {
    record_reoffer({match->dialog, 1}, offer, via_branch);
  }
}

bool CallSession::is_current_answer(DialogMatch match, const Command& command, const sdp::Description& description,
                                    const AnswerFacts& facts) const {
  const OfferTransaction& transaction = match.get_from_party().transaction();
  const std::string& via_branch = command.keys.via_branch;
  const bool has_fork_branch = via_branch == match.dialog->via_branch();
  const bool is_known_branch = facts.is_in_dialog || (has_fork_branch && !transaction.via_branch().empty());
  if (!accepts_answer(transaction, via_branch, is_known_branch, age_)) return false;
  if (transaction.state() == OfferTransaction::CANCELED) return !command.options.is_provisional;
  if (transaction.state() != OfferTransaction::ANSWERED || facts.is_acceptance) return true;
  // A further answer replaces the previous one, unless the flags or the SDP's version show that it was sent earlier.
  const bool is_complete = transaction.has_final_answer() || (has_fork_branch && is_accepted(*match.dialog));
  if (facts.has_new_description) return !is_complete || !command.options.is_provisional;
  // Until the dialog's first re-offer, this may be a 2xx that returns to the SDP of an earlier provisional response.
  const bool is_outdated =
      match.dialog->has_initial_offerer() && is_earlier_version(match.get_to_party().forwarded_version(), description);
  return transaction.answer_hash() == hash_description(description) ||
         (!is_complete && !command.options.is_provisional && !is_outdated);
}

// A later exchange has replaced this one. For example, a 200 repeats the SDP of its 183 after an UPDATE.
ForwardedMedia CallSession::apply_superseded_answer(DialogMatch match, const Command& command,
                                                    const sdp::Description& description, AnswerFacts facts) {
  proto::Dialog& dialog = *match.dialog;
  const int answerer_index = 1 - match.from_index;
  const proto::ForwardedVersion& version = match.get_to_party().forwarded_version();
  proto::Leg& leg = *dialog.mutable_legs(answerer_index);
  Agreement agreement =
      negotiate_repeated_answer({dialog.legs(match.from_index), leg}, description.audio, command.options);
  // Contrary to RFC 6337, many gateways send early media from one port, and name another in the 2xx.
  facts.has_new_description = facts.has_new_description && !facts.is_in_dialog && !is_accepted(dialog) &&
                              !sdp::is_disabled(description.audio) && !is_earlier_version(version, description) &&
                              (to_endpoint(leg.remote()) != to_endpoint(agreement.answerer_leg.remote()) ||
                               leg.direction() != agreement.answerer_leg.direction());
  if (facts.has_new_description) {
    replace_leg(leg, std::move(agreement.answerer_leg), description.audio.endpoint().port());
    for (proto::Party& party : *dialog.mutable_parties()) close_completed_offer(*party.mutable_transaction());
  }
  connect_answered_dialog(dialog, facts, command.options.is_provisional,
                          select_origins(match, facts, /*has_via_branch=*/false));
  proto::Media& media = agreement.forwarded_answer;
  if (facts.has_new_description)
    return forward_media(std::move(media), description, command.options, dialog, answerer_index);
  return {media, match.from_index, repeat_session_version(version, description, media, command.options)};
}

CallSession::LegOrigins CallSession::select_origins(DialogMatch match, const AnswerFacts& facts, bool has_via_branch) {
  const OfferTransaction& transaction = match.get_from_party().transaction();
  // An acceptance or a completed re-offer shows that the dialog is alive, but not that its endpoints are the newest.
  const bool completes_reoffer = facts.is_first_answer && facts.is_in_dialog;
  LegOrigins origins;
  origins.fill(facts.is_acceptance || completes_reoffer ? LegOrigin::earlier_sdp : LegOrigin::unchanged);
  if (facts.is_first_answer && transaction.offer().is_new()) origins[match.from_index] = LegOrigin::new_sdp;
  if (facts.has_new_description || (completes_reoffer && has_via_branch && !transaction.via_branch().empty())) {
    origins[1 - match.from_index] = LegOrigin::new_sdp;
  }
  return origins;
}

Result<proto::Media> CallSession::update_legs(DialogMatch match, const proto::Media& answer, const Options& options) {
  auto& legs = *match.dialog->mutable_legs();
  if (sdp::is_disabled(answer)) {
    legs = call_.legs();
    std::ranges::for_each(legs, disconnect_leg);
    return proto::Media();
  }
  const proto::Offer& offer = match.get_from_party().transaction().offer();
  const std::uint32_t answer_port = answer.endpoint().port();
  if (sdp::is_disabled(offer.media())) return make_error("sdp: port {} answers an offer with port 0", answer_port);
  Agreement agreement = negotiate_answer(offer, answer, options);
  while (legs.size() < call_.legs_size()) legs.Add();
  replace_leg(legs[match.from_index], std::move(agreement.offerer_leg), offer.media().endpoint().port());
  replace_leg(legs[1 - match.from_index], std::move(agreement.answerer_leg), answer_port);
  return std::move(agreement.forwarded_answer);
}

void CallSession::connect_answered_dialog(proto::Dialog& dialog, const AnswerFacts& facts, bool is_provisional,
                                          LegOrigins origins) {
  if (dialog.is_connected() || facts.is_acceptance) return connect_dialog(dialog, origins);
  if (!is_accepted(dialog) && has_accepted_dialog()) return;
  if (facts.is_in_dialog || is_accepted(dialog)) {
    if (facts.is_first_answer && !(facts.is_in_dialog && dialog.is_superseded())) connect_dialog(dialog, origins);
  } else if (facts.has_new_description) {
    connect_dialog(dialog, origins);
  } else if (!is_provisional) {
    // Without flags, a repeated SDP is probably in the 2xx.
    const auto previous_legs = call_.legs();
    connect_dialog(dialog, origins);
    set_candidate_legs(call_, previous_legs);
  } else {
    // This is a new provisional response, or a retransmitted one of a fork that may have ended.
    set_candidate_legs(call_, dialog.legs());
  }
}

}  // namespace pomona::ng
