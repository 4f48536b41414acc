// The replicated state, as the replica sees it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.hpp"

namespace pomona::replication {

// Position in the log. The first entry has index 1.
using LogIndex = std::uint64_t;

// The limit for one entry and for one snapshot chunk.
inline constexpr std::size_t kMaxPayloadSize = std::size_t{15} << 20;
// The transport must carry messages of this size.
inline constexpr std::size_t kMaxMessageSize = std::size_t{16} << 20;

// The state at the time of its creation, unaffected by later entries. Destroyed before any StateMachine::reset_state.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // Returns the next chunk (64 to 256 KiB is a good size), or nothing after the last one.
  virtual std::optional<std::string> read_chunk() = 0;
};

// Called from within Replica's methods; must not call back into the replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies an entry that another relay appended: on a follower once it is committed, and the rest of the log when the
  // follower becomes active. Never called for a payload that this relay passed to Replica::append_entry.
  virtual void apply_entry(std::string_view payload) = 0;
  // Called on the active, from Replica::take_messages only. The state must then reflect exactly the appended entries.
  virtual std::unique_ptr<SnapshotSource> create_snapshot() = 0;
  // Discards all state before the first chunk of a snapshot, also in the middle of another snapshot.
  virtual void reset_state() = 0;
  // After an error the replica requests a new snapshot.
  virtual Result<> restore_chunk(std::string_view chunk) = 0;
  virtual void finish_restore() = 0;
  // A hint: restore_chunk and apply_entry will get these payloads in this order, though perhaps not all. Their bytes
  // stay valid until the next call.
  virtual void expect_payloads(const std::vector<std::string_view>& /*payloads*/) {}
};

}  // namespace pomona::replication
