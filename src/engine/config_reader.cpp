#include "engine/config_reader.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "common/engine_protocol.hpp"

namespace pomona::engine {
namespace {

constexpr std::uint32_t kMaxWeight = 10'000'000;

Result<std::string> parse_name(std::string_view text) {
  if (text.empty() || text.size() > kMaxEngineNameSize)
    return make_error("expected 1 to {} bytes, got {:?}", kMaxEngineNameSize, text);
  return std::string(text);
}

GroupTable read_groups(const config::Table& root) {
  GroupTable groups;
  for (const config::Table& table : root.get_tables("groups")) {
    const auto id = table.get_integer<std::uint16_t>("id", config::kRequired);
    const std::vector<Endpoint> relays = table.get_parsed_list("relays", parse_endpoint);
    if (relays.empty() || std::set(relays.begin(), relays.end()).size() != relays.size()) {
      table.report_error("relays", "expected the engine endpoint of each relay of the group, once");
    }
    const auto weight = table.get_integer<std::uint32_t>("weight", 1, {1, kMaxWeight});
    if (!groups.emplace(GroupId{id}, GroupConfig{relays, weight}).second)
      table.report_error("id", fmt::format("group {} is listed twice", id));
  }
  if (groups.empty()) root.report_error("groups", "expected at least one [[groups]] table");
  return groups;
}

}  // namespace

Result<Ipv4Address> parse_host_address(std::string_view text) {
  Result<Ipv4Address> address = parse_ipv4_address(text);
  if (address == Ipv4Address{}) return make_error("expected one address of this host, got {:?}", text);
  return address;
}

Config read_config(const config::Table& root, std::optional<std::uint32_t> default_capacity) {
  Config engine;
  engine.name = root.get_parsed("name", config::kRequired, parse_name);
  engine.media_address = root.get_parsed("media_address", config::kRequired, parse_host_address);
  engine.capacity = root.get_integer<std::uint32_t>("capacity", default_capacity, {.minimum = 1});
  engine.failure_domain = root.get_parsed("failure_domain", engine.failure_domain, parse_name);
  if (root.ignore_key("max_served_groups")) {
    spdlog::warn("event=config_warning reason=\"max_served_groups: ignored, because every listed group gets a share\"");
  }
  engine.leave_timeout = root.get_duration("leave_timeout_s", engine.leave_timeout, {0s, 24h});
  engine.groups = read_groups(root);
  return engine;
}

std::filesystem::path read_prompt_directory(const config::Table& root) {
  std::filesystem::path directory = root.get_path("prompt_directory");
  if (std::error_code error; !directory.empty() && !std::filesystem::is_directory(directory, error)) {
    root.report_error("prompt_directory", fmt::format("{:?} is not a directory", directory.string()));
  }
  return directory;
}

}  // namespace pomona::engine
