#include "ng/transaction.hpp"

#include "api/call_validation.hpp"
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

Result<> validate_endpoints(const proto::Media& media) {
  for (const proto::Endpoint* endpoint : {&media.endpoint(), &media.rtcp_endpoint()}) {
    if (endpoint->address() == 0) continue;
    if (auto result = api::validate_remote(to_endpoint(*endpoint)); !result) return result;
  }
  return {};
}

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
      .precedes_setup = command_.type == Type::query && command_.options.is_probe && command_.options.is_new_call,
      .is_emergency = command_.options.is_emergency};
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
  if (response.outcome == Outcome::engine_refused) return handle_failed_write(response.message);
  const bool is_new_call = phase_ == Phase::creating || (phase_ == Phase::reading && command_.is_initial_offer());
  if (is_new_call && is_refusal(response.outcome)) return make_refusal_reply(command_, response);
  if (phase_ != Phase::reading) return handle_write(response);
  if (response.outcome == Outcome::not_found || response.outcome == Outcome::deleted) return handle_read(nullptr);
  if (response.outcome != Outcome::ok) return make_error_reply(response.message);
  if (command_.type == Type::list) return make_list_reply(response.calls);
  return handle_read(&response.calls.at(0));
}

Transaction::Step Transaction::handle_read(const control::CallRecord* record) {
  if (record == nullptr && command_.type == Type::delete_call) {
    // A merge may still bring back a call of which this command ends only one fork or offer.
    const bool may_be_partial = !command_.keys.to_tag.empty() || !command_.keys.via_branch.empty();
    if (may_be_partial && std::exchange(is_speculating_, false)) return repeat_read();
    // The via-branch of a BYE does not identify the INVITE that it has overtaken.
    const std::string via_branch = command_.options.is_final ? "" : command_.keys.via_branch;
    // Recording the fingerprint keeps a late copy of this datagram from deleting a later call with the same call-id.
    return delete_call(make_unknown_delete_reply(command_),
                       {compute_call_key(command_.call_id), compute_unknown_call_key(command_.call_id, via_branch)});
  }
  if (record == nullptr && command_.type == Type::query && command_.options.is_probe) return make_reply("ok");
  if (record == nullptr && command_.type != Type::offer) return make_error_reply(kUnknownCallReason);
  // Only a committed read tells whether a merge may still bring the dialog back. An offer in a response to the first
  // INVITE starts its dialog, although it has a to-tag.
  const bool starts_dialog =
      command_.is_initial_offer() || command_.options.is_final || command_.options.is_provisional;
  if (record == nullptr && !starts_dialog && std::exchange(is_speculating_, false)) return repeat_read();
  CallSession session = record != nullptr
                            ? CallSession(*record)
                            : CallSession(command_.call_id, std::chrono::floor<std::chrono::seconds>(now_));
  const bool needs_write = command_.options.is_final || command_.options.is_provisional || command_.options.is_probe;
  if (command_.type == Type::query && !needs_write) return make_statistics_reply(session, *record);
  if (record != nullptr && session.get_connected_dialog() == nullptr) {
    return make_error_reply(fmt::format("call-id: {:?} belongs to a call of the HTTP API", command_.call_id));
  }
  if (command_.type == Type::delete_call) return execute_delete(std::move(session), *record);
  if (command_.type == Type::query) {
    const Result<> result = command_.options.is_final ? session.adopt_early_answer(command_.keys) : Result<>();
    if (!result && (command_.options.is_fatal || !session.decline_unanswered_offer(command_.keys))) {
      return make_error_reply(result.error());
    }
    reply_ = make_statistics_reply(session, *record);
    if (!result) reply_->get_object()["warning"] = result.error();
  } else if (command_.type != Type::offer && command_.type != Type::answer) {
    reply_ = make_reply("ok");
  } else if (Result<ForwardedMedia> forwarded = apply_description(session)) {
    forwarded_ = std::move(*forwarded);
  } else {
    reply_ = make_error_reply(forwarded.error());
    if (command_.type != Type::offer || !session.record_refused_offer(command_.keys)) return std::move(*reply_);
    return write_call(std::move(session), record);
  }
  session.record_response(command_);
  return write_call(std::move(session), record);
}

Transaction::Step Transaction::execute_delete(CallSession&& session, const control::CallRecord& record) {
  Reply statistics = make_statistics_reply(session, record);
  const CallSession::DeleteEffect effect = session.apply_delete(command_.keys, command_.options.is_final);
  if (effect == CallSession::DeleteEffect::none) return make_unknown_delete_reply(command_);
  if (effect == CallSession::DeleteEffect::deletes_call)
    return delete_call(std::move(statistics), session.list_dialog_keys());
  reply_ = std::move(statistics);
  return write_call(std::move(session), &record);
}

Result<ForwardedMedia> Transaction::apply_description(CallSession& session) {
  if (command_.options.refusal) return tl::make_unexpected(*command_.options.refusal);
  Result<sdp::Description> description =
      sdp::parse_description(command_.sdp, get_forwarded_codecs(session.get_answered_offer(command_)));
  if (!description) return make_error("Failed to parse SDP: {}", description.error());
  description_ = std::move(*description);
  if (const auto result = validate_endpoints(description_.audio); !result) return make_error("sdp: {}", result.error());
  return command_.type == Type::offer ? session.apply_offer(command_, description_)
                                      : session.apply_answer(command_, description_);
}

