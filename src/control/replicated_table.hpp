#pragma once

#include <absl/functional/function_ref.h>

#include <boost/circular_buffer.hpp>
#include <memory>

#include "control/response_queue.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Joins the rule table to the log. Commands, whether executed on the active or received from it, change the table at
// once, and their effects collect in the open transaction.
class ReplicatedTable final : public replication::StateMachine, private rules::TableObserver {
 public:
  ReplicatedTable(const Config& config, ResponseQueue& responses);

  const rules::RuleTable& get_table() const { return *table_; }
  // Returns the last complete table, which differs from get_table while a snapshot arrives.
  const rules::RuleTable& get_complete_table() const { return previous_table_ ? *previous_table_ : *table_; }
  Transaction& get_transaction() { return transaction_; }

  // Sets the time of the next log entry, unless it already has commands: all commands of an entry share one time.
  void advance_time(GroupTime now);
  GroupTime get_time() const { return time_; }
  // Returns when this relay last applied a change of a call's pin.
  GroupTime get_last_repin_time() const { return last_repin_time_; }

  // Applies the command that `fill_command` fills in, and adds it to the next log entry.
  template <typename Function>
  void execute_command(Function fill_command) {
    append_command([&](proto::Command& command) {
      fill_command(command);
      table_->apply_command(command, time_, *this);
    });
  }
  // Like execute_command, for a PutRule. `call` replaces the call of `state`, which it may move from.
  void put_rule(proto::PutRule& state, const rules::CallDescription& call);

  // Like execute_command, for a SetMapping of `rule`. Its effect is a PendingMapping.
  void set_mapping(const rules::Rule& rule, const dataplane::MappingProposal& proposal);
  // Sends the engines the mappings and teardowns that the previous active may not have. The mappings are in use from
  // the takeover on, and the engine of a deleted call may be silent, so neither waits for the reconciliation.
  void repeat_recent_changes();
  // Like execute_command. The tombstone is stored with the calls of `pin`.
  void add_tombstone(std::uint64_t key, rules::Pin pin);
  void erase_rule(const rules::Rule& rule);
  void put_engine(const proto::EngineRecord& record);
  // Gives the table a new revision, which is at least `minimum`.
  void advance_revision(rules::Revision minimum = 0);
  // Discards an incomplete snapshot and calls `change_table`, whose commands are not logged.
  void rewrite_table(absl::FunctionRef<void()> change_table);
  // Only within rewrite_table.
  void clear_tombstones() { table_->clear_tombstones(); }

  std::size_t get_command_count() const { return command_count_; }
  std::size_t get_entry_size() const { return entry_.size(); }
  // Returns the log entry for the commands executed since the previous call. It is never empty.
  std::string take_entry();

  void apply_entry(std::string_view payload) override;
  std::unique_ptr<replication::SnapshotSource> create_snapshot() override;
  void reset_state() override;
  Result<> restore_chunk(std::string_view chunk) override;
  void finish_restore() override { previous_table_.reset(); }

 private:
  template <typename Function>
  void append_command(Function fill_command) {
    batch_.Clear();
    fill_command(*batch_.add_commands());
    if (!is_logging_) return;
    // Concatenated messages parse as one, whose repeated fields are concatenated.
    batch_.AppendToString(&entry_);
    ++command_count_;
  }

  void handle_rule_change(const rules::Rule& rule, rules::Pin previous_pin) override;
  void handle_rule_erasure(const rules::Rule& rule) override;
  void handle_mapping_change(const rules::Leg& leg) override;
  void handle_endpoint_release(Endpoint remote) override;
  void handle_engine_change(const proto::EngineRecord& record, const proto::EngineRecord& previous) override;

  const Config& config_;
  ResponseQueue& responses_;
  std::unique_ptr<rules::RuleTable> table_;
  // If the active fails during a snapshot, this may be the only copy of some calls.
  std::unique_ptr<rules::RuleTable> previous_table_;
  bool is_logging_ = true;
  GroupTime time_{};
  boost::circular_buffer<std::pair<GroupTime, LegSlot>> recent_mappings_{1024};
  GroupTime last_repin_time_ = GroupTime::min();
  // Of the latest stall, whose queued requests are checked as of its start.
  GroupTime stall_start_time_{};
  GroupTime backlog_end_time_{};
  // Holds one command at a time, so that it stays in the cache.
  proto::CommandBatch batch_;
  std::string entry_;
  std::size_t command_count_ = 0;
  Transaction transaction_;
};

}  // namespace pomona::control
