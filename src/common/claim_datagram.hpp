// The envelope of the datagrams between groups (docs/design/claims.md).
#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>

#include "common/cluster_secret.hpp"

namespace pomona {

// Of each group's first virtual IP. It is below the tunnel ports, and so below every virtual endpoint.
inline constexpr std::uint16_t kClaimPort = 4095;

class ClaimAuthenticator {
 public:
  static constexpr std::size_t kTagSize = 8;

  explicit ClaimAuthenticator(const ClusterSecret& secret) : authenticator_(secret, "endpoint claims") {}

  void append_tag(std::string& body) const {
    std::array<std::uint8_t, kTagSize> tag{};
    boost::endian::store_little_u64(tag.data(), authenticator_.compute_tag(to_bytes(body)));
    body += to_string_view(tag);
  }

  // Returns `payload` without its tag, if it is that of a claim datagram.
  std::optional<Bytes> verify_payload(std::uint16_t destination_port, Bytes payload) const {
    if (destination_port != kClaimPort || payload.size() < kTagSize) return std::nullopt;
    const Bytes body = payload.first(payload.size() - kTagSize);
    const std::uint64_t tag = boost::endian::load_little_u64(payload.last(kTagSize).data());
    return authenticator_.verify_tag(body, tag) ? std::optional(body) : std::nullopt;
  }

 private:
  Authenticator authenticator_;
};

}  // namespace pomona
