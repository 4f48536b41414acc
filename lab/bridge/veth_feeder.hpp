// Stands in for the NIC behind a relay's veth: it delivers frames to the relay's XDP program in batches, and receives
// all that the relay transmits. The relay's interface is polled on the CPU of the transmitting thread, inside its call,
// so no frame is lost on the way. See journal/kernel-forwarding.md.
#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "lab/bridge/feeder_layout.hpp"
#include "port/port.hpp"

#include <memory>
#include <string>

namespace pomona::lab {

// After each transmit_frames(), empty the queue with receive_frames() before the next allocate_frame().
// No frame wakes a thread, because each wake-up would cost its sender an interrupt.
class VethFeeder : public port::Port {
 public:
  // Returns the total time for which the relay's interface has been polled: softirq dispatch, driver and XDP program.
  virtual Duration get_poll_time() const = 0;
};

// `interface_name` is the peer of the relay's interface. Both need a queue per CPU, and the relay needs native XDP.
// One batch in `timing_interval` is timed, which costs two clock readings per frame. Throws std::runtime_error.
std::unique_ptr<VethFeeder> open_veth_feeder(const std::string& interface_name, std::size_t queue_count,
                                             const VirtualEndpointSpace& endpoint_space, std::uint32_t timing_interval);

}  // namespace pomona::lab
