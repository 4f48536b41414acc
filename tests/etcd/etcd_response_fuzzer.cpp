#include "common/bytes.hpp"
#include "etcd/gateway_codec.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const std::string_view body = to_string_view({data, size});
  etcd::is_leader_status(body);
  const auto read = etcd::decode_response({}, body);
  check_invariant(!read || read->outcome == failover::StoreResult::Outcome::success, "a read has no conflict");
  const auto swap = etcd::decode_response({1, failover::StoreRequest::Type::compare_and_swap, "a", "b"}, body);
  check_invariant(!swap || (swap->outcome == failover::StoreResult::Outcome::success) == (swap->value == "b"),
                  "a compare-and-swap succeeds exactly if the key has new_value");
  return 0;
}
