#include "port/xdp_port.hpp"

#include <bpf/bpf.h>
#include <linux/if_bonding.h>
#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

#include "common/virtual_endpoint_space.hpp"
#include "port/bpf_objects.hpp"
#include "port/descriptor_store.hpp"
#include "port/interface_policy.hpp"
#include "port/multi_queue_port.hpp"
#include "port/xdp_layout.hpp"
#include "port/xdp_queue.hpp"

// The skeleton names this type without its namespace.
using pomona::port::ForwardingConfig;  // NOLINT(misc-unused-using-decls)
#include <xdp_programs.skel.h>

namespace pomona::port {
namespace {

static_assert(kBucketCount == kSteeringBucketCount && get_tunnel_port_of(65) == get_tunnel_port(LegSlot{65}));
static_assert(kKernelEngineCount == kMaxEngineCount && kMaxLegCount == 2);

template <typename... Arguments>
[[noreturn]] void refuse_interface(const Interface& interface, fmt::format_string<Arguments...> reason,
                                   Arguments&&... arguments) {
  throw std::runtime_error(
      fmt::format("interface {:?} {}", interface.name, fmt::format(reason, std::forward<Arguments>(arguments)...)));
}

// BPF programs read the host's clock, so they could not compare it with a deadline of this process.
void check_clock_offset() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock_name;
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;
  if (offsets >> clock_name >> seconds >> nanoseconds && (seconds != 0 || nanoseconds != 0)) {
    throw std::runtime_error(fmt::format(
        "the time namespace shifts CLOCK_MONOTONIC by {} s, so the kernel cannot check the lease", seconds));
  }
}

void check_vlan_tags(const Interface& interface) {
  if (interface.bond_mode) {
    std::ranges::for_each(interface.bond_members, check_vlan_tags);
  } else if (interface.strips_vlan_tags) {
    refuse_interface(interface, "strips VLAN tags; run: ethtool --offload {} rxvlan off", interface.name);
  } else if (interface.driver.starts_with("802.1Q")) {
    refuse_interface(interface, "is a VLAN device, so media.vlan would add a second tag; name its parent instead");
  }
}

// A worker or an interrupt can be moved to any of them.
std::uint32_t count_cpus() { return get_nprocs_conf(); }

struct Attachment {
  Descriptor link;
  XdpMode mode;
};

bool should_try_native_mode(const Interface& interface, const PortConfig& config) {
  if (config.xdp_mode != XdpMode::automatic) return config.xdp_mode == XdpMode::native;
  return !find_native_mode_obstacle(interface, count_cpus()) && prefers_native_mode(interface);
}

Attachment attach_to_interface(const bpf_program* program, const Interface& interface, const PortConfig& config) {
  const auto check_link = [&](Descriptor link, XdpMode mode) {
    if (link.get() >= 0) return Attachment{std::move(link), mode};
    if (link.get() == -EBUSY || link.get() == -EEXIST) refuse_interface(interface, "has another XDP program");
    refuse_interface(interface, "(driver {:?}, MTU {}) refuses an XDP program in {} mode: {}", interface.driver,
                     interface.mtu, boost::describe::enum_to_string(mode, ""), std::strerror(-link.get()));
  };
  const std::optional<std::string> obstacle = find_native_mode_obstacle(interface, count_cpus());
  if (obstacle && config.xdp_mode == XdpMode::native) refuse_interface(interface, "{}", *obstacle);
  if (obstacle && config.xdp_mode == XdpMode::automatic) {
    spdlog::warn("event=native_xdp_unavailable reason={:?}",
                 fmt::format("interface {:?} {}", interface.name, *obstacle));
  }
  const bool prefers_native = should_try_native_mode(interface, config);
  // Drivers such as i40e reset the port when it gains or loses its program, but not when the program is replaced.
  const std::string link_name = fmt::format("xdp-{}-{}", interface.index, prefers_native ? "native" : "generic");
  if (std::optional<Descriptor> link = take_stored_descriptor(link_name)) {
    check_system_call(bpf_link_update(link->get(), bpf_program__fd(program), nullptr), "replace the XDP program");
    return {std::move(*link), XdpMode::native};
  }
  if (prefers_native) {
    try {
      Attachment attachment =
          check_link(attach_xdp_program(program, interface.index, XdpMode::native), XdpMode::native);
      store_descriptor(link_name, attachment.link);
      return attachment;
    } catch (const std::runtime_error& error) {
      if (config.xdp_mode == XdpMode::native) throw;
      spdlog::warn("event=native_xdp_unavailable reason={:?}", error.what());
    }
  }
  if (interface.bond_mode && config.needs_vlan_tags) {
    refuse_interface(interface,
                     "is a bond in generic XDP mode, which sees no VLAN tags; name its VLAN device instead, and remove "
                     "media.vlan");
  }
  return check_link(attach_xdp_program(program, interface.index, XdpMode::generic), XdpMode::generic);
}

ForwardingConfig make_forwarding_config(const ForwardedGroup& group, const MacAddress& own_mac) {
  const VirtualEndpointSpace& space = group.endpoint_space;
  return {.own_mac = to_kernel_mac(own_mac),
          .service_mac = to_kernel_mac(group.virtual_mac.value_or(own_mac)),
          .first_address = to_underlying(space.first_address),
          .address_count = space.address_count,
          .first_port = space.first_port,
          .port_count = space.port_count,
          .group = to_underlying(group.group),
          .vlan_id = group.vlan_id,
          .uses_virtual_time = group.uses_virtual_time};
}

class XdpPort final : public MultiQueuePort<XdpQueue>, KernelForwarder {
 public:
  XdpPort(const PortConfig& config, const Interface& interface)
      : MultiQueuePort(interface.mac_address), config_(config), interface_(interface) {
    TapDevice tap = create_tap_device(config.queue_count);
    for (Descriptor& tap_queue : tap.queues) {
      queues.emplace_back(create_ring_map(config.receive_buffer_size), std::move(tap_queue));
    }
    load_programs();
    if (config.forwarded_group) {
      legs_.emplace(programs_->maps.legs);
      workers_.emplace(programs_->maps.workers);
      for (std::size_t index = 0; index < queues.size(); ++index) queues[index].set_tables(*legs_, get_worker(index));
    }
    Attachment attachment = attach_to_interface(programs_->progs.receive_frame, interface, config);
    resources_.push_back(std::move(attachment.link));
    interface_mode_ = attachment.mode;
    const XdpMode hook_mode = select_hook_mode(interface, attachment.mode, count_cpus());
    // In generic mode, the copies of a frame would share one buffer.
    if (hook_mode == XdpMode::native) enable_batches();
    resources_.push_back(attach_xdp_program(programs_->progs.transmit_frame, tap.index, hook_mode));
    check_system_call(resources_.back().get(), "attach the transmit hook");
    for (const MacAddress& address : config.secondary_mac_addresses) {
      resources_.push_back(add_mac_address(interface, address));
    }
    // A takeover then does not wait for the NIC to change its filter.
    if (config.virtual_mac) resources_.push_back(enable_promiscuous_mode(interface));
    spdlog::info("event=xdp_port_opened interface={:?} driver={:?} mtu={} mode={} transmit_mode={} queues={}",
                 interface.name, interface.driver, interface.mtu, boost::describe::enum_to_string(attachment.mode, ""),
                 boost::describe::enum_to_string(hook_mode, ""), config.queue_count);
    for (const std::string& problem : list_hash_problems(interface)) {
      spdlog::warn("event=traffic_not_balanced reason={:?}", problem);
    }
  }

