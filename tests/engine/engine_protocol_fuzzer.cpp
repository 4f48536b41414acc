// Feeds an engine a sequence of relay messages, tunnel packets and frames, each preceded by a type and a size byte.
#include <spdlog/spdlog.h>

#include "engine/control_plane.hpp"
#include "engine/frame_transport.hpp"
#include "engine/media_plane.hpp"
#include "tests/engine/echo_application.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/support/memory_port.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  spdlog::set_level(spdlog::level::off);
  const google::protobuf::LogSilencer silencer;
  constexpr Endpoint kEngine{Ipv4Address{1}, 1};
  constexpr engine::RelayAddress kRelay{GroupId{0}, {Ipv4Address{2}, 1}};

  test::EchoApplication application;
  port::MemoryPort port({2});
  engine::FrameTransport transport(port, 0, kEngine.address);
  engine::MediaPlane media(kEngine.address, test::kEngineSecret, application);
  engine::ControlPlane control({.capacity = 10, .groups = {{kRelay.group, {{kRelay.endpoint}}}}}, 1);
  engine::Effects effects;
  TimePoint now{1h};
  const auto inject_datagram = [&](Bytes bytes) {
    port.inject_frame(packet::build_udp_frame({{}, kRelay.endpoint, kEngine}, bytes));
  };
  const auto run_tick = [&] {
    control.handle_tick(now += 50ms, effects);
    media.submit_commands(std::exchange(effects, {}).media_commands);
    media.handle_tick(now);
    media.receive_packets(transport, now);
  };

  run_tick();
  control.handle_message(kRelay, test::make_activate(), now, effects);
  control.handle_message(kRelay, test::make_session(1), now, effects);
  inject_datagram(test::make_probe({kRelay.group, Epoch{1}, {}, true}, kRelay.endpoint.address));
  for (Bytes input(data, size); input.size() >= 2; run_tick()) {
    const int type = input[0] % 3;
    const Bytes item = input.subspan(2, std::min<std::size_t>(input[1], input.size() - 2));
    input = input.subspan(2 + item.size());
    proto::RelayMessage message;
    if (type == 0 && message.ParseFromArray(item.data(), item.size()))
      control.handle_message(kRelay, message, now, effects);
    if (type == 1) inject_datagram(item);
    if (type == 2 && !item.empty()) port.inject_frame(item);
  }
  return 0;
}
