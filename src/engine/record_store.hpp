#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "common/time.hpp"
#include "proto/engine.pb.h"

namespace pomona::engine {

// An engine's part of a group's rule table, from which the relays rebuild it (docs/recovery.md). It returns the records
// as they were sent, and reads none of their state.
class RecordStore {
 public:
  void apply_batch(const proto::SessionBatch& batch);
  void erase_record(std::uint64_t pin_token) { records_by_pin_token_.erase(pin_token); }
  // Erases expired tombstones, and the records of calls that had moved by `stored_revision`.
  void erase_obsolete_entries(GroupTime now, std::uint64_t stored_revision);

  bool is_empty() const { return records_by_pin_token_.empty() && moved_records_.empty() && tombstones_.empty(); }
  void fill_inventory(proto::Inventory& inventory) const;
  // Returns at least one page.
  std::vector<proto::Report> create_report(std::uint64_t known_revision) const;

 private:
  struct MovedRecord {
    std::uint64_t revision = 0;
    std::unique_ptr<proto::Session> record;
  };

  std::uint64_t revision_ = 0;
  std::string roster_;
  absl::btree_map<std::uint64_t, std::unique_ptr<proto::Session>> records_by_pin_token_;
  std::deque<MovedRecord> moved_records_;
  // By deadline.
  std::map<std::uint32_t, proto::Tombstones> tombstones_;
};

}  // namespace pomona::engine
