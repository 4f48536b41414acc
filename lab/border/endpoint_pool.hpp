// The free local endpoints of a border, by the controller that has them.
#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <random>

#include "lab/node/plan.hpp"

namespace pomona::lab {

// Returns the RTP endpoints of `border`.
inline VirtualEndpointSpace get_local_endpoints(const BorderPlan& border) {
  return {.first_address = border.media_address, .address_count = border.address_count};
}

class EndpointPool {
 public:
  using Slots = boost::container::static_vector<LegSlot, kMaxLegCount>;

  EndpointPool(const BorderPlan& border, EndpointReuse reuse, std::uint64_t seed);

  // Each leg draws its own controller. Returns no slot if one of those has too few.
  Slots allocate_slots(std::uint32_t leg_count);
  void release_slots(const Slots& slots);
  // Makes the unused endpoints be allocated from the other end of their range.
  void reverse_order();

  bool spans_home_groups(const Slots& slots) const;

 private:
  std::size_t find_controller_index(LegSlot slot) const;

  std::vector<ControllerBlock> controllers_;
  // By the index in `controllers_`. The front is allocated next.
  std::vector<std::deque<LegSlot>> free_slots_;
  EndpointReuse reuse_;
  std::mt19937_64 generator_;
  std::discrete_distribution<std::size_t> controller_distribution_;
};

}  // namespace pomona::lab
