#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/time.hpp"

namespace pomona::api {

struct RelayDescription {
  RelayId id{};
  std::string name;
  // Such as "https://relay-0.example.net:8400", without a path.
  std::string api_url;
};

struct GroupDescription {
  GroupId id{};
  // The SBC media addresses whose home it is.
  std::vector<Ipv4Prefix> prefixes;
  std::vector<std::string> api_urls;
  // Its first virtual IP, if the groups exchange claims.
  std::optional<Ipv4Address> address;
};

struct ServerConfig {
  // Port 0 selects a free port.
  Endpoint listen;
  // Required; grants every operation.
  std::string token;
  // Optional; grants GET only.
  std::string read_only_token;
  // PEM files. TLS is on if they are set.
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::uint32_t thread_count = 2;
  std::uint32_t max_connection_count = 512;
  // Limit on a TLS handshake, on receiving one request and on sending one batch of responses.
  Duration transfer_timeout = 10s;
  // Limit on the backend's time for one request. It exceeds the 5 s in which the engines must accept a call.
  Duration response_timeout = 6s;
  // Limit on the time between requests, once a connection has presented a valid token.
  Duration idle_timeout = 10min;
  // The relays of this group, this one first.
  std::vector<RelayDescription> relays;
  // All known groups, including this one.
  std::vector<GroupDescription> groups;
};

}  // namespace pomona::api
