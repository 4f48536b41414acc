#include "common/cluster_secret.hpp"

#include <algorithm>
#include <list>
#include <map>
#include <mutex>

namespace pomona {

struct ClusterSecret::State {
  const std::vector<KeyedHash>* derive_keys(std::string_view purpose) {
    std::vector<KeyedHash>& keys = derived_keys.emplace_back();
    for (const std::string& value : values) keys.emplace_back(value, purpose);
    return &keys;
  }

  std::mutex mutex;
  std::vector<std::string> values;
  std::map<std::string, std::atomic<const std::vector<KeyedHash>*>> keys_by_purpose;
  // Replaced keys are kept, because another thread may be reading them. They take under 1 KiB per rotation.
  std::list<std::vector<KeyedHash>> derived_keys;
};

ClusterSecret::ClusterSecret(std::vector<std::string> values) : state_(std::make_shared<State>()) {
  check_invariant(!values.empty(), "a cluster secret has a value");
  state_->values = std::move(values);
}

std::vector<std::string> ClusterSecret::get_values() const {
  const std::lock_guard lock(state_->mutex);
  return state_->values;
}

Result<> ClusterSecret::check_rotation(const ClusterSecret& next) const {
  const std::vector<std::string> values = get_values();
  const std::vector<std::string> next_values = next.get_values();
  if (std::ranges::count(values, next_values.front()) == 0) {
    return make_error(
        "secret_file: other nodes may not accept the new secret; first load it as accepted_secret_file on every node");
  }
  if (std::ranges::count(next_values, values.front()) == 0) {
    return make_error(
        "accepted_secret_file: other nodes may still sign with the previous secret; keep it here until every node has "
        "the new one as secret_file");
  }
  return {};
}

void ClusterSecret::rotate_to(const ClusterSecret& next) const {
  std::vector<std::string> values = next.get_values();
  const std::lock_guard lock(state_->mutex);
  if (values == state_->values) return;
  state_->values = std::move(values);
  for (auto& [purpose, keys] : state_->keys_by_purpose) keys = state_->derive_keys(purpose);
}

std::vector<std::string> list_secret_ids(const ClusterSecret& secret) {
  std::vector<std::string> ids;
  for (const std::string& value : secret.get_values()) {
    ids.push_back(fmt::format("{:08x}", static_cast<std::uint32_t>(KeyedHash(value, "secret id").compute_tag({}))));
  }
  return ids;
}

std::string format_secret_ids(const ClusterSecret& secret) {
  const std::vector<std::string> ids = list_secret_ids(secret);
  return fmt::format("secret_id={} accepted_secret_ids={}", ids.front(), fmt::join(ids, ","));
}

Authenticator::Authenticator(const ClusterSecret& secret, std::string_view purpose) {
  ClusterSecret::State& state = *secret.state_;
  const std::lock_guard lock(state.mutex);
  const auto [entry, is_new] = state.keys_by_purpose.try_emplace(std::string(purpose));
  if (is_new) entry->second = state.derive_keys(purpose);
  keys_ = {secret.state_, &entry->second};
}

bool Authenticator::verify_tag(Bytes message, std::uint64_t tag) const {
  return std::ranges::any_of(*keys_->load(), [&](const KeyedHash& key) { return key.compute_tag(message) == tag; });
}

}  // namespace pomona
