#pragma once

#include <set>

#include "fleet/membership.hpp"

namespace pomona::fleet {

// The home's side of a synchronization, which follows each change of the fleet and each loss of changes. First every
// group confirms that it has the same FleetState, so that no earlier home grants claims any more. Then each repeats
// the claims that its legs have (repeater.hpp). Only then does the home grant claims of the addresses that it gained.
//
// Groups that have served calls apart may have the same addresses open, and disagree on their home. So each tells those
// with another FleetState its open ranges, and closes those that overlap theirs.
class Synchronizer {
 public:
  Synchronizer(Context& context, Membership& membership) : context_(context), membership_(membership) {}

  void handle_reply(GroupId sender, const Message& reply);
  void handle_open_range(const Message& message);
  void send_due_requests();

 private:
  void start_round(Message::Type type);
  void send_open_ranges(GroupId receiver);

  Context& context_;
  Membership& membership_;
  // Of the membership, when the running round began.
  std::optional<std::uint64_t> version_;
  Message request_;
  std::set<GroupId> awaited_groups_;
  GroupTime retry_time_{};
};

}  // namespace pomona::fleet
