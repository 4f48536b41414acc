#pragma once

#include <map>

#include "control/replicated_table.hpp"
#include "proto/engine.pb.h"

namespace pomona::control {

// The relay's side of the engines' control connections (docs/engine-protocol.md): registration on every relay, and on
// the active reconciliation, sessions and quotas.
class EngineLinks {
 public:
  EngineLinks(const Config& config, ReplicatedTable& state, Effects& effects)
      : config_(config), state_(state), effects_(effects) {}

  Result<> handle_message(ConnectionId connection, std::string_view payload);
  void handle_disconnection(ConnectionId connection);

  // Starts acting as the active of `epoch`. Engines are told over the next rounds, or when they have session changes:
  // their inventories would otherwise delay the first commits, which the media waits for.
  void activate_links(Epoch epoch);
  void deactivate_links();

  // Turns the open transaction's session changes into one message per engine.
  void encode_session_changes();

  // Called once per probe round. Sends `demand` where it is due, and reports loads that fell toward a lowered quota.
  void finish_round(const proto::Demand& demand);

  // Returns the number of rounds for which the engine has owed an answer, or nothing if it has no connection.
  std::optional<std::uint32_t> get_unanswered_round_count(const rules::Engine& engine) const;
  // Returns whether the disconnected engine of `record` has registered again, and `record` holds no drain that the new
  // incarnation has yet to inherit.
  bool is_replaced(const proto::EngineRecord& record) const;

 private:
  struct Link {
    proto::Register registration;
    bool is_activated = false;
    // Its sessions equal the table's once the messages of all transactions have arrived.
    bool is_reconciled = false;
    // Set while a Demand is unanswered.
    std::optional<std::uint32_t> unanswered_round_count;
    // Until the next Demand, counted in rounds.
    Duration demand_delay{};
    proto::QuotaOffer offer;
    std::uint64_t reported_quota = 0;
  };

  Result<> register_engine(ConnectionId connection, const proto::Register& registration);
  void activate_link(ConnectionId connection, Link& link);
  void reconcile_sessions(ConnectionId connection, Link& link, const proto::Inventory& inventory);
  void report_session_failure(const proto::SessionFailure& failure);
  Result<> accept_offer(ConnectionId connection, Link& link, const proto::QuotaOffer& offer);
  // A restarted engine may serve other groups, and visits this one too briefly for is_replaced. Without quota, its
  // previous record is erased instead of staying down.
  void withdraw_previous_quota(std::string_view name);
  // Returns the bound on the group's load that the table implies for the link's last offer.
  std::uint64_t get_quota_in_use(const Link& link) const;
  void report_quota(ConnectionId connection, Link& link);
  bool is_run_drained(std::uint64_t run_id) const;
  const rules::Engine* find_engine(std::uint64_t incarnation) const;
  proto::RelayMessage create_message() const;

  const Config& config_;
  ReplicatedTable& state_;
  Effects& effects_;
  std::optional<Epoch> active_epoch_;
  std::map<ConnectionId, Link> links_;
  absl::flat_hash_map<std::uint64_t, ConnectionId> connections_by_incarnation_;
};

}  // namespace pomona::control
