#include "lab/segment/tap_port.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <cstring>

#include "port/segment_port.hpp"

namespace pomona::lab {
namespace {

// Identifies the port. The switch learns the host's own address from its frames.
constexpr MacAddress kTapPortMac = {0x02, 't', 'a', 'p', 0, 0};
constexpr int kBatchSize = 64;

}  // namespace

TapPort::TapPort(const std::string& interface_name, Endpoint segment)
    : device_(port::check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun")),
      port_(port::open_segment_port({.name = interface_name, .segment = segment, .mac_address = kTapPortMac})) {
  ifreq request{};
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  const std::string operation = fmt::format("create the TAP interface {:?}", interface_name);
  port::check_system_call(ioctl(device_.get(), TUNSETIFF, &request), operation);
  thread_ = std::jthread([this](const std::stop_token& stop) { copy_frames(stop); });
}

void TapPort::copy_frames(const std::stop_token& stop) {
  port::Queue& queue = port_->get_queue(0);
  const port::Descriptor epoll = port::create_epoll();
  port::add_to_epoll(epoll, device_.get());
  port::add_to_epoll(epoll, queue.get_descriptor());
  port::Waiter waiter;
  const std::stop_callback wake_on_stop(stop, [&] { waiter.wake(); });
  std::array<std::uint8_t, port::kMaxFrameSize> buffer{};
  static_assert(kBatchSize * port::kMaxFrameSize < 2 * port::kDefaultDatagramSize, "a batch fits the transmit batch");

  while (!stop.stop_requested()) {
    waiter.wait_until_readable(epoll.get(), 1s);
    // A write fails while the interface is down, which drops the frame as a real link does.
    for (const Bytes frame : queue.receive_frames()) std::ignore = write(device_.get(), frame.data(), frame.size());
    for (int frame_count = 0; frame_count < kBatchSize; ++frame_count) {
      const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
      if (size < 0 && errno == EBADFD) return;  // The interface was deleted.
      if (size <= 0 || size > std::ssize(buffer)) break;
      std::memcpy(queue.allocate_frame(size), buffer.data(), size);
    }
    queue.transmit_frames();
  }
}

}  // namespace pomona::lab
