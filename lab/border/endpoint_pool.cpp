#include "lab/border/endpoint_pool.hpp"

#include <algorithm>

namespace pomona::lab {
namespace {

const std::uint32_t kSlotsPerAddress = VirtualEndpointSpace{.address_count = 1}.get_slot_count();

}  // namespace

EndpointPool::EndpointPool(const BorderPlan& border, EndpointReuse reuse, std::uint64_t seed)
    : controllers_(border.controllers), reuse_(reuse), generator_(seed) {
  if (controllers_.empty()) controllers_.push_back({.address_count = border.address_count});
  std::vector<double> weights;
  for (const ControllerBlock& controller : controllers_) {
    weights.push_back(controller.weight);
    std::deque<LegSlot>& slots = free_slots_.emplace_back();
    for (std::uint32_t index = 0; index < controller.address_count * kSlotsPerAddress; ++index)
      slots.push_back(LegSlot{controller.first_address_index * kSlotsPerAddress + index});
  }
  controller_distribution_ = std::discrete_distribution<std::size_t>(weights.begin(), weights.end());
}

EndpointPool::Slots EndpointPool::allocate_slots(std::uint32_t leg_count) {
  Slots slots;
  while (slots.size() < leg_count) {
    std::deque<LegSlot>& free_slots = free_slots_[controller_distribution_(generator_)];
    if (free_slots.empty()) {
      release_slots(slots);
      return {};
    }
    slots.push_back(free_slots.front());
    free_slots.pop_front();
  }
  return slots;
}

void EndpointPool::release_slots(const Slots& slots) {
  if (reuse_ == EndpointReuse::fifo) {
    for (const LegSlot slot : slots) free_slots_[find_controller_index(slot)].push_back(slot);
  } else {
    for (auto slot = slots.rbegin(); slot != slots.rend(); ++slot)
      free_slots_[find_controller_index(*slot)].push_front(*slot);
  }
}

void EndpointPool::reverse_order() {
  for (std::deque<LegSlot>& slots : free_slots_) std::ranges::reverse(slots);
}

bool EndpointPool::spans_home_groups(const Slots& slots) const {
  return controllers_[find_controller_index(slots.front())].home_group !=
         controllers_[find_controller_index(slots.back())].home_group;
}

std::size_t EndpointPool::find_controller_index(LegSlot slot) const {
  const auto next = std::ranges::upper_bound(controllers_, to_underlying(slot) / kSlotsPerAddress, {},
                                             &ControllerBlock::first_address_index);
  return next - controllers_.begin() - 1;
}

}  // namespace pomona::lab
