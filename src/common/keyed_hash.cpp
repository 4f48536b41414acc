#include "common/keyed_hash.hpp"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

#include "common/key_derivation.hpp"
#include "common/result.hpp"

namespace pomona {

std::array<std::uint8_t, 16> derive_hash_key(std::string_view secret, std::string_view purpose) {
  check_invariant(sodium_init() >= 0, "libsodium initializes");
  const std::string input = fmt::format("{}:{}:{}", purpose.size(), purpose, secret);
  std::array<std::uint8_t, 16> key{};
  crypto_generichash(key.data(), key.size(), to_bytes(input).data(), input.size(), nullptr, 0);
  return key;
}

KeyedHash::KeyedHash(std::string_view secret, std::string_view purpose) : key_(derive_hash_key(secret, purpose)) {}

std::uint64_t KeyedHash::compute_tag(Bytes message) const {
  std::array<std::uint8_t, crypto_shorthash_BYTES> tag{};
  crypto_shorthash(tag.data(), message.data(), message.size(), key_.data());
  return boost::endian::load_little_u64(tag.data());
}

}  // namespace pomona
