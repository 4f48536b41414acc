#include "common/bytes.hpp"
#include "ng/bencode.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  if (const auto value = ng::decode_bencode(to_string_view({data, size}))) {
    std::string text;
    ng::encode_bencode(*value, text);
    check_invariant(ng::decode_bencode(text).value() == *value, "decoding inverts encoding");
  }
  return 0;
}
