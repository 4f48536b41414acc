#include "install/config_check.hpp"

#include <sstream>

#include "agent/config.hpp"
#include "common/program.hpp"
#include "common/text.hpp"
#include "guard/guard_config.hpp"
#include "witness/config.hpp"

namespace pomona::install {
namespace {

relay::HostProblems check_relay_file(const std::filesystem::path& path) {
  const relay::RelayConfig config = get_value_or_throw(relay::load_relay_config(path));
  relay::HostProblems problems = relay::find_host_problems(config);
  problems.warnings.insert(problems.warnings.end(), config.warnings.begin(), config.warnings.end());
  return problems;
}

// Only pomona-engine links the codecs, which its reader needs.
relay::HostProblems check_engine_file(const std::filesystem::path& path) {
  std::string output;
  const Result<bool> is_valid = run_program("pomona-engine", {"check-config", path}, &output);
  if (!is_valid) throw std::runtime_error(is_valid.error() + "; this host has an engine, so install its package");
  if (!*is_valid) throw std::runtime_error(std::string(trim_whitespace(output)));
  const std::string prefix = path.string() + ": on this host: ";
  relay::HostProblems problems;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(prefix)) problems.faults.push_back(line.substr(prefix.size()));
  }
  return problems;
}

}  // namespace

relay::HostProblems check_service_file(std::string_view service, const std::filesystem::path& path) {
  if (service == "relay") return check_relay_file(path);
  if (service == "witness") {
    return {witness::find_host_faults(get_value_or_throw(config::read_file(path, witness::read_config)).server)};
  }
  if (service == "agent")
    return {agent::find_host_faults(get_value_or_throw(config::read_file(path, agent::read_config)))};
  if (service == "engine") return check_engine_file(path);
  get_value_or_throw(config::read_file(path, guard::read_guard_config));
  return {};
}

}  // namespace pomona::install
