#include "common/result.hpp"
#include "lab/traffic/call_profile.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  if (const auto profile = lab::parse_call_profile(to_string_view({data, size}))) {
    check_invariant(lab::parse_call_profile(format_call_profile(*profile)) == profile, "a profile survives formatting");
  }
  return 0;
}
