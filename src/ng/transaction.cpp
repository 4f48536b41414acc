#include "ng/transaction.hpp"

#include "api/call_validation.hpp"
#include "api/media_commands.hpp"
#include "ng/declined_sdp.hpp"
#include "ng/media_commands.hpp"
#include "ng/negotiation.hpp"

namespace pomona::ng {
namespace {

using control::Outcome;
using Type = Command::Type;

// A write is retried if another client changed the call after the read, which is rare.
constexpr int kMaxAttemptCount = 3;
constexpr std::uint32_t kDefaultListLimit = 32;
// A proxy's worker blocks until the reply. The next call on a released endpoint waits for the drain interval instead.
constexpr bool kWaitsForDrain = false;

}  // namespace

Transaction::Step Transaction::get_first_step() const {
  if (command_.type == Type::list) {
    return control::ListCalls{
        .limit = std::min(command_.options.list_limit.value_or(kDefaultListLimit), control::kMaxPageSize)};
  }
  return control::GetCall{
      .id = command_.call_id,
      .includes_statistics = command_.type == Type::query || command_.type == Type::delete_call,
      .is_speculative = is_speculating_,
      .precedes_setup = is_group_full_ ||
                        (command_.type == Type::query && command_.options.is_probe && command_.options.is_new_call)};
}

Transaction::Step Transaction::handle_response(const control::Response& response) {
  Step step = compute_next_step(response);
  // A reply that no write precedes must rest on a committed read.
  if (std::exchange(is_speculating_, false) && std::holds_alternative<Reply>(step) && !is_refusal(response.outcome)) {
    return repeat_read();
  }
  if (auto* reply = std::get_if<Reply>(&step)) add_warnings(command_.options, description_, *reply);
  return step;
}

Transaction::Step Transaction::repeat_read() {
  phase_ = Phase::reading;
  reply_.reset();
  return get_first_step();
}

Transaction::Step Transaction::compute_next_step(const control::Response& response) {
  if (response.outcome == Outcome::not_active) return NoReply{};
  if (phase_ == Phase::confirming) {
    if (response.outcome == Outcome::ok) add_playback_duration(command_, response.calls.at(0), *reply_);
    return std::move(*reply_);
  }
  if (response.outcome == Outcome::engine_refused) return refuse_description(response.message);
  if (phase_ == Phase::creating && command_.options.expects_refusal &&
      (response.outcome == Outcome::no_capacity || response.outcome == Outcome::no_ports)) {
    // An outage may end between this refusal and the next read, so only a second refusal counts.
    if (!std::exchange(is_group_full_, true)) return repeat_read();
    return refuse_description(response.message);
  }
  // A retransmitted first offer finds the call that its original has created, and must be refused like that one.
  const bool is_new_call =
      phase_ == Phase::creating ||
      (command_.is_initial_offer() && (phase_ == Phase::reading || response.outcome == Outcome::overloaded));
  if (is_new_call && is_refusal(response.outcome)) return make_refusal_reply(command_, response);
  if (phase_ != Phase::reading) return handle_write(response);
  admits_opaque_streams_ = response.admits_opaque_streams;
  command_.options.missing_encoder_mask = response.missing_encoder_mask;
  if (response.outcome == Outcome::not_found || response.outcome == Outcome::deleted) return handle_read(nullptr);
  if (response.outcome != Outcome::ok) return make_error_reply(response.message);
  if (update_refusal_) return make_error_reply(*update_refusal_);
  if (command_.type == Type::list) return make_list_reply(response.calls);
  return handle_read(&response.calls.at(0));
}

Transaction::Step Transaction::handle_read(const control::CallRecord* record) {
  const Options& options = command_.options;
  if (record == nullptr) {
    if (std::optional<Step> step = handle_unknown_call()) return std::move(*step);
  }
  CallSession session = record != nullptr
                            ? CallSession(*record)
                            : CallSession(command_.call_id, std::chrono::floor<std::chrono::seconds>(now_));
  session.normalize_tags(command_.keys);
  const bool reports_response =
      command_.has_sip_keys() ? command_.sip.is_response : options.is_final || options.is_provisional;
  if (command_.type == Type::query && !reports_response && !command_.reports_further_target() && !options.is_probe)
    return make_statistics_reply(session, *record);
  if (record != nullptr && session.get_connected_dialog() == nullptr) {
    return make_error_reply(fmt::format("call-id: {:?} belongs to a call of the HTTP API", command_.call_id));
  }
  if (command_.has_sdp() && !options.refusal) return execute_description(std::move(session), record);
  may_start_service_ = (command_.is_media_command() || command_.is_recording_command()) &&
                       api::find_payload_service(session.get_call()).empty();
  if (command_.is_media_command() || command_.is_recording_command()) session.apply_options(options);
  if (command_.is_media_command()) return execute_media_command(std::move(session), *record);
  if (command_.is_recording_command()) {
    proto::Call& call = session.get_mutable_call();
    const bool is_pause = command_.type == Type::pause_recording;
    api::set_recording(call, api::is_recording_on(call), is_pause);
    reply_ = is_pause && !api::is_recording_on(call) ? make_reply("ok", "warning", "the call is not being recorded")
                                                     : make_reply("ok");
    return write_call(std::move(session), record);
  }
  return execute_report(std::move(session), *record);
}

// Returns nothing if the command creates the call.
std::optional<Transaction::Step> Transaction::handle_unknown_call() {
  const Options& options = command_.options;
  if (command_.type == Type::delete_call) {
    // Recording the fingerprint keeps a late copy of this datagram from deleting a later call with the same call-id.
    return delete_call(make_unknown_delete_reply(command_), {});
  }
  if (command_.type == Type::query && options.is_probe) return make_reply("ok");
  const bool is_report = command_.has_sip_keys() && (command_.sip.is_response || command_.reports_further_target());
  if (command_.type == Type::query && is_report && !options.is_fatal && !options.expects_refusal) {
    return make_reply("ok", "warning", kUnknownCallReason);
  }
  if (command_.type != Type::offer)
    return command_.has_sdp() ? make_refused_reply(kUnknownCallReason) : make_error_reply(kUnknownCallReason);
  // Only a committed read shows that the dialog has ended. An offer in a response to the first
  // INVITE starts its dialog, although it has a to-tag.
  const bool starts_dialog = command_.is_initial_offer() || options.is_final || options.is_provisional;
  if (!starts_dialog && std::exchange(is_speculating_, false)) return repeat_read();
  if (options.refusal) return make_refused_reply(*options.refusal);
  return std::nullopt;
}

Transaction::Step Transaction::execute_description(CallSession&& session, const control::CallRecord* record) {
  Result<sdp::Description> description =
      sdp::parse_description(command_.sdp, get_forwarded_codecs(session.get_answered_offer(command_)));
  // An SDP without streams still shows which message this is.
  description_ = description ? std::move(*description) : sdp::Description{.text = command_.sdp};
  Result<CommandResult> result = session.apply_command(command_, &description_, admits_opaque_streams_);
  is_repetition_ = command_.has_sip_keys() && session.repeats_description();
  if (!description) return refuse_description("Failed to parse SDP: " + description.error());
  if (!result) return refuse_description(result.error());
  forwarded_ = std::move(result->forwarded);
  return write_call(std::move(session), record);
}

// Executes a command without SDP, or one whose SDP is refused.
Transaction::Step Transaction::execute_report(CallSession&& session, const control::CallRecord& record) {
  if (command_.has_sdp() && !records_refusal()) return make_error_reply(*command_.options.refusal);
  const bool is_delete = command_.type == Type::delete_call;
  // The reply to a delete describes the dialog that it ends.
  std::optional<Reply> statistics = is_delete ? std::optional(make_statistics_reply(session, record)) : std::nullopt;
  const Result<CommandResult> result = session.apply_command(command_, nullptr);
  if (command_.has_sdp()) {
    reply_ = make_refused_reply(*command_.options.refusal);
  } else if (!result) {
    return make_error_reply(result.error());
  } else if (is_delete && result->effect == CommandResult::Effect::none) {
    return make_unknown_delete_reply(command_);
  } else {
    // A SIP response waits for this reply, which therefore must not depend on the delivery of fragments.
    reply_ = statistics ? std::move(*statistics) : make_statistics_reply(session, record, /*has_ratings=*/false);
    if (!result->warning.empty()) reply_->get_object()["warning"] = result->warning;
  }
  if (!result || result->effect == CommandResult::Effect::none) return std::move(*reply_);
  if (result->effect == CommandResult::Effect::updates_call) return write_call(std::move(session), &record);
  return delete_call(std::move(*reply_), session.list_dialog_keys());
}

Transaction::Step Transaction::execute_media_command(CallSession&& session, const control::CallRecord& record) {
  Result<Reply> reply = apply_media_command(command_, fingerprint_, record, session);
  if (!reply) return make_error_reply(reply.error());
  reply_ = std::move(*reply);
  return write_call(std::move(session), &record);
}

// Without the SIP keys, a re-offer is recorded as refused, or the delete for its rejection would end the call.
bool Transaction::records_refusal() const {
  // A proxy would end the call if a copy were refused for good. The receiver of a 2xx, ACK or PRACK needs the message,
  // and ignores its declined SDP. That of any other message might apply it.
  if (is_repetition_) {
    const SipKeys& sip = command_.sip;
    const bool is_acknowledgment = sip.method == SipKeys::Method::ack || sip.method == SipKeys::Method::prack;
    return !command_.options.expects_refusal && (sip.is_response ? sip.status_code >= 200U : is_acknowledgment);
  }
  if (command_.has_sip_keys()) return command_.has_sdp() && command_.options.expects_refusal;
  return command_.type == Type::offer && !command_.is_initial_offer();
}

// Executes the command again, as one whose SDP is refused.
Transaction::Step Transaction::refuse_description(const std::string& cause) {
  if (!records_refusal() || command_.options.refusal) return make_error_reply(cause);
  command_.options.refusal = cause;
  // A retransmission must be executed again, and not be taken for an applied offer.
  write_fingerprint_ = control::Fingerprint::none;
  return repeat_read();
}

Reply Transaction::make_refused_reply(std::string_view cause) const {
  if (!command_.options.expects_refusal && !is_repetition_) return make_error_reply(cause);
  Reply reply = make_reply("ok", "sdp", make_declined_sdp(command_.sdp));
  reply.get_object()["warning"] = cause;
  return reply;
}

Transaction::Step Transaction::write_call(CallSession&& session, const control::CallRecord* record) {
  const control::EndpointClaims claims = session.get_endpoint_claims();
  const auto dialog_keys = session.adds_party() ? list_new_party_keys() : std::array<std::uint64_t, 2>{};
  std::shared_ptr<const rules::CallDescription> offered_call;
  if (const auto& offered = session.get_offered_call())
    offered_call = std::make_shared<rules::CallDescription>(*offered);
  const bool is_refused = command_.has_sdp() && command_.options.refusal;
  Result<proto::Call> call = std::move(session).build_call(command_.options.is_tentative && !is_refused);
  if (!call) return refuse_description(call.error());
  if (const Result<> result = may_start_service_ ? api::validate_service_start(*call) : Result<>(); !result)
    return make_error_reply(result.error());
  phase_ = record == nullptr ? Phase::creating : Phase::updating;
  if (record == nullptr) {
    // The group remembers the fingerprint of a refused setup, and would repeat that refusal without a new decision.
    return control::CreateCall{*call, is_group_full_ ? control::Fingerprint::none : fingerprint_, get_dialog_key(),
                               get_early_dialog_key(), get_call_key()};
  }
  return control::UpdateCall{*call,          record->version,         claims,     write_fingerprint_,
                             kWaitsForDrain, std::move(offered_call), dialog_keys};
}

std::uint64_t Transaction::get_dialog_key() const {
  const DialogKeys& keys = command_.keys;
  if (command_.has_sip_keys() && command_.is_initial_offer()) {
    return compute_accepted_invite_key(command_.call_id, keys.from_tag, *command_.sip.cseq);
  }
  if (keys.from_tag.empty() || keys.to_tag.empty()) return 0;
  return compute_dialog_key(command_.call_id, keys.from_tag, keys.to_tag);
}

std::uint64_t Transaction::get_call_key() const {
  // The end of one INVITE says nothing about the next one, which follows a challenge, for example.
  const bool may_be_first_invite =
      command_.sip.method == SipKeys::Method::invite && (command_.is_initial_offer() || command_.sip.is_response);
  return may_be_first_invite ? compute_invite_key(command_.call_id, command_.get_header_keys(), *command_.sip.cseq)
                             : compute_call_key(command_.call_id);
}

std::array<std::uint64_t, 2> Transaction::list_new_party_keys() const {
  if (command_.sip.method != SipKeys::Method::invite) return {get_dialog_key(), get_early_dialog_key()};
  // The proxy may have sent a failed INVITE to its next target, which has created the call again.
  return {get_dialog_key(),
          compute_acknowledged_invite_key(command_.call_id, command_.get_header_keys(), *command_.sip.cseq)};
}

std::uint64_t Transaction::get_early_dialog_key() const {
  const DialogKeys& keys = command_.keys;
  if (command_.has_sip_keys() && command_.is_initial_offer())
    return compute_acknowledged_invite_key(command_.call_id, keys, *command_.sip.cseq);
  if (keys.from_tag.empty() || keys.to_tag.empty()) return 0;
  if (command_.sip.method == SipKeys::Method::invite && command_.sip.is_response) {
    return compute_invite_key(command_.call_id, command_.get_header_keys(), *command_.sip.cseq);
  }
  const bool is_in_response = command_.options.is_provisional || command_.options.is_final;
  return compute_early_dialog_key(command_.call_id,
                                  {keys.from_tag, keys.to_tag, is_in_response ? keys.via_branch : ""});
}

Transaction::Step Transaction::delete_call(Reply reply, std::vector<std::uint64_t> tombstone_keys) {
  reply_ = std::move(reply);
  phase_ = Phase::deleting;
  control::DeleteCall request{command_.call_id, fingerprint_, kWaitsForDrain, std::move(tombstone_keys)};
  std::vector<std::uint64_t>& keys = request.tombstone_keys;
  keys.push_back(compute_call_key(command_.call_id));
  // A successor of release 0.2.0 looks this key up instead, for a first offer with a via-branch.
  keys.push_back(compute_dialog_key(command_.call_id, "", ""));
  // A retry of a failed INVITE may get the same To tag.
  if (command_.has_sip_keys() && command_.sip.method != SipKeys::Method::bye) {
    if (command_.sip.method == SipKeys::Method::ack || command_.keys.to_tag.empty()) {
      keys.push_back(compute_invite_key(command_.call_id, command_.keys, *command_.sip.cseq));
    }
    if (command_.sip.method == SipKeys::Method::ack)
      keys.push_back(compute_acknowledged_invite_key(command_.call_id, command_.keys, *command_.sip.cseq));
    return request;
  }
  if (const std::uint64_t key = get_dialog_key(); key != 0 && std::ranges::count(keys, key) == 0) keys.push_back(key);
  return request;
}

Transaction::Step Transaction::handle_write(const control::Response& response) {
  const Outcome outcome = response.outcome;
  const bool is_read_stale = outcome == Outcome::version_mismatch || outcome == Outcome::conflict;
  // A retransmitted first offer shares the refusal of its original, which has then left no call.
  const bool may_lack_call = outcome == Outcome::no_capacity && command_.is_initial_offer() && attempt_count_ == 0;
  if (may_lack_call) update_refusal_ = response.message;
  if ((is_read_stale || may_lack_call) && ++attempt_count_ < kMaxAttemptCount) return repeat_read();
  if (phase_ == Phase::deleting && outcome == Outcome::not_found) return make_unknown_delete_reply(command_);
  if (phase_ == Phase::deleting && outcome == Outcome::duplicate) return make_reply("ok");
  const bool is_transient =
      is_refusal(outcome) || outcome == Outcome::version_mismatch || outcome == Outcome::not_found;
  if (is_transient && command_.has_sip_keys()) return make_error_reply(response.message);
  if (outcome != Outcome::ok && outcome != Outcome::duplicate) return refuse_description(response.message);
  if (command_.is_media_command()) {
    // This read has the duration that the engine has reported. Its statistics show that the workers have a new block.
    phase_ = Phase::confirming;
    return control::GetCall{.id = command_.call_id, .includes_statistics = true};
  }
  if (reply_) return std::move(*reply_);
  if (response.calls.empty() || response.calls.front().legs.size() < kMaxLegCount) {
    return make_error_reply(kUnknownCallReason);
  }
  return make_description_reply(response.calls.front());
}

Reply Transaction::make_description_reply(const control::CallRecord& record) {
  if (command_.options.expects_refusal) return make_error_reply("expect-refusal: the SDP is not refused");
  sdp::LocalEndpoints endpoints{};
  for (std::size_t index = forwarded_.leg_index; index < record.legs.size(); index += 2)
    endpoints[index / 2] = record.legs[index].local;
  return make_reply("ok", "sdp",
                    sdp::rewrite_description(description_, forwarded_.media, endpoints, forwarded_.origin));
}

}  // namespace pomona::ng
