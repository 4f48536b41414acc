// The group file, which is the same on every host of a group (docs/configuration.md).
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "install/credentials.hpp"

namespace pomona::install {

inline constexpr std::string_view kGroupFileName = "group.toml";

struct Credentials {
  std::string cluster_secret;
  // Empty except during a rotation.
  std::string accepted_cluster_secret;
  // These two and the authority's key are empty in the copy that a host without a relay keeps.
  std::string api_token;
  std::string monitoring_token;
  TlsIdentity authority;
};

struct Host {
  std::string name;
  // On the control network.
  Ipv4Address address{};
};

struct GroupFile {
  // Also holds the services' keys, which only the services' own readers check.
  std::string text;
  Credentials credentials;
  std::vector<Host> hosts;
  // The value of relay.group.
  std::int64_t group = 0;
};

// The options of `pomona init`. The optional ones may be empty.
struct NewGroup {
  std::uint16_t group = 0;
  std::string host_name;
  std::string address;
  std::string media_interface;
  std::string media_address;
  std::string gateway;
  std::string engine_address;
  std::string first_virtual_address;
  std::vector<std::string> sbc_prefixes;
  std::vector<std::string> ng_sources;
};

// Returns the text of a group of one host, with new credentials.
std::string format_new_group(const NewGroup& group);
// Returns `text`, which has passed parse_group_file, without the credentials that only a relay needs.
std::string remove_relay_credentials(const std::string& text);
// The error lists every mistake.
Result<GroupFile> parse_group_file(const std::string& text, const std::filesystem::path& source_path);

}  // namespace pomona::install
