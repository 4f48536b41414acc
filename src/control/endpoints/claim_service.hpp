#pragma once

#include "control/table/replicated_table.hpp"
#include "fleet/node.hpp"

namespace pomona::control {

// How each leg of a request competes with the calls of other groups. A leg without a mode takes a changed endpoint.
using ClaimModes = std::array<std::optional<proto::ClaimMode>, kMaxTotalLegCount>;

// Returns how long a request waits for its claims, and how long a group must be silent before it can be declared gone.
GroupTime get_claim_timeout(const Config& config);

ClaimModes to_claim_modes(const EndpointClaims& claims);

// Returns whether this group may give new legs endpoints of `address`.
bool may_serve_address(const Config& config, const rules::RuleTable& table, Ipv4Address address);

// On the active, for one epoch: joins the claims between groups (docs/fleet.md) to the table, the requests and the data
// plane.
class ClaimService final : private fleet::Host {
 public:
  ClaimService(const Config& config, ReplicatedTable& state, ResponseQueue& responses, Effects& effects, Epoch epoch);

  // Call it before any request, and again when the configuration or the level may have changed.
  void apply_config(FeatureLevel feature_level);
  // For a table that was started from disk.
  void void_claims();
  Response declare_group_gone(GroupId group);

  // Claims the endpoints that the legs of `state` would gain with `call`, and detaches those that other groups keep.
  // `rule` is the call's present state, if any. Unless it returns a refusal, the caller must put the rule. If
  // is_waiting is true after a refusal, the result is still open.
  std::optional<Response> acquire_endpoints(const rules::CallDescription& call, const rules::Rule* rule,
                                            const ClaimModes& modes, proto::PutRule& state);
  bool is_waiting() { return node_.get_claimant().has_waiting_caller(); }
  // Call it once after each wait. `continuation` must repeat all that has led to acquire_endpoints.
  void suspend_caller(std::function<void()> continuation, std::optional<RequestId> request = {});
  const absl::btree_set<RequestId>& get_waiting_requests() const { return waiting_requests_; }

  // Returns false unless `report` is the answer to a check that this object has started.
  bool handle_silent_leg(const dataplane::CandidateHeard& report);
  fleet::Node& get_node() { return node_; }
  std::vector<GroupStatus> list_group_states() const;

 private:
  const rules::RuleTable& get_table() const override { return state_.get_table(); }
  GroupTime get_time() const override { return state_.get_time(); }
  void execute_command(absl::FunctionRef<void(proto::Command&)> fill_command) override;
  bool is_draining(Endpoint endpoint) const override { return responses_.is_draining(endpoint); }
  std::uint64_t start_drain() override { return responses_.add_empty_drain(); }
  bool is_drain_finished(std::uint64_t number) const override { return responses_.is_drain_finished(number); }
  bool has_drain_interval_ended(std::uint64_t number) const override {
    return responses_.has_drain_interval_ended(number);
  }
  void challenge_leg(const rules::Leg& leg) override;
  void check_silence(const rules::Leg& leg, Endpoint endpoint) override;
  void report_detached_call(const rules::Rule& rule) override;
  void send_datagram(Ipv4Address destination, std::string payload) override;

  const Config& config_;
  ReplicatedTable& state_;
  ResponseQueue& responses_;
  Effects& effects_;
  bool is_enabled_ = false;
  FeatureLevel feature_level_{};
  absl::btree_set<RequestId> waiting_requests_;
  fleet::Node node_;
};

}  // namespace pomona::control
