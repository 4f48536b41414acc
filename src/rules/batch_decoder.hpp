#pragma once

#include <deque>
#include <future>
#include <memory>
#include <string_view>
#include <vector>

#include "common/result.hpp"

namespace pomona::rules {

class RuleTable;
class TableObserver;

// Applies serialized command batches to a table. Parsing is half of that work and needs no table, so it does that ahead
// on other threads if it knows what follows (journal/journal-files.md). The result does not depend on them.
class BatchDecoder {
 public:
  BatchDecoder();
  ~BatchDecoder();

  // See replication::StateMachine::expect_payloads.
  void expect_payloads(std::vector<std::string_view> payloads);
  Result<> apply_payload(std::string_view payload, RuleTable& table, TableObserver& observer);

 private:
  struct Group;

  // `used_group` is destroyed on the new task's thread.
  void start_task(std::unique_ptr<Group> used_group);

  std::vector<std::string_view> payloads_;
  // The first payload that no task has.
  std::size_t task_index_ = 0;
  std::unique_ptr<Group> group_;
  // Each waits for its thread when it is destroyed.
  std::deque<std::future<std::unique_ptr<Group>>> tasks_;
};

}  // namespace pomona::rules
