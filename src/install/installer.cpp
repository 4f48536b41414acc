#include "install/installer.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "common/cpus.hpp"
#include "install/host_files.hpp"
#include "install/staging_directory.hpp"
#include "port/host_addresses.hpp"
#include "witness/file_io.hpp"

namespace pomona::install {
namespace {

namespace fs = std::filesystem;

enum class Action : std::uint8_t { start, reload, restart };

template <typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::size_t find_own_host(const GroupFile& group) {
  std::vector<std::size_t> indexes;
  std::vector<std::string> addresses;
  for (const Host& host : group.hosts) {
    if (port::find_address_interface(host.address)) indexes.push_back(addresses.size());
    addresses.push_back(to_string(host.address));
  }
  if (indexes.size() == 1) return indexes.front();
  throw_error("this host has {} of the hosts' addresses ({}), expected one", indexes.size(),
              fmt::join(addresses, ", "));
}

void check_ownership(const GroupFile& group, const HostFiles& files, const InstallOptions& options) {
  const fs::path group_path = options.directory / kGroupFileName;
  const bool has_group = fs::exists(group_path);
  if (has_group && options.is_new_group) {
    throw_error("{} exists. To change that group, edit the file and run `pomona join`", group_path.string());
  }
  const Result<GroupFile> current = config::load_file(group_path).and_then([&](const std::string& text) {
    return parse_group_file(text, group_path);
  });
  if (current && current->credentials.authority.certificate != group.credentials.authority.certificate) {
    throw_error("{} belongs to another group: its credentials.ca_certificate differs", group_path.string());
  }
  if (current && current->group != group.group) {
    throw_error(
        "{} belongs to another group: its relay.group is {}, and that of the new file {}. To move this host, "
        "stop its services and empty that directory first",
        group_path.string(), current->group, group.group);
  }
  for (const auto& [name, content] : files.contents) {
    const fs::path path = options.directory / name;
    if (!fs::exists(path)) continue;
    if (!has_group) throw_error("{} exists, and is not from a group file; move it away first", path.string());
    if (path.extension() == ".toml" && !is_generated_text(get_value_or_throw(config::load_file(path)))) {
      throw_error("{} was written or changed by hand; put its keys into the group file, and delete it", path.string());
    }
  }
}

void stage_files(const HostFiles& files, StagingDirectory& staging) {
  fs::remove(staging.get_path(kAcceptedSecretFileName));
  for (const auto& [name, content] : files.contents) staging.add_file(name, content, 0640);
}

// The user never sees the staged file, so its mistakes name the service instead of a line.
relay::HostProblems check_staged_file(const std::string& service, const StagingDirectory& staging) {
  const std::string path = staging.get_path(service + ".toml");
  try {
    return check_service_file(service, path);
  } catch (const std::runtime_error& error) {
    std::vector<std::string> lines = absl::StrSplit(error.what(), '\n');
    for (std::string& line : lines) {
      if (!line.starts_with(path)) continue;
      line.replace(0, line.find(' ', path.size()), fmt::format("{}: this host's {}:", kGroupFileName, service));
    }
    throw_error("{}", fmt::join(lines, "\n"));
  }
}

ClusterSecret load_secret(const fs::path& secret_path) {
  std::vector<std::string> values{get_value_or_throw(config::load_trimmed_file(secret_path))};
  const auto accepted = config::load_trimmed_file(secret_path.parent_path() / kAcceptedSecretFileName);
  if (accepted) values.push_back(*accepted);
  return ClusterSecret(std::move(values));
}

// This file exists while `service` may run with the settings of an earlier installation.
std::string format_restart_file_name(const std::string& service) { return service + ".needs-restart"; }

// Restarting the relays one at a time with such a change would split the group.
void check_rolling_change(const fs::path& current_path, const fs::path& next_path) {
  const Result<relay::RelayConfig> current = relay::load_relay_config(current_path);
  const relay::RelayConfig next = get_value_or_throw(relay::load_relay_config(next_path));
  if (current && (current->failover.group != next.failover.group ||
                  current->control.virtual_endpoints != next.control.virtual_endpoints)) {
    throw_error(
        "pomona-relay: a change of group or virtual_endpoints interrupts all calls, and cannot be made on one host at "
        "a "
        "time. Stop all relays and witnesses first, and follow the section [virtual_endpoints] of configuration.md");
  }
}

// Returns why SIGHUP cannot take `service` from the first file to the second.
Result<> check_reload(const std::string& service, const fs::path& current_path, const fs::path& next_path) {
  if (fs::exists(current_path.parent_path() / format_restart_file_name(service))) {
    return make_error("an earlier `pomona join --restart` has ended before this service's restart");
  }
  if (service == "relay") {
    return relay::load_relay_config(current_path).and_then([&](const relay::RelayConfig& current) {
      return relay::check_reloadable(current, get_value_or_throw(relay::load_relay_config(next_path)));
    });
  }
  return config::load_file(current_path).and_then([&](const std::string& text) -> Result<> {
    const std::vector<std::string> keys = list_restart_keys(text, get_value_or_throw(config::load_file(next_path)));
    if (keys.empty()) return {};
    return make_error("a change of {} needs a restart", fmt::join(keys, ", "));
  });
}

// Checks the staged file of `service`, and returns how the service gets it.
Action plan_service(const std::string& service, const StagingDirectory& staging, const InstallOptions& options) {
  const std::string name = service + ".toml";
  const auto [faults, warnings] = check_staged_file(service, staging);
  for (const std::string& warning : warnings) fmt::print(stderr, "warning: {}: {}\n", service, warning);
  const bool is_running = options.run_systemctl && options.run_systemctl({"--quiet", "is-active", "pomona-" + service});
  Action action = Action::start;
  if (is_running) {
    // Not even a restart may skip a step, because the other hosts would refuse this one.
    const Result<> rotation =
        load_secret(options.directory / kSecretFileName).check_rotation(load_secret(staging.get_path(kSecretFileName)));
    if (!rotation) {
      throw_error("credentials: {}. If this host has missed a rotation, stop its services first", rotation.error());
    }
    if (service == "relay") check_rolling_change(options.directory / name, staging.get_path(name));
    const Result<> reload = check_reload(service, options.directory / name, staging.get_path(name));
    if (!reload && !options.allows_restart) {
      throw_error("pomona-{}: {}. Run `pomona join --restart`, on one host at a time", service, reload.error());
    }
    action = reload ? Action::reload : Action::restart;
  }
  if (!faults.empty() && options.run_systemctl && action != Action::reload) {
    throw_error("pomona-{} would not work on this host:\n  {}", service, fmt::join(faults, "\n  "));
  }
  for (const std::string& fault : faults) fmt::print(stderr, "warning: {}: {}\n", service, fault);
  return action;
}

void apply_action(Action action, const std::string& unit, const ServiceManager& run_systemctl) {
  const std::string verb = action == Action::start ? "start" : (action == Action::reload ? "reload" : "restart");
  if ((action == Action::start && !run_systemctl({"--quiet", "enable", unit})) || !run_systemctl({verb, unit})) {
    throw_error("cannot {0} {1}; see `journalctl --unit {1}`, and then run `pomona join`", verb, unit);
  }
  fmt::print("{}: {}ed\n", unit, verb);
}

}  // namespace

relay::HostProblems check_group(const GroupFile& group, const fs::path& directory) {
  const HostFiles files = generate_host_files(group, find_own_host(group), count_cores());
  StagingDirectory staging(directory);
  stage_files(files, staging);
  relay::HostProblems problems;
  for (const std::string& service : files.services) {
    const auto [faults, warnings] = check_staged_file(service, staging);
    for (const std::string& fault : faults) problems.faults.push_back(fmt::format("{}: {}", service, fault));
    for (const std::string& warning : warnings) problems.warnings.push_back(fmt::format("{}: {}", service, warning));
  }
  return problems;
}

void install_group(const GroupFile& group, const InstallOptions& options) {
  const std::size_t host_index = find_own_host(group);
  const HostFiles files = generate_host_files(group, host_index, count_cores());
  StagingDirectory staging(options.directory);
  check_ownership(group, files, options);

  // It is first, so that `pomona join` can complete an interrupted installation.
  const bool has_relay = std::ranges::count(files.services, "relay") > 0;
  staging.add_file(std::string(kGroupFileName), has_relay ? group.text : remove_relay_credentials(group.text), 0600);
  stage_files(files, staging);
  std::vector<std::pair<std::string, Action>> actions;
  actions.reserve(files.services.size());
  for (const std::string& service : files.services)
    actions.emplace_back(service, plan_service(service, staging, options));

  const bool had_group = fs::exists(options.directory / kGroupFileName);
  for (const auto& [service, action] : actions) {
    if (action != Action::restart) continue;
    witness::open_file(options.directory / format_restart_file_name(service), O_WRONLY | O_CREAT);
  }
  staging.commit_files();
  if (had_group && group.credentials.accepted_cluster_secret.empty())
    fs::remove(options.directory / kAcceptedSecretFileName);
  if (!has_relay && had_group) {
    for (const char* name : {"api.token", "monitoring.token", "host.key"}) fs::remove(options.directory / name);
  }
  fmt::print("Wrote the files of {} to {}.\n", group.hosts[host_index].name, options.directory.string());
  if (!options.run_systemctl) return;
  for (const auto& [service, action] : actions) {
    apply_action(action, "pomona-" + service, options.run_systemctl);
    fs::remove(options.directory / format_restart_file_name(service));
  }
}

}  // namespace pomona::install