Transaction::Step Transaction::write_call(CallSession&& session, const control::CallRecord* record) {
  const control::EndpointClaims claims = session.get_endpoint_claims();
  const bool may_be_repeat = session.may_be_repeat();
  std::shared_ptr<const rules::CallDescription> offered_call;
  if (const auto& offered = session.get_offered_call())
    offered_call = std::make_shared<rules::CallDescription>(*offered);
  Result<proto::Call> call = std::move(session).build_call(command_.options);
  if (!call) return handle_failed_write(call.error());
  phase_ = record == nullptr ? Phase::creating : Phase::updating;
  if (record == nullptr) {
    return control::CreateCall{*call, fingerprint_, get_dialog_key(), list_predecessor_keys(), get_early_dialog_key()};
  }
  return control::UpdateCall{*call,          record->version,         claims,       write_fingerprint_,
                             kWaitsForDrain, std::move(offered_call), may_be_repeat};
}

std::uint64_t Transaction::get_dialog_key() const {
  const DialogKeys& keys = command_.keys;
  if (keys.from_tag.empty() || keys.to_tag.empty()) return 0;
  return compute_dialog_key(command_.call_id, keys.from_tag, keys.to_tag);
}

std::uint64_t Transaction::get_early_dialog_key() const {
  const DialogKeys& keys = command_.keys;
  if (keys.from_tag.empty() || keys.to_tag.empty()) return 0;
  const bool is_in_response = command_.options.is_provisional || command_.options.is_final;
  return compute_early_dialog_key(command_.call_id,
                                  {keys.from_tag, keys.to_tag, is_in_response ? keys.via_branch : ""});
}

std::array<std::uint64_t, 2> Transaction::list_predecessor_keys() const {
  const std::string& via_branch = command_.keys.via_branch;
  // The delete for a failed INVITE without SDP finds no call either, and the retry of that INVITE must succeed.
  if (!command_.is_initial_offer()) return {via_branch.empty() ? 0 : compute_call_key(command_.call_id, via_branch)};
  if (via_branch.empty()) return {compute_call_key(command_.call_id)};
  return {compute_unknown_call_key(command_.call_id, via_branch), compute_unknown_call_key(command_.call_id, "")};
}

Transaction::Step Transaction::delete_call(Reply reply, std::vector<std::uint64_t> tombstone_keys) {
  reply_ = std::move(reply);
  phase_ = Phase::deleting;
  control::DeleteCall request{command_.call_id, fingerprint_, kWaitsForDrain, std::move(tombstone_keys)};
  std::vector<std::uint64_t>& keys = request.tombstone_keys;
  if (const std::uint64_t key = get_dialog_key(); key != 0 && std::ranges::count(keys, key) == 0) keys.push_back(key);
  if (!command_.keys.via_branch.empty()) keys.push_back(compute_call_key(command_.call_id, command_.keys.via_branch));
  return request;
}

Transaction::Step Transaction::handle_write(const control::Response& response) {
  const Outcome outcome = response.outcome;
  const bool is_read_stale = outcome == Outcome::version_mismatch || outcome == Outcome::conflict;
  if (is_read_stale && ++attempt_count_ < kMaxAttemptCount) return repeat_read();
  if (phase_ == Phase::deleting && outcome == Outcome::not_found) return make_unknown_delete_reply(command_);
  if (phase_ == Phase::deleting && outcome == Outcome::duplicate) return make_reply("ok");
  // The update has taken effect, but only the relays have it. After an error, a proxy would have to end the call.
  if (outcome == Outcome::overloaded && !response.calls.empty() && !command_.is_initial_offer()) {
    Reply reply = reply_ ? std::move(*reply_) : make_description_reply(response.calls.front());
    reply.get_object()["warning"] = response.message;
    return reply;
  }
  if (outcome != Outcome::ok && outcome != Outcome::duplicate) return handle_failed_write(response.message);
  if (reply_) return std::move(*reply_);
  if (response.calls.empty() || response.calls.front().legs.size() != kMaxLegCount) {
    return make_error_reply(kUnknownCallReason);
  }
  return make_description_reply(response.calls.front());
}

// A re-offer is recorded as refused, or the delete for its rejection would end the call.
Transaction::Step Transaction::handle_failed_write(const std::string& cause) {
  if (command_.type != Type::offer || command_.is_initial_offer() || command_.options.refusal)
    return make_error_reply(cause);
  command_.options = {.refusal = cause};
  // A retransmission must be executed again, and not be taken for an applied offer.
  write_fingerprint_ = control::Fingerprint::none;
  return repeat_read();
}

Reply Transaction::make_description_reply(const control::CallRecord& record) {
  set_endpoint(*forwarded_.media.mutable_endpoint(), record.legs[forwarded_.leg_index].local);
  return make_reply("ok", "sdp", sdp::rewrite_description(description_, forwarded_.media, forwarded_.origin));
}

}  // namespace pomona::ng
