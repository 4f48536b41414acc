// Feeds the bodies of datagrams to a group that has a call, a waiting claim and another group's claim.
#include <absl/strings/str_split.h>

#include "tests/fleet/scripted_fleet.hpp"

namespace pomona::fleet {
namespace {

void handle_datagrams(const std::string& input) {
  ScriptedFleet fleet(3);
  ScriptedGroup& group = fleet.groups[0];
  fleet.advance_time(300ms, 20ms);
  group.start_call({"own", {get_sbc_address(1), 1000}});
  fleet.groups[1].start_call({"other", {get_sbc_address(0), 1000}});
  fleet.advance_time(100ms, 20ms);
  group.start_call({"waiting", {get_sbc_address(2), 1000}});
  for (const auto part : absl::StrSplit(input, absl::ByString("\xff\xfe"))) {
    std::ignore = group.node->handle_datagram(to_bytes(std::string_view(part.data(), part.size())));
    fleet.now += 20ms;
    group.poll();
  }
}

}  // namespace
}  // namespace pomona::fleet

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pomona::fleet::handle_datagrams({data, data + size});
  return 0;
}
