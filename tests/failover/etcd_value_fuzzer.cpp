#include "common/bytes.hpp"
#include "failover/etcd_value.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::ignore = pomona::failover::decode_etcd_value(pomona::to_string_view({data, size}));
  return 0;
}
