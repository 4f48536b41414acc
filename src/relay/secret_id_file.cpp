#include "relay/secret_id_file.hpp"

#include <absl/strings/str_split.h>

#include <fstream>

#include "config/reader.hpp"
#include "net/logging.hpp"

namespace pomona::relay {

SecretIdFile::SecretIdFile(const std::filesystem::path& directory, GroupId group, RelayId relay) {
  if (directory.empty()) return;
  path_ = directory / fmt::format("group-{}-relay-{}.secret-ids", to_underlying(group), to_underlying(relay));
  ids_ = absl::StrSplit(config::load_trimmed_file(path_).value_or(""), ',', absl::SkipEmpty());
}

Result<> SecretIdFile::check_secret(const ClusterSecret& secret) const {
  if (ids_.empty()) return {};
  return ClusterSecret(ids_)
      .check_rotation(ClusterSecret(list_secret_ids(secret)))
      .map_error([&](const std::string& reason) {
        return fmt::format(
            "{}. This relay last ran with secret_id={}, and restarting more hosts like this would silence all calls. "
            "Restore that secret, and see \"Rotating the cluster secret\" in the runbook. If the other nodes already "
            "have the new secret, or are stopped, delete {}",
            reason, ids_.front(), path_.string());
      });
}

void SecretIdFile::update_ids(const ClusterSecret& secret, bool has_calls) {
  std::vector<std::string> ids = list_secret_ids(secret);
  if (path_.empty() || ids == ids_ || (ids_.empty() && !has_calls)) return;
  ids_ = std::move(ids);
  // One short write follows the truncation, so an interruption leaves an empty file, which permits any secret.
  std::ofstream file(path_);
  file << fmt::format("{}\n", fmt::join(ids_, ",")) << std::flush;
  if (!file) spdlog::warn("event=secret_ids_not_stored path={:?}", path_.string());
}

}  // namespace pomona::relay
