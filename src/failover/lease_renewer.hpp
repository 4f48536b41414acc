#pragma once

#include <functional>
#include <mutex>

#include "failover/config.hpp"
#include "failover/heartbeat_codec.hpp"

namespace pomona::failover {

// What a second thread needs to renew the lease while the heartbeat thread is late.
struct RenewalOrder {
  struct Target {
    VoterMember voter;
    Endpoint endpoint;
    TimePoint echo;
    Duration grant_duration{};
  };

  Ballot ballot;
  View view;
  VoterSets required_voters;
  // The other voters that answer.
  std::vector<Target> targets;
  // It runs on the heartbeat thread, which withdraws this order before a promise to another proposer leaves. So it
  // counts toward the quorum without a renewal.
  std::optional<VoterMember> own_voter;
  // When the heartbeat thread is due to run again.
  TimePoint start_time;
  // No renewal extends the lease past this time, so a hung heartbeat thread loses the lease.
  TimePoint end_time;

  // A ballot passes from an active to its successor, and can return. Grants count only within one epoch.
  std::pair<Ballot, Epoch> get_term() const { return {ballot, view.epoch}; }
};

// Renews the lease on its own thread and sockets. A scheduling stall usually stops one CPU, and a crash stops all, so
// the lease can be shorter than a stall (journal/takeover-gap.md). No I/O and no clock.
class LeaseRenewer {
 public:
  // Both threads call `publish_lease`, but never at the same time.
  LeaseRenewer(Config config, std::function<void(Epoch, TimePoint deadline)> publish_lease);

  // For the heartbeat thread, with the values of its Effects.
  void set_lease(Epoch epoch, TimePoint deadline, std::optional<RenewalOrder> order);

  // The next two are for the renewal thread. handle_datagram accepts any bytes.
  void handle_datagram(Bytes datagram);
  // Sends the requests that are due, and returns the time of the next call.
  TimePoint send_requests(TimePoint now, const std::function<void(const Datagram&)>& send_datagram);

 private:
  std::shared_ptr<const RenewalOrder> get_order();

  const Config config_;
  const std::function<void(Epoch, TimePoint)> publish_lease_;
  const HeartbeatCodec codec_{config_.cluster_secret};

  // Protects the next four. It is held for a few instructions, so a stall of one thread rarely stops the other.
  std::mutex mutex_;
  Epoch epoch_{};
  TimePoint deadline_ = TimePoint::min();
  std::shared_ptr<const RenewalOrder> order_;
  // What the renewal thread has obtained under the term and the voters of `order_`.
  TimePoint renewed_deadline_ = TimePoint::min();

  // The rest belongs to the renewal thread, and the two maps to `term_`.
  TimePoint send_time_ = TimePoint::min();
  std::pair<Ballot, Epoch> term_;
  std::map<VoterId, TimePoint> echoes_;
  GrantDeadlines grant_deadlines_;
};

}  // namespace pomona::failover
