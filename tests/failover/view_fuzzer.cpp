#include "common/bytes.hpp"
#include "failover/view.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  if (const auto view = failover::decode_view(to_string_view({data, size}))) {
    check_invariant(failover::decode_view(failover::encode_view(*view)) == view, "a round trip preserves the view");
  }
  return 0;
}
