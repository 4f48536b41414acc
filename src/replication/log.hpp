#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.hpp"
#include "failover/running_clock.hpp"
#include "replication/state_machine.hpp"

namespace pomona::replication {

// Who appended an entry. Two logs that have the same term at one index are equal up to that index.
struct Term {
  Epoch epoch{};
  Incarnation incarnation{};

  bool operator==(const Term&) const = default;
};

struct EntryId {
  Term term;
  LogIndex index = 0;

  bool operator==(const EntryId&) const = default;
};

// The retained end of the log: the entries after the base.
class Log {
 public:
  struct Entry {
    std::string_view payload;
    // Holds `payload`.
    std::shared_ptr<const std::string> block;
    // When the entry reached this relay.
    failover::RunningTime append_time;
    // The size of the log up to and including this entry.
    std::uint64_t end_offset = 0;
  };

  // `base` is the last entry that the state covers without the log; by default that of the empty state.
  explicit Log(EntryId base = {}) : base_index_(base.index), term_ends_{base} {}

  void append_entry(Term term, std::string payload, failover::RunningTime now);
  // `index` is at least the base.
  void truncate_after(LogIndex index);
  // Discards the oldest entries, up to `max_index`, while the log is larger than `max_size`.
  void discard_prefix(LogIndex max_index, std::size_t max_size);

  LogIndex get_base_index() const { return base_index_; }
  LogIndex get_last_index() const { return base_index_ + entries_.size(); }
  const Entry& get_entry(LogIndex index) const { return entries_.at(index - base_index_ - 1); }
  // Returns the size of the entries after `index`, which is at least the base.
  std::size_t get_size_after(LogIndex index) const { return get_offset(get_last_index()) - get_offset(index); }
  // The last entry of each term from the base on. Never empty.
  const std::vector<EntryId>& get_term_ends() const { return term_ends_; }
  // Returns the last entry of the term that `index` belongs to.
  EntryId get_term_end(LogIndex index) const;
  // Returns the highest index, at least the base, up to which a log with `other_term_ends` equals this one.
  std::optional<LogIndex> find_match(const std::vector<EntryId>& other_term_ends) const;

 private:
  // Returns a block that ends with `payload`.
  std::shared_ptr<const std::string> store_payload(std::string payload);

  std::uint64_t get_offset(LogIndex index) const {
    return index == base_index_ ? base_offset_ : get_entry(index).end_offset;
  }

  LogIndex base_index_;
  std::uint64_t base_offset_ = 0;
  std::deque<Entry> entries_;
  // Small payloads are appended to it. Allocated one by one, they fragment the heap (journal/memory-growth.md).
  std::shared_ptr<std::string> open_block_;
  std::vector<EntryId> term_ends_;
};

}  // namespace pomona::replication
