#include "failover/view.hpp"

#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <charconv>
#include <limits>

namespace pomona::failover {
namespace {

namespace json = boost::json;

constexpr std::uint64_t kFormatVersion = 1;
constexpr std::size_t kMaxViewSize = 768;
// Tools that read JSON numbers as doubles represent integers up to this value exactly.
constexpr std::uint64_t kMaxSequence = std::uint64_t{1} << 53;
// Indexed by EpochCause.
constexpr auto kCauseNames =
    std::to_array<std::string_view>({"unknown", "bootstrap", "recovery", "operator_recovery", "active_silent",
                                     "active_without_lease", "active_unhealthy", "switchover"});

// Returns null unless `object` is an object that has `key`.
json::value get_field(const json::value& object, std::string_view key) {
  const json::value* field = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  return field != nullptr ? *field : json::value();
}

Result<std::uint64_t> decode_integer(const json::value& object, std::string_view key, std::uint64_t minimum,
                                     std::uint64_t maximum) {
  const json::value field = get_field(object, key);
  json::error_code error;
  const auto number = field.to_number<std::uint64_t>(error);
  if (error || number < minimum || number > maximum) {
    return make_error("{} is {}, expected an integer from {} to {}", key, json::serialize(field), minimum, maximum);
  }
  return number;
}

Result<Incarnation> decode_incarnation(const json::value& object, std::string_view key) {
  const json::value field = get_field(object, key);
  const std::string_view digits = field.is_string() ? std::string_view(field.get_string()) : "";
  std::uint64_t incarnation = 0;
  const char* const end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, incarnation, 16).ptr != end || incarnation == 0) {
    return make_error("{} is {}, expected a nonzero 64-bit hexadecimal string", key, json::serialize(field));
  }
  return Incarnation{incarnation};
}

Result<Member> decode_member(const json::value& object) {
  const auto relay = decode_integer(object, "relay", 0, std::numeric_limits<std::uint8_t>::max());
  if (!relay) {
    return tl::make_unexpected(relay.error());
  }
  return decode_incarnation(object, "incarnation").map([&](Incarnation incarnation) {
    return Member{static_cast<RelayId>(*relay), incarnation};
  });
}

Result<View> decode_members(const json::value& object, View view) {
  const auto active = decode_member(get_field(object, "active"));
  if (!active) {
    return make_error("active: {}", active.error());
  }
  view.active = *active;
  const json::value standbys = get_field(object, "standbys");
  if (!standbys.is_array() || standbys.get_array().size() >= kMaxRelayCount) {
    return make_error("standbys is {}, expected fewer than {} members", json::serialize(standbys), kMaxRelayCount);
  }
  for (const json::value& element : standbys.get_array()) {
    const auto standby = decode_member(element);
    if (!standby) {
      return make_error("standbys: {}", standby.error());
    }
    if (std::ranges::count(view.get_members(), standby->relay, &Member::relay) != 0) {
      return make_error("standbys: relay {} is in the view twice", to_underlying(standby->relay));
    }
    view.standbys.push_back(*standby);
  }
  return view;
}

EpochCause decode_cause(const json::value& field) {
  if (field == "table_lost" || field == "epoch_repair") return EpochCause::recovery;
  const auto* name = std::ranges::find(kCauseNames, field.is_string() ? std::string_view(field.get_string()) : "");
  return name == kCauseNames.end() ? EpochCause::unknown : static_cast<EpochCause>(name - kCauseNames.begin());
}

}  // namespace

std::string_view to_string(EpochCause cause) { return kCauseNames.at(to_underlying(cause)); }

bool needs_merge(EpochCause cause) {
  return cause == EpochCause::bootstrap || cause == EpochCause::recovery || cause == EpochCause::operator_recovery;
}

bool View::has_standby(Member member) const { return std::ranges::count(standbys, member) != 0; }

std::vector<Member> View::get_members() const {
  std::vector<Member> members = standbys;
  members.push_back(active);
  return members;
}

Result<View> decode_version_1_view(std::string_view text) {
  if (text.size() > kMaxViewSize) {
    return make_error("view has {} bytes, the limit is {}", text.size(), kMaxViewSize);
  }
  json::error_code error;
  const json::value object = json::parse(text, error);
  if (error) {
    return make_error("view is not JSON: {}", error.message());
  }
  const auto version = decode_integer(object, "version", kFormatVersion, kFormatVersion);
  const auto epoch = decode_integer(object, "epoch", 1, std::numeric_limits<std::uint32_t>::max());
  const auto sequence = decode_integer(object, "sequence", 1, kMaxSequence);
  for (const auto* field : {&version, &epoch, &sequence}) {
    if (!*field) {
      return tl::make_unexpected(field->error());
    }
  }
  return decode_members(
      object,
      {.epoch = static_cast<Epoch>(*epoch), .sequence = *sequence, .cause = decode_cause(get_field(object, "cause"))});
}

}  // namespace pomona::failover
