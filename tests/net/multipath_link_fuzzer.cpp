// Feeds newline-separated frames and datagrams to both kinds of link.
#include <absl/strings/str_split.h>

#include "net/multipath_link.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace std::chrono_literals;
  const std::vector<std::string> inputs = absl::StrSplit(std::string(data, data + size), '\n');
  for (const bool is_dialer : {false, true}) {
    pomona::net::MultipathLink link(1, {}, {.is_dialer = is_dialer});
    pomona::TimePoint now{1s};
    for (const std::string& input : inputs) {
      link.send_message("message");
      link.handle_datagram(input, now);
      now += 5ms;
      if (!link.handle_frame(input, now) || !link.poll(now)) break;
    }
  }
  return 0;
}
