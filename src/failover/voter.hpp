#pragma once

#include "failover/config.hpp"
#include "failover/heartbeat.hpp"

namespace pomona::failover {

// One group's Paxos acceptor, in a relay or a witness. Accepting a view grants its active a lease: until the grant
// expires, the voter promises nothing to another proposer.
class Voter {
 public:
  // Continues from `stored_state`. If that is empty or invalid, starts without a vote as `new_incarnation`.
  Voter(const std::string& stored_state, Incarnation new_incarnation, TimePoint now);

  // Returns the reply to `request`, whose body is a VoteRequest. `now` must have been read after it was received.
  Heartbeat handle_request(const Heartbeat& request, TimePoint now);
  // Returns false for a duplicate, a replay, or a request that a later one of the same process has overtaken.
  bool is_new_request(const Heartbeat& request) const;
  // Keeps `record` if it is newer than the known one.
  void learn_record(const Record& record);
  void waive_challenges(std::uint64_t generation);
  // Returns the state if it has changed. It must be stored before any reply is sent.
  std::optional<std::string> take_changed_state();

  Incarnation get_incarnation() const { return vote_.incarnation; }
  const std::optional<Record>& get_record() const { return record_; }
  const Ballot& get_promised_ballot() const { return vote_.promised; }
  const std::optional<View>& get_accepted_view() const { return vote_.view; }
  TimePoint get_grant_expiry() const { return grant_expiry_; }
  bool has_recent_grant(TimePoint now) const { return now < last_grant_time_ + kAbsenceTimeout; }
  std::uint64_t get_waived_generation() const { return vote_.waived_generation; }

 private:
  struct RequestReceipt {
    Incarnation requester{};
    // On the requester's clock.
    TimePoint timestamp;
    TimePoint time;
  };

  // Continues as another incarnation, as after a reboot.
  void discard_vote();
  void handle_prepare(const Ballot& ballot, TimePoint now);
  // Returns whether it accepted.
  bool handle_accept(const VoteRequest& request, TimePoint echo, TimePoint grant_start_time, TimePoint now);

  // Only the fields that are stored.
  VoteReply vote_;
  std::optional<Record> record_;
  // Bounds what is left of the grant. It is stored instead of the expiry, which changes with every renewal.
  Duration max_grant_duration_{};
  bool has_changed_ = false;

  TimePoint grant_expiry_;
  // By this process.
  TimePoint last_grant_time_ = TimePoint::min();
  std::map<RelayId, RequestReceipt> newest_requests_;
};

}  // namespace pomona::failover
