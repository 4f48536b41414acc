// Requests to the record store, which is etcd: one linearizable key per group, whose value is opaque to the client.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace pomona::failover {

// Several requests may be outstanding. The client neither retries nor queues one behind another: the coordinator
// repeats a request after a timeout, and accepts results late, in any order, or never.
struct StoreRequest {
  enum class Type : std::uint8_t { read, compare_and_swap };

  std::uint64_t id = 0;
  Type type = Type::read;
  // Compare the value, not the revision, which repeats after a restore. Empty: the key must not exist.
  std::optional<std::string> expected_value;
  std::string new_value;
};

struct StoreResult {
  enum class Outcome : std::uint8_t {
    success,
    conflict,  // the comparison failed
    unknown,   // any error or timeout
  };

  std::uint64_t id = 0;
  Outcome outcome = Outcome::unknown;
  // The key's value after the request: the one read, the one written, or the one that failed the comparison (read in
  // the same transaction). Empty: the key does not exist.
  std::optional<std::string> value;
  // The store is known to be out of space, so it answers reads and refuses writes.
  bool is_read_only = false;
};

}  // namespace pomona::failover
