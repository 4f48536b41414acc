#include "port/xdp_port.hpp"

#include <spdlog/spdlog.h>
#include <xdp_steering.skel.h>

#include <boost/container/static_vector.hpp>
#include <deque>
#include <thread>

#include "common/virtual_endpoint_space.hpp"
#include "port/descriptor.hpp"
#include "port/multi_queue_port.hpp"
#include "port/xdp_socket.hpp"

namespace pomona::port {
namespace {

// Chunks that a zero-copy driver keeps in the NIC's own receive ring.
constexpr std::uint32_t kDriverChunkCount = 2048;
constexpr std::size_t kMinReceiveRingSize = 512;
// The kernel releases a device queue some time after the process that used it has exited.
constexpr Duration kBusyTimeout = 2s;

Interface find_usable_interface(const PortConfig& config) {
  Interface interface = find_interface(config.interface_name);
  if (interface.queue_count < config.queue_count) {
    throw std::runtime_error(
        fmt::format("expected at least {} queues on interface {:?}, got {}; see ethtool --set-channels",
                    config.queue_count, interface.name, interface.queue_count));
  }
  if (config.needs_vlan_tags && interface.strips_vlan_tags) {
    throw std::runtime_error(
        fmt::format("interface {0:?} strips VLAN tags; run: ethtool --offload {0} rxvlan off", interface.name));
  }
  return interface;
}

// The loaded xdp_steering.bpf.c. It is detached when this object is destroyed or the process ends.
class SteeringProgram {
 public:
  SteeringProgram(const PortConfig& config, const Interface& interface) {
    check_system_call(skeleton_ ? 0 : -1, "open the XDP program");
    auto& constants = *skeleton_->rodata;
    if (config.local_addresses.size() > std::size(constants.first_addresses)) {
      throw std::runtime_error(fmt::format("expected at most {} ranges in local_addresses, got {}",
                                           std::size(constants.first_addresses), config.local_addresses.size()));
    }
    constants.bucket_count = kSteeringBucketCount;
    constants.queue_count = config.queue_count;
    for (std::size_t index = 0; index < config.local_addresses.size(); ++index) {
      constants.first_addresses[index] = to_underlying(config.local_addresses[index].first_address);
      constants.address_counts[index] = config.local_addresses[index].address_count;
    }
    bpf_map__set_max_entries(skeleton_->maps.sockets, interface.queue_count * config.queue_count);
    check_system_call(xdp_steering_bpf__load(skeleton_.get()),
                      "load the XDP program (needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN)");
  }

  void set_socket(std::uint32_t device_queue, std::uint32_t port_queue, int descriptor) {
    const std::uint32_t key = device_queue * skeleton_->rodata->queue_count + port_queue;
    check_system_call(
        bpf_map__update_elem(skeleton_->maps.sockets, &key, sizeof(key), &descriptor, sizeof(descriptor), 0),
        "register an AF_XDP socket");
  }

  void attach_to(const Interface& interface) {
    const std::string operation = fmt::format("attach the XDP program to interface {:?}", interface.name);
    skeleton_->links.steer_frame = bpf_program__attach_xdp(skeleton_->progs.steer_frame, interface.index);
    check_system_call(skeleton_->links.steer_frame != nullptr ? 0 : -1, operation);
  }

  int get_arp_descriptor() const { return bpf_map__fd(skeleton_->maps.arp_frames); }

 private:
  std::unique_ptr<xdp_steering_bpf, void (*)(xdp_steering_bpf*)> skeleton_{xdp_steering_bpf__open(),
                                                                           xdp_steering_bpf__destroy};
};

// Reads the program's copies of ARP frames.
class ArpReceiver {
 public:
  explicit ArpReceiver(int descriptor)
      : ring_(ring_buffer__new(descriptor, store_frame, this, nullptr), ring_buffer__free) {
    check_system_call(ring_ ? 0 : -1, "map the ARP ring buffer");
  }

  void receive_frames(std::vector<MutableBytes>& frames) {
    frames_.clear();
    ring_buffer__consume(ring_.get());
    for (Frame& frame : frames_) frames.emplace_back(frame.data(), frame.size());
  }

 private:
  using Frame = boost::container::static_vector<std::uint8_t, 64>;

