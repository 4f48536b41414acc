#include "ng/call_session.hpp"

#include "api/call_record.hpp"
#include "api/call_validation.hpp"
#include "ng/negotiation.hpp"
#include "sdp/description.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::ng {
namespace {

constexpr int kMaxBranchCount = 32;
constexpr std::size_t kMaxStateSize = 12288;
// SIP's transaction timeout (RFC 3261, Timer B). A later delete cannot be the rejection of a re-INVITE.
constexpr Duration kReofferTimeout = 32s;

bool is_answered(const proto::Branch& branch) { return !branch.legs().empty(); }

bool has_offer_from(const std::string& tag, const proto::Branch& branch, int party_index) {
  const proto::Party& party = branch.parties(party_index);
  return party.tag() == tag && (party.has_offer() || (party_index == 0 && branch.has_initial_offer()));
}

bool answers_earlier_offer(const Command& command, const proto::Branch& branch, const proto::Party& offerer) {
  if (offerer.is_offer_canceled()) return command.via_branch != offerer.reoffer_via_branch();
  // An answer in an ACK or PRACK has a via-branch of its own, so only a known earlier one shows this.
  return !command.via_branch.empty() && !offerer.reoffer_via_branch().empty() &&
         (command.via_branch == branch.via_branch() || command.via_branch == offerer.previous_reoffer_via_branch());
}

// Returns the dialog of another answerer to the request that started `sibling`.
proto::Branch make_fork(const proto::Branch& sibling, int offerer_index) {
  proto::Branch branch;
  branch.set_via_branch(sibling.via_branch());
  branch.add_parties();
  branch.add_parties();
  proto::Party& offerer = *branch.mutable_parties(offerer_index);
  offerer.set_tag(sibling.parties(offerer_index).tag());
  *offerer.mutable_offer() = offerer_index == 0 && sibling.has_initial_offer() ? sibling.initial_offer()
                                                                               : sibling.parties(offerer_index).offer();
  return branch;
}

// Returns the codec of the leg `leg_index` if the other leg has a different one, otherwise nullptr.
const proto::Codec* find_transcoded_codec(const proto::Branch& branch, int leg_index) {
  if (!is_answered(branch)) return nullptr;
  const proto::Codec& codec = branch.legs(leg_index).codec();
  return equals_ignoring_case(codec.name(), branch.legs(1 - leg_index).codec().name()) ? nullptr : &codec;
}

void disconnect_leg(proto::Leg& leg) {
  leg.clear_remote();
  leg.clear_remote_rtcp();
}

// A side that holds with address 0.0.0.0 and its old port still owns its endpoint, and may send music or RTCP from it.
void replace_leg(proto::Leg& leg, proto::Leg replacement, std::uint32_t signaled_port) {
  if (!replacement.has_remote() && leg.remote().port() == signaled_port) {
    replacement.set_allocated_remote(leg.release_remote());
    replacement.set_allocated_remote_rtcp(leg.release_remote_rtcp());
  }
  leg = std::move(replacement);
}

}  // namespace

CallSession::CallSession(const std::string& call_id) {
  call_.set_id(call_id);
  call_.set_cost(1);
  call_.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  call_.add_legs();
  call_.add_legs();
}

CallSession::CallSession(const control::CallRecord& record) : call_(api::parse_description(record)), age_(record.age) {
  check_invariant(state_.ParseFromString(call_.signaling_state()), "signaling_state holds a SignalingState");
}

const proto::Branch* CallSession::get_connected_branch() const {
  const auto& branches = state_.branches();
  if (branches.empty()) return nullptr;
  const auto answered = std::find_if(branches.rbegin(), branches.rend(), is_answered);
  return &*(answered != branches.rend() ? answered : branches.rbegin());
}

template <typename Predicate>
std::optional<CallSession::Match> CallSession::find_branch(Predicate is_match) {
  for (int index = state_.branches_size() - 1; index >= 0; --index) {
    for (const int from_index : {0, 1}) {
      if (is_match(state_.branches(index), from_index)) return Match{state_.mutable_branches(index), from_index};
    }
  }
  return std::nullopt;
}

// A command without a to-tag matches on its from-tag alone.
std::optional<CallSession::Match> CallSession::find_dialog(const Command& command) {
  return find_branch([&](const proto::Branch& branch, int from_index) {
    return branch.parties(from_index).tag() == command.from_tag &&
           (command.to_tag.empty() || branch.parties(1 - from_index).tag() == command.to_tag);
  });
}

