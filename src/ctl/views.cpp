#include "ctl/views.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "ctl/table.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

struct Column {
  // Shows the value at the JSON Pointer `pointer`.
  Column(const char* heading, const char* pointer)
      : heading(heading), get_value([pointer](const json::value& item) {
          json::error_code error;
          const json::value* value = item.find_pointer(pointer, error);
          return value != nullptr ? *value : json::value();
        }) {}
  Column(const char* heading, std::function<json::value(const json::value&)> getter)
      : heading(heading), get_value(std::move(getter)) {}

  const char* heading;
  std::function<json::value(const json::value&)> get_value;
};

using Columns = std::initializer_list<Column>;

// One row per item.
std::string format_list(const json::value& items, Columns columns) {
  std::vector<Row> rows(1);
  for (const Column& column : columns) rows.front().emplace_back(column.heading);
  for (const json::value& item : items.as_array()) {
    Row& row = rows.emplace_back();
    for (const Column& column : columns) row.push_back(format_cell(column.get_value(item)));
  }
  return format_table(rows);
}

// One row per column.
std::string format_fields(const json::value& item, Columns columns) {
  std::vector<Row> rows;
  for (const Column& column : columns) rows.push_back({column.heading, format_cell(column.get_value(item))});
  return format_table(rows);
}

json::value compute_percentage(double part, double total, int precision) {
  return total == 0 ? json::value() : json::value(fmt::format("{:.{}f}%", 100 * part / total, precision));
}

json::value compute_utilization(const json::value& engine) {
  return compute_percentage(engine.at("load").to_number<double>(), engine.at("quota").to_number<double>(), 0);
}

json::value compute_loss(const json::value& leg) {
  const json::value* statistics = leg.as_object().if_contains("statistics");
  if (statistics == nullptr) return nullptr;
  const auto lost_count = statistics->at("lost_packet_count").to_number<double>();
  return compute_percentage(lost_count, lost_count + statistics->at("received_packet_count").to_number<double>(), 2);
}

json::value compute_sent_loss(const json::value& leg) {
  json::error_code error;
  const json::value* report = leg.find_pointer("/statistics/receiver_report", error);
  if (report == nullptr) return nullptr;
  return compute_percentage(report->at("lost_packet_count").to_number<double>(),
                            report->at("expected_packet_count").to_number<double>(), 2);
}

json::value summarize_engines(const json::value& status) {
  const json::array& engines = status.at("engines").as_array();
  const auto up_count =
      std::ranges::count_if(engines, [](const json::value& engine) { return engine.at("up").as_bool(); });
  return json::value(fmt::format("{} of {}", up_count, engines.size()));
}

json::value list_failures(bool is_survived, const json::value& status) {
  if (!status.as_object().contains("quorum")) return nullptr;
  json::array failures;
  for (const auto& [failure, value] : status.at_pointer("/quorum/survives").as_object()) {
    if (value.as_bool() == is_survived) failures.emplace_back(failure);
  }
  return failures;
}

json::value format_age(const json::value& call) {
  const auto seconds = call.at("age_ms").to_number<std::int64_t>() / 1000;
  return json::value(fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60));
}

json::value collect_leg_values(const char* key, const json::value& call) {
  json::array values;
  for (const json::value& leg : call.at("legs").as_array()) values.push_back(leg.at(key));
  return values;
}

}  // namespace

json::array get_optional_array(const json::value& status, std::string_view key) {
  const json::value* value = status.as_object().if_contains(key);
  return value != nullptr ? value->as_array() : json::array();
}

json::value get_call_engine(const json::value& call) {
  const json::value* const is_direct = call.as_object().if_contains("direct");
  return is_direct != nullptr && *is_direct == true ? "(direct)" : call.at("engine");
}

json::value get_engine_state(const json::value& engine) {
  if (!engine.at("up").as_bool()) return "down";
  if (!engine.at("connected").as_bool()) return "disconnected";
  return engine.at("draining").as_bool() ? "draining" : "up";
}

