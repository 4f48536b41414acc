#include "common/bytes.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/scenario/reader.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  if (const auto scenario = lab::parse_scenario(to_string_view({data, size}), "fuzz.toml")) {
    std::ignore = lab::make_plan(*scenario, {.hosts = {Ipv4Address{0x7F000001}}}, {});
  }
  return 0;
}