  Result<> register_virtual_mac(bool is_registered) override {
    try {
      virtual_mac_registration_.reset();
      if (is_registered && config_.virtual_mac)
        virtual_mac_registration_.emplace(add_mac_address(interface_, *config_.virtual_mac));
      return {};
    } catch (const std::runtime_error& error) {
      return make_error("{}", error.what());
    }
  }

  void set_lease(Epoch epoch, TimePoint deadline) override {
    std::atomic_ref(programs_->bss->lease) = pack_lease(to_underlying(epoch), to_kernel_time(deadline));
  }

  PortCounters get_counters() const override {
    const KernelCounters counters = get_kernel_counters();
    return MultiQueuePort::get_counters() += {counters.receive_drop_count, counters.fenced_frame_count};
  }

  bool has_carrier() const override {
    try {
      return is_running(interface_);
    } catch (const std::system_error& error) {
      // A lack of descriptors says nothing about the link.
      return error.code() != std::errc::no_such_device;
    }
  }

  Result<bool> check_interface_change() const override {
    try {
      const Interface current = find_usable_interface(config_);
      const bool has_lost_queues = select_hook_mode(current, interface_mode_, count_cpus()) == XdpMode::generic &&
                                   select_hook_mode(interface_, interface_mode_, count_cpus()) == XdpMode::native;
      return current.index != interface_.index || current.mac_address != interface_.mac_address || has_lost_queues;
    } catch (const std::runtime_error& error) {
      return make_error("{}", error.what());
    }
  }

  KernelForwarder* get_kernel_forwarder() override { return legs_ ? this : nullptr; }

 private:
  std::span<KernelLeg> get_legs() override { return *legs_; }
  KernelWorker& get_worker(std::size_t queue_index) override { return (*workers_)[queue_index]; }
  std::uint64_t get_received_count(std::size_t queue_index) const override {
    return queues[queue_index].get_received_count();
  }
  void release_frames(std::size_t queue_index, std::uint64_t frame_count) override {
    queues[queue_index].release_frames(frame_count);
  }

