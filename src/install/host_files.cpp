#include "install/host_files.hpp"

#include <fmt/ostream.h>
#include <toml++/toml.h>

#include <bit>
#include <boost/crc.hpp>
#include <set>
#include <sstream>

#include "engine/shard_set.hpp"
#include "net/http_client.hpp"

namespace pomona::install {
namespace {

constexpr std::uint16_t kWitnessPort = 7300;
constexpr std::uint16_t kHeartbeatPort = 7400;
constexpr std::uint16_t kReplicationPort = 7401;
constexpr std::uint16_t kEnginePort = 7402;
constexpr std::uint16_t kApiPort = 8400;

std::string format_header(std::string_view body) {
  boost::crc_32_type checksum;
  checksum.process_bytes(body.data(), body.size());
  return fmt::format("# `pomona join` has generated this file from {}. Make changes there. Checksum: {:08x}\n",
                     kGroupFileName, checksum.checksum());
}

std::string format_generated_text(const toml::table& table) {
  std::ostringstream body;
  body << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  return format_header(body.view()) + body.str();
}

// Tables are merged key by key. Any other value of `source` replaces that of `target`.
void merge_table(toml::table& target, const toml::table& source) {
  for (const auto& [key, value] : source) {
    if (value.is_table() && target[key].is_table()) {
      merge_table(*target[key].as_table(), *value.as_table());
    } else {
      target.insert_or_assign(key, value);
    }
  }
}

std::string get_text(const toml::table& table, std::string_view path) { return table.at_path(path).value_or(""); }

std::string get_api_url(const toml::table& relay) {
  return relay["api"]["url"].value_or("https://" + get_text(relay, "api.listen"));
}

// Builds the tables of the services' files. `root_` has passed parse_group_file.
class TableBuilder {
 public:
  explicit TableBuilder(const GroupFile& group) : group_(group), root_(toml::parse(group.text)) {}

  bool has_service(std::size_t host_index, std::string_view service) const {
    return root_["hosts"][host_index][service].is_table();
  }

  toml::table build_relay(std::size_t host_index) const {
    toml::array peers;
    for (const std::size_t index : list_hosts("relay")) {
      if (index != host_index) peers.push_back(describe_peer(build_own_relay_keys(index)));
    }
    toml::array witnesses;
    for (const std::size_t index : list_hosts("witness")) witnesses.push_back(describe_witness(index));
    toml::table relay;
    if (!peers.empty()) relay.insert("peers", peers);
    if (!witnesses.empty()) relay.insert("witnesses", witnesses);
    merge_table(relay, build_own_relay_keys(host_index));
    return relay;
  }

  toml::table build_witness(std::size_t host_index) const {
    const toml::table entry = describe_witness(host_index);
    toml::array endpoints{get_text(entry, "address")};
    if (entry.contains("media_address")) endpoints.push_back(get_text(entry, "media_address"));
    toml::table witness =
        apply_keys(toml::table{{"witness", toml::table{{"listen", endpoints}}}}, host_index, "witness");
    witness.erase("id");
    witness.erase("media_address");
    return witness;
  }

  // `service` is "engine" or "agent".
  toml::table build_engine(std::size_t host_index, std::string_view service, std::uint32_t core_count) const {
    toml::array relays;
    for (const std::size_t index : list_hosts("relay")) {
      relays.push_back(get_text(build_own_relay_keys(index), "listen.engines"));
    }
    toml::table engine{
        {"name", group_.hosts[host_index].name},
        {"groups", toml::array{toml::table{{"id", root_["relay"]["group"].value_or(0)}, {"relays", relays}}}}};
    // The relay and the NIC's interrupts keep the other half of the cores.
    if (service == "engine" && has_service(host_index, "relay")) {
      engine.insert("threads", std::bit_floor(std::clamp<std::uint32_t>(core_count / 2, 1, engine::kMaxShardCount)));
    }
    return apply_keys(std::move(engine), host_index, service);
  }

 private:
  std::vector<std::size_t> list_hosts(std::string_view service) const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < group_.hosts.size(); ++index) {
      if (has_service(index, service)) indexes.push_back(index);
    }
    return indexes;
  }

  std::string format_endpoint(std::size_t host_index, std::uint16_t port) const {
    return to_string(Endpoint{group_.hosts[host_index].address, port});
  }

  // Adds the secret to `defaults`, then the group's keys for `service`, and then the host's.
  toml::table apply_keys(toml::table defaults, std::size_t host_index, std::string_view service) const {
    defaults.insert("secret_file", kSecretFileName);
    if (!group_.credentials.accepted_cluster_secret.empty()) {
      defaults.insert("accepted_secret_file", kAcceptedSecretFileName);
    }
    if (const toml::table* shared_keys = root_[service].as_table()) merge_table(defaults, *shared_keys);
    merge_table(defaults, *root_["hosts"][host_index][service].as_table());
    return defaults;
  }

