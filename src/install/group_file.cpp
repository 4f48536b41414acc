#include "install/group_file.hpp"

#include <absl/strings/ascii.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/reader.hpp"
#include "engine/config_reader.hpp"

namespace pomona::install {
namespace {

using config::kRequired;
using config::Table;

// The limit of a certificate's common name.
constexpr std::size_t kMaxHostNameSize = 64;

std::string quote_string(const std::string& text) {
  const toml::value value(text);
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::none);
  return stream.str();
}

std::string quote_strings(std::vector<std::string> texts) {
  std::ranges::transform(texts, texts.begin(), quote_string);
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

std::string format_optional_key(std::string_view key, const std::string& value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, quote_string(value));
}

Result<std::string> parse_host_name(std::string_view text) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '.' || character == '_';
  };
  if (!text.empty() && text.size() <= kMaxHostNameSize && std::ranges::all_of(text, is_allowed))
    return std::string(text);
  return make_error("expected 1 to {} letters, digits, hyphens, dots or underscores, got {:?}", kMaxHostNameSize, text);
}

// Returns whether `parent` has the table `service`, and accepts any keys in it.
bool accept_service_table(const Table& parent, std::string_view service) {
  parent.get_table(service);
  return parent.ignore_key(service);
}

// Also checks the keys from which the files of the other hosts are derived.
Host read_host(const Table& table) {
  const bool has_relay = accept_service_table(table, "relay");
  const bool has_witness = accept_service_table(table, "witness");
  const bool has_engine = accept_service_table(table, "engine");
  const bool has_agent = accept_service_table(table, "agent");
  if (has_relay) {
    table.get_table("relay").get_integer<std::uint8_t>("id", kRequired);
    table.get_table("relay").get_table("media").get_parsed("address", kRequired, parse_ipv4_prefix);
  }
  if (has_witness) {
    table.get_table("witness").get_integer<std::uint8_t>("id", kRequired);
    table.get_table("witness").get_parsed("media_address", Ipv4Address{}, engine::parse_host_address);
  }
  if (has_engine && has_agent) table.report_error("agent", "a host has either an engine or an agent");
  if (!has_relay && !has_witness && !has_engine && !has_agent) {
    table.report_error("relay", "missing; expected at least one of the tables relay, witness, engine and agent");
  }
  return {table.get_parsed("name", kRequired, parse_host_name),
          table.get_parsed("address", kRequired, engine::parse_host_address)};
}

GroupFile read_group_file(const Table& root) {
  const Table credentials = root.get_table("credentials");
  GroupFile file{
      .credentials = {credentials.get_string("cluster_secret", kRequired),
                      credentials.get_string("accepted_cluster_secret", ""),
                      credentials.get_string("api_token", ""),
                      credentials.get_string("monitoring_token", ""),
                      {credentials.get_string("ca_certificate", kRequired), credentials.get_string("ca_key", "")}}};
  for (const char* service : {"relay", "witness", "engine", "agent"}) accept_service_table(root, service);
  const std::vector<Table> tables = root.get_tables("hosts");
  for (const Table& table : tables) {
    const Host host = read_host(table);
    if (std::ranges::count(file.hosts, host.name, &Host::name) != 0) {
      table.report_error("name", fmt::format("{:?} is listed twice", host.name));
    }
    if (std::ranges::count(file.hosts, host.address, &Host::address) != 0) {
      table.report_error("address", fmt::format("{} is listed twice", to_string(host.address)));
    }
    file.hosts.push_back(host);
  }
  if (std::ranges::none_of(tables, [](const Table& table) { return table.contains("relay"); })) {
    root.report_error("hosts", "expected at least one host with a relay");
  }
  return file;
}

}  // namespace

std::string format_new_group(const NewGroup& group) {
  const TlsIdentity authority = create_certificate_authority();
  return fmt::format(
      R"(# The group file. It is the same on every host, and holds the secrets, so only root may read it.
# After a change, copy it to every host and run `pomona join` there. See /usr/share/doc/pomona/configuration.md.

[credentials]
cluster_secret = "{cluster_secret}"
api_token = "{api_token}"
monitoring_token = "{monitoring_token}"
ca_certificate = """
{ca_certificate}"""
ca_key = """
{ca_key}"""

# Any keys of a relay's file, for all relays. [engine], [agent] and [witness] do the same for those services.
[relay]
group = {group}
groups = [{{id = {group}, sbc_prefixes = {sbc_prefixes}}}]
virtual_endpoints.first_address = {first_virtual_address}
ng.allowed_sources = {ng_sources}
{gateway}
[[hosts]]
name = {host_name}
address = {address}
relay = {{id = 0, port.interface = {media_interface}, media.address = {media_address}}}
{engine})",
      fmt::arg("cluster_secret", generate_secret()), fmt::arg("api_token", generate_secret()),
      fmt::arg("monitoring_token", generate_secret()), fmt::arg("ca_certificate", authority.certificate),
      fmt::arg("ca_key", authority.key), fmt::arg("group", group.group),
      fmt::arg("sbc_prefixes", quote_strings(group.sbc_prefixes)),
      fmt::arg("first_virtual_address", quote_string(group.first_virtual_address)),
      fmt::arg("ng_sources", quote_strings(group.ng_sources)),
      fmt::arg("gateway", format_optional_key("media.gateway", group.gateway)),
      fmt::arg("host_name", quote_string(group.host_name)), fmt::arg("address", quote_string(group.address)),
      fmt::arg("media_interface", quote_string(group.media_interface)),
      fmt::arg("media_address", quote_string(group.media_address)),
      fmt::arg("engine", format_optional_key("engine.media_address", group.engine_address)));
}

std::string remove_relay_credentials(const std::string& text) {
  toml::table root = toml::parse(text);
  for (const char* key : {"api_token", "monitoring_token", "ca_key"}) root["credentials"].as_table()->erase(key);
  std::ostringstream stream;
  stream << "# The group file, without the credentials that only a relay needs. Make changes on a relay's host.\n\n"
         << toml::toml_formatter(root, toml::format_flags::allow_multi_line_strings) << '\n';
  return stream.str();
}

Result<GroupFile> parse_group_file(const std::string& text, const std::filesystem::path& source_path) {
  Result<GroupFile> file = config::read_text(text, source_path, read_group_file);
  if (!file) return file;
  file->text = text;
  file->group = toml::parse(text)["relay"]["group"].value_or(0);
  return file;
}

}  // namespace pomona::install
