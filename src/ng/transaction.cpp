#include "ng/transaction.hpp"

#include "api/call_validation.hpp"
#include "sdp/proto_conversion.hpp"
#include "sdp/rewriter.hpp"

namespace pomona::ng {
namespace {

using control::Outcome;
using Type = Command::Type;

// A write is retried if another client changed the call after the read, which is rare.
constexpr int kMaxAttemptCount = 3;

Result<> validate_endpoints(const proto::Media& media) {
  for (const proto::Endpoint* endpoint : {&media.endpoint(), &media.rtcp_endpoint()}) {
    if (endpoint->address() == 0) continue;
    if (auto result = api::validate_remote(to_endpoint(*endpoint)); !result) return result;
  }
  return {};
}

}  // namespace

Transaction::Step Transaction::get_first_step() const {
  if (command_.type == Type::list) return control::ListCalls{.limit = command_.list_limit};
  return control::GetCall{command_.call_id, command_.type == Type::query || command_.type == Type::delete_call,
                          is_speculating_};
}

Transaction::Step Transaction::handle_response(const control::Response& response) {
  Step step = compute_next_step(response);
  // A reply that no write precedes must rest on a committed read.
  if (std::exchange(is_speculating_, false) && std::holds_alternative<Reply>(step) && !is_refusal(response.outcome)) {
    return repeat_read();
  }
  return step;
}

Transaction::Step Transaction::repeat_read() {
  phase_ = Phase::reading;
  reply_.reset();
  return get_first_step();
}

Transaction::Step Transaction::compute_next_step(const control::Response& response) {
  if (response.outcome == Outcome::not_active) return NoReply{};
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
    // Recording the fingerprint keeps a late copy of this datagram from deleting a later call with the same call-id.
    return delete_call(make_unknown_delete_reply(command_));
  }
  if (record == nullptr && command_.type != Type::offer) return make_error_reply(kUnknownCallReason);
  CallSession session = record != nullptr ? CallSession(*record) : CallSession(command_.call_id);
  if (command_.type == Type::query && !command_.is_final) return make_statistics_reply(session, *record, now_);
  if (record != nullptr && session.get_connected_branch() == nullptr) {
    return make_error_reply(fmt::format("call-id: {:?} belongs to a call of the HTTP API", command_.call_id));
  }
  if (command_.type == Type::delete_call) return execute_delete(std::move(session), *record);
  if (command_.type != Type::offer && command_.type != Type::answer) {
    reply_ = command_.type == Type::query ? make_statistics_reply(session, *record, now_) : make_reply("ok");
  } else if (Result<ForwardedMedia> forwarded = apply_description(session)) {
    forwarded_ = std::move(*forwarded);
  } else {
    reply_ = make_error_reply(forwarded.error());
    if (command_.type != Type::offer || !session.record_refused_offer(command_)) return std::move(*reply_);
  }
  session.record_response(command_);
  return write_call(std::move(session), record);
}

Transaction::Step Transaction::execute_delete(CallSession&& session, const control::CallRecord& record) {
  Reply statistics = make_statistics_reply(session, record, now_);
  const CallSession::DeleteEffect effect = session.apply_delete(command_);
  if (effect == CallSession::DeleteEffect::none) return make_unknown_delete_reply(command_);
  if (effect == CallSession::DeleteEffect::deletes_call) return delete_call(std::move(statistics));
  reply_ = std::move(statistics);
  return write_call(std::move(session), &record);
}

Result<ForwardedMedia> Transaction::apply_description(CallSession& session) {
  if (command_.refusal) return tl::make_unexpected(*command_.refusal);
  Result<sdp::Description> description = sdp::parse_description(command_.sdp, session.get_answered_offer(command_));
  if (!description) return make_error("Failed to parse SDP: {}", description.error());
  description_ = std::move(*description);
  if (const auto result = validate_endpoints(description_.audio); !result) return make_error("sdp: {}", result.error());
  return command_.type == Type::offer ? session.apply_offer(command_, std::move(description_.audio))
                                      : session.apply_answer(command_, std::move(description_.audio));
}

Transaction::Step Transaction::write_call(CallSession&& session, const control::CallRecord* record) {
  const control::EndpointClaims claims = session.get_endpoint_claims();
  Result<proto::Call> call = std::move(session).build_call(command_);
  if (!call) return make_error_reply(call.error());
  phase_ = record == nullptr ? Phase::creating : Phase::updating;
  if (record == nullptr) return control::CreateCall{*call, fingerprint_};
  return control::UpdateCall{*call, record->version, claims, fingerprint_};
}

Transaction::Step Transaction::delete_call(Reply reply) {
  reply_ = std::move(reply);
  phase_ = Phase::deleting;
  // A proxy's worker blocks until the reply, so it must not wait for the drain interval.
  return control::DeleteCall{.id = command_.call_id, .fingerprint = fingerprint_, .waits_for_drain = false};
}

Transaction::Step Transaction::handle_write(const control::Response& response) {
  const Outcome outcome = response.outcome;
  const bool is_read_stale = outcome == Outcome::version_mismatch || outcome == Outcome::conflict;
  if (is_read_stale && ++attempt_count_ < kMaxAttemptCount) return repeat_read();
  if (phase_ == Phase::deleting && outcome == Outcome::not_found) return make_unknown_delete_reply(command_);
  if (phase_ == Phase::deleting && outcome == Outcome::duplicate) return make_reply("ok");
  if (outcome != Outcome::ok && outcome != Outcome::duplicate) return make_error_reply(response.message);
  if (reply_) return std::move(*reply_);
  if (response.calls.empty() || response.calls.front().legs.size() != kMaxLegCount) {
    return make_error_reply(kUnknownCallReason);
  }
  return make_description_reply(response.calls.front());
}

Reply Transaction::make_description_reply(const control::CallRecord& record) {
  set_endpoint(*forwarded_.media.mutable_endpoint(), record.legs[forwarded_.leg_index].local);
  return make_reply("ok", "sdp", sdp::rewrite_description(description_, forwarded_.media, command_.replaces_origin));
}

}  // namespace pomona::ng
