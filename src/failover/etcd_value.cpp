#include "failover/etcd_value.hpp"

#include <boost/json.hpp>

namespace pomona::failover {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxValueSize = 16384;
// Leaves half of the epochs for the group's future.
constexpr std::uint64_t kMaxEpoch = INT32_MAX;

Result<std::uint64_t> decode_integer(const json::object& object, std::string_view key, std::uint64_t maximum) {
  const json::value* field = object.if_contains(key);
  if (field == nullptr) return make_error("{} is missing", key);
  json::error_code error;
  const auto number = field->to_number<std::uint64_t>(error);
  if (error || number < 1 || number > maximum) {
    return make_error("{} is {}, expected an integer from 1 to {}", key, json::serialize(*field), maximum);
  }
  return number;
}

}  // namespace

Result<Epoch> decode_etcd_value(std::string_view text) {
  if (text.size() > kMaxValueSize) return make_error("value has {} bytes, the limit is {}", text.size(), kMaxValueSize);
  json::error_code error;
  const json::value value = json::parse(text, error);
  if (error || !value.is_object()) {
    return make_error("value is not a JSON object; expected the output of etcdctl get --print-value-only");
  }
  return decode_integer(value.get_object(), "version", 2)
      .and_then([&](std::uint64_t version) {
        return decode_integer(value.get_object(), version == 1 ? "epoch" : "epoch_limit", kMaxEpoch);
      })
      .map([](std::uint64_t epoch) { return static_cast<Epoch>(epoch); });
}

}  // namespace pomona::failover
