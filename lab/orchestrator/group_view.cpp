#include "lab/orchestrator/group_view.hpp"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/json.hpp>
#include <numeric>

namespace pomona::lab {
namespace {

namespace json = boost::json;

constexpr Duration kMaxStatusAge = 150ms;

std::ptrdiff_t find_position(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) - names.begin();
}

}  // namespace

Result<RelayStatus> parse_relay_status(std::string_view text) try {
  const json::value body = json::parse(text);
  RelayStatus status{.name = json::value_to<std::string>(body.at("name")),
                     .is_active = body.at("role") == "active",
                     .is_serving = body.at("serving").as_bool(),
                     .epoch = json::value_to<std::uint32_t>(body.at("epoch")),
                     .active = json::value_to<std::optional<std::string>>(body.at("active")).value_or(""),
                     .standbys = json::value_to<std::vector<std::string>>(body.at("standbys")),
                     .joining = json::value_to<std::vector<std::string>>(body.at("joining"))};
  for (const json::value& engine : body.at("engines").as_array()) {
    status.engines[json::value_to<std::string>(engine.at("name"))] = {
        engine.at("up").as_bool() && engine.at("connected").as_bool(),
        json::value_to<std::uint64_t>(engine.at("load"))};
  }
  for (const json::value& event : body.at("failovers").as_array()) {
    if (event.at("type") != "repin") continue;
    for (const auto engine_name :
         absl::StrSplit(json::value_to<std::string>(event.at("subject")), ',', absl::SkipEmpty())) {
      status.repins.emplace_back(json::serialize(event.at("time")), engine_name);
    }
  }
  return status;
} catch (const std::exception& error) {
  return make_error("malformed status {:?}: {}", text.substr(0, 200), error.what());
}

GroupView resolve_view(const std::vector<RelayStatus>& statuses, TimePoint now) {
  // Within an epoch only the active changes the view, so while it answers it knows best.
  const auto source = std::ranges::max_element(statuses, {}, [&](const RelayStatus& status) {
    return std::tuple(status.epoch, status.is_active && now - status.receive_time < kMaxStatusAge, status.receive_time);
  });
  std::vector<std::size_t> ranking(statuses.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, {}, [&](std::size_t index) {
    const RelayStatus& status = statuses[index];
    return std::tuple(status.name != source->active, find_position(source->standbys, status.name),
                      find_position(source->joining, status.name), now - status.receive_time >= kMaxStatusAge);
  });
  return {.source = static_cast<std::size_t>(source - statuses.begin()),
          .active = ranking[0],
          .standby = ranking[1],
          .spare = ranking.back()};
}

}  // namespace pomona::lab
