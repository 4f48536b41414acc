// Merges each part of the input into a heartbeat between two relays and signs it, so that the code behind the tag check
// is reached.
#include <absl/strings/str_split.h>

#include "failover/coordinator.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using namespace pomona::failover;
  constexpr std::size_t kTagSize = 8;
  const HeartbeatCodec codec("secret");
  TimePoint now;
  std::array<Coordinator, 2> relays{
      Coordinator({.self = {RelayId{0}, Incarnation{1}}, .voters = {{VoterId{1}}}, .cluster_secret = "secret"}, now),
      Coordinator({.self = {RelayId{1}, Incarnation{2}}, .voters = {{VoterId{0}}}, .cluster_secret = "secret"}, now)};
  std::ignore = relays[0].handle_datagram({data, size}, {}, now);
  // The empty parts let the relays elect an active first.
  const std::string input = std::string(16, '|') + std::string(to_string_view({data, size}));
  for (const absl::string_view part : absl::StrSplit(input, '|')) {
    now += 3ms;
    for (const std::size_t index : {0, 1}) {
      const Effects effects = relays.at(index).poll_effects(now);
      if (effects.vote) relays.at(index).handle_write_result({}, now);
      for (const Datagram& datagram : effects.datagrams) {
        // Protobuf merges concatenated messages.
        const std::string body = datagram.payload.substr(0, datagram.payload.size() - kTagSize) + std::string(part);
        std::ignore = relays.at(1 - index).handle_datagram(to_bytes(codec.append_tag(body)), {}, now);
      }
    }
  }
  return 0;
}
