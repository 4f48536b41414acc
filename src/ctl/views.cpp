#include "ctl/views.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "ctl/table.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

// Returns null if `item` has nothing at the JSON Pointer `pointer`.
json::value find_value(const char* pointer, const json::value& item) {
  json::error_code error;
  const json::value* value = item.find_pointer(pointer, error);
  return value != nullptr ? *value : json::value();
}

struct Column {
  // Shows the value at the JSON Pointer `pointer`.
  Column(const char* heading, const char* pointer)
      : heading(heading), get_value(std::bind_front(find_value, pointer)) {}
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

// One row per column, and per optional column that has a value.
std::string format_fields(const json::value& item, Columns columns, Columns optional_columns = {}) {
  std::vector<Row> rows;
  for (const Column& column : columns) rows.push_back({column.heading, format_cell(column.get_value(item))});
  for (const Column& column : optional_columns) {
    const json::value value = column.get_value(item);
    if (!value.is_null()) rows.push_back({column.heading, format_cell(value)});
  }
  return format_table(rows);
}

json::value compute_percentage(double part, double total, int precision) {
  return total == 0 ? json::value() : json::value(fmt::format("{:.{}f}%", 100 * part / total, precision));
}

json::value compute_utilization(const json::value& engine) {
  return compute_percentage(engine.at("load").to_number<double>(), engine.at("quota").to_number<double>(), 0);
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

json::value format_duration(const char* key, const json::value& call) {
  const auto seconds = call.at(key).to_number<std::int64_t>() / 1000;
  return json::value(fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60));
}

// An opaque leg has its media type instead.
json::value get_leg_codec(const json::value& leg) {
  const json::value* const media_type = leg.as_object().if_contains("opaque");
  return media_type != nullptr ? json::value(fmt::format("({})", std::string_view(media_type->as_string())))
                               : leg.at("codec");
}

json::value collect_leg_values(const std::function<json::value(const json::value&)>& get_value,
                               const json::value& call) {
  json::array values;
  for (const json::value& leg : call.at("legs").as_array()) values.push_back(get_value(leg));
  return values;
}

json::value compute_loss(const json::value& stream) {
  if (stream.at("lost").is_null()) return nullptr;
  return compute_percentage(stream.at("lost").to_number<double>(), stream.at("expected").to_number<double>(), 2);
}

// One row for each direction of each leg.
std::string format_streams(const json::value& call) {
  json::array streams;
  for (const json::value& leg : call.at("legs").as_array()) {
    const json::value statistics = find_value("/statistics", leg);
    if (statistics.is_null()) continue;
    const auto find_statistic = [&](const char* pointer) { return find_value(pointer, statistics); };
    const json::value& received = statistics.at("received_packet_count");
    const json::value& lost = statistics.at("lost_packet_count");
    // Release 0.2.0 has only the latest jitter.
    const json::value jitter = find_statistic("/mean_jitter_ms");
    streams.push_back({{"from", leg.at("remote")},
                       {"to", leg.at("local")},
                       {"packets", received},
                       {"expected", received.to_number<double>() + lost.to_number<double>()},
                       {"lost", lost},
                       {"jitter", jitter.is_null() ? statistics.at("jitter_ms") : jitter},
                       {"max_jitter", find_statistic("/max_jitter_ms")},
                       {"round_trip", find_statistic("/round_trip_ms")},
                       {"mos", find_statistic("/mos")}});
    streams.push_back({{"from", leg.at("local")},
                       {"to", leg.at("remote")},
                       {"packets", find_statistic("/sent_packet_count")},
                       {"expected", find_statistic("/receiver_report/expected_packet_count")},
                       {"lost", find_statistic("/receiver_report/lost_packet_count")},
                       {"jitter", find_statistic("/sent_mean_jitter_ms")},
                       {"max_jitter", find_statistic("/sent_max_jitter_ms")},
                       {"round_trip", find_statistic("/round_trip_ms")},
                       {"mos", find_statistic("/sent_mos")}});
  }
  return format_list(streams, {{"FROM", "/from"},
                               {"TO", "/to"},
                               {"PACKETS", "/packets"},
                               {"LOST", "/lost"},
                               {"LOSS", compute_loss},
                               {"JITTER_MS", "/jitter"},
                               {"MAX_JITTER_MS", "/max_jitter"},
                               {"ROUND_TRIP_MS", "/round_trip"},
                               {"MOS", "/mos"}});
}

std::string format_recordings(const json::value& call) {
  const json::value* parts = call.as_object().if_contains("recordings");
  if (parts == nullptr) return "";
  return '\n' + format_list(*parts, {{"ENGINE", "/engine"}, {"RECORDING", "/path"}}) +
         (call.as_object().contains("recording_incomplete") ? "These files lack a part of the recording.\n" : "");
}

std::string format_record(const json::value& record) {
  std::string text =
      format_fields(record,
                    {{"Call", "/id"},
                     {"Start", "/start_time"},
                     {"End", "/end_time"},
                     {"Duration", std::bind_front(format_duration, "duration_ms")},
                     {"Cause", "/cause"},
                     {"Priority", "/priority"},
                     {"Engine", "/engine"},
                     {"Engine failures", "/engine_failure_count"},
                     {"Takeovers", "/takeover_count"},
                     {"Group", "/group"},
                     {"Recorded by", "/relay"}},
                    {{"Metadata", "/metadata"}, {"Measured since", "/measured_since"}, {"Warning", "/warning"}});
  if (const json::value* engines = record.as_object().if_contains("previous_engines")) {
    text +=
        '\n' + format_list(*engines, {{"PREVIOUS_ENGINE", "/engine"}, {"UNTIL", "/end_time"}, {"FAILED", "/failed"}});
  }
  text += format_recordings(record) + '\n';
  text += format_list(record.at("legs"), {{"LOCAL", "/local"},
                                          {"REMOTE", "/remote"},
                                          {"CODEC", get_leg_codec},
                                          {"TAG", "/tag"},
                                          {"LABEL", "/label"},
                                          {"DETACHED", "/detached"},
                                          {"WRONG_SOURCE", "/statistics/wrong_source"}});
  text += '\n' + format_streams(record);
  for (const json::value& earlier : get_optional_array(record, "earlier_records"))
    text += '\n' + format_record(earlier);
  return text;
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
                                                                    {"ROUND_TRIP_MS", "/round_trip_ms"},
                                                                    {"LISTED", "/listed"}});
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

