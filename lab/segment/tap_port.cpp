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
// With the segment's kMaxTransitDelay, this adds up to the relays' drain interval. An older frame could reach a port
// that the host has given to another call.
constexpr Duration kMaxQueueDelay = 40ms;
// For frames from the host, which would otherwise be replayed after a stall of any length.
constexpr Duration kMaxDeviceDelay = 300ms;
constexpr Duration kIdlePollInterval = 4ms;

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
  pthread_setname_np(pthread_self(), "segment-tap");
  port::Queue& queue = port_->get_queue(0);
  const port::Descriptor epoll = port::create_epoll();
  port::add_to_epoll(epoll, device_.get());
  port::add_to_epoll(epoll, queue.get_descriptor());
  port::Waiter waiter;
  const std::stop_callback wake_on_stop(stop, [&] { waiter.wake(); });
  std::array<std::uint8_t, port::kMaxFrameSize> buffer{};
  // Every frame in the port's queue, or in the device's, has arrived after these times.
  TimePoint empty_time = Clock::now();
  TimePoint device_empty_time = empty_time;
  while (!stop.stop_requested()) {
    const TimePoint receive_time = Clock::now();
    const auto frames = queue.receive_frames();
    for (const Bytes frame : frames) {
      if (Clock::now() - empty_time > kMaxQueueDelay) break;
      // A write fails while the interface is down, which drops the frame as a real link does.
      std::ignore = write(device_.get(), frame.data(), frame.size());
    }
    if (frames.empty()) {
      empty_time = receive_time;
      waiter.wait_until_readable(epoll.get(), kIdlePollInterval);
    }
    for (int frame_count = 0; frame_count < kBatchSize; ++frame_count) {
      const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
      if (size < 0 && errno == EBADFD) return;  // The interface was deleted.
      if (size < 0) device_empty_time = receive_time;
      if (size <= 0 || size > std::ssize(buffer)) break;
      if (Clock::now() - device_empty_time > kMaxDeviceDelay) continue;
      if (std::uint8_t* frame = port::allocate_frame_or_transmit(queue, size)) std::memcpy(frame, buffer.data(), size);
    }
    queue.transmit_frames();
  }
}

}  // namespace pomona::lab
