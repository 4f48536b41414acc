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

  std::optional<Holder> find_holder(Endpoint endpoint) const;
  void set_claim(Endpoint endpoint, rules::Claim claim);
  // Erases the entry of `endpoint` if `claim` covers it.
  void erase_claim(Endpoint endpoint, rules::Claim claim);
  // Ends all media of the leg that holds `endpoint`, if there is one, or only its RTCP.
  void detach_holder(Endpoint endpoint);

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