std::string format_fleet(const json::value& response) {
  const auto summarize_group_engines = [](const json::value& group) {
    return group.as_object().contains("status") ? summarize_engines(group.at("status")) : json::value();
  };
  return format_list(response.at("groups"), {{"GROUP", "/group"},
                                             {"ACTIVE", "/status/active"},
                                             {"STANDBYS", "/status/standbys"},
                                             {"CALLS", "/status/call_count"},
                                             {"ENGINES_UP", summarize_group_engines},
                                             {"ERROR", "/error"}});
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
  return format_list(response.at("calls"),
                     {{"ID", "/id"},
                      {"SERVICE", "/service/type"},
                      {"ENGINE", get_call_engine},
                      {"AGE", std::bind_front(format_duration, "age_ms")},
                      {"CODECS", std::bind_front(collect_leg_values, get_leg_codec)},
                      {"REMOTES", std::bind_front(collect_leg_values, std::bind_front(find_value, "/remote"))}});
}

std::string format_call(const json::value& call) {
  if (call.as_object().contains("end_time")) return format_record(call);
  const std::string fields = format_fields(call,
                                           {{"Call", "/id"},
                                            {"Version", "/version"},
                                            {"Age", std::bind_front(format_duration, "age_ms")},
                                            {"Engine", get_call_engine},
                                            {"Service", "/service/type"},
                                            {"Prompt", "/service/prompt"},
                                            {"Recording", "/service/record"},
                                            {"Cost", "/cost"},
                                            {"Priority", "/priority"}},
                                           {{"Group", "/group"}, {"Engine error", "/engine_error"}});
  return fields + format_recordings(call) + '\n' +
         format_list(call.at("legs"), {{"LOCAL", "/local"},
                                       {"REMOTE", "/remote"},
                                       {"CODEC", get_leg_codec},
                                       {"DIRECTION", "/direction"},
                                       {"DETACHED", "/detached"},
                                       {"WRONG_SOURCE", "/statistics/wrong_source"}}) +
         '\n' + format_streams(call);
}

std::string format_groups(const json::value& response) {
  return format_list(response.at("groups"),
                     {{"GROUP", "/group"}, {"PREFIXES", "/prefixes"}, {"API_URLS", "/api_urls"}});
}

}  // namespace pomona::ctl
