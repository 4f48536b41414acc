#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <string>
#include <utility>

#include "common/cluster_secret.hpp"
#include "common/identifiers.hpp"

namespace pomona::control {

// Generates pin tokens that never repeat and that a host without the cluster secret cannot guess: a counter, which
// starts in a separate range for each epoch, under a keyed permutation (a four-round Feistel network). A
// rotation of the secret changes the permutation; a token then equals a given earlier one with probability 2^-64.
class TokenGenerator {
 public:
  TokenGenerator(const ClusterSecret& secret, GroupId group, Epoch epoch)
      : round_function_(secret, "pin token " + std::to_string(to_underlying(group))),
        counter_(std::uint64_t{to_underlying(epoch)} << 40) {}

  PinToken generate_pin_token() {
    auto left = static_cast<std::uint32_t>(++counter_ >> 32);
    auto right = static_cast<std::uint32_t>(counter_);
    for (std::uint8_t round = 0; round < 4; ++round) {
      std::array<std::uint8_t, 5> input{round};
      boost::endian::store_little_u32(&input[1], right);
      left = std::exchange(right, left ^ static_cast<std::uint32_t>(round_function_.compute_tag(input)));
    }
    const PinToken token{std::uint64_t{left} << 32 | right};
    return token == PinToken::none ? generate_pin_token() : token;
  }

  Ssrc generate_ssrc() { return static_cast<Ssrc>(to_underlying(generate_pin_token()) % UINT32_MAX + 1); }

 private:
  Authenticator round_function_;
  std::uint64_t counter_;
};

}  // namespace pomona::control
