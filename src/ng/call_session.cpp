#include "ng/call_session.hpp"

#include "api/call_record.hpp"
#include "api/call_validation.hpp"
#include "ng/session_version.hpp"

namespace pomona::ng {
namespace {

constexpr int kMaxDialogCount = 32;
constexpr std::size_t kMaxStateSize = 16384;

}  // namespace

CallSession::CallSession(const std::string& call_id, std::chrono::sys_seconds creation_time) {
  state_.set_creation_time_s(creation_time.time_since_epoch().count());
  call_.set_id(call_id);
  call_.set_cost(1);
  call_.set_liveness(proto::LIVENESS_UNANSWERED);
  call_.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  call_.add_legs();
  call_.add_legs();
}

CallSession::CallSession(const control::CallRecord& record) : call_(api::parse_description(record)), age_(record.age) {
  check_invariant(state_.ParseFromString(call_.signaling_state()), "signaling_state holds a SignalingState");
}

const proto::Dialog* CallSession::get_connected_dialog() const {
  const auto& dialogs = state_.dialogs();
  if (dialogs.empty()) return nullptr;
  const auto connected = std::ranges::find_if(dialogs, &proto::Dialog::is_connected);
  return connected != dialogs.end() ? &*connected : &*dialogs.rbegin();
}

const proto::Offer& CallSession::get_answered_offer(const Command& command) const {
  const auto match = command.type == Command::Type::answer ? dialogs_.find_offer(command.keys) : std::nullopt;
  return match ? match->get_from_party().transaction().offer() : proto::Offer::default_instance();
}

std::vector<std::uint64_t> CallSession::list_dialog_keys() const {
  std::vector<std::uint64_t> keys;
  const auto add_key = [&](const std::string& first_tag, const std::string& second_tag) {
    if (!first_tag.empty() && !second_tag.empty())
      keys.push_back(compute_dialog_key(call_.id(), first_tag, second_tag));
  };
  for (const proto::Dialog& dialog : state_.dialogs()) {
    const std::string& first_tag = dialog.parties(0).tag();
    const std::string& second_tag = dialog.parties(1).tag();
    if (call_.is_ringing() && dialog.state() == proto::Dialog::EARLY && !dialog.via_branch().empty()) {
      keys.push_back(compute_early_dialog_key(call_.id(), {first_tag, second_tag, dialog.via_branch()}));
      keys.push_back(compute_early_dialog_key(call_.id(), {first_tag, second_tag}));
    } else if (dialog.state() != proto::Dialog::OFFERED) {
      add_key(first_tag, second_tag);
    }
  }
  for (const proto::EndedDialog& ended : state_.ended_dialogs()) {
    if (!ended.tags().empty()) add_key(ended.tags(0), ended.tags(1));
  }
  return keys;
}

void CallSession::disconnect_leg(proto::Leg& leg) {
  leg.clear_remote();
  leg.clear_remote_rtcp();
}

// A side that holds with address 0.0.0.0 and its old port still owns its endpoint, and may send music or RTCP from it.
void CallSession::replace_leg(proto::Leg& leg, proto::Leg replacement, std::uint32_t signaled_port) {
  if (!replacement.has_remote() && leg.remote().port() == signaled_port) {
    replacement.set_allocated_remote(leg.release_remote());
    replacement.set_allocated_remote_rtcp(leg.release_remote_rtcp());
  }
  leg = std::move(replacement);
}

ForwardedMedia CallSession::forward_media(proto::Media media, const sdp::Description& description,
                                          const Options& options, proto::Dialog& dialog, int sender_index) {
  const sdp::OriginChanges origin = update_session_version(
      *dialog.mutable_parties(sender_index)->mutable_forwarded_version(), description, media, options);
  return {std::move(media), 1 - sender_index, origin};
}

void CallSession::connect_dialog(proto::Dialog& dialog, control::EndpointClaims claims) {
  if (!dialog.is_connected()) {
    for (proto::Dialog& other : *state_.mutable_dialogs()) {
      other.set_is_connected(&other == &dialog);
      other.set_is_superseded(&other != &dialog);
    }
  }
  *call_.mutable_legs() = dialog.legs();
  claims_ = claims;
  dialogs_.move_to_end(&dialog);
}

Result<> CallSession::adopt_early_answer(const DialogKeys& keys) {
  const int caller_index = dialogs_.get_caller_index();
  auto match = dialogs_.find_dialog(keys);
  if (!match && dialogs_.find_ended_dialog(keys) == nullptr) {
    // Some gateways change their tag between the provisional and the final response.
    match = dialogs_.find_match([&](DialogMatch other) {
      const std::string& tag = other.get_from_party().tag();
      return other.dialog->is_connected() && other.from_index == caller_index &&
             (keys.from_tag.empty() || tag == keys.from_tag || tag == keys.to_tag);
    });
    if (match && !keys.from_tag.empty() && !has_accepted_dialog()) {
      match->get_to_party().set_tag(match->get_from_party().tag() == keys.from_tag ? keys.to_tag : keys.from_tag);
    }
  }
  // The ACK answers a late offer that was only in an unreliable provisional response.
  if (match && (is_answered(*match->dialog) || caller_index == 1)) return {};
  return make_error("the dialog with from-tag {:?} and to-tag {:?} has no answer", keys.from_tag, keys.to_tag);
}

void CallSession::record_response(const Command& command) {
  if (command.options.is_provisional && !history_.has_request(command.keys.via_branch)) {
    call_.set_is_ringing(!has_accepted_dialog());
  }
  if (!command.options.is_final) return;
  call_.clear_is_ringing();
  const auto match = command.keys.to_tag.empty() ? std::nullopt : dialogs_.find_dialog(command.keys);
  if (!match || is_accepted(*match->dialog)) return;
  record_acceptance(*match->dialog);
  if (command.type != Command::Type::answer && is_answered(*match->dialog)) {
    connect_dialog(*match->dialog, {control::EndpointClaim::if_free, control::EndpointClaim::if_free});
  }
}

proto::Liveness CallSession::get_liveness(bool is_tentative) const {
  if (may_have_ended_) return proto::LIVENESS_MAY_HAVE_ENDED;
  if (std::ranges::none_of(state_.dialogs(), is_answered)) {
    return is_tentative && call_.liveness() == proto::LIVENESS_UNANSWERED ? proto::LIVENESS_UNANSWERED
                                                                          : proto::LIVENESS_KNOWN;
  }
  return call_.is_ringing() || has_accepted_dialog() ? proto::LIVENESS_KNOWN : proto::LIVENESS_MAY_BE_RINGING;
}

Result<proto::Call> CallSession::build_call(const Options& options) && {
  if (options.records) call_.mutable_service()->set_record(*options.records);
  if (!options.recording_metadata.empty()) state_.set_recording_metadata(options.recording_metadata);
  if (!state_.recording_metadata().empty()) {
    call_.mutable_service()->set_engine_parameters(call_.service().record() ? state_.recording_metadata() : "");
  }
  if (options.cost) call_.set_cost(*options.cost);
  if (options.is_emergency) call_.set_is_emergency(true);
  if (options.shares_endpoints) state_.set_shares_endpoints(true);
  for (proto::Leg& leg : *call_.mutable_legs()) leg.set_shares_endpoint(state_.shares_endpoints());
  call_.set_liveness(get_liveness(options.is_tentative));
  state_.set_last_signal_time_ms(age_ / 1ms);
  while (state_.dialogs_size() > kMaxDialogCount || state_.ByteSizeLong() > kMaxStateSize) {
    if (dialogs_.evict_dialog(/*may_end_fork=*/state_.dialogs_size() <= kMaxDialogCount)) continue;
    return make_error("call-id: {:?} would have {} branches and {} bytes of state; the limits are {} and {}",
                      call_.id(), state_.dialogs_size(), state_.ByteSizeLong(), kMaxDialogCount, kMaxStateSize);
  }
  state_.SerializeToString(call_.mutable_signaling_state());
  return api::validate_call(call_).map([this] { return std::move(call_); });
}

}  // namespace pomona::ng
