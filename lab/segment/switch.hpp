// The state that all threads of a learning switch share. Frames move through a Forwarder; neither does any I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>

#include "guard/epoch_filter.hpp"
#include "lab/node/node.hpp"

namespace pomona::lab {

// Ports are numbered from 0 in the order in which they attach.
using PortIndex = std::uint32_t;

inline constexpr std::size_t kMaxSwitchPortCount = 2048;
// While the table is full, further addresses are not learned.
inline constexpr std::size_t kMaxMacEntryCount = 4096;

// As in an IEEE 802.1D bridge, a frame that has waited longer is dropped; delay from a LinkRule does not count. It is
// below the relay's drain interval, so that a stalled switch does not deliver a packet after its call's teardown.
inline constexpr Duration kMaxTransitDelay = 60ms;

// Which frames of an older epoch the switch drops. In every case, a new epoch makes the threads first deliver what
// arrived before it, as the one output queue of a real switch port does.
enum class Fencing : std::uint8_t {
  none,
  // Those whose lease has ended, in place of the kernel's check on an XDP port, and those that a LinkRule has delayed.
  lease,
  // All.
  guard,
};

struct SwitchConfig {
  // The ports that the guard filters.
  std::vector<MacAddress> relay_ports;
  // Empty disables the guard.
  std::vector<guard::GuardedGroup> guarded_groups;
  Fencing fencing = Fencing::guard;
  Duration mac_ageing_time = 300s;
  bool floods_unknown_unicast = true;
};

// A MAC address as an integer, which is faster to compare and hash.
inline std::uint64_t load_mac_key(const std::uint8_t* address) {
  return boost::endian::load_little_u32(address) | std::uint64_t{boost::endian::load_little_u16(address + 4)} << 32;
}

// An immutable snapshot. Every change makes a new one, so that forwarding takes no lock.
struct Topology {
  struct Port {
    MacAddress mac_address{};
    std::uint32_t queue_count = 1;
    bool is_relay = false;
  };
  struct MacEntry {
    PortIndex port = 0;
    TimePoint expiry;
  };

  std::uint64_t version = 0;
  std::vector<Port> ports;
  absl::flat_hash_map<std::uint64_t, MacEntry> mac_table;
  std::vector<LinkRule> link_rules;
};

// Thread-safe.
class Switch {
 public:
  explicit Switch(SwitchConfig config, const guard::EpochTable& epochs = {});

  // Adds the port of the host `mac_address`, or changes its queue count. Fails at kMaxSwitchPortCount.
  std::optional<PortIndex> attach_port(const MacAddress& mac_address, std::uint32_t queue_count = 1);
  // Replaces all rules.
  void set_link_rules(const std::vector<LinkRule>& rules);
  void learn_address(std::uint64_t mac_key, PortIndex port, TimePoint now);

  std::shared_ptr<const Topology> get_topology() const;
  std::uint64_t get_topology_version() const { return topology_version_; }
  const SwitchConfig& get_config() const { return config_; }
  guard::EpochFilter& get_guard() { return guard_; }

 private:
  // The caller holds `mutex_`.
  void publish_topology(Topology topology);

  const SwitchConfig config_;
  guard::EpochFilter guard_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Topology> topology_ = std::make_shared<Topology>();
  std::atomic<std::uint64_t> topology_version_ = 0;
};

}  // namespace pomona::lab
