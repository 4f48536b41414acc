#pragma once

#include <memory>

#include "control/calls/response_queue.hpp"
#include "control/calls/sbc_limiter.hpp"
#include "control/table/stall_evidence.hpp"
#include "rules/batch_decoder.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Joins the rule table to the log. Commands, whether executed on the active or received from it, change the table at
// once, and their effects collect in the open transaction.
class ReplicatedTable final : public replication::StateMachine, private rules::TableObserver {
 public:
  ReplicatedTable(const Config& config, ResponseQueue& responses);

  const rules::RuleTable& get_table() const { return *table_; }
  Transaction& get_transaction() { return transaction_; }
  SbcLimiter& get_sbc_limiter() { return sbc_limiter_; }
  const SbcLimiter& get_sbc_limiter() const { return sbc_limiter_; }

  // Sets the time of the next log entry, unless it already has commands: all commands of an entry share one time.
  void advance_time(GroupTime now);
  GroupTime get_time() const { return time_; }
  // Returns when this relay last applied a change of a call's pin.
  GroupTime get_last_repin_time() const { return last_repin_time_; }
  const StallEvidence& get_stall_evidence() const { return stall_evidence_; }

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

  // These are like execute_command too.
  void add_tombstone(std::uint64_t key);
  void add_tombstone(std::uint64_t key, std::chrono::seconds lifetime);
  void erase_rule(const rules::Rule& rule, proto::EndCause cause);
  void put_engine(const proto::EngineRecord& record);
  // Gives the table a new revision, which is at least `minimum`.
  void advance_revision(rules::Revision minimum = 0);
  // Sets the group clock to `min_outage` after the last entry, unless it is between that and `max_outage` after it.
  void continue_group_time(GroupTime min_outage, GroupTime max_outage);

  std::size_t get_command_count() const { return command_count_; }
  // Whoever executes commands for any number of inputs or calls must start another entry once this is true. What one
  // input adds until then is far below replication::kMaxPayloadSize.
  bool is_entry_full() const { return command_count_ >= kFullCommandCount || entry_.size() >= kFullEntrySize; }
  // Returns the log entry for the commands executed since the previous call. It is never empty.
  std::string take_entry();

  void apply_entry(std::string_view payload) override;
  std::unique_ptr<replication::SnapshotSource> create_snapshot() override;
  void reset_state() override;
  Result<> restore_chunk(std::string_view chunk) override;
  void expect_payloads(const std::vector<std::string_view>& payloads) override { decoder_.expect_payloads(payloads); }
  void finish_restore() override {}

 private:
  static constexpr std::size_t kFullCommandCount = 4096;
  // In bytes.
  static constexpr std::size_t kFullEntrySize = std::size_t{1} << 20;

  template <typename Function>
  void append_command(Function fill_command) {
    batch_.Clear();
    fill_command(*batch_.add_commands());
    // Concatenated messages parse as one, whose repeated fields are concatenated.
    batch_.AppendToString(&entry_);
    ++command_count_;
  }

  void handle_rule_change(const rules::Rule& rule, rules::Pin previous_pin) override;
  void handle_tentative_change(const rules::Rule& rule, const proto::UndoRecord& undo) override;
  void handle_finalization(const rules::Rule& rule) override;
  void add_leg_commands(const rules::Rule& rule);
  // Starts a drain for each endpoint that only the previous description of `rule` has. Returns whether the data plane
  // had that description.
  bool end_previous_rule(const rules::Rule& rule);
  void handle_pin_change(const rules::Rule& rule, rules::Pin previous_pin) override;
  void add_session_changes(const rules::Rule& rule, rules::Pin previous_pin);
  void handle_rule_erasure(const rules::Rule& rule) override;
  void handle_call_end(const rules::Rule& rule, proto::EndCause cause, GroupTime time) override;
  void handle_leg_erasure(const rules::Leg& leg) override;
  void handle_mapping_change(const rules::Leg& leg) override;
  void handle_endpoint_release(Endpoint remote) override;
  void handle_engine_change(const proto::EngineRecord& record, const proto::EngineRecord& previous) override;

  const Config& config_;
  ResponseQueue& responses_;
  std::unique_ptr<rules::RuleTable> table_;
  SbcLimiter sbc_limiter_;
  // The calls whose previous description the data plane has (previous_rule.hpp), each with the endpoints in that.
  absl::flat_hash_map<LegSlot, std::vector<Endpoint>> previous_endpoints_;
  GroupTime time_{};
  GroupTime last_repin_time_ = GroupTime::min();
  StallEvidence stall_evidence_;
  // Of the latest stall, whose queued requests are checked as of its start.
  GroupTime stall_start_time_{};
  GroupTime backlog_end_time_{};
  // Holds one command at a time, so that it stays in the cache.
  proto::CommandBatch batch_;
  std::string entry_;
  std::size_t command_count_ = 0;
  Transaction transaction_;
  rules::BatchDecoder decoder_;
};

}  // namespace pomona::control
