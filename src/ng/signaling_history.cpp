#include "ng/signaling_history.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "common/keyed_hash.hpp"

namespace pomona::ng {
namespace {

constexpr int kMaxHashCount = 64;

// Only the last of `fields` may contain a line feed.
std::uint64_t hash_fields(std::initializer_list<std::string_view> fields) {
  static const KeyedHash hash("", "signaling history");
  return hash.compute_tag(to_bytes(fmt::format("{}", fmt::join(fields, "\n"))));
}

std::uint64_t hash_invite(std::string_view from_tag, std::uint32_t cseq) {
  return hash_fields({from_tag, std::to_string(cseq)});
}

std::uint64_t hash_fork(const DialogKeys& keys, std::uint32_t cseq) {
  return hash_fields({keys.from_tag, std::to_string(cseq), keys.via_branch});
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

bool SignalingHistory::add_description(std::string_view sender_tag, std::string_view receiver_tag,
                                       std::string_view sdp) {
  return add_hash(*state_.mutable_description_hashes(), hash_fields({sender_tag, receiver_tag, sdp}));
}

Options SignalingHistory::add_options(Options options, bool is_repetition) {
  auto& hashes = *state_.mutable_option_hashes();
  const auto add_option = [&]<typename Value>(int index, Value& option) {
    if (option == Value{}) return;
    if (hashes.size() <= index) hashes.Resize(index + 1, 0);
    const std::uint64_t hash = boost::hash<Value>()(option) + 1;
    if ((is_repetition && hashes[index] != 0) || std::exchange(hashes[index], hash) == hash) option = {};
  };
  add_option(0, options.records);
  add_option(1, options.recording_metadata);
  add_option(2, options.requires_engine);
  add_option(3, options.cost);
  add_option(4, options.is_emergency);
  return options;
}

void SignalingHistory::add_request(std::string_view via_branch) {
  if (!via_branch.empty()) add_hash(*state_.mutable_request_hashes(), hash_fields({via_branch}));
}

bool SignalingHistory::has_request(std::string_view via_branch) const {
  return has_any_request() && std::ranges::count(state_.request_hashes(), hash_fields({via_branch})) > 0;
}

void SignalingHistory::add_accepted_invite(const DialogKeys& keys, std::uint32_t cseq) {
  add_hash(*state_.mutable_accepted_invite_hashes(), hash_invite(keys.from_tag, cseq));
  add_hash(*state_.mutable_accepted_invite_hashes(), hash_fork(keys, cseq));
}

bool SignalingHistory::has_accepted_invite(std::string_view from_tag, std::uint32_t cseq) const {
  return std::ranges::count(state_.accepted_invite_hashes(), hash_invite(from_tag, cseq)) > 0;
}

bool SignalingHistory::add_acknowledged_invite(const DialogKeys& keys, std::uint32_t cseq) {
  return add_hash(*state_.mutable_accepted_invite_hashes(), ~hash_fork(keys, cseq));
}

bool SignalingHistory::has_acknowledged_invite(const DialogKeys& keys, std::uint32_t cseq) const {
  return std::ranges::count(state_.accepted_invite_hashes(), ~hash_fork(keys, cseq)) > 0;
}

std::vector<std::uint64_t> SignalingHistory::list_invite_keys(std::string_view call_id) const {
  std::vector<std::uint64_t> keys;
  for (const std::uint64_t hash : state_.accepted_invite_hashes()) keys.push_back(hash_fields({call_id}) ^ hash);
  return keys;
}

std::uint64_t compute_call_key(std::string_view call_id) { return hash_fields({call_id, ""}); }

std::uint64_t compute_dialog_key(std::string_view call_id, std::string_view first_tag, std::string_view second_tag) {
  return hash_fields({call_id, std::min(first_tag, second_tag), std::max(first_tag, second_tag)});
}

std::uint64_t compute_early_dialog_key(std::string_view call_id, const DialogKeys& keys) {
  return hash_fields(
      {call_id, std::min(keys.from_tag, keys.to_tag), std::max(keys.from_tag, keys.to_tag), keys.via_branch});
}

std::uint64_t compute_invite_key(std::string_view call_id, const DialogKeys& keys, std::uint32_t cseq) {
  return hash_fields({call_id}) ^ hash_fork(keys, cseq);
}

std::uint64_t compute_acknowledged_invite_key(std::string_view call_id, const DialogKeys& keys, std::uint32_t cseq) {
  return hash_fields({call_id}) ^ ~hash_fork(keys, cseq);
}

std::uint64_t compute_accepted_invite_key(std::string_view call_id, std::string_view from_tag, std::uint32_t cseq) {
  return hash_fields({call_id}) ^ hash_invite(from_tag, cseq);
}

}  // namespace pomona::ng
