#include "dataplane/kernel_flows.hpp"

#include <thread>
#include <utility>

#include "port/xdp_layout.hpp"

namespace pomona::dataplane {
namespace {

// The permission is renewed in these steps, because each store takes its cache line from every CPU that forwards.
using PermissionStep = std::chrono::duration<std::int64_t, std::centi>;

// A frame that the XDP program forwards leaves only when the driver's poll ends, which nothing reports. This exceeds
// a poll of 64 frames on a CPU that is not preempted.
constexpr Duration kKernelTransmitDelay = 500us;
// A frame that has waited for longer cannot overtake an earlier one that the kernel has forwarded.
constexpr Duration kMaxFreshAge = 2 * kKernelTransmitDelay;

template <typename Value>
void store_if_changed(Value& destination, std::type_identity_t<Value> value) {
  if (destination != value) std::atomic_ref(destination).store(value);
}

}  // namespace

KernelFlows::KernelFlows(WorkerContext& context, port::KernelForwarder& forwarder, FlowTable& table, LegManager& legs,
                         EngineTable& engines, NeighborTable& neighbors, LinkMonitor& link_monitor)
    : context_(context),
      forwarder_(forwarder),
      table_(table),
      legs_(legs),
      engines_(engines),
      neighbors_(neighbors),
      link_monitor_(link_monitor) {
  table.set_lender(*this);
}

void KernelFlows::update_engine(EngineIndex engine) {
  const Engine& source = engines_.get_engine(engine);
  port::KernelEngine& copy = state_.engines[to_underlying(engine)];
  update_neighbor(source.next_hop);
  add_cluster_host(source.address);
  store_if_changed(copy.address, to_underlying(source.address));
  store_if_changed(copy.next_hop_index, to_underlying(source.next_hop));
}

void KernelFlows::add_cluster_host(Ipv4Address address) {
  if (address != Ipv4Address{})
    store_if_changed(state_.is_cluster_host[port::hash_address(to_underlying(address))], true);
}

void KernelFlows::update_neighbor(NeighborIndex index) {
  const Neighbor& neighbor = neighbors_.get_neighbor(index);
  store_if_changed(state_.neighbor_macs[to_underlying(index)],
                   neighbor.is_resolved ? port::to_kernel_mac(neighbor.mac) : 0);
}

void KernelFlows::hold_engine(EngineIndex engine, TimePoint end_time) {
  store_if_changed(state_.engines[to_underlying(engine)].hold_end_time_ns, port::to_kernel_time(end_time));
}

void KernelFlows::stop_forwarding() {
  store_if_changed(state_.permission, 0);
  store_if_changed(state_.successor_end_time_ns, 0);
}

void KernelFlows::pass_frames_on(const MacAddress& successor) {
  store_if_changed(state_.successor_mac, port::to_kernel_mac(successor));
  store_if_changed(state_.successor_end_time_ns, port::to_kernel_time(get_stall_time()));
}

TimePoint KernelFlows::get_stall_time() const {
  return std::chrono::floor<PermissionStep>(context_.now + kMaxStallDelay);
}

void KernelFlows::refresh_due_legs() {
  standby_sweep_.visit_due_legs(table_, context_.now, [](Leg& /*leg*/) {});
}

void KernelFlows::finish_poll(const PollResult& result) {
  may_wait_for_kernel_ = result.backlog_age <= kMaxFreshAge;
  if (!result.has_unsent_frames) {
    lend_legs(reclaimed_slots_);
    if (result.waiting_frame_count == 0) lend_legs(holding_slots_);
  }
  // These stay reclaimed, and the next poll may release the frames that they have begun to hold.
  std::erase_if(reclaimed_slots_, [&](LegSlot slot) {
    const Leg* const leg = table_.peek_leg(slot);
    if (leg == nullptr || leg->held_frames.is_empty()) return false;
    holding_slots_.push_back(slot);
    return true;
  });
  release_frames(result);
  store_if_changed(state_.poll_time_ns, port::to_kernel_time(context_.shared.read_clock()));
  store_if_changed(state_.waiting_frame_count, result.waiting_frame_count);

  update_switchover(result.is_handing_over);
  if (!result.has_begun_epoch || context_.shared.permission.is_superseded(context_.role.epoch))
    return store_if_changed(state_.permission, 0);
  const std::uint32_t epoch = to_underlying(context_.role.epoch);
  store_if_changed(state_.epoch, epoch);
  // The origin is negative if the group is older than this host's boot.
  store_if_changed(state_.group_clock_origin_ns, context_.group_clock.origin.time_since_epoch() / 1ns);
  store_if_changed(state_.activation_time_ns, port::to_kernel_time(context_.activation_time));
  store_if_changed(state_.takeover_time_ms, context_.stream_context.predecessor_end_time.count());
  store_if_changed(state_.source_mac, port::to_kernel_mac(context_.get_fenced_source_mac()));
  store_if_changed(state_.permission, port::pack_lease(epoch, port::to_kernel_time(get_stall_time())));
}

void KernelFlows::release_frames(const PollResult& result) {
  const std::uint64_t received_count = forwarder_.get_received_count(context_.worker_index);
  const std::uint64_t direct_count = released_direct_count_ + direct_slots_.size();
  if (!result.has_unhandled_frames && (checkpoints_.empty() || checkpoints_.back().received_count != received_count ||
                                       checkpoints_.back().direct_count != direct_count)) {
    checkpoints_.push_back({received_count, direct_count, result.appended_frame_count});
  }
  while (!checkpoints_.empty() &&
         checkpoints_.front().appended_count + result.waiting_frame_count <= result.appended_frame_count) {
    forwarder_.release_frames(context_.worker_index, checkpoints_.front().received_count);
    for (; released_direct_count_ < checkpoints_.front().direct_count; ++released_direct_count_) {
      port::release_pending_frame(get_entry(direct_slots_.front()), port::Direction::to_remote);
      direct_slots_.pop_front();
    }
    checkpoints_.pop_front();
  }
}

void KernelFlows::update_switchover(bool is_handing_over) {
  if (is_handing_over) {
    pass_frames_on(*context_.role.successor);
  } else {
    store_if_changed(state_.successor_end_time_ns, 0);
  }
  static_assert(kMaxPeerCount == port::kKernelPeerCount);
  for (std::size_t index = 0; index < kMaxPeerCount; ++index) {
    store_if_changed(state_.predecessor_macs[index],
                     context_.role.follows_switchover ? port::to_kernel_mac(link_monitor_.get_peer_mac(index)) : 0);
  }
}

void KernelFlows::prefetch_leg(const Leg& leg) const {
  prefetch_bytes(&leg, sizeof(Leg));
  prefetch_bytes(&get_entry(*leg.slot), sizeof(port::KernelLeg));
}

bool KernelFlows::has_overtaken_frames(const Leg& leg, port::Direction direction) const {
  return port::has_overtaken_frames(std::atomic_ref(get_entry(*leg.slot).ownership), direction);
}

bool KernelFlows::add_pending_frame(LegSlot slot) {
  const std::atomic_ref ownership(get_entry(slot).ownership);
  if (port::get_pending_count(ownership, port::Direction::to_remote) >= port::kMaxPendingCount) return false;
  ownership += port::get_frame_unit(port::Direction::to_remote);
  return true;
}

void KernelFlows::reclaim_leg_for_poll(Leg& leg) {
  reclaim_leg(leg);
  wait_for_kernel_transmission(get_entry(*leg.slot));
  (leg.held_frames.is_empty() ? reclaimed_slots_ : holding_slots_).push_back(*leg.slot);
}

// Keeps the worker's part of a burst behind the kernel's. A worker that is already behind does not wait.
void KernelFlows::wait_for_kernel_transmission(const port::KernelLeg& entry) {
  const continuity::ShortTime audio_time = continuity::StreamTime{entry.stream.audio_time};
  if (!may_wait_for_kernel_ || !context_.role.is_active || abs(context_.stream_context.now - audio_time) > 1ms ||
      context_.shared.port.get_queue(context_.worker_index).get_batch_age() > kMaxFreshAge) {
    return;
  }
  may_wait_for_kernel_ = false;
  std::this_thread::sleep_for(kKernelTransmitDelay);
}

void KernelFlows::lend_legs(std::vector<LegSlot>& slots) {
  for (const LegSlot slot : slots) {
    if (Leg* const leg = table_.peek_leg(slot)) lend_leg(*leg);
  }
  slots.clear();
}

void KernelFlows::reclaim_leg(Leg& leg) {
  leg.is_reclaimed = true;
  port::KernelLeg& entry = get_entry(*leg.slot);
  const std::atomic_ref ownership(entry.ownership);
  if ((ownership.fetch_and(~port::kKernelOwned) & port::kKernelOwned) == 0) return;
  // Another CPU is in the XDP program, which cannot sleep.
  while ((ownership.load() & port::kKernelBusy) != 0) {
  }
  import_leg(leg, entry);
}

void KernelFlows::import_leg(Leg& leg, const port::KernelLeg& entry) {
  if (entry.statistics.packet_count != leg.inbound.statistics.packet_count) {
    leg.inbound.statistics = entry.statistics;
    leg.inbound.has_received = true;
    const auto* const source_mac = reinterpret_cast<const std::uint8_t*>(&entry.source_mac);
    if (!context_.config.uses_virtual_mac && leg.inbound.confirmed_epoch != context_.role.epoch &&
        !link_monitor_.is_peer_mac(packet::load_mac_address(source_mac))) {
      leg.inbound.confirmed_epoch = legs_.get_address_use(leg).confirmed_epoch = Epoch{state_.epoch};
    }
  }
  if (entry.sent_packet_count == 0) return;
  leg.outbound.sent_packet_count += entry.sent_packet_count;
  // A position of an earlier epoch is obsolete.
  const continuity::Context& stream_context = context_.stream_context;
  if (entry.stream.epoch != static_cast<std::uint16_t>(stream_context.epoch)) return;
  continuity::SteadyState stream = entry.stream;
  // The kernel may have read the clock later than this poll.
  if (continuity::subtract_serial(stream.audio_time, stream_context.now.count()) > 0) {
    stream.audio_time = stream_context.now.count();
  }
  leg.stream.import_steady_state(stream, stream_context);
}

// A leg that the kernel cannot serve stays unowned there, until the end of the next poll that touches it.
void KernelFlows::lend_leg(Leg& leg) {
  if (!leg.is_reclaimed) return;
  leg.is_reclaimed = false;
  const InboundFlow& inbound = leg.inbound;
  port::KernelLeg& entry = get_entry(*leg.slot);
  // The kernel classifies frames by these two, whoever owns the leg.
  entry.remote_address = to_underlying(inbound.remote_address);
  entry.remote_port = inbound.remote_port;
  if (!leg.held_frames.is_empty() || inbound.pin_token == PinToken::none || inbound.remote_port == 0 ||
      inbound.awaits_source || inbound.is_opaque) {
    return;
  }
  entry.pin_token = to_underlying(inbound.pin_token);
  entry.engine_index = to_underlying(inbound.engine);
  entry.engine_port = get_tunnel_port(inbound.target_slot);
  entry.peer_slot = leg.is_direct() ? to_underlying(inbound.target_slot) : port::kNoSlot;
  entry.peer_worker_index = get_steering_bucket(inbound.target_slot) % worker_count_;
  entry.leg_index = inbound.leg_index;
  entry.statistics = inbound.statistics;
  export_stream(leg, entry);
  // A standby has seen no packet from the SBC. Nearly every call uses one payload type in both directions.
  if (inbound.payload_type == UINT8_MAX && entry.stream_validity != port::StreamValidity::none) {
    leg.select_audio_type(entry.stream.payload_type);
  }
  // The kernel forwards only this type from the SBC, and never that of an event.
  const bool may_be_blocked = inbound.is_filtered && legs_.get_blocker().may_block(*leg.slot, inbound.payload_type);
  entry.payload_type = may_be_blocked ? UINT8_MAX : inbound.payload_type;
  entry.peer_payload_type = legs_.map_payload_type(leg, inbound.payload_type);
  entry.clock_rate = inbound.clock_rate;
  std::atomic_ref(entry.ownership) |= port::kKernelOwned;
}

void KernelFlows::export_stream(Leg& leg, port::KernelLeg& entry) {
  entry.sent_packet_count = 0;
  entry.stream_validity = port::StreamValidity::none;
  if (leg.outbound.remote_port == 0) return;
  const continuity::Context& stream_context = context_.stream_context;
  const bool is_active = context_.role.is_active && stream_context.epoch == context_.role.epoch;
  const auto stream = leg.stream.export_steady_state(
      is_active ? stream_context : continuity::Context{.now = context_.to_stream_time(context_.now)});
  if (!stream) return;
  update_neighbor(leg.outbound.next_hop);
  entry.stream = *stream;
  entry.stream.epoch = static_cast<std::uint16_t>(stream_context.epoch);
  entry.stream_validity = is_active ? port::StreamValidity::own_epoch : port::StreamValidity::later_epoch;
  entry.ssrc = to_underlying(leg.outbound.ssrc);
  entry.next_hop_index = to_underlying(leg.outbound.next_hop);
}

}  // namespace pomona::dataplane
