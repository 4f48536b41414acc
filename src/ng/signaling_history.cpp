#include "ng/signaling_history.hpp"

#include <algorithm>

#include "common/keyed_hash.hpp"

namespace pomona::ng {
namespace {

constexpr int kMaxHashCount = 64;

// Only the last of `fields` may contain a line feed.
std::uint64_t hash_fields(std::initializer_list<std::string_view> fields) {
  static const KeyedHash hash("", "signaling history");
  return hash.compute_tag(to_bytes(fmt::format("{}", fmt::join(fields, "\n"))));
}

// Makes `hash` the newest of `hashes`, and returns false if it was one of them.
bool add_hash(google::protobuf::RepeatedField<std::uint64_t>& hashes, std::uint64_t hash) {
  const auto position = std::find(hashes.begin(), hashes.end(), hash);
  const bool is_new = position == hashes.end();
  if (!is_new) hashes.erase(position);
  if (hashes.size() == kMaxHashCount) hashes.erase(hashes.begin());
  hashes.Add(hash);
  return is_new;
}

}  // namespace

bool SignalingHistory::add_description(const Command& command) {
  std::string_view sender_tag = command.keys.from_tag;
  std::string_view receiver_tag = command.keys.to_tag;
  if (command.type == Command::Type::answer) std::swap(sender_tag, receiver_tag);
  return add_hash(*state_.mutable_description_hashes(), hash_fields({sender_tag, receiver_tag, command.sdp}));
}

void SignalingHistory::add_request(std::string_view via_branch) {
  if (!via_branch.empty()) add_hash(*state_.mutable_request_hashes(), hash_fields({via_branch}));
}

bool SignalingHistory::has_request(std::string_view via_branch) const {
  return has_any_request() && std::ranges::count(state_.request_hashes(), hash_fields({via_branch})) > 0;
}

std::uint64_t compute_call_key(std::string_view call_id) { return hash_fields({call_id, ""}); }

std::uint64_t compute_dialog_key(std::string_view call_id, std::string_view first_tag, std::string_view second_tag) {
  return hash_fields({call_id, std::min(first_tag, second_tag), std::max(first_tag, second_tag)});
}

std::uint64_t compute_early_dialog_key(std::string_view call_id, const DialogKeys& keys) {
  return hash_fields(
      {call_id, std::min(keys.from_tag, keys.to_tag), std::max(keys.from_tag, keys.to_tag), keys.via_branch});
}

}  // namespace pomona::ng