std::string format_status(const json::value& status) {
  std::string text = format_fields(status, {{"Relay", "/name"},
                                            {"Group", "/group"},
                                            {"Role", "/role"},
                                            {"Epoch", "/epoch"},
                                            {"Active", "/active"},
                                            {"Standbys", "/standbys"},
                                            {"Unhealthy standbys", "/unhealthy_standbys"},
                                            {"Joining", "/joining"},
                                            {"Feature level", "/feature_level"},
                                            {"Disk error", "/disk_error"},
                                            {"Quorum", "/quorum/has_quorum"},
                                            {"Spare voters", "/quorum/tolerated_voter_failures"},
                                            {"Survives loss of", std::bind_front(list_failures, true)},
                                            {"Stops on loss of", std::bind_front(list_failures, false)},
                                            {"Calls", "/call_count"},
                                            {"Direct calls", "/direct_call_count"},
                                            {"Unpinned calls", "/unpinned_call_count"},
                                            {"Engines up", summarize_engines},
                                            {"Admissible cost", "/admissible_cost"},
                                            {"Free port pairs", "/free_slot_count"}});
  text += '\n' + format_list(get_optional_array(status, "voters"), {{"VOTER", "/name"},
                                                                    {"STATE", "/state"},
                                                                    {"CONTROL", "/control_reachable"},
                                                                    {"MEDIA", "/media_reachable"},
                                                                    {"ROUND_TRIP_MS", "/round_trip_ms"}});
  if (status.at("failovers").as_array().empty()) return text;
  return text + '\n' +
         format_list(status.at("failovers"), {{"TIME", "/time"},
                                              {"EVENT", "/type"},
                                              {"SUBJECT", "/subject"},
                                              {"EPOCH", "/epoch"},
                                              {"CALLS", "/call_count"},
                                              {"DURATION_MS", "/duration_ms"},
                                              {"CAUSE", "/cause"}});
}

std::string format_engines(const json::value& response) {
  json::array engines = response.at("engines").as_array();
  std::ranges::sort(engines, [](const json::value& left, const json::value& right) {
    return strverscmp(left.at("name").as_string().c_str(), right.at("name").as_string().c_str()) < 0;
  });
  return format_list(engines, {{"NAME", "/name"},
                               {"STATE", get_engine_state},
                               {"ADDRESS", "/media_address"},
                               {"DOMAIN", "/failure_domain"},
                               {"CALLS", "/call_count"},
                               {"LOAD", "/load"},
                               {"QUOTA", "/quota"},
                               {"USED", compute_utilization},
                               {"CAPACITY", "/capacity"}});
}

std::string format_calls(const json::value& response) {
  return format_list(response.at("calls"), {{"ID", "/id"},
                                            {"SERVICE", "/service/type"},
                                            {"ENGINE", get_call_engine},
                                            {"AGE", format_age},
                                            {"CODECS", std::bind_front(collect_leg_values, "codec")},
                                            {"REMOTES", std::bind_front(collect_leg_values, "remote")}});
}

std::string format_call(const json::value& call) {
  std::string fields = format_fields(call, {{"Call", "/id"},
                                            {"Version", "/version"},
                                            {"Age", format_age},
                                            {"Engine", get_call_engine},
                                            {"Service", "/service/type"},
                                            {"Prompt", "/service/prompt"},
                                            {"Recording", "/service/record"},
                                            {"Cost", "/cost"},
                                            {"Priority", "/priority"}});
  if (call.as_object().contains("engine_error")) fields += format_fields(call, {{"Engine error", "/engine_error"}});
  if (const json::value* parts = call.as_object().if_contains("recordings")) {
    fields += '\n' + format_list(*parts, {{"ENGINE", "/engine"}, {"RECORDING", "/path"}});
  }
  return fields + '\n' +
         format_list(call.at("legs"), {{"LOCAL", "/local"},
                                       {"REMOTE", "/remote"},
                                       {"CODEC", "/codec"},
                                       {"DIRECTION", "/direction"},
                                       {"DETACHED", "/detached"},
                                       {"SENT", "/statistics/sent_packet_count"},
                                       {"RECEIVED", "/statistics/received_packet_count"},
                                       {"LOST", "/statistics/lost_packet_count"},
                                       {"LOSS", compute_loss},
                                       {"JITTER_MS", "/statistics/jitter_ms"},
                                       {"SENT_LOSS", compute_sent_loss},
                                       {"SENT_JITTER_MS", "/statistics/receiver_report/jitter_ms"},
                                       {"WRONG_SOURCE", "/statistics/wrong_source"}});
}

std::string format_groups(const json::value& response) {
  return format_list(response.at("groups"),
                     {{"GROUP", "/group"}, {"PREFIXES", "/prefixes"}, {"API_URLS", "/api_urls"}});
}

}  // namespace pomona::ctl
