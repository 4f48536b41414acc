#include "common/bytes.hpp"
#include "failover/record.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona::failover;
  const std::string text(pomona::to_string_view({data, size}));
  std::ignore = decode_version_1_view(text);
  if (const auto record = decode_record(text)) {
    pomona::check_invariant(decode_record(encode_record(*record)) == record, "a decoded record survives a round trip");
  }
  return 0;
}
