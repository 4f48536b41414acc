#include "common/bytes.hpp"
#include "failover/vote.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona::failover;
  if (const auto vote = decode_vote(pomona::to_string_view({data, size}))) {
    pomona::check_invariant(decode_vote(encode_vote(*vote)) == vote, "a decoded vote survives a round trip");
  }
  return 0;
}
