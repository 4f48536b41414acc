#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/engine_links.hpp"
#include "control/spare_slots.hpp"
#include "control/unconfirmed_legs.hpp"

namespace pomona::control {

// No protobuf message starts with this byte, so it tells a CopyMessage from a replication message.
inline constexpr char kCopyMessagePrefix = 0;

// Adds the sender's identity to `message`, and sends it.
void send_copy_message(const Config& config, RelayId destination, proto::CopyMessage message, Effects& effects);

// On the active, for one epoch: collects copies of the table from engines and relays, decides when to merge them, and
// merges those that come later (docs/recovery.md).
class Recovery {
 public:
  // `clock` is the coordinator's. `append_entry` appends the open transaction to the log.
  Recovery(const Config& config, ReplicatedTable& state, EngineLinks& links, Effects& effects, Epoch epoch,
           GroupClock clock, std::function<void(TimePoint)> append_entry)
      : config_(config),
        state_(state),
        links_(links),
        effects_(effects),
        epoch_(epoch),
        clock_(clock),
        append_entry_(std::move(append_entry)) {}

  // Fences the engines and asks for their copies. Engines that are unknown or unconnected are waited for at least until
  // `connection_deadline`. `table_clock` is the group's clock as of this relay's own copy.
  void start_collection(std::optional<GroupClock> table_clock, TimePoint connection_deadline, TimePoint now);
  bool is_collecting() const { return is_collecting_; }
  bool has_merged() const { return has_merged_; }
  bool is_merge_due(TimePoint now) const;
  // Ends the collection and replaces the table.
  void merge_table(TimePoint now);

  Result<> handle_report(ConnectionId connection, std::uint64_t incarnation, proto::Report page, TimePoint now);
  Result<> handle_copy_page(proto::CopyMessage message, TimePoint now);
  void handle_disconnection(ConnectionId connection) { engine_copies_.erase(connection); }
  // Returns true, and asks for its report, if the engine may have calls that the last merge missed. It must not be
  // reconciled then; its inventory is requested again afterward.
  bool request_late_report(std::uint64_t incarnation, const proto::Inventory& inventory);
  // Called once per `interval`.
  void finish_round(Duration interval);

  // Returns whether a snapshot would erase a copy that may still add calls.
  bool needs_copy(RelayId peer) const;

 private:
  struct PeerCopy {
    TableCopy copy;
    std::uint64_t incarnation = 0;
    std::uint32_t next_slot = 0;
    // Until the request is repeated, counted in rounds.
    Duration request_delay{};
    bool is_collected = false;
    // It is in copies_.
    bool is_pending = false;
  };

  // Returns false if the merge has to convert the times of `copy`, whose first page has just arrived, and the time
  // since `request_time` makes its clock too inexact for that.
  bool accept_clock(const TableCopy& copy, GroupTime request_time);
  void add_copy(TableCopy copy);
  bool is_late_merge_due() const;
  void adopt_late_copies();
  bool awaits_copy(RelayId peer) const;
  void set_unmerged(const rules::Engine& engine, bool is_unmerged);
  void mark_engines_on_this_host();
  proto::CopyRequest create_copy_request() const;
  void request_copy_page(RelayId peer);
  // The time for late copies does not run while no engine is up, because no teardown is acknowledged then.
  void update_deadlines();
  void record_replaced_engines();
  // Gives up the unmerged engines that have restarted, or whose time has run out.
  void expire_unmerged_engines();

  const Config& config_;
  ReplicatedTable& state_;
  EngineLinks& links_;
  Effects& effects_;
  Epoch epoch_;
  GroupClock clock_;
  std::function<void(TimePoint)> append_entry_;

  bool is_collecting_ = false;
  bool has_merged_ = false;
  TimePoint start_time_;
  TimePoint connection_deadline_;
  // Both are counted in rounds, so a stall of this relay counts for nothing.
  Duration silence_{};
  Duration elapsed_time_{};
  // The complete copies. Before the merge, the first is this relay's and has only its roster. After it, they are the
  // late ones that wait for each other.
  std::vector<TableCopy> copies_;
  // One is freed per round, because freeing all would delay the audio.
  std::vector<proto::Report> merged_pages_;
  std::map<ConnectionId, TableCopy> engine_copies_;
  std::map<RelayId, PeerCopy> peer_copies_;
  std::map<std::uint64_t, rules::Revision> reported_revisions_;
  // By incarnation: when its late report was requested.
  std::map<std::uint64_t, GroupTime> late_requests_;
  std::set<std::uint64_t> replaced_engines_;
  UnconfirmedLegs unconfirmed_legs_;
  SpareSlots spare_slots_;
  // Doubles with each rejected clock, so that a slow path delivers its copy too.
  GroupTime max_clock_delay_ = 50ms;
};

}  // namespace pomona::control
