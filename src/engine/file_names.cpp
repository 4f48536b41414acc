#include "engine/file_names.hpp"

#include <absl/strings/ascii.h>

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

Result<std::filesystem::path> find_prompt_file(const std::filesystem::path& directory, const std::string& name) {
  if (directory.empty()) return make_error("no prompt directory is configured");
  if (name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_error("prompt {:?} contains '/' or a null character", name);
  }
  if (std::error_code error; !is_regular_file(directory / name, error)) {
    return make_error("prompt {:?} is not a file in {}", name, directory.string());
  }
  return directory / name;
}

}  // namespace pomona::engine
