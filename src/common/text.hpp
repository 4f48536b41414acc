// Tokenizing over std::string_view, which Debian's build of Abseil does not accept.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string_view>

namespace pomona {

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(
      left, right, [](char first, char second) { return absl::ascii_tolower(first) == absl::ascii_tolower(second); });
}

inline std::string_view trim_whitespace(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

inline std::string_view skip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

// Removes the text up to and including the first `separator`, and returns it without surrounding whitespace.
inline std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return trim_whitespace(field);
}

// Removes and returns the first whitespace-delimited word.
inline std::string_view take_word(std::string_view& text) {
  text = trim_whitespace(text);
  const std::string_view word(text.begin(), std::ranges::find_if(text, absl::ascii_isspace));
  text.remove_prefix(word.size());
  return word;
}

// Returns nothing unless all of `text` is a decimal number in the range of Integer.
template <typename Integer>
std::optional<Integer> parse_integer(std::string_view text) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

}  // namespace pomona
