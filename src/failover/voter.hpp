#pragma once

#include "failover/config.hpp"
#include "failover/heartbeat.hpp"

namespace pomona::failover {

// One group's Paxos acceptor, in a relay or a witness. Accepting a view grants its active a lease: until the grant
// expires, the voter promises nothing to another proposer.
//
// It answers every request at once, but a reply shows only what is synced to its disk. So a slow disk delays a change
// of the view, and neither the detection of failures nor the renewal of a lease.
class Voter {
 public:
  // Continues from `stored_vote`, as `new_incarnation` if that has none. The previous process may not have synced
  // `stored_vote`, so it is shown only after it has been written again.
  Voter(Vote stored_vote, Incarnation new_incarnation, TimePoint now);

  // Returns the reply to `request`, whose body is a VoteRequest. `now` must have been read after it was received.
  Heartbeat handle_request(const Heartbeat& request, TimePoint now);
  // Returns false for a duplicate, a replay, or a request that a later one of the same process has overtaken.
  bool is_new_request(const Heartbeat& request) const;
  // Returns the vote if a write is due. The next one is not due before handle_write_result.
  std::optional<Vote> start_write(TimePoint now);
  // A success means that the vote of the last start_write is synced.
  void handle_write_result(Result<> result, TimePoint now);

  // Returns the reply to a request that the voter ignores. It shows the vote, so that a removed relay learns its
  // removal.
  Heartbeat refuse_request(const Heartbeat& request, TimePoint now) const;
  // Takes over the view that another voter has accepted, as if the request for it had arrived late. Returns false
  // unless it is newer than this voter's, and no promise excludes it.
  bool adopt_view(const VoteReply& other);

  void set_addresses(std::vector<VoterAddress> addresses) { vote_.addresses = std::move(addresses); }
  void set_journal(const JournalReport& journal) { journal_ = journal; }

  const JournalReport& get_journal() const { return journal_; }
  // Includes the changes that are not synced yet.
  const Vote& get_vote() const { return vote_; }
  TimePoint get_grant_expiry() const { return grant_expiry_; }
  // Increases with each accepted request.
  std::uint64_t get_grant_count() const { return grant_count_; }
  // Returns why the voter cannot change its vote, or an empty string.
  std::string describe_disk_error(TimePoint now) const;

 private:
  struct RequestReceipt {
    Incarnation requester{};
    // On the requester's clock.
    TimePoint timestamp;
    TimePoint time;
    std::optional<Delivery> offer;
  };

  struct Write {
    Vote vote;
    TimePoint start_time;
  };

  void handle_prepare(const VoteRequest& request, TimePoint now);
  // Returns whether it accepted.
  bool handle_accept(const VoteRequest& request, TimePoint echo, TimePoint grant_start_time, TimePoint now);
  void promise_ballot(const VoteRequest& request);
  Heartbeat make_reply(const Heartbeat& request, Duration grant_duration, TimePoint now) const;

  Vote vote_;
  JournalReport journal_;
  std::optional<Vote> synced_vote_;
  std::optional<Write> write_;
  // The smallest max_grant_duration that a restart could find on the disk.
  Duration synced_grant_limit_{};
  // Of the last write.
  Result<> write_result_;
  TimePoint next_write_time_ = TimePoint::min();

  TimePoint grant_expiry_;
  std::uint64_t grant_count_ = 0;
  std::map<RelayId, RequestReceipt> newest_requests_;
};

}  // namespace pomona::failover
