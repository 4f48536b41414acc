#pragma once

#include <map>
#include <utility>

#include "control/engines/engine_outbox.hpp"
#include "control/table/replicated_table.hpp"
#include "proto/engine.pb.h"

namespace pomona::control {

// How sure the active is that a new session would reach an engine and start there, in ascending order.
enum class Responsiveness : std::uint8_t {
  // It has answered no recent message on its control connection, by the clock.
  unconfirmed,
  // Its answer to a probe or to a control message is overdue, or it has only just recovered.
  late,
  prompt,
};

// The relay's side of the engines' control connections (docs/design/engine-protocol.md): registration on every relay,
// and on the active activation, liveness and quotas.
class EngineLinks {
 public:
  EngineLinks(const Config& config, ReplicatedTable& state, EngineOutbox& outbox, Effects& effects)
      : config_(config), state_(state), outbox_(outbox), effects_(effects) {}

  Result<> handle_message(ConnectionId connection, const proto::EngineMessage& message);
  // Returns the incarnation that sent `message`, if the message is for this relay as the active.
  std::optional<std::uint64_t> find_sender(ConnectionId connection, const proto::EngineMessage& message) const;
  void handle_disconnection(ConnectionId connection);
  // Restarts the silence of an engine whose Keepalive or reply is queued behind other messages.
  void handle_backlog_progress(ConnectionId connection);

  // Starts acting as the active of `epoch`. Inventories are requested after a delay and over several rounds, unless a
  // call, a suspicion or a recent re-pin needs them sooner: they would delay the commits that the media waits for.
  void activate_links(Epoch epoch);
  // Keeps the inventories that nothing waits for from delaying a re-pin, for a limited time.
  void defer_activation();
  void deactivate_links();

  // These two do nothing if the engine has no connection. The first also sends Activate, and both only once.
  void request_inventory(std::uint64_t incarnation);
  void mark_reconciled(std::uint64_t incarnation);
  // Returns the connection on which the engine has been reconciled with the table, if there is one.
  std::optional<ConnectionId> find_reconciled_connection(std::uint64_t incarnation) const;
  // Something waits for a receipt on `connection`, so a lost segment has to be retransmitted soon.
  void expect_receipt(ConnectionId connection);
  proto::RelayMessage create_message() const;

  // Called once per probe round. Sends the keepalives that are due, and reports loads that fell toward a lowered quota.
  void finish_round(Duration probe_interval, bool has_waiting_requests);

  // Returns whether ordinary calls must wait until shares have changed hands: the group's reserve needs more than its
  // share, or its only engine is to be joined by others whose capacity is still held.
  bool is_admission_suspended() const;
  // Returns the table's revision after the latest reduction of a quota.
  rules::Revision get_reduction_revision() const { return reduction_revision_; }

  bool is_connected(const rules::Engine& engine) const { return find_link(engine) != nullptr; }
  bool is_reconciled(const rules::Engine& engine) const {
    const Link* link = find_link(engine);
    return link != nullptr && link->is_reconciled;
  }
  // Returns what has happened since the previous call, or nothing if the engine has no connection.
  std::optional<placement::ControlState> take_control_state(const rules::Engine& engine);
  // A suspect engine gets a Keepalive at once and then frequently, because an answer shows that it has not crashed.
  void set_health(const rules::Engine& engine, bool is_suspect, bool is_unstable);
  Responsiveness get_responsiveness(const rules::Engine& engine) const;
  // Returns whether the disconnected engine of `record` has registered again, and `record` holds no drain that the new
  // incarnation has yet to inherit.
  bool is_replaced(const proto::EngineRecord& record) const;

 private:
  struct Link {
    proto::Register registration;
    bool is_inventory_requested = false;
    // Its sessions equal the table's once the messages of all transactions have arrived.
    bool is_reconciled = false;
    // Set while a Keepalive is unanswered, and counted in rounds.
    std::optional<Duration> silence;
    // Likewise for a batch.
    std::optional<Duration> receipt_delay;
    bool has_answered = false;
    bool is_suspect = false;
    bool is_unstable = false;
    // Until the next Keepalive, counted in rounds.
    Duration keepalive_delay{};
    // How much earlier the next routine Keepalive is due. It spreads those of one round, whose writes would delay a
    // setup.
    Duration keepalive_lead_time{};
    // When the oldest unanswered Activate or Keepalive was sent, and the latest one that has been answered.
    GroupTime request_time = GroupTime::min();
    GroupTime confirmed_time = GroupTime::min();
    proto::QuotaOffer offer;
    std::uint64_t reported_quota = 0;
  };

  Result<> register_engine(ConnectionId connection, const proto::Register& registration);
  Result<> accept_offer(ConnectionId connection, Link& link, const proto::QuotaOffer& offer);
  // Returns the engine of `link` if the table has a higher quota for it than its last offer.
  const rules::Engine* find_retaining_engine(const Link& link) const;
  // Lowers the retained quotas as far as the reserve allows. With `requires_all`, does nothing unless none then
  // remains.
  void release_quotas(bool requires_all);
  void store_engine(const proto::EngineRecord& record);
  // Returns the bound on the group's load that the table implies for the link's last offer.
  std::uint64_t get_quota_in_use(const Link& link) const;
  void report_quota(ConnectionId connection, Link& link);
  bool is_confirmed(const Link& link) const;
  bool is_run_drained(std::uint64_t run_id) const;
  std::optional<ConnectionId> find_connection(std::uint64_t incarnation) const;
  const Link* find_link(const rules::Engine& engine) const;
  Link* find_link(const rules::Engine& engine) { return const_cast<Link*>(std::as_const(*this).find_link(engine)); }

  const Config& config_;
  ReplicatedTable& state_;
  EngineOutbox& outbox_;
  Effects& effects_;
  std::optional<Epoch> active_epoch_;
  // Until inventories are requested without need, counted in rounds.
  Duration activation_delay_{};
  Duration remaining_deferral_{};
  // Until the next release of retained quotas, likewise.
  Duration release_delay_{};
  rules::Revision reduction_revision_ = 0;
  bool has_interrupted_repin_ = false;
  std::map<ConnectionId, Link> links_;
  absl::flat_hash_map<std::uint64_t, ConnectionId> connections_by_incarnation_;
};

}  // namespace pomona::control