  toml::table build_own_relay_keys(std::size_t host_index) const {
    toml::table defaults{{"listen", toml::table{{"heartbeat", format_endpoint(host_index, kHeartbeatPort)},
                                                {"replication", format_endpoint(host_index, kReplicationPort)},
                                                {"engines", format_endpoint(host_index, kEnginePort)}}},
                         {"api", toml::table{{"listen", format_endpoint(host_index, kApiPort)},
                                             {"token_file", "api.token"},
                                             {"read_only_token_file", "monitoring.token"},
                                             {"certificate_file", "host.crt"},
                                             {"key_file", "host.key"}}},
                         {"port", toml::table{{"type", "xdp"}}}};
    return apply_keys(std::move(defaults), host_index, "relay");
  }

  static toml::table describe_peer(const toml::table& relay) {
    const std::string media_address = get_text(relay, "media.address");
    return toml::table{{"id", relay["id"].value_or(0)},
                       {"heartbeat", get_text(relay, "listen.heartbeat")},
                       {"replication", get_text(relay, "listen.replication")},
                       {"api_url", get_api_url(relay)},
                       {"media_address", media_address.substr(0, media_address.find('/'))}};
  }

  toml::table describe_witness(std::size_t host_index) const {
    const auto keys = root_["hosts"][host_index]["witness"];
    toml::table entry{{"id", keys["id"].value_or(0)}, {"address", format_endpoint(host_index, kWitnessPort)}};
    if (const auto address = keys["media_address"].value<std::string>()) {
      entry.insert("media_address", fmt::format("{}:{}", *address, kWitnessPort));
    }
    return entry;
  }

  const GroupFile& group_;
  const toml::table root_;
};

}  // namespace

HostFiles generate_host_files(const GroupFile& group, std::size_t host_index, std::uint32_t core_count) {
  const TableBuilder builder(group);
  const Credentials& credentials = group.credentials;
  HostFiles files{.contents = {{std::string(kSecretFileName), credentials.cluster_secret + '\n'}}};
  if (!credentials.accepted_cluster_secret.empty()) {
    files.contents.emplace(kAcceptedSecretFileName, credentials.accepted_cluster_secret + '\n');
  }
  const auto add_service = [&](const std::string& service, const toml::table& table) {
    files.services.push_back(service);
    files.contents[service + ".toml"] = format_generated_text(table);
  };
  if (builder.has_service(host_index, "witness")) add_service("witness", builder.build_witness(host_index));
  if (builder.has_service(host_index, "relay")) {
    const toml::table relay = builder.build_relay(host_index);
    add_service("relay", relay);
    const Host& host = group.hosts[host_index];
    if (credentials.api_token.empty() || credentials.monitoring_token.empty() || credentials.authority.key.empty()) {
      throw std::runtime_error(
          "credentials: a relay needs api_token, monitoring_token and ca_key; take the group file from a relay's host");
    }
    // The check of the relay's file reports an invalid URL.
    const std::string url_host = net::parse_url(get_api_url(relay)).value_or(net::Url{.host = host.name}).host;
    const TlsIdentity identity = issue_certificate(credentials.authority, host.name, host.address, url_host);
    const toml::table client{{"url", get_api_url(relay)}, {"token_file", "api.token"}, {"ca_file", "ca.crt"}};
    files.contents.insert({{"api.token", credentials.api_token + '\n'},
                           {"monitoring.token", credentials.monitoring_token + '\n'},
                           {"ca.crt", credentials.authority.certificate},
                           {"host.crt", identity.certificate},
                           {"host.key", identity.key},
                           {"ctl.toml", format_generated_text(client)}});
  }
  for (const char* service : {"engine", "agent"}) {
    if (!builder.has_service(host_index, service)) continue;
    add_service(service, builder.build_engine(host_index, service, core_count));
  }
  return files;
}

bool is_generated_text(std::string_view text) {
  return text.starts_with(format_header(text.substr(text.find('\n') + 1)));
}

std::vector<std::string> list_restart_keys(std::string_view current_text, std::string_view next_text) {
  const toml::table current = toml::parse(current_text);
  const toml::table next = toml::parse(next_text);
  const auto format_value = [](const toml::table& table, std::string_view key) {
    return fmt::to_string(fmt::streamed(table[key]));
  };
  std::set<std::string> keys;
  for (const toml::table* table : {&current, &next}) {
    for (const auto& [key, value] : *table) {
      if (format_value(current, key) != format_value(next, key)) keys.emplace(key.str());
    }
  }
  for (const char* key : {"groups", "secret_file", "accepted_secret_file"}) keys.erase(key);
  return {keys.begin(), keys.end()};
}

}  // namespace pomona::install
