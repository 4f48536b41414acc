#include "ctl/call_lookup.hpp"

#include <boost/json/serialize.hpp>
#include <future>
#include <map>

#include "ctl/views.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

json::array fetch_records(ApiClient client, std::string_view id) {
  try {
    return client.send_request("GET", "/v1/records/" + encode_url_component(id)).at("records").as_array();
  } catch (const NotFoundError&) {
    return {};
  }
}

bool is_from_active(const json::value& record) { return record.at("role") == "active"; }

// Every relay that was running has a record of a call, and that of the active has the exact totals. Appends to
// `errors` why a relay could not be searched.
json::array collect_records(ApiClient client, std::string_view id, std::string& errors) {
  std::map<std::string, json::value> records_by_key;
  const auto add_records = [&](const json::value& relay_name, const std::function<json::array()>& get_records) {
    try {
      for (const json::value& record : get_records()) {
        const auto entry = records_by_key.emplace(record.at("key").as_string(), record).first;
        if (is_from_active(record)) entry->second = record;
      }
    } catch (const std::runtime_error& error) {
      errors += fmt::format("\n  the records of {} were not searched: {}", json::serialize(relay_name), error.what());
    }
  };
  const json::value status = client.send_request("GET", "/v1/status");
  add_records(status.at("name"), [&] { return fetch_records(client, id); });
  if (records_by_key.empty() || !std::ranges::all_of(records_by_key, is_from_active, &decltype(records_by_key)::value_type::second)) {
    std::vector<std::pair<json::value, std::future<json::array>>> lookups;
    for (const json::value& relay : get_optional_array(status, "relays")) {
      if (relay.at("name") == status.at("name")) continue;
      lookups.emplace_back(relay.at("name"), std::async(std::launch::async, [&client, id, relay] {
                             return fetch_records(client.select_peer(relay.at("api_url").as_string()), id);
                           }));
    }
    for (auto& lookup : lookups) add_records(lookup.first, [&] { return lookup.second.get(); });
  }
  json::array records;
  for (auto& [key, record] : records_by_key) records.push_back(std::move(record));
  std::ranges::sort(records, std::greater(), [](const json::value& record) { return std::string_view(record.at("end_time").as_string()); });
  return records;
}

}  // namespace

json::value find_call(const ClientOptions& options, std::string_view id) {
  ApiClient client(options);
  const ApiClient first_client = client;
  std::string errors;
  std::string warning;
  try {
    return client.send_request("GET", "/v1/calls/" + encode_url_component(id));
  } catch (const NotFoundError& error) {
    errors = error.what();
  } catch (const std::runtime_error& error) {
    errors = error.what();
    warning = "a later call may be in progress: " + errors;
    client = first_client;
  }
  json::array records = collect_records(client, id, errors);
  if (records.empty()) throw std::runtime_error(errors);
  json::object newest = std::move(records.front().as_object());
  records.erase(records.begin());
  if (!records.empty()) newest["earlier_records"] = std::move(records);
  if (!warning.empty()) newest["warning"] = warning;
  return newest;
}

}  // namespace pomona::ctl
