#include "common/result.hpp"
#include "continuity/mapping.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const EncodedMapping encoded(data, data + std::min(size, EncodedMapping::capacity()));
  if (const auto mapping = continuity::decode_mapping(encoded)) {
    check_invariant(continuity::encode_mapping(*mapping) == encoded, "a decoded mapping encodes to the same bytes");
  }
  return 0;
}
