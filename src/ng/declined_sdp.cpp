#include "ng/declined_sdp.hpp"

#include <fmt/format.h>

#include "common/text.hpp"
#include "sdp/description.hpp"

namespace pomona::ng {

std::string make_declined_sdp(std::string_view text) {
  std::string_view origin = "o=- 0 0 IN IP4 0.0.0.0";
  std::string media_lines;
  while (!text.empty() && media_lines.size() < sdp::kMaxDescriptionSize) {
    const std::size_t length = std::min(text.find_first_of("\r\n"), text.size());
    std::string_view line = trim_whitespace(text.substr(0, length));
    text.remove_prefix(std::min(length + 1, text.size()));
    if (!std::ranges::all_of(line, absl::ascii_isprint)) continue;
    if (line.starts_with("o=")) origin = line;
    if (!line.starts_with("m=")) continue;
    const std::string_view media_type = take_word(line);
    take_word(line);
    media_lines += fmt::format("{} 0{}\r\n", media_type, line.empty() ? " RTP/AVP 0" : line);
  }
  return fmt::format("v=0\r\n{}\r\ns=-\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\n{}", origin,
                     media_lines.empty() ? "m=audio 0 RTP/AVP 0\r\n" : media_lines);
}

}  // namespace pomona::ng
