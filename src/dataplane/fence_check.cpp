#include "dataplane/fence_check.hpp"

namespace pomona::dataplane {
namespace {

// Switches limit the rate of ARP. So an engine gets time to answer first, the workers take turns, and the interval
// doubles.
constexpr Duration kFirstRequestDelay = 8ms;
constexpr Duration kDelayPerWorker = 2ms;
constexpr Duration kMaxRequestInterval = 500ms;
constexpr std::size_t kMaxVisitedNeighborCount = 256;

}  // namespace

void FenceCheck::send_due_request() {
  const TimePoint start_time = context_.activation_time;
  const TimePoint due_time =
      request_time_ < start_time
          ? start_time + kFirstRequestDelay + static_cast<int>(context_.worker_index) * kDelayPerWorker
          : request_time_ + std::min(request_time_ - start_time, kMaxRequestInterval);
  if (context_.now < due_time || !context_.may_transmit(context_.now)) return;
  const Neighbor* const neighbor = select_neighbor();
  if (neighbor == nullptr) return;
  request_time_ = context_.now;
  context_.shared.fence_request_epoch = context_.role.epoch;
  announcer_.send_signed_arp(neighbor->mac, {.operation = packet::ArpOperation::request,
                                             .sender_mac = context_.get_announced_mac(),
                                             .sender_address = context_.config.endpoint_space.first_address,
                                             .target_address = neighbor->address});
}

const Neighbor* FenceCheck::select_neighbor() {
  const Neighbor* selected = nullptr;
  for (std::size_t count = 0; selected == nullptr && count < kMaxVisitedNeighborCount; ++count) {
    neighbors_.visit_neighbors(neighbor_cursor_, 1, [&](const Neighbor& neighbor) {
      const bool leads_to_sbc = !neighbor.address_uses.empty() || neighbor.address == context_.config.gateway;
      if (neighbor.is_resolved && leads_to_sbc) selected = &neighbor;
    });
  }
  return selected;
}

void FenceCheck::handle_reply(const packet::ArpMessage& reply) {
  const Epoch epoch = context_.role.epoch;
  if (reply.target_address != context_.config.endpoint_space.first_address || !context_.role.is_active ||
      context_.shared.fence_request_epoch != epoch || !context_.has_bulk_event_space()) {
    return;
  }
  context_.emit_event(FenceConfirmed{epoch});
}

}  // namespace pomona::dataplane
