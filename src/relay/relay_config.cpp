#include "relay/relay_config.hpp"

#include <absl/strings/ascii.h>

#include <set>

#include "common/cpus.hpp"
#include "common/random.hpp"
#include "net/http_client.hpp"
#include "relay/voter_config.hpp"
#include "witness/config.hpp"

namespace pomona::relay {
namespace {

using config::kRequired;
using config::Table;

constexpr std::size_t kMinTokenSize = 16;
constexpr std::uint16_t kPortAlignment = 2 * kSteeringBucketCount;
// Their generations then fit in one datagram.
constexpr std::size_t kMaxGroupCount = 64;
constexpr std::uint32_t kPortEnd = 65536;
constexpr Ipv4Prefix kLoopbackNetwork{Ipv4Address{0x7F000000}, 8};

Result<net::Url> parse_origin(std::string_view text) {
  Result<net::Url> url = net::parse_url(text);
  if (url && url->target.size() > 1) return make_error("expected a URL without a path, got {:?}", text);
  return url;
}

Result<std::string> parse_api_url(std::string_view text) { return parse_origin(text).map(&net::Url::get_origin); }

Ipv4Prefix clear_host_bits(Ipv4Prefix prefix) {
  const auto mask = static_cast<std::uint32_t>(~std::uint64_t{0} << (32 - prefix.length));
  return {Ipv4Address{to_underlying(prefix.address) & mask}, prefix.length};
}

Result<Ipv4Prefix> parse_network(std::string_view text) { return parse_ipv4_prefix(text).map(clear_host_bits); }

// Parses "ADDRESS/LENGTH" and keeps the host bits.
Result<Ipv4Prefix> parse_interface_address(std::string_view text) {
  const Result<Ipv4Prefix> prefix = parse_ipv4_prefix(text);
  if (prefix && text.find('/') != std::string_view::npos) return *prefix;
  return make_error("expected ADDRESS/LENGTH, got {:?}", text);
}

// Reads certificate_file and key_file, and checks that they can be loaded.
net::TlsClientConfig read_tls_files(const Table& table) {
  net::TlsClientConfig files{{}, table.get_path("certificate_file"), table.get_path("key_file")};
  const Result<> result = files == net::TlsClientConfig{} ? Result<>() : net::check_tls_config(files);
  if (!result) table.report_error("certificate_file", result.error());
  return files;
}

void read_identity(const Table& root, RelayConfig& config) {
  const GroupId group{root.get_integer<std::uint16_t>("group", 0)};
  config.failover.group = config.control.replication.group = config.dataplane.group = group;
  config.failover.self.relay = RelayId{root.get_integer<std::uint8_t>("id", kRequired)};
  config.dataplane.incarnation = Incarnation{generate_random_integer(1)};
  config.failover.self.incarnation = config.dataplane.incarnation;
  config.control.replication.self = config.failover.self;
  config.control.secret = config::read_cluster_secret(root);
  config.failover.cluster_secret = config.dataplane.cluster_secret = config.control.secret;
}

void read_listeners(const Table& table, RelayConfig& config) {
  config.heartbeat_listen = table.get_parsed("heartbeat", kRequired, parse_endpoint);
  config.failover.control_address = config.heartbeat_listen.address;
  config.replication_listen = table.get_parsed("replication", kRequired, parse_endpoint);
  config.engine_listen = table.get_parsed("engines", kRequired, parse_endpoint);
}

VirtualEndpointSpace read_virtual_endpoints(const Table& table) {
  const auto read_aligned = [&](std::string_view key, std::uint32_t default_value, config::Range<std::uint32_t> range) {
    const auto value = table.get_integer<std::uint32_t>(key, default_value, range);
    if (value % kPortAlignment != 0) {
      table.report_error(key, fmt::format("expected a multiple of {}, got {}", kPortAlignment, value));
    }
    return value;
  };
  VirtualEndpointSpace space;
  space.first_address = table.get_parsed("first_address", kRequired, parse_ipv4_address);
  space.address_count = table.get_integer<std::uint32_t>("address_count", space.address_count, {1, 256});
  space.first_port = read_aligned("first_port", space.first_port, {kTunnelPortEnd, kPortEnd - kPortAlignment});
  space.port_count =
      read_aligned("port_count", kPortEnd - space.first_port, {kPortAlignment, kPortEnd - space.first_port});
  return space;
}

void check_not_virtual(const Table& table, std::string_view key, Ipv4Address address, const RelayConfig& config) {
  if (config.dataplane.endpoint_space.contains(address)) {
    table.report_error(key, fmt::format("{} is one of the virtual IPs", to_string(address)));
  }
}

void read_media(const Table& table, RelayConfig& config) {
  dataplane::DataplaneConfig& media = config.dataplane;
  const auto [address, length] = table.get_parsed("address", kRequired, parse_interface_address);
  check_not_virtual(table, "address", address, config);
  config.control.media_address = media.media_address = address;
  media.on_link_prefix = clear_host_bits({address, length});
  if (table.contains("gateway")) {
    media.gateway = table.get_parsed("gateway", kRequired, parse_ipv4_address);
    check_not_virtual(table, "gateway", *media.gateway, config);
    if (!media.on_link_prefix.contains(*media.gateway)) {
      table.report_error("gateway",
                         fmt::format("{} is outside {}", to_string(*media.gateway), to_string(media.on_link_prefix)));
    }
  }
  media.vlan_id = table.get_integer<std::uint16_t>("vlan", 0, {0, 4094});
  // Accepted for older files. No behavior depends on a guard.
  table.get_boolean("guard", false);
  // `adopt_mac` is the earlier name of the permission to use a second MAC.
  media.uses_virtual_mac = table.get_boolean("virtual_mac", table.get_boolean("adopt_mac", media.uses_virtual_mac));
  media.batch_interval = table.get_duration("batch_interval_us", media.batch_interval, {0us, 5ms});
  config.control.max_packet_rate = table.get_integer<std::uint32_t>("max_packet_rate", 0);
  media.emits_udp_checksums = config.port.type != port::PortType::segment;
  config.port.name = format_relay_name(config.failover.self.relay);
  config.port.needs_vlan_tags = media.vlan_id != 0;
  if (media.uses_virtual_mac) {
    config.port.secondary_mac_addresses = {media.get_test_mac()};
    config.port.virtual_mac = media.get_virtual_mac();
  }
  if (table.get_boolean("kernel_forwarding", true)) {
    config.port.forwarded_group = {config.failover.group, media.endpoint_space, config.port.virtual_mac, media.vlan_id};
  }
  config.worker_cpus = table.get_integers<std::uint16_t>("worker_cpus", {0, CPU_SETSIZE - 1});
  // The other cores serve the NIC's interrupts and the control plane.
  const std::size_t default_worker_count =
      config.worker_cpus.empty() ? std::clamp(count_cores() / 4, 1U, 16U) : config.worker_cpus.size();
  config.port.queue_count = table.get_integer<std::size_t>("workers", default_worker_count, {1, kSteeringBucketCount});
  config.has_default_worker_count = config.worker_cpus.empty() && !table.contains("workers");
  if (!config.worker_cpus.empty() && config.worker_cpus.size() != config.port.queue_count) {
    table.report_error("worker_cpus", fmt::format("has {} entries, but media.workers is {}", config.worker_cpus.size(),
                                                  config.port.queue_count));
  }
  for (const std::uint16_t cpu : config.worker_cpus) {
    if (std::ranges::count(config.worker_cpus, cpu) > 1) {
      table.report_error("worker_cpus", fmt::format("{} is listed twice", cpu));
    }
  }
  config.port.local_addresses = {{address}, media.endpoint_space.get_addresses()};
}

std::string read_token(const Table& table, std::string_view key) {
  std::string token = table.get_file_content(key, kRequired);
  if (token.size() < kMinTokenSize || !std::ranges::all_of(token, absl::ascii_isgraph)) {
    table.report_error(key,
                       fmt::format("expected one token of at least {} ASCII characters without spaces", kMinTokenSize));
  }
  return token;
}

void read_api(const Table& table, RelayConfig& config) {
  api::ServerConfig& api = config.api;
  api.listen = table.get_parsed("listen", *parse_endpoint("127.0.0.1:8400"), parse_endpoint);
  api.token = read_token(table, "token_file");
  if (table.contains("read_only_token_file")) {
    api.read_only_token = read_token(table, "read_only_token_file");
    if (api.read_only_token == api.token)
      table.report_error("read_only_token_file", "holds the same token as token_file");
  }
  const net::TlsClientConfig tls = read_tls_files(table);
  api.tls_certificate_file = tls.certificate_file;
  api.tls_key_file = tls.key_file;
  if (!table.get_boolean("allow_plain_http", false) && !table.contains("certificate_file") &&
      !kLoopbackNetwork.contains(api.listen.address)) {
    table.report_error("listen",
                       fmt::format("{} is not a loopback address, so the token would cross the network "
                                   "unencrypted; set certificate_file and key_file, or allow_plain_http = true",
                                   to_string(api.listen.address)));
  }
  api.thread_count = table.get_integer<std::uint32_t>("threads", api.thread_count, {1, 64});
  api.max_connection_count = table.get_integer<std::uint32_t>("max_connections", api.max_connection_count, {1, 65536});

  const std::string listen_url = (tls.key_file.empty() ? "http://" : "https://") + to_string(api.listen);
  const bool is_wildcard = api.listen.address == Ipv4Address{};
  const std::string url = table.get_parsed("url", is_wildcard ? kRequired : std::optional(listen_url), parse_api_url);
  const RelayId id = config.failover.self.relay;
  api.relays.push_back({id, format_relay_name(id), url});
  for (const char* key : {"listen", "url", "certificate_file", "key_file", "threads", "max_connections"}) {
    config.fixed_values[fmt::format("api.{}", key)] = table.format_value(key);
  }
}

void read_peer(const Table& table, RelayConfig& config) {
  const RelayId id{table.get_integer<std::uint8_t>("id", kRequired)};
  if (std::ranges::count(config.api.relays, id, &api::RelayDescription::id) != 0) {
    table.report_error("id", fmt::format("{} is the id of this relay or of another peer", to_underlying(id)));
  }
  const Endpoint heartbeat = table.get_parsed("heartbeat", kRequired, parse_endpoint);
  const Endpoint replication = table.get_parsed("replication", kRequired, parse_endpoint);
  config.api.relays.push_back({id, format_relay_name(id), table.get_parsed("api_url", kRequired, parse_api_url)});

  const Ipv4Address address = table.get_parsed("media_address", kRequired, parse_ipv4_address);
  std::vector<Ipv4Address>& addresses = config.dataplane.peer_media_addresses;
  check_not_virtual(table, "media_address", address, config);
  if (address == config.dataplane.media_address || std::ranges::count(addresses, address) != 0) {
    table.report_error("media_address", fmt::format("{} belongs to another relay", to_string(address)));
  }
  addresses.push_back(address);
  config.failover.voters.push_back(
      {failover::to_voter_id(id), heartbeat, Endpoint{address, dataplane::kVotePort}, replication});
}

void read_peers(const Table& root, RelayConfig& config) {
  const std::vector<Table> tables = root.get_tables("peers");
  if (tables.size() >= failover::kMaxRelayCount) {
    return root.report_error("peers",
                             fmt::format("expected at most {}, got {}", failover::kMaxRelayCount - 1, tables.size()));
  }
  for (const Table& table : tables) read_peer(table, config);
}

std::optional<Ipv4Address> read_group_address(const Table& table, GroupId id, bool is_required, RelayConfig& config) {
  std::map<GroupId, Ipv4Address>& addresses = config.control.group_addresses;
  if (is_required && !table.contains("address")) {
    table.report_error("address", "missing; with several groups, each needs its virtual_endpoints.first_address here");
  }
  if (!table.contains("address")) return std::nullopt;
  const Ipv4Address address = table.get_parsed("address", kRequired, parse_ipv4_address);
  const Ipv4Address own_address = config.control.virtual_endpoints.first_address;
  if (id != config.failover.group) {
    check_not_virtual(table, "address", address, config);
  } else if (address != own_address) {
    table.report_error("address", fmt::format("expected {}, which is virtual_endpoints.first_address, got {}",
                                              to_string(own_address), to_string(address)));
  }
  if (std::ranges::any_of(addresses, [&](const auto& entry) { return entry.second == address; })) {
    table.report_error("address", fmt::format("{} is listed twice", to_string(address)));
  }
  if (addresses.size() == kMaxGroupCount) {
    table.report_error("address", fmt::format("a fleet has at most {} groups", kMaxGroupCount));
  }
  return addresses[id] = address;
}

void read_groups(const Table& root, RelayConfig& config) {
  std::vector<GroupPrefix>& prefixes = config.control.group_prefixes;
  const auto tables = root.get_tables("groups");
  for (const Table& table : tables) {
    const GroupId id{table.get_integer<std::uint16_t>("id", kRequired)};
    const api::GroupDescription group{id, table.get_parsed_list("sbc_prefixes", parse_network),
                                      table.get_parsed_list("api_urls", parse_api_url),
                                      read_group_address(table, id, tables.size() > 1, config)};
    if (std::ranges::count(config.api.groups, group.id, &api::GroupDescription::id) != 0) {
      table.report_error("id", fmt::format("group {} is listed twice", to_underlying(group.id)));
    }
    for (const Ipv4Prefix& prefix : group.prefixes) {
      if (std::ranges::count(prefixes, prefix, &GroupPrefix::prefix) != 0) {
        table.report_error("sbc_prefixes", fmt::format("{} is listed twice", to_string(prefix)));
      }
      prefixes.push_back({prefix, group.id});
    }
    if (!table.contains("sbc_prefixes")) table.report_error("sbc_prefixes", "missing; expected an array of prefixes");
    config.api.groups.push_back(group);
  }
  if (std::ranges::count(config.api.groups, config.failover.group, &api::GroupDescription::id) == 0) {
    root.report_error("groups", fmt::format("expected an entry with id = {}", to_underlying(config.failover.group)));
  }
}

void read_sbc_limits(const Table& root, std::vector<control::SbcLimit>& limits) {
  constexpr std::size_t kMaxSbcCount = 1024;
  constexpr std::size_t kMaxNameSize = 128;
  std::set<std::string> listed_prefixes;
  for (const Table& table : root.get_tables("sbc_limits")) {
    const control::SbcLimit limit{table.get_string("name", kRequired), table.get_parsed_list("prefixes", parse_network),
                                  table.get_integer<std::uint32_t>("max_calls", 0),
                                  table.get_integer<std::uint32_t>("max_setups_per_s", 0, {0, 1'000'000})};
    if (table.contains("name") && (limit.name.empty() || limit.name.size() > kMaxNameSize)) {
      table.report_error("name", fmt::format("expected 1 to {} bytes, got {:?}", kMaxNameSize, limit.name));
    } else if (std::ranges::count(limits, limit.name, &control::SbcLimit::name) != 0) {
      table.report_error("name", fmt::format("{:?} is listed twice", limit.name));
    }
    if (limit.prefixes.empty()) table.report_error("prefixes", "expected at least one prefix");
    for (const Ipv4Prefix& prefix : limit.prefixes) {
      if (listed_prefixes.insert(to_string(prefix)).second) continue;
      table.report_error("prefixes", fmt::format("{} is listed twice", to_string(prefix)));
    }
    limits.push_back(limit);
  }
  if (limits.size() > kMaxSbcCount) {
    root.report_error("sbc_limits", fmt::format("has {} entries, expected at most {}", limits.size(), kMaxSbcCount));
  }
}

void read_ng(const Table& table, RelayConfig& config) {
  dataplane::DataplaneConfig& media = config.dataplane;
  const auto port = table.get_integer<std::uint16_t>("port", 2223, {1, 65535});
  if (is_tunnel_port(port) || media.endpoint_space.find_slot({media.endpoint_space.first_address, port})) {
    table.report_error("port", fmt::format("{} is a tunnel port or a virtual endpoint's port", port));
  }
  media.control_sources = table.get_parsed_list("allowed_sources", parse_ipv4_prefix);
  media.control_ports = {port};
  config.fixed_values["ng.port"] = std::to_string(port);
}

// Leaves `value` at its default if `key` is absent.
template <typename Value>
void read_duration(const Table& table, std::string_view key, Value& value, config::Range<Duration> range) {
  value = std::chrono::ceil<Value>(table.get_duration(key, std::max<Duration>(value, range.minimum), range));
}

void read_timers(const Table& table, RelayConfig& config) {
  failover::Timers& timers = config.failover.timers;
  read_duration(table, "heartbeat_interval_ms", timers.heartbeat_interval, {1ms, 100ms});
  read_duration(table, "lease_ms", timers.lease_duration, {4 * timers.heartbeat_interval, 1s});
  read_duration(table, "stall_timeout_ms", config.stall_timeout, {50ms, 10s});
  read_duration(table, "media_link_timeout_ms", config.dataplane.media_link_timeout, {100ms, 10s});

  placement::HealthConfig& health = config.control.engine_health;
  read_duration(table, "probe_interval_ms", health.probe_interval, {1ms, 20ms});
  read_duration(table, "min_engine_timeout_ms", health.min_timeout, {3 * health.probe_interval, 10s});
  read_duration(table, "max_engine_timeout_ms", health.max_timeout, {health.min_timeout, 10s});
}

void read_calls(const Table& table, control::Config& control) {
  using placement::ReservePolicy;
  read_duration(table, "drain_interval_ms", control.drain_interval, {1ms, 5s});
  read_duration(table, "port_quarantine_s", control.port_quarantine, {1s, 1h});
  read_duration(table, "tombstone_lifetime_s", control.tombstone_lifetime, {1s, 1h});
  read_duration(table, "admission_timeout_ms", control.admission_timeout, {0ms, 10s});
  read_duration(table, "idle_timeout_s", control.idle_timeout, {1s, 24h});
  read_duration(table, "hold_timeout_s", control.hold_timeout, {1s, 24h});
  control.max_packet_load_percent =
      table.get_integer<std::uint32_t>("max_packet_load_percent", control.max_packet_load_percent, {0, 95});
  control.allows_direct_calls = table.get_boolean("direct", control.allows_direct_calls);
  control.reserve_policy =
      table.get_choice<ReservePolicy>("reserve", control.reserve_policy,
                                      {{"largest_engine", ReservePolicy::largest_engine},
                                       {"largest_failure_domain", ReservePolicy::largest_failure_domain}});
}

void read_records(const Table& table, RelayConfig& config) {
  records::FileConfig& files = config.records;
  files.max_size = table.get_integer<std::uint64_t>("max_size_mib", files.max_size >> 20, {0, 1 << 20}) << 20;
  files.directory = table.get_path("directory");
  if (files.directory.empty() && !config.state_directory.empty()) files.directory = config.state_directory / "records";
  if (files.max_size == 0) files.directory.clear();
}

RelayConfig read_relay_config(const Table& root) {
  RelayConfig config;
  config.log_level = root.get_parsed("log_level", config.log_level, net::parse_log_level);
  read_identity(root, config);
  read_listeners(root.get_table("listen"), config);
  if (root.ignore_key("etcd")) config.warnings.emplace_back("etcd: ignored, because relays no longer use etcd");
  const Table port = root.get_table("port");
  if (!port.contains("type")) port.report_error("type", "missing; expected xdp or segment");
  config.port = port::read_port_config(port);
  config.dataplane.endpoint_space = read_virtual_endpoints(root.get_table("virtual_endpoints"));
  config.failover.virtual_endpoints = config.control.virtual_endpoints = config.dataplane.endpoint_space;
  read_media(root.get_table("media"), config);
  read_api(root.get_table("api"), config);
  read_peers(root, config);
  read_witnesses(root, config.failover.voters);
  config.runtime_directory = witness::read_runtime_directory(root);
  config.state_directory = witness::read_state_directory(root);
  if (config.failover.voters.size() == 1) {
    config.warnings.emplace_back("witnesses: a group of two voters stops if either fails; add a witness");
  }
  read_groups(root, config);
  read_sbc_limits(root, config.control.sbc_limits);
  read_ng(root.get_table("ng"), config);
  // Off by default: it takes 0.9 cores on every relay, and saves little beside a sync. Turn it on with spare cores and
  // disks that sync within 0.1 ms. See journal/setups-on-disk.md.
  config.control_busy_poll_duration = root.get_duration("control_busy_poll_us", 0ms, {0us, 5ms});
  read_timers(root.get_table("timers"), config);
  read_calls(root.get_table("calls"), config.control);
  config.failover.port_quarantine = config.control.port_quarantine;
  config.failover.tombstone_lifetime = config.control.tombstone_lifetime;
  read_records(root.get_table("records"), config);
  config.dataplane.hold_timeout = config.control.hold_timeout;
  // An ng request can wait for the drain interval on the previous active, and again once forwarded to the successor.
  config.api.response_timeout += config.control.admission_timeout + config.control.drain_interval;
  config.failover.min_switchover_interval = 2 * config.control.drain_interval + failover::kNoiseLimit;

  for (const char* key : {"group", "id", "runtime_directory", "state_directory", "control_busy_poll_us", "listen",
                          "port", "virtual_endpoints", "media", "timers", "calls", "records"}) {
    config.fixed_values[key] = root.format_value(key);
  }
  return config;
}

}  // namespace

Result<RelayConfig> parse_relay_config(std::string_view text, const std::filesystem::path& source_path) {
  Result<RelayConfig> config = config::read_text(text, source_path, read_relay_config);
  const Result<> validity = config ? failover::validate_config(config->failover) : Result<>();
  if (!validity) return make_error("{}: {}", source_path.string(), validity.error());
  return config;
}

Result<RelayConfig> load_relay_config(const std::filesystem::path& path) {
  return config::load_file(path).and_then([&](const std::string& text) { return parse_relay_config(text, path); });
}

Result<> check_reloadable(const RelayConfig& current, const RelayConfig& next) {
  std::vector<std::string_view> changed_keys;
  for (const auto& [key, value] : current.fixed_values) {
    if (next.fixed_values.at(key) != value) changed_keys.push_back(key);
  }
  if (!changed_keys.empty()) return make_error("a change of {} needs a restart", fmt::join(changed_keys, ", "));
  return current.control.secret.check_rotation(next.control.secret);
}

std::string format_relay_name(RelayId id) { return fmt::format("relay-{}", to_underlying(id)); }

}  // namespace pomona::relay
