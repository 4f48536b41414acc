#pragma once

#include <filesystem>

#include "common/cluster_secret.hpp"
#include "common/identifiers.hpp"

namespace pomona::relay {

// Keeps the identifiers of the cluster secret's values across restarts of a relay, so that a restart cannot skip a step
// of a rotation. The values themselves are not stored.
class SecretIdFile {
 public:
  // With an empty `directory`, it keeps nothing.
  SecretIdFile(const std::filesystem::path& directory, GroupId group, RelayId relay);

  // Fails if a relay with `secret` could not communicate with nodes that have the stored one.
  Result<> check_secret(const ClusterSecret& secret) const;
  // Stores the identifiers if they have changed. The first write needs `has_calls`: until then the secret may be a
  // wrong one, which the operator must be able to correct. A failure is logged.
  void update_ids(const ClusterSecret& secret, bool has_calls);

 private:
  std::filesystem::path path_;
  std::vector<std::string> ids_;
};

}  // namespace pomona::relay
