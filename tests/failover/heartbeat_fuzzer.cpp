// Merges each part of the input into a valid heartbeat and signs it, so that the code behind the tag check is reached.
#include <absl/strings/str_split.h>

#include "failover/coordinator.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using namespace pomona::failover;
  const Member self{RelayId{0}, Incarnation{1}};
  const Member peer{RelayId{1}, Incarnation{2}};
  const bool is_active = size % 2 == 0;
  const std::string view =
      encode_view({Epoch{1}, 1, EpochCause::bootstrap, is_active ? self : peer, {is_active ? peer : self}});
  const HeartbeatCodec codec("secret");
  TimePoint now;
  Coordinator coordinator({.self = self, .peers = {peer.relay}, .cluster_secret = "secret"}, now);
  std::ignore = coordinator.handle_datagram({data, size}, now);
  for (const absl::string_view part : absl::StrSplit(std::string(to_string_view({data, size})), '|')) {
    for (const Datagram& datagram : coordinator.poll_effects(now).datagrams) {
      check_invariant(codec.decode_heartbeat(to_bytes(datagram.payload)).has_value(), "every heartbeat sent is valid");
    }
    proto::Heartbeat heartbeat;
    heartbeat.set_sender_relay(to_underlying(peer.relay));
    heartbeat.set_sender_incarnation(to_underlying(peer.incarnation));
    heartbeat.set_timestamp(to_timestamp(now));
    heartbeat.set_media_mac("abcdef");
    heartbeat.set_view(view);
    heartbeat.MergeFromString(std::string(part));
    proto::Heartbeat::Echo& echo = *heartbeat.add_echoes();
    echo.set_incarnation(to_underlying(self.incarnation));
    echo.set_timestamp(to_timestamp(now));
    now += 5ms;
    std::ignore = coordinator.handle_datagram(to_bytes(codec.encode_heartbeat(heartbeat)), now);
  }
  return 0;
}
