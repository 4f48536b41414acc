// The relay's configuration file (docs/configuration.md).
#pragma once

#include <map>

#include "api/server_config.hpp"
#include "control/config.hpp"
#include "dataplane/config.hpp"
#include "failover/config.hpp"
#include "net/logging.hpp"
#include "port/port_config.hpp"
#include "records/config.hpp"
#include "relay/coordinator_inputs.hpp"

namespace pomona::relay {

// Each load draws a new incarnation, so a value must start at most one Relay.
struct RelayConfig {
  spdlog::level::level_enum log_level = spdlog::level::info;
  // Each may be empty. The first holds the journal until the host reboots; the second holds its copy and the vote.
  std::filesystem::path runtime_directory;
  std::filesystem::path state_directory;
  Endpoint heartbeat_listen;
  Endpoint replication_listen;
  Endpoint engine_listen;
  // A worker or control thread that makes no progress for this long counts as hung.
  Duration stall_timeout = kDefaultStallTimeout;
  // The CPU of each worker. Where other threads make workers migrate, this saves 14% of their CPU time. Empty by
  // default, because only the operator knows which CPUs are free; set it if some are. See journal/worker-cost.md.
  std::vector<std::uint16_t> worker_cpus;
  // See fit_workers_to_interface.
  bool has_default_worker_count = false;
  // See BusyPollPolicy.
  Duration control_busy_poll_duration{};

  port::PortConfig port;
  dataplane::DataplaneConfig dataplane;
  failover::Config failover;
  control::Config control;
  api::ServerConfig api;
  records::FileConfig records;

  // The value of each key that a reload cannot change.
  std::map<std::string, std::string> fixed_values;
  // What is accepted, but probably not intended.
  std::vector<std::string> warnings;
};

Result<RelayConfig> parse_relay_config(std::string_view text, const std::filesystem::path& source_path);
Result<RelayConfig> load_relay_config(const std::filesystem::path& path);

// Returns an error that names the keys in which `next` differs from `current` and that need a restart.
Result<> check_reloadable(const RelayConfig& current, const RelayConfig& next);

std::string format_relay_name(RelayId id);

}  // namespace pomona::relay
