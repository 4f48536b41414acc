// One group's part in the claims of SBC endpoints (docs/design/claims.md, models/claims.pml). No I/O and no clock.
#pragma once

#include "fleet/pending_legs.hpp"
#include "fleet/repeater.hpp"
#include "fleet/synchronizer.hpp"

namespace pomona::fleet {

// On the active, for one epoch.
class Node {
 public:
  // `host` must outlive the node.
  Node(Host& host, Settings settings, Epoch epoch) : context_(host, std::move(settings), epoch) {}
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // Nothing else may change the table before Membership::apply_configuration.
  Membership& get_membership() { return membership_; }
  const Membership& get_membership() const { return membership_; }
  Claimant& get_claimant() { return claimant_; }

  // `body` has passed ClaimAuthenticator::verify_payload.
  Result<> handle_datagram(Bytes body);
  // Answers Host::check_silence.
  void detach_silent_leg(LegSlot slot, Ssrc ssrc, Endpoint endpoint);
  // Runs the timers and the continuations. `has_lease` says whether the relay can send and receive.
  void poll(bool has_lease);
  // Call it before a log entry is appended, with the endpoints that legs have released in it.
  void finish_entry(std::span<const Endpoint> released_endpoints);
  // Call it after the effects of the entries up to `committed_revision` have been released.
  void send_messages(rules::Revision committed_revision);

 private:
  void dispatch_message(GroupId sender, const Message& message);

  Context context_;
  Membership membership_{context_};
  Claimant claimant_{context_, membership_};
  Synchronizer synchronizer_{context_, membership_};
  Repeater repeater_{context_, membership_, claimant_};
  PendingLegs pending_legs_{context_, claimant_};
  // Keeps its memory between datagrams.
  proto::ClaimDatagram datagram_;
};

}  // namespace pomona::fleet
