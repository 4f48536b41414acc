#pragma once

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <span>
#include <utility>
#include <vector>

#include "replication/state_machine.hpp"

namespace pomona::replication {

// A state machine whose state is the list of applied payloads.
class ListMachine : public StateMachine {
 public:
  static constexpr std::size_t kValuesPerChunk = 200;

  void apply_entry(std::string_view payload) override {
    check_invariant(!is_restoring, "entries follow a complete snapshot");
    values.emplace_back(payload);
  }

  std::unique_ptr<SnapshotSource> create_snapshot() override { return std::make_unique<Source>(values); }

  void reset_state() override {
    values.clear();
    is_restoring = false;
    ++reset_count;
  }

  Result<> restore_chunk(std::string_view chunk) override {
    is_restoring = true;
    if (std::exchange(refuses_next_chunk, false)) {
      return make_error("chunk is refused");
    }
    const std::vector<std::string> restored = absl::StrSplit(std::string(chunk), ',');
    values.insert(values.end(), restored.begin(), restored.end());
    return {};
  }

  void finish_restore() override { is_restoring = false; }

  std::vector<std::string> values;
  int reset_count = 0;
  bool is_restoring = false;
  bool refuses_next_chunk = false;

 private:
  class Source : public SnapshotSource {
   public:
    explicit Source(std::vector<std::string> values) : values_(std::move(values)), unread_(values_) {}

    std::optional<std::string> read_chunk() override {
      const auto chunk = unread_.first(std::min(unread_.size(), kValuesPerChunk));
      unread_ = unread_.subspan(chunk.size());
      return chunk.empty() ? std::nullopt : std::optional(absl::StrJoin(chunk, ","));
    }

   private:
    std::vector<std::string> values_;
    std::span<const std::string> unread_;
  };
};

}  // namespace pomona::replication
