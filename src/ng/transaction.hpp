#pragma once

#include <variant>

#include "ng/replies.hpp"
#include "sdp/description.hpp"

namespace pomona::ng {

// Executes one ng command as a sequence of control requests: it reads the call, and then writes it on the condition
// that its version is unchanged. Nothing is kept between commands, so any relay that holds the table can continue.
class Transaction {
 public:
  // A relay that is not active must not answer; the new active gets the request instead.
  struct NoReply {};
  using Step = std::variant<NoReply, control::Request, Reply>;

  Transaction(Command command, control::Fingerprint fingerprint, WallTime now)
      : command_(std::move(command)), fingerprint_(fingerprint), now_(now) {}
  // description_ refers to command_.
  Transaction(const Transaction&) = delete;

  // A copy of a refused delete may still end its call, which is all that its client can want.
  bool has_final_refusal() const {
    return command_.has_sdp() || command_.is_media_command() || command_.is_recording_command();
  }
  control::Fingerprint get_fingerprint() const { return fingerprint_; }

  bool is_initial_offer() const { return command_.is_initial_offer(); }
  Step get_first_step() const;
  // `response` answers the request of the previous step.
  Step handle_response(const control::Response& response);

 private:
  Step compute_next_step(const control::Response& response);
  Step repeat_read();
  Step handle_read(const control::CallRecord* record);
  std::optional<Step> handle_unknown_call();
  Step execute_description(CallSession&& session, const control::CallRecord* record);
  Step execute_report(CallSession&& session, const control::CallRecord& record);
  Step execute_media_command(CallSession&& session, const control::CallRecord& record);
  bool records_refusal() const;
  Step refuse_description(const std::string& cause);
  Reply make_refused_reply(std::string_view cause) const;
  Step write_call(CallSession&& session, const control::CallRecord* record);
  // These two return the tombstone keys that rule out the creation of the call, or 0.
  std::uint64_t get_dialog_key() const;
  std::uint64_t get_early_dialog_key() const;
  // Likewise, for a new dialog of an existing call.
  std::array<std::uint64_t, 2> list_new_party_keys() const;
  // Returns the tombstone key that shows that the offer which creates the call may be a copy.
  std::uint64_t get_call_key() const;
  Step delete_call(Reply reply, std::vector<std::uint64_t> tombstone_keys);
  Step handle_write(const control::Response& response);
  Reply make_description_reply(const control::CallRecord& record);

  Command command_;
  control::Fingerprint fingerprint_;
  control::Fingerprint write_fingerprint_ = fingerprint_;
  WallTime now_;
  enum class Phase : std::uint8_t { reading, creating, updating, deleting, confirming } phase_ = Phase::reading;
  // The first read does not wait for a commit, because the write that follows does.
  bool is_speculating_ = command_.type != Command::Type::query && command_.type != Command::Type::list;
  // The group had no room for the call. The next read fails if that is due to an outage.
  bool is_group_full_ = false;
  // From the latest read.
  bool admits_opaque_streams_ = false;
  // Likewise: the SIP keys show that the SDP belongs to a completed exchange.
  bool is_repetition_ = false;
  // Likewise: the call has no service that needs its payload, and this is a media or recording command.
  bool may_start_service_ = false;
  int attempt_count_ = 0;
  // Why the update of a first offer was refused. That stands if the next read still finds the call.
  std::optional<std::string> update_refusal_;
  // The reply to send once the write has committed. If absent, it is made from description_ and forwarded_.
  std::optional<Reply> reply_;
  sdp::Description description_;
  ForwardedMedia forwarded_;
};

}  // namespace pomona::ng
