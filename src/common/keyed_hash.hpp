#pragma once

#include <array>
#include <string_view>

#include "common/bytes.hpp"

namespace pomona {

// SipHash-2-4 under a key derived from a secret. It authenticates datagrams and fingerprints requests; the result is
// the same on every host and in every release.
class KeyedHash {
 public:
  // `purpose` separates the keys that are derived from one `secret`.
  KeyedHash(std::string_view secret, std::string_view purpose);

  std::uint64_t compute_tag(Bytes message) const;

 private:
  std::array<std::uint8_t, 16> key_{};
};

}  // namespace pomona