bool CallSession::has_fork(const std::string& via_branch) const {
  return !via_branch.empty() && std::ranges::count(state_.branches(), via_branch, &proto::Branch::via_branch) > 0;
}

// A response may be retransmitted after its dialog has ended, when its endpoint may belong to another call.
Result<> CallSession::check_not_deleted(const Command& command) const {
  for (const std::string& tag : state_.deleted_tags()) {
    if (tag == command.from_tag || tag == command.to_tag) return make_error("the dialog with tag {:?} has ended", tag);
  }
  return {};
}

Result<CallSession::Match> CallSession::select_offer_branch(const Command& command) {
  if (command.to_tag.empty()) state_.clear_deleted_tags();
  const auto existing = find_branch([&](const proto::Branch& branch, int from_index) {
    if (branch.parties(from_index).tag() != command.from_tag) return false;
    if (!command.to_tag.empty()) return branch.parties(1 - from_index).tag() == command.to_tag;
    return from_index == 1 || branch.via_branch() == command.via_branch;
  });
  if (existing) return *existing;
  const bool names_new_fork = !command.via_branch.empty() && !has_fork(command.via_branch) &&
                              std::ranges::count(state_.deleted_via_branches(), command.via_branch) == 0;
  if (const Result<> result = check_not_deleted(command); !result && !names_new_fork)
    return tl::make_unexpected(result.error());

  // A fork shares one tag with an earlier branch, and that side keeps its leg.
  const auto sibling = find_branch([&](const proto::Branch& branch, int from_index) {
    return branch.parties(from_index).tag() == command.from_tag ||
           (!command.to_tag.empty() && branch.parties(1 - from_index).tag() == command.to_tag);
  });
  if (!sibling && !state_.branches().empty()) {
    return make_error("from-tag: {:?} is not a party of the existing call {:?}", command.from_tag, call_.id());
  }
  sdp::erase_elements(*state_.mutable_deleted_tags(), [&](const std::string& tag) { return tag == command.from_tag; });
  const Match match{state_.add_branches(), sibling ? sibling->from_index : 0};
  match.branch->add_parties()->set_tag(match.from_index == 0 ? command.from_tag : command.to_tag);
  match.branch->add_parties()->set_tag(match.from_index == 0 ? command.to_tag : command.from_tag);
  match.branch->set_via_branch(command.via_branch);
  sdp::erase_elements(*state_.mutable_deleted_via_branches(),
                      [&](const std::string& name) { return name == command.via_branch; });
  return match;
}

Result<ForwardedMedia> CallSession::apply_offer(const Command& command, proto::Media media) {
  proto::Offer offer;
  *offer.mutable_media() = std::move(media);
  const auto dialog = command.to_tag.empty() ? std::nullopt : find_dialog(command);
  const proto::Codec* transcoded_codec =
      dialog ? find_transcoded_codec(*dialog->branch, 1 - dialog->from_index) : nullptr;
  Result<proto::Media> forwarded = negotiate_offer(command, transcoded_codec, offer);
  if (!forwarded) return tl::make_unexpected(forwarded.error());
  const bool is_call_answered = std::ranges::any_of(state_.branches(), is_answered);
  if (!is_call_answered && sdp::is_disabled(offer.media())) return make_error("sdp: every m= line has port 0");
  const Result<Match> match = select_offer_branch(command);
  if (!match) return tl::make_unexpected(match.error());

  const auto [branch, offerer_index] = *match;
  if (!is_call_answered) {
    *call_.mutable_legs(offerer_index) = make_leg(offer.media(), offer.media().codecs(), offer.media().rtcp_mux());
    *call_.mutable_legs(1 - offerer_index) = make_leg({}, forwarded->codecs(), false);
  }
  // Without a to-tag, this is the first INVITE again, sent to the next target after one that gave early media.
  if (command.to_tag.empty()) {
    branch->clear_initial_offer();
    branch->mutable_parties(offerer_index)->clear_reoffer_via_branch();
  } else if (is_answered(*branch)) {
    start_reoffer(*match, command);
  }
  branch->mutable_parties(offerer_index)->clear_is_offer_canceled();
  *branch->mutable_parties(offerer_index)->mutable_offer() = std::move(offer);
  return ForwardedMedia{std::move(*forwarded), 1 - offerer_index};
}

