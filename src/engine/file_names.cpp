#include "engine/file_names.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include "common/bytes.hpp"

namespace pomona::engine {
namespace {

// A file name has at most 255 bytes, of which the agent and rtpengine add 53.
constexpr std::size_t kMaxEncodedSize = 200;

std::string encode_characters(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    const bool is_safe = absl::ascii_isalnum(character) || character == '_' || (character == '-' && !encoded.empty());
    encoded += is_safe ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

}  // namespace

std::string shorten_call_id(std::string_view call_id) {
  const std::string encoded = encode_characters(call_id);
  if (encoded.size() <= kMaxEncodedSize) return std::string(call_id);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(to_bytes(call_id).data(), call_id.size(), digest.data());
  const std::string suffix = fmt::format("-{:02x}", fmt::join(std::span(digest).first(8), ""));
  std::size_t prefix_size = 0;
  for (std::size_t offset = 0;; ++prefix_size) {
    offset += encoded[offset] == '%' ? 3 : 1;
    if (offset + suffix.size() > kMaxEncodedSize) return std::string(call_id.substr(0, prefix_size)) + suffix;
  }
}

std::string encode_call_id(std::string_view call_id) { return encode_characters(shorten_call_id(call_id)); }

}  // namespace pomona::engine
