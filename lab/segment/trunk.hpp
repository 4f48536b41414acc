// A learning bridge between the segments of a lab's groups, so that each host reaches every group.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <thread>

#include "lab/node/plan.hpp"
#include "port/port.hpp"

namespace pomona::lab {

class Trunk {
 public:
  // `ports` has one port with one queue per segment. The hosts with `multihomed_addresses` are on every segment
  // themselves, so their frames do not cross.
  Trunk(std::vector<std::unique_ptr<port::Port>> ports, std::span<const MacAddress> multihomed_addresses);

  // Forwards one batch from each segment. Returns false if all were empty.
  bool forward_frames();

 private:
  void forward_frame(std::size_t ingress, Bytes frame);

  std::vector<std::unique_ptr<port::Port>> ports_;
  absl::flat_hash_set<std::uint64_t> multihomed_keys_;
  // The index in `ports_`, by load_mac_key.
  absl::flat_hash_map<std::uint64_t, std::size_t> mac_table_;
};

// Runs the trunk of `plan` until the thread is stopped. Throws std::runtime_error.
std::jthread start_trunk_thread(const ClusterPlan& plan);

}  // namespace pomona::lab