bool CallSession::record_refused_offer(const Command& command) {
  const auto match = command.to_tag.empty() ? std::nullopt : find_dialog(command);
  if (!match || !is_answered(*match->branch)) return false;
  start_reoffer(*match, command);
  return true;
}

void CallSession::start_reoffer(const Match& match, const Command& command) {
  if (!match.branch->has_initial_offer() && match.branch->parties(0).has_offer())
    *match.branch->mutable_initial_offer() = match.branch->parties(0).offer();
  proto::Party& party = *match.branch->mutable_parties(match.from_index);
  party.clear_offer();
  party.set_reoffer_time_ms(age_ / 1ms);
  // A proxy may send one via-branch for a whole dialog. That one does not identify the re-INVITE.
  const std::string via_branch = command.via_branch == match.branch->via_branch() ? "" : command.via_branch;
  if (via_branch != party.reoffer_via_branch()) party.set_previous_reoffer_via_branch(party.reoffer_via_branch());
  party.set_reoffer_via_branch(via_branch);
}

const proto::Media& CallSession::get_answered_offer(const Command& command) {
  const auto match = command.type == Command::Type::answer
                         ? find_branch(std::bind_front(has_offer_from, std::cref(command.from_tag)))
                         : std::nullopt;
  return match ? match->branch->parties(match->from_index).offer().media() : proto::Media::default_instance();
}

Result<CallSession::Match> CallSession::select_answer_branch(const Command& command) {
  const auto has_offer = std::bind_front(has_offer_from, std::cref(command.from_tag));
  std::optional<Match> match = find_dialog(command);
  if (match && is_answered(*match->branch)) return *match;
  if (!match) {
    match = find_branch([&](const proto::Branch& branch, int from_index) {
      return has_offer(branch, from_index) && branch.via_branch() == command.via_branch;
    });
  }
  if (!match && std::ranges::count(state_.deleted_via_branches(), command.via_branch) == 0)
    match = find_branch(has_offer);
  if (!match || !has_offer(*match->branch, match->from_index)) {
    return make_error("from-tag: {:?} has no offer that to-tag {:?} could answer", command.from_tag, command.to_tag);
  }
  const std::string& answerer_tag = match->branch->parties(1 - match->from_index).tag();
  // One answerer may use the same tag for several forks.
  const bool names_new_fork =
      answerer_tag.empty() && !command.via_branch.empty() && command.via_branch == match->branch->via_branch();
  if (const Result<> result = check_not_deleted(command); !result && !names_new_fork)
    return tl::make_unexpected(result.error());
  if (!answerer_tag.empty() && answerer_tag != command.to_tag) {
    // The request forked beyond the proxy, so one offer has several answerers.
    match->branch = &(*state_.add_branches() = make_fork(*match->branch, match->from_index));
  }
  match->branch->mutable_parties(1 - match->from_index)->set_tag(command.to_tag);
  return *match;
}

Result<ForwardedMedia> CallSession::apply_answer(const Command& command, proto::Media media) {
  const Result<Match> match = select_answer_branch(command);
  if (!match) return tl::make_unexpected(match.error());
  const auto [branch, offerer_index] = *match;
  proto::Party& offerer = *branch->mutable_parties(offerer_index);
  if (!offerer.has_offer() || answers_earlier_offer(command, *branch, offerer)) {
    // A later exchange has replaced this one. For example, a 200 repeats the SDP of its 183 after an UPDATE.
    restore_branch(branch);
    return ForwardedMedia{describe_repeated_answer(branch->legs(offerer_index), std::move(media)), offerer_index};
  }
  // The first answer of a dialog cannot be a repeat.
  if (!is_answered(*branch)) claims_.renewed_leg_index = 1 - offerer_index;
  const proto::Offer& offer = offerer.offer();
  ForwardedMedia forwarded{.leg_index = offerer_index};
  if (sdp::is_disabled(media)) {
    *branch->mutable_legs() = call_.legs();
    std::ranges::for_each(*branch->mutable_legs(), disconnect_leg);
  } else {
    const std::uint32_t answer_port = media.endpoint().port();
    if (sdp::is_disabled(offer.media())) return make_error("sdp: port {} answers an offer with port 0", answer_port);
    Agreement agreement = negotiate_answer(offer, std::move(media));
    while (branch->legs_size() < call_.legs_size()) branch->add_legs();
    replace_leg(*branch->mutable_legs(offerer_index), std::move(agreement.offerer_leg),
                offer.media().endpoint().port());
    replace_leg(*branch->mutable_legs(1 - offerer_index), std::move(agreement.answerer_leg), answer_port);
    forwarded.media = std::move(agreement.forwarded_answer);
  }
  offerer.clear_reoffer_time_ms();
  // A retransmitted answer to the other side's earlier offer must not restore the earlier endpoints.
  proto::Party& answerer = *branch->mutable_parties(1 - offerer_index);
  if (!answerer.has_reoffer_time_ms()) answerer.clear_offer();
  connect_branch(branch);
  return forwarded;
}

