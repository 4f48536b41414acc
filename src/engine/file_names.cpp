#include "engine/file_names.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace pomona::engine {

std::string encode_call_id(std::string_view call_id) {
  constexpr std::size_t kMaxSize = 128;
  std::string encoded;
  for (const unsigned char character : call_id) {
    if (encoded.size() >= kMaxSize) break;
    const bool is_safe = absl::ascii_isalnum(character) || character == '_' || (character == '-' && !encoded.empty());
    encoded += is_safe ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

}  // namespace pomona::engine
