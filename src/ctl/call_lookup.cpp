#include "ctl/call_lookup.hpp"

#include <absl/strings/str_replace.h>

#include <boost/json/serialize.hpp>
#include <map>

#include "ctl/fleet.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

json::value fetch_records(std::string_view id, ApiClient client) {
  try {
    return client.send_request("GET", "/v1/records/" + encode_url_component(id)).at("records");
  } catch (const NotFoundError&) {
    return json::array();
  }
}

// The active's copy has the exact totals, and one that was written after a restart has none.
std::pair<bool, bool> rank_record(const json::value& record) {
  return {record.at("role") == "active", record.at("legs").at(0).as_object().contains("statistics")};
}

// Asks every relay, because each lacks the calls that ended while it was down, and those may have reused `id`.
std::vector<Answer> collect_records(ApiClient client, std::string_view id) {
  const json::value status = client.send_request("GET", "/v1/status");
  std::vector<Answer> answers(1);
  answers[0].source = status.at("name");
  try {
    *answers[0].result = fetch_records(id, client);
  } catch (const std::runtime_error& error) {
    answers[0].result = make_error("{}", error.what());
  }
  std::ranges::move(query_other_relays(client, status, std::bind_front(fetch_records, id)),
                    std::back_inserter(answers));
  return answers;
}

// Returns an object with the member "call", or else with "records", "errors", and "failure" if no active has answered.
json::value search_group(std::string_view id, ApiClient client) {
  json::object result;
  const ApiClient first_client = client;
  try {
    return json::object{{"call", client.send_request("GET", "/v1/calls/" + encode_url_component(id))}};
  } catch (const NotFoundError&) {
    // The client now asks the active.
  } catch (const std::runtime_error& error) {
    result["failure"] = error.what();
    client = first_client;
  }
  json::array records;
  std::string errors;
  for (const auto& [relay, found] : collect_records(client, id)) {
    if (found) {
      records.insert(records.end(), found->as_array().begin(), found->as_array().end());
    } else {
      errors += fmt::format("\n  the records of {} were not searched: {}", json::serialize(relay), found.error());
    }
  }
  result["records"] = std::move(records);
  result["errors"] = errors;
  return result;
}

}  // namespace

json::value find_call(const ClientOptions& options, std::string_view id) {
  const ApiClient client(options);
  try {
    // A call in progress in this group waits for no other one.
    return ApiClient(client).send_request("GET", "/v1/calls/" + encode_url_component(id));
  } catch (const InvalidRequestError&) {
    throw;
  } catch (const std::runtime_error&) {
    // search_group reports the cause.
  }
  std::map<std::string, json::value> records_by_key;
  std::string failures;
  std::string errors;
  for (auto& [group, result] : query_groups(client, std::bind_front(search_group, id))) {
    if (json::value* call = result ? result->as_object().if_contains("call") : nullptr) {
      call->as_object()["group"] = group;
      return *call;
    }
    if (!result || result->as_object().contains("failure")) {
      failures += fmt::format("\n  group {}: {}", json::serialize(group),
                              result ? result->at("failure").as_string().c_str() : result.error());
    }
    if (!result) continue;
    errors += std::string_view(result->at("errors").as_string());
    for (const json::value& record : result->at("records").as_array()) {
      json::value& entry = records_by_key[std::string(record.at("key").as_string())];
      if (entry.is_null() || rank_record(record) > rank_record(entry)) entry = record;
    }
  }
  if (records_by_key.empty()) {
    throw std::runtime_error(fmt::format("call {:?} {}{}{}", id,
                                         failures.empty() ? "does not exist, and has no record" : "was not found",
                                         failures, errors));
  }
  json::array records;
  for (auto& [key, record] : records_by_key) records.push_back(std::move(record));
  std::ranges::sort(records, std::greater(), [](const json::value& record) {
    return std::pair<std::string_view, std::string_view>(record.at("end_time").as_string(),
                                                         record.at("start_time").as_string());
  });
  json::object newest = std::move(records.front().as_object());
  records.erase(records.begin());
  if (!records.empty()) newest["earlier_records"] = std::move(records);
  if (!failures.empty() || !errors.empty()) {
    newest["warning"] = fmt::format("a later call may {};{}", failures.empty() ? "have ended" : "be in progress",
                                    absl::StrReplaceAll(failures + errors, {{"\n ", ""}}));
  }
  return newest;
}

}  // namespace pomona::ctl
