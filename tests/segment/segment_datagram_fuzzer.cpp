// Sends the input, as a relay's datagram, through the datagram parser, the guard, the switch and queue steering.
#include "lab/segment/forwarder.hpp"
#include "port/segment_datagram.hpp"

using namespace pomona;

namespace {

constexpr std::uint32_t kQueueCount = 3;

struct CheckingSink final : lab::FrameSink {
  void deliver_frame(lab::PortIndex egress, std::uint32_t queue_index, Bytes frame) override {
    port::check_frame_size(frame.size());
    check_invariant(egress == 0 && queue_index < kQueueCount, "a frame leaves on a queue of the other port");
  }
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::vector<std::uint8_t> datagram(data, data + size);
  const auto header = port::parse_datagram_header(datagram);
  if (!header) return 0;
  lab::Switch shared_switch({{header->queue.mac_address}, {{GroupId{}, {Ipv4Address{}, 16}}}});
  shared_switch.attach_port(packet::kBroadcastMac, kQueueCount);
  const lab::PortIndex ingress = *shared_switch.attach_port(header->queue.mac_address, header->queue_count);
  CheckingSink sink;
  lab::Forwarder forwarder(shared_switch, sink, 1);
  MutableBytes body = MutableBytes(datagram).subspan(port::kDatagramHeaderSize);
  for (Bytes frame = port::take_frame(body); !frame.empty(); frame = port::take_frame(body)) {
    forwarder.forward_frame(ingress, frame);
  }
  return 0;
}