  // A negative result ends ring_buffer__consume after this frame.
  static int store_frame(void* context, void* data, std::size_t size) {
    auto& frames = static_cast<ArpReceiver*>(context)->frames_;
    const auto* bytes = static_cast<const std::uint8_t*>(data);
    frames.emplace_back(bytes, bytes + size);
    return frames.size() < kXdpBatchSize ? 0 : -1;
  }

  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
  boost::container::static_vector<Frame, kXdpBatchSize> frames_;
};

// Has a socket on every device queue, and transmits on the device queue of its own index.
class XdpQueue final : public Queue {
 public:
  XdpQueue(std::uint32_t index, const Interface& interface, const std::vector<std::shared_ptr<Umem>>& umems,
           std::uint32_t receive_ring_size, SteeringProgram& program) {
    for (std::uint32_t device_queue = 0; device_queue < umems.size(); ++device_queue) {
      const XdpSocket& socket = sockets_.emplace_back(interface, device_queue, umems[device_queue], receive_ring_size);
      program.set_socket(device_queue, index, socket.get_descriptor());
      add_to_epoll(epoll_, socket.get_descriptor());
    }
    transmitter_.emplace(sockets_[index]);
    if (index == 0) {
      arp_receiver_.emplace(program.get_arp_descriptor());
      add_to_epoll(epoll_, program.get_arp_descriptor());
    }
  }

  std::span<const MutableBytes> receive_frames() override {
    transmitter_->service_ring();
    frames_.clear();
    for (XdpSocket& socket : sockets_) socket.receive_frames(frames_);
    if (arp_receiver_) arp_receiver_->receive_frames(frames_);
    return frames_;
  }

  std::uint8_t* allocate_frame(std::size_t size) override { return transmitter_->allocate_frame(size); }
  void transmit_frames() override { transmitter_->transmit_frames(); }
  void discard_frames() override { transmitter_->discard_frames(); }
  void wait_for_frames(Duration timeout) override {
    if (transmitter_->service_ring()) timeout = std::min(timeout, kTransmitRetryInterval);
    waiter_.wait_until_readable(epoll_.get(), timeout);
  }
  void wake() override { waiter_.wake(); }
  int get_descriptor() const override { return epoll_.get(); }

  bool is_zero_copy() const { return sockets_.front().is_zero_copy(); }
  Duration get_stall_duration() const { return transmitter_->get_stall_duration(); }

  PortCounters get_counters() const {
    PortCounters counters{.transmit_drop_count = transmitter_->get_drop_count()};
    for (const XdpSocket& socket : sockets_) counters.receive_drop_count += socket.get_receive_drop_count();
    return counters;
  }

 private:
  std::deque<XdpSocket> sockets_;
  std::optional<XdpTransmitter> transmitter_;
  std::optional<ArpReceiver> arp_receiver_;
  Descriptor epoll_ = create_epoll();
  Waiter waiter_;
  std::vector<MutableBytes> frames_;
};

class XdpPort final : public MultiQueuePort<XdpQueue> {
 public:
  XdpPort(const PortConfig& config, const Interface& interface)
      : MultiQueuePort(interface.mac_address), config_(config), interface_(interface), program_(config, interface) {
    const std::uint32_t ring_size = std::bit_floor(
        std::max(config.receive_buffer_size / kXdpChunkSize / interface.queue_count, kMinReceiveRingSize));
    // Enough chunks that a stalled queue with a full ring does not starve the others.
    std::vector<std::shared_ptr<Umem>> umems(interface.queue_count);
    for (auto& umem : umems) umem = std::make_shared<Umem>(config.queue_count * ring_size + kDriverChunkCount);
    for (std::uint32_t index = 0; index < config.queue_count; ++index) {
      queues.emplace_back(index, interface, umems, ring_size, program_);
    }
    program_.attach_to(interface);
    if (config.is_promiscuous) promiscuous_mode_.emplace(enable_promiscuous_mode(interface));
    spdlog::info("event=xdp_port_opened interface={:?} device_queues={} queues={} zero_copy={}", interface.name,
                 interface.queue_count, config.queue_count, queues.front().is_zero_copy());
  }

  Duration get_transmit_stall_duration() const override {
    Duration duration{};
    for (const XdpQueue& queue : queues) duration = std::max(duration, queue.get_stall_duration());
    return duration;
  }

  Result<bool> check_interface_change() const override {
    try {
      const Interface current = find_usable_interface(config_);
      return current.index != interface_.index || current.queue_count != interface_.queue_count ||
             current.mac_address != interface_.mac_address;
    } catch (const std::runtime_error& error) {
      return make_error("{}", error.what());
    }
  }

 private:
  const PortConfig config_;
  const Interface interface_;
  SteeringProgram program_;
  std::optional<Descriptor> promiscuous_mode_;
};

}  // namespace

std::unique_ptr<Port> open_xdp_port(const PortConfig& config) {
  const Interface interface = find_usable_interface(config);
  const TimePoint deadline = Clock::now() + kBusyTimeout;
  while (true) {
    try {
      return std::make_unique<XdpPort>(config, interface);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::device_or_resource_busy || Clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace pomona::port
