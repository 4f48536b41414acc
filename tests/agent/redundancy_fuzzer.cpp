#include "agent/redundancy.hpp"
#include "packet/rtp.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  if (const auto primary_packet = agent::unwrap_redundancy({data, size}, {99})) {
    check_invariant(primary_packet->size() < size && packet::parse_rtp(*primary_packet).has_value(),
                    "the primary block is a shorter RTP packet");
  }
  return 0;
}
