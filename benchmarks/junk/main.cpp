// Sends invalid frames to relay-0 of a running lab, whose report then shows whether they disturbed its calls.
#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "common/virtual_endpoint_space.hpp"
#include "packet/rtp.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp.hpp"
#include "port/port_config.hpp"

namespace pomona {
namespace {

using Frame = std::vector<std::uint8_t>;

// The lab's addresses for group 0, and an unused one on its SBC side.
constexpr VirtualEndpointSpace kVirtualEndpoints{Ipv4Address{0xc6120101}};
constexpr MacAddress kRelayMac{0x02, 0, 0xc6, 0x12, 0x40, 0x01};
constexpr MacAddress kSenderMac{0x02, 0, 0xc6, 0x12, 0x00, 0x63};
constexpr Endpoint kSender{Ipv4Address{0xc6120063}, 4000};

constexpr std::size_t kDistinctFrameCount = 1 << 17;
constexpr std::size_t kPayloadSize = 172;
constexpr Duration kSendInterval = 500us;

enum class Defect : std::uint8_t { random_payload, wrong_source, wrong_pin_token, wrong_checksum, count };

Frame build_junk_frame(std::mt19937_64& random) {
  const auto defect = static_cast<Defect>(random() % to_underlying(Defect::count));
  const auto slot = static_cast<LegSlot>(random() % kVirtualEndpoints.get_slot_count());
  Endpoint destination = kVirtualEndpoints.get_endpoint(slot);
  std::array<std::uint8_t, kPayloadSize> payload{};
  std::ranges::generate(payload, [&] { return static_cast<std::uint8_t>(random()); });
  if (defect == Defect::wrong_source) packet::write_rtp_header(payload.data(), {});
  if (defect == Defect::wrong_pin_token) {
    packet::write_tunnel_header(payload.data(), {.epoch = Epoch{1}, .slot = slot, .pin_token = PinToken{random()}});
    destination = {kVirtualEndpoints.first_address, get_tunnel_port(slot)};
  }
  Frame frame = packet::build_udp_frame({{kRelayMac, kSenderMac}, kSender, destination}, payload);
  if (defect == Defect::wrong_checksum) frame.back() ^= 1;
  return frame;
}

void send_junk(Endpoint segment, double frames_per_s, double duration_s) {
  std::mt19937_64 random{std::random_device{}()};
  std::vector<Frame> frames(kDistinctFrameCount);
  std::ranges::generate(frames, [&] { return build_junk_frame(random); });
  const auto port =
      get_value_or_throw(port::open_port({.name = "junk", .segment = segment, .mac_address = kSenderMac}));
  port::Queue& queue = port->get_queue(0);
  std::uint64_t sent_count = 0;
  const TimePoint start_time = Clock::now();
  for (Duration elapsed{}; to_seconds(Clock::now() - start_time) < duration_s; elapsed += kSendInterval) {
    std::this_thread::sleep_until(start_time + elapsed);
    for (; static_cast<double>(sent_count) < frames_per_s * to_seconds(elapsed); ++sent_count) {
      const Frame& frame = frames[sent_count % kDistinctFrameCount];
      std::ranges::copy(frame, port::allocate_frame_or_transmit(queue, frame.size()));
    }
    queue.transmit_frames();
  }
  fmt::print("sent {:.2f} M frames/s\n", static_cast<double>(sent_count) / duration_s / 1e6);
}

}  // namespace
}  // namespace pomona

int main(int argument_count, char** arguments) {
  std::string segment;
  double frames_per_s = 5.25e6;
  double duration_s = 5;
  CLI::App app{"Sends invalid frames to the media ports of a running lab."};
  app.option_defaults()->always_capture_default();
  app.add_option("--segment", segment, "port.segment in the lab's relay-0.toml")
      ->required()
      ->check([](const std::string& text) {
        const auto endpoint = pomona::parse_endpoint(text);
        return endpoint ? std::string() : endpoint.error();
      });
  app.add_option("--frames-per-s", frames_per_s, "The default fills 10 Gbit/s")->check(CLI::Range(1.0, 1e8));
  app.add_option("--duration-s", duration_s)->check(CLI::Range(0.1, 600.0));
  CLI11_PARSE(app, argument_count, arguments);
  pomona::send_junk(*pomona::parse_endpoint(segment), frames_per_s, duration_s);
}
