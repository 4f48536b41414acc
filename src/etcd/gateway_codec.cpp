#include "etcd/gateway_codec.hpp"

#include <absl/strings/escaping.h>

#include <boost/json.hpp>

namespace pomona::etcd {
namespace {

namespace json = boost::json;
using failover::StoreRequest;
using failover::StoreResult;

const json::value* find_field(const json::value& root, const std::string& pointer) {
  json::error_code error;
  return root.find_pointer(pointer, error);
}

// Returns null if `text` is not JSON.
json::value parse_json(std::string_view text) {
  json::error_code error;
  return json::parse(text, error);
}

json::object encode_transaction(const std::string& key, const StoreRequest& request) {
  // A comparison of the value is false for an absent key, so absence is tested through the creation revision.
  const json::value comparison =
      request.expected_value
          ? json::value{{"key", key},
                        {"result", "EQUAL"},
                        {"target", "VALUE"},
                        {"value", absl::Base64Escape(*request.expected_value)}}
          : json::value{{"key", key}, {"result", "EQUAL"}, {"target", "CREATE"}, {"create_revision", "0"}};
  const json::object put{{"request_put", json::object{{"key", key}, {"value", absl::Base64Escape(request.new_value)}}}};
  const json::object range{{"request_range", json::object{{"key", key}}}};
  return {
      {"compare", json::array(1, comparison)}, {"success", json::array(1, put)}, {"failure", json::array(1, range)}};
}

// Returns the value in the RangeResponse at `pointer`, which is empty if the key does not exist.
Result<std::optional<std::string>> decode_range(const json::value& root, const std::string& pointer) {
  if (find_field(root, pointer + "/header") == nullptr) return make_error("response lacks {}/header", pointer);
  if (find_field(root, pointer + "/kvs") == nullptr) return std::nullopt;
  const json::value* encoded = find_field(root, pointer + "/kvs/0/value");
  std::string value;
  if (encoded != nullptr &&
      !(encoded->is_string() && absl::Base64Unescape(std::string(encoded->get_string()), &value))) {
    return make_error("{}/kvs/0/value is not base64", pointer);
  }
  return value;
}

}  // namespace

net::HttpRequest encode_request(std::string_view key, const StoreRequest& request) {
  const std::string encoded_key = absl::Base64Escape(std::string(key));
  const bool is_read = request.type == StoreRequest::Type::read;
  return {
      .method = "POST",
      .target = is_read ? "/v3/kv/range" : "/v3/kv/txn",
      // A member without a leader then refuses at once.
      .headers = {{"Grpc-Metadata-Hasleader", "true"}},
      .body = json::serialize(is_read ? json::object{{"key", encoded_key}} : encode_transaction(encoded_key, request))};
}

Result<StoreResult> decode_response(const StoreRequest& request, std::string_view body) {
  const json::value root = parse_json(body);
  const bool is_read = request.type == StoreRequest::Type::read;
  if (const json::value* succeeded = find_field(root, "/succeeded");
      !is_read && succeeded != nullptr && *succeeded == true) {
    return StoreResult{request.id, StoreResult::Outcome::success, request.new_value};
  }
  return decode_range(root, is_read ? "" : "/responses/0/response_range").map([&](std::optional<std::string> value) {
    // Values are unique, so finding new_value means that another copy of this request has committed.
    const bool is_success = is_read || value == request.new_value;
    return StoreResult{request.id, is_success ? StoreResult::Outcome::success : StoreResult::Outcome::conflict,
                       std::move(value)};
  });
}

net::HttpRequest encode_status_request() {
  return {.method = "POST", .target = "/v3/maintenance/status", .body = "{}"};
}

bool is_leader_status(std::string_view body) {
  const json::value root = parse_json(body);
  const json::value* leader = find_field(root, "/leader");
  const json::value* member = find_field(root, "/header/member_id");
  return leader != nullptr && member != nullptr && *leader == *member;
}

bool has_space_alarm(std::string_view status_body) {
  return status_body.find("alarm:NOSPACE") != std::string_view::npos;
}

bool is_space_error(std::string_view error_body) {
  return error_body.find("database space exceeded") != std::string_view::npos;
}

}  // namespace pomona::etcd
