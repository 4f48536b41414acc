#pragma once

#include "api/server_config.hpp"

namespace pomona::test {

// Returns a configuration on a free loopback port that matches TableBackend.
inline api::ServerConfig make_server_config() {
  return {.listen = {*parse_ipv4_address("127.0.0.1"), 0},
          .token = "full-token",
          .read_only_token = "read-only-token",
          .relays = {{RelayId{0}, "relay-0", "http://relay-0.invalid:8400"},
                     {RelayId{1}, "relay-1", "http://relay-1.invalid:8400"},
                     {RelayId{2}, "relay-2", "http://relay-2.invalid:8400"}},
          .groups = {{GroupId{0}, {*parse_ipv4_prefix("198.18.0.0/15")}, {"http://relay-0.invalid:8400"}},
                     {GroupId{1}, {*parse_ipv4_prefix("198.19.0.0/16")}, {"http://group-1.invalid:8400"}}}};
}

inline std::string make_echo_call_body(std::string_view remote = "198.18.0.10:4000") {
  return fmt::format(R"({{"legs": [{{"remote": "{}", "codec": "PCMU"}}], "service": {{"type": "echo"}}}})", remote);
}

}  // namespace pomona::test