  std::vector<KernelCounters> read_cpu_counters() const override {
    std::vector<KernelCounters> cpu_counts(libbpf_num_possible_cpus());
    const std::uint32_t key = 0;
    check_system_call(bpf_map_lookup_elem(bpf_map__fd(programs_->maps.counters), &key, cpu_counts.data()),
                      "read the kernel's packet counts");
    return cpu_counts;
  }

  KernelCounters get_kernel_counters() const override {
    KernelCounters totals{};
    for (const KernelCounters& counts : read_cpu_counters()) {
      totals.to_engine_packet_count += counts.to_engine_packet_count;
      totals.to_remote_packet_count += counts.to_remote_packet_count;
      totals.to_successor_frame_count += counts.to_successor_frame_count;
      totals.receive_drop_count += counts.receive_drop_count;
      totals.fenced_frame_count += counts.fenced_frame_count;
    }
    return totals;
  }

  void enable_batches() {
    fill_device_map(programs_->maps.copies, programs_->progs.fill_frame, interface_.index);
    batches_.emplace(programs_->maps.batches);
    for (std::size_t index = 0; index < queues.size(); ++index) queues[index].set_batch((*batches_)[index], index);
  }

  void load_programs() {
    check_system_call(programs_ ? 0 : -1, "open the XDP programs");
    auto& constants = *programs_->rodata;
    check_invariant(config_.local_addresses.size() <= std::size(constants.first_addresses),
                    "PortConfig.local_addresses fits in first_addresses");
    const std::optional<ForwardedGroup>& group = config_.forwarded_group;
    if (group) constants.forwarding = make_forwarding_config(*group, interface_.mac_address);
    const std::uint32_t slot_count = group ? group->endpoint_space.get_slot_count() : 1;
    bpf_map__set_max_entries(programs_->maps.legs, (slot_count + kLegsPerTile - 1) / kLegsPerTile * kLegsPerTile);
    create_large_map(programs_->maps.legs);
    bpf_map__set_max_entries(programs_->maps.workers, group ? queues.size() : 1);
    bpf_map__set_max_entries(programs_->maps.batches, queues.size());
    bpf_map__set_max_entries(programs_->maps.copies, TransmitBatch::kCapacity + 1);
    constants.queue_count = config_.queue_count;
    constants.interface_index = interface_.index;
    for (std::size_t index = 0; index < config_.local_addresses.size(); ++index) {
      constants.first_addresses[index] = to_underlying(config_.local_addresses[index].first_address);
      constants.address_counts[index] = config_.local_addresses[index].address_count;
    }
    // Only the program that forwards is verified with that code, which is most of the time that loading takes.
    const bool forwards_in_bulk = group && should_try_native_mode(interface_, config_) &&
                                  select_hook_mode(interface_, XdpMode::native, count_cpus()) == XdpMode::native;
    constants.forwards_in_bulk = forwards_in_bulk;
    bpf_program__set_autoload(programs_->progs.forward_queued_frame, forwards_in_bulk);
    load_with_rings(programs_->skeleton, programs_->maps.rings, *this);
    if (forwards_in_bulk) {
      fill_device_map(programs_->maps.bulk_queue, programs_->progs.forward_queued_frame, interface_.index);
    }
  }

  const PortConfig config_;
  const Interface interface_;
  XdpMode interface_mode_{};
  std::optional<Descriptor> virtual_mac_registration_;
  std::unique_ptr<xdp_programs_bpf, void (*)(xdp_programs_bpf*)> programs_{xdp_programs_bpf__open(),
                                                                           xdp_programs_bpf__destroy};
  std::optional<MappedArray<KernelLeg>> legs_;
  std::optional<MappedArray<KernelWorker>> workers_;
  std::optional<MappedArray<TransmitBatch>> batches_;
  // The programs' links and the interface's filter settings, which the kernel reverts when the process ends.
  std::vector<Descriptor> resources_;
};

}  // namespace

Interface find_usable_interface(const PortConfig& config) {
  Interface interface = find_interface(config.interface_name);
  if (!interface.is_ethernet) refuse_interface(interface, "is not an Ethernet device");
  if (const std::optional<Interface> bond = find_bond_of(interface)) {
    refuse_interface(interface, "is a member of a bond, and so receives only part of the frames; name {:?} instead",
                     bond->name);
  }
  if (const auto mode = interface.bond_mode;
      mode && mode != BOND_MODE_ACTIVEBACKUP && mode != BOND_MODE_XOR && mode != BOND_MODE_8023AD) {
    refuse_interface(interface,
                     "is a bond in mode {}, which reorders or duplicates frames, or rewrites their MAC addresses; "
                     "expected active-backup, balance-xor or 802.3ad",
                     *mode);
  }
  if (config.needs_vlan_tags) check_vlan_tags(interface);
  return interface;
}

std::unique_ptr<Port> open_xdp_port(const PortConfig& config) {
  check_clock_offset();
  return std::make_unique<XdpPort>(config, find_usable_interface(config));
}

}  // namespace pomona::port