void CallSession::connect_branch(const proto::Branch* branch) {
  *call_.mutable_legs() = branch->legs();
  auto& branches = *state_.mutable_branches();
  const auto position = std::find(branches.pointer_begin(), branches.pointer_end(), branch);
  std::rotate(position, position + 1, branches.pointer_end());
}

void CallSession::restore_branch(const proto::Branch* branch) {
  claims_.yields_to_holders = true;
  connect_branch(branch);
}

void CallSession::record_response(const Command& command) {
  if (command.is_provisional)
    call_.set_is_ringing(std::ranges::none_of(state_.branches(), &proto::Branch::is_confirmed));
  if (!command.is_final) return;
  call_.clear_is_ringing();
  const auto match = command.to_tag.empty() ? std::nullopt : find_dialog(command);
  if (!match || match->branch->is_confirmed()) return;
  match->branch->set_is_confirmed(true);
  if (is_answered(*match->branch) && match->branch != get_connected_branch()) restore_branch(match->branch);
}

// Kamailio's rtpengine_manage() sends delete for a rejected re-INVITE too. Without a via-branch, that looks like a BYE
// from the offerer. It is taken as the rejection: if that is wrong, the idle timeout removes the call.
bool CallSession::is_rejection(const proto::Party& offerer, const Command& command) const {
  if (!offerer.reoffer_via_branch().empty()) return offerer.reoffer_via_branch() == command.via_branch;
  return offerer.has_reoffer_time_ms() && age_ - std::chrono::milliseconds(offerer.reoffer_time_ms()) < kReofferTimeout;
}

bool CallSession::cancel_reoffer(const Command& command) {
  const auto match = find_dialog(command);
  if (!match) return false;
  proto::Party& party = *match->branch->mutable_parties(match->from_index);
  if (!is_rejection(party, command)) return false;
  party.clear_reoffer_time_ms();
  // The delete may be for a CANCEL that crosses the 200. Only a via-branch tells that answer from a repeated one.
  party.set_is_offer_canceled(true);
  if (party.reoffer_via_branch().empty()) party.clear_offer();
  return true;
}

// OpenSIPS sends no from-tag with a delete, even for a rejected re-INVITE or a single fork.
std::string CallSession::infer_from_tag(const Command& command) {
  auto match = find_branch([&](const proto::Branch& branch, int from_index) {
    return command.to_tag.empty() ? is_rejection(branch.parties(from_index), command)
                                  : branch.parties(1 - from_index).tag() == command.to_tag;
  });
  if (match) return match->branch->parties(match->from_index).tag();
  // The caller is the party that all forks share. It is on leg 1 if the first offer was in a response.
  const auto& branches = state_.branches();
  const bool shares_first_party = branches.begin()->parties(0).tag() == branches.rbegin()->parties(0).tag();
  return branches.begin()->parties(shares_first_party ? 0 : 1).tag();
}

CallSession::DeleteEffect CallSession::apply_delete(const Command& command) {
  if (command.from_tag.empty()) {
    Command completed = command;
    completed.from_tag = infer_from_tag(command);
    return completed.from_tag.empty() ? DeleteEffect::deletes_call : apply_delete(completed);
  }
  const auto sender = find_branch(
      [&](const proto::Branch& branch, int index) { return branch.parties(index).tag() == command.from_tag; });
  if (!sender || std::ranges::count(state_.deleted_via_branches(), command.via_branch) > 0) return DeleteEffect::none;
  if (command.is_final) return end_dialog(command);
  if (cancel_reoffer(command)) return DeleteEffect::updates_call;

  return delete_branches(command, 1 - sender->from_index);
}

