#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace pomona {

// Returns the SipHash key that KeyedHash uses for `secret` and `purpose`.
std::array<std::uint8_t, 16> derive_hash_key(std::string_view secret, std::string_view purpose);

}  // namespace pomona
