// The secret that authenticates the nodes of a cluster to each other. It can be rotated while they run; see
// journal/secret-rotation.md.
#pragma once

#include <atomic>
#include <concepts>
#include <memory>
#include <string>
#include <vector>

#include "common/keyed_hash.hpp"
#include "common/result.hpp"

namespace pomona {

// Copies share their values, so one call of rotate_to reaches every user in the process. Thread-safe.
class ClusterSecret {
 public:
  // The first of `values` signs what this node sends. A received message may be signed with any of them.
  explicit ClusterSecret(std::vector<std::string> values);
  ClusterSecret(const std::convertible_to<std::string_view> auto& value)
      : ClusterSecret(std::vector{std::string(value)}) {}
  ClusterSecret() : ClusterSecret("") {}

  std::vector<std::string> get_values() const;

  // Fails if a node with the values of `next` could not communicate with one that still has the present values.
  Result<> check_rotation(const ClusterSecret& next) const;
  // Adopts the values of `next`. The caller has passed check_rotation.
  void rotate_to(const ClusterSecret& next) const;

 private:
  friend class Authenticator;
  struct State;

  std::shared_ptr<State> state_;
};

// Returns eight hexadecimal digits of a hash for each value of `secret`.
std::vector<std::string> list_secret_ids(const ClusterSecret& secret);
// Returns them as log fields.
std::string format_secret_ids(const ClusterSecret& secret);

// Signs and verifies datagrams under the present values of a ClusterSecret. Its methods take no lock.
class Authenticator {
 public:
  // `purpose` separates the keys that are derived from one `secret`.
  Authenticator(const ClusterSecret& secret, std::string_view purpose);

  std::uint64_t compute_tag(Bytes message) const { return keys_->load()->front().compute_tag(message); }
  bool verify_tag(Bytes message, std::uint64_t tag) const;

 private:
  std::shared_ptr<const std::atomic<const std::vector<KeyedHash>*>> keys_;
};

}  // namespace pomona