// Applies a BYE. If several forks have sent a 2xx, the call continues with another of them.
CallSession::DeleteEffect CallSession::end_dialog(const Command& command) {
  if (command.to_tag.empty()) return DeleteEffect::deletes_call;
  const auto ended = find_dialog(command);
  const auto remaining = find_branch([&](const proto::Branch& branch, int /*from_index*/) {
    return branch.is_confirmed() && (!ended || &branch != ended->branch);
  });
  if (!remaining) return DeleteEffect::deletes_call;
  if (!ended) return DeleteEffect::none;
  // All forks share the caller's tag.
  const bool is_from_caller = remaining->branch->parties(ended->from_index).tag() == command.from_tag;
  state_.add_deleted_tags(is_from_caller ? command.to_tag : command.from_tag);
  if (is_answered(*remaining->branch)) {
    restore_branch(remaining->branch);
  } else {
    std::ranges::for_each(*call_.mutable_legs(), disconnect_leg);
  }
  auto& branches = *state_.mutable_branches();
  const std::string via_branch = ended->branch->via_branch();
  branches.erase(std::ranges::find_if(branches, [&](const proto::Branch& branch) { return &branch == ended->branch; }));
  if (!via_branch.empty() && !has_fork(via_branch)) state_.add_deleted_via_branches(via_branch);
  return DeleteEffect::updates_call;
}

CallSession::DeleteEffect CallSession::delete_branches(const Command& command, int peer_index) {
  auto& branches = *state_.mutable_branches();
  const std::string connected_tag = get_connected_branch()->parties(peer_index).tag();
  const auto has_to_tag = [&](const proto::Branch& branch) {
    return branch.parties(peer_index).tag() == command.to_tag;
  };
  const auto has_via_branch = [&](const proto::Branch& branch) { return branch.via_branch() == command.via_branch; };
  const bool names_fork = has_fork(command.via_branch);
  if (command.to_tag.empty()) {
    if (!names_fork) return DeleteEffect::deletes_call;
    for (const proto::Branch& branch : branches) {
      const std::string& tag = branch.parties(peer_index).tag();
      if (has_via_branch(branch) && !tag.empty()) state_.add_deleted_tags(tag);
    }
    sdp::erase_elements(branches, has_via_branch);
  } else if (sdp::erase_elements(branches, has_to_tag) > 0) {
    state_.add_deleted_tags(command.to_tag);
  } else {
    // A fork that failed without sending SDP has no tag here.
    const auto is_untagged_fork = [&](const proto::Branch& branch) {
      return has_via_branch(branch) && branch.parties(peer_index).tag().empty();
    };
    if (sdp::erase_elements(branches, is_untagged_fork) == 0) return DeleteEffect::none;
  }
  if (state_.branches().empty()) return DeleteEffect::deletes_call;

  const bool ends_fork = names_fork && !has_fork(command.via_branch);
  if (ends_fork) state_.add_deleted_via_branches(command.via_branch);
  const proto::Branch& remaining = *get_connected_branch();
  if (remaining.parties(peer_index).tag() != connected_tag) {
    // An earlier answer is known to be current only if the proxy deletes each fork that ends. Otherwise its endpoint
    // may belong to another call by now.
    if (ends_fork && is_answered(remaining)) {
      restore_branch(&remaining);
    } else {
      disconnect_leg(*call_.mutable_legs(peer_index));
    }
  }
  return DeleteEffect::updates_call;
}

Result<proto::Call> CallSession::build_call(const Command& command) && {
  if (command.records) call_.mutable_service()->set_record(*command.records);
  if (command.cost) call_.set_cost(*command.cost);
  if (command.is_emergency) call_.set_is_emergency(true);
  if (command.shares_endpoints) state_.set_shares_endpoints(true);
  for (proto::Leg& leg : *call_.mutable_legs()) leg.set_shares_endpoint(state_.shares_endpoints());
  state_.set_last_signal_time_ms(age_ / 1ms);
  state_.SerializeToString(call_.mutable_signaling_state());
  if (state_.branches_size() > kMaxBranchCount || call_.signaling_state().size() > kMaxStateSize) {
    return make_error("call-id: {:?} would have {} branches and {} bytes of state; the limits are {} and {}",
                      call_.id(), state_.branches_size(), call_.signaling_state().size(), kMaxBranchCount,
                      kMaxStateSize);
  }
  return api::validate_call(call_).map([this] { return std::move(call_); });
}

}  // namespace pomona::ng
