#pragma once

#include "replication/state_machine.hpp"
#include "rules/batch_decoder.hpp"
#include "rules/snapshot.hpp"

namespace pomona::witness {

// The rule table without a data plane. A witness needs it only to replace old entries by a snapshot.
class WitnessTable final : public replication::StateMachine, private rules::TableObserver {
 public:
  explicit WitnessTable(const rules::TableConfig& config) : config_(config) {}

  const rules::RuleTable& get_table() const { return *table_; }

  void apply_entry(std::string_view payload) override {
    check_invariant(restore_chunk(payload).has_value(), "a log entry is a CommandBatch");
  }
  std::unique_ptr<replication::SnapshotSource> create_snapshot() override {
    return std::make_unique<rules::Snapshot>(*table_);
  }
  void reset_state() override { table_.emplace(config_); }
  Result<> restore_chunk(std::string_view chunk) override { return decoder_.apply_payload(chunk, *table_, *this); }
  void expect_payloads(const std::vector<std::string_view>& payloads) override { decoder_.expect_payloads(payloads); }
  void finish_restore() override {}

 private:
  const rules::TableConfig config_;
  std::optional<rules::RuleTable> table_{std::in_place, config_};
  rules::BatchDecoder decoder_;
};

}  // namespace pomona::witness
