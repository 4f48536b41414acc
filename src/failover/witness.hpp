#pragma once

#include <set>

#include "failover/heartbeat_codec.hpp"
#include "failover/voter.hpp"

namespace pomona::failover {

// What a witness needs to keep the log of one group.
struct FollowOrder {
  GroupId group{};
  VoterId voter{};
  VirtualEndpointSpace virtual_endpoints;
  std::chrono::seconds port_quarantine{};
  std::chrono::seconds tombstone_lifetime{};
};

// The voters of one witness: one for each group that sends it a request. The first promise binds a group's id to its
// virtual endpoints for good, so a second group with that id cannot start. No I/O and no clock.
class Witness {
 public:
  static constexpr std::size_t kMaxGroupCount = 256;

  class Storage {
   public:
    virtual ~Storage() = default;
    // Returns an empty vote if there is none. After an error, the group's next request repeats the call.
    virtual Result<Vote> load_vote(GroupId group, VoterId voter) = 0;
    // Does not block. Witness::handle_write_result must follow after it has returned.
    virtual void start_write(GroupId group, VoterId voter, const Vote& vote) = 0;
    // Called once for each voter, and does not block. Witness::set_journal reports the outcome.
    virtual void follow_log(const FollowOrder& order) = 0;
  };

  // `incarnation` is random, and names each voter that has no vote. `storage` outlives this object.
  Witness(const ClusterSecret& cluster_secret, Incarnation incarnation, Storage& storage)
      : codec_(cluster_secret), incarnation_(incarnation), storage_(storage) {}

  // Accepts any bytes, and returns the reply for their source. `now` is read after the receipt, and never decreases.
  Result<std::string> handle_datagram(Bytes datagram, TimePoint now);
  void handle_write_result(GroupId group, VoterId voter, Result<> result, TimePoint now);
  void set_journal(GroupId group, VoterId voter, const JournalReport& journal) {
    voters_.at({group, voter}).set_journal(journal);
  }

 private:
  Result<Voter*> find_voter(const Heartbeat& request, TimePoint now);
  void follow_log(const Heartbeat& request, const Vote& vote);
  void write_changed_vote(GroupId group, VoterId voter, TimePoint now);

  HeartbeatCodec codec_;
  Incarnation incarnation_;
  Storage& storage_;
  std::map<std::pair<GroupId, VoterId>, Voter> voters_;
  std::set<std::pair<GroupId, VoterId>> following_voters_;
};

}  // namespace pomona::failover
