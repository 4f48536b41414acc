// The roles in one group, from the relays' answers to GET /v1/status.
#pragma once

#include "lab/node/plan.hpp"

namespace pomona::lab {

struct RelayStatus {
  struct Engine {
    bool is_usable = false;
    std::uint64_t load = 0;
  };

  // As the relays name each other.
  std::string name;
  bool is_active = false;
  bool is_serving = false;
  std::uint32_t epoch = 0;
  std::string active;
  std::vector<std::string> standbys;
  std::vector<std::string> joining;
  std::map<std::string, Engine> engines;
  // The recent re-pins, as (time, engine name).
  std::vector<std::pair<std::string, std::string>> repins;
  TimePoint receive_time;
};

Result<RelayStatus> parse_relay_status(std::string_view text);

// Members are indexes into GroupPlan::relays.
struct GroupView {
  // The relay whose status is the most recent account of the view.
  std::size_t source = 0;
  std::size_t active = 0;
  std::size_t standby = 0;
  // Equal to `standby` in a group of two.
  std::size_t spare = 0;
};

// `statuses` holds the last answer of each relay, however old.
GroupView resolve_view(const std::vector<RelayStatus>& statuses, TimePoint now);

}  // namespace pomona::lab
