// What the parts of a Node share.
#pragma once

#include "fleet/outbox.hpp"

namespace pomona::fleet {

inline constexpr GroupTime kRetryInterval = 20ms;

struct Settings {
  GroupId group{};
  ClusterSecret secret;
  // How long a request waits for its claims, and how long a group may be silent before it counts as down.
  GroupTime timeout{};
};

// A leg of this group that has, or waits for, the claim of an endpoint.
struct Holder {
  const rules::Rule& rule;
  const rules::Leg& leg;
};

class Context {
 public:
  Context(Host& node_host, Settings node_settings, Epoch epoch);

  // The result exceeds all earlier ones of this group.
  rules::ClaimNumber generate_number() { return ++last_number_; }
  rules::ClaimNumber get_last_number() const { return last_number_; }
  // Makes the grants that have been requested so far invalid, because their home may have changed or forgotten them.
  void start_session() { session_ = generate_number(); }
  std::uint64_t get_session() const { return session_; }

  // `slot` is in use.
  Holder get_holder(LegSlot slot) const;
  // Raises the entry of that kind to `claim`.
  void record_claim(Endpoint endpoint, rules::Claim claim, bool is_shared);
  // Erases the entries of `endpoint` that `claim` covers.
  void erase_claims(Endpoint endpoint, rules::Claim claim, bool keeps_shared_claim = false);
  // Ends all media of the leg in `slot`, or only its RTCP, if it holds `endpoint`.
  void detach_holder(LegSlot slot, Endpoint endpoint);

  Host& host;
  const Settings settings;
  const rules::RuleTable& table = host.get_table();
  const rules::ClaimTable& claims = table.get_claims();
  Outbox outbox{host, settings.secret};

 private:
  rules::ClaimNumber last_number_;
  std::uint64_t session_ = generate_number();
};

}  // namespace pomona::fleet
