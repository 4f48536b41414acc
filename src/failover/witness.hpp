#pragma once

#include "failover/heartbeat_codec.hpp"
#include "failover/voter.hpp"
#include "failover/witness_incarnation.hpp"

namespace pomona::failover {

// The voters of one witness: one for each group that sends it a request. Of two groups with one id and different
// virtual endpoints, the one whose record it has owns the stored voter until it is absent. The other is refused, so
// that it cannot start, unless it already has an active. No I/O and no clock.
class Witness {
 public:
  static constexpr std::size_t kMaxGroupCount = 256;

  // Keeps each voter's state until the host reboots.
  class Storage {
   public:
    virtual ~Storage() = default;
    // Returns the last state that was stored, or an empty one.
    virtual std::string load_state(GroupId group, VoterId voter) = 0;
    virtual void store_state(GroupId group, VoterId voter, const std::string& state) = 0;
  };

  // `incarnation` is random, and `host_id` is the same after a reboot. Together they form the incarnation of each voter
  // without a stored state. `storage` outlives this object.
  Witness(const ClusterSecret& cluster_secret, Incarnation incarnation, Storage& storage, std::uint32_t host_id = 0)
      : codec_(cluster_secret),
        incarnation_(make_witness_incarnation(host_id, to_underlying(incarnation))),
        storage_(storage) {}

  // Accepts any bytes, and returns the reply for their source. `now` is read after the receipt, and never decreases.
  // An exception from the storage propagates, and the group's next request repeats the failed operation.
  Result<std::string> handle_datagram(Bytes datagram, TimePoint now);

 private:
  struct GroupVoter {
    Voter voter;
    // Of the last request with the virtual endpoints of the voter's record, or else of the voter's start.
    TimePoint owner_request_time;
    std::optional<std::string> unstored_state;
  };

  // For a running group whose id belongs to another one. Its state is not stored.
  struct ExtraVoter {
    GroupId group{};
    VoterId id{};
    VirtualEndpointSpace virtual_endpoints;
    Voter voter;
  };

  HeartbeatCodec codec_;
  Incarnation incarnation_;
  Storage& storage_;
  std::map<std::pair<GroupId, VoterId>, GroupVoter> voters_;
  // None is ever removed, so that no group returns to an earlier incarnation.
  std::vector<ExtraVoter> extra_voters_;
};

}  // namespace pomona::failover
