#include "agent/kernel_forwarder.hpp"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>

#include "agent/host_network.hpp"
#include "agent/tunnel_filter.h"
#include "common/virtual_endpoint_space.hpp"
#include "port/descriptor.hpp"
// This needs the types of tunnel_filter.h.
#include <tunnel_filter.skel.h>

namespace pomona::agent {
namespace {

using port::check_system_call;

// Longer than the relays wait for an engine, so a pause of the agent that they tolerate loses no packet.
constexpr Duration kFilterLifetime = 500ms;

static_assert(kRouteHeaderSize == packet::kTunnelHeaderSize && kMaxRoutedPacketSize == engine::kMaxMediaPacketSize);
static_assert(kFirstFilterPort == kFirstTunnelPort && kFilterPortMask == 2 * (kSteeringBucketCount - 1));
static_assert(sizeof(Route) % 8 == 0, "the kernel pads the entries of an array to 8 bytes");

FilterSessionKey make_key(const engine::SessionAddress& address) {
  return {to_underlying(address.pin_token), to_underlying(address.group)};
}

void restore_filter(port::TcFilter& filter, int interface_index, const bpf_program* program) {
  if (std::exchange(filter.interface_index, interface_index) == interface_index && filter.find_program_id()) return;
  filter.install_program(bpf_program__fd(program), fmt::format("install a tc filter on interface {}", interface_index));
}

}  // namespace

KernelForwarder::KernelForwarder(Ipv4Address media_address, Ipv4Address party_address, std::uint32_t route_count)
    : skeleton_(tunnel_filter_bpf__open(), tunnel_filter_bpf__destroy), media_address_(media_address) {
  check_system_call(skeleton_ ? 0 : -1, "open the BPF filters");
  bpf_map__set_max_entries(skeleton_->maps.sessions, route_count);
  bpf_map__set_max_entries(skeleton_->maps.routes, route_count);
  check_system_call(tunnel_filter_bpf__load(skeleton_.get()), "load the BPF filters");
  skeleton_->bss->state.media_address = to_underlying(media_address);
  skeleton_->bss->state.party_address = to_underlying(party_address);
  restore_filters();

  void* memory = mmap(nullptr, route_count * sizeof(Route), PROT_READ | PROT_WRITE, MAP_SHARED,
                      bpf_map__fd(skeleton_->maps.routes), 0);
  check_system_call(memory != MAP_FAILED ? 0 : -1, "map the BPF routes");
  routes_ = {static_cast<Route*>(memory), route_count};
  timer_.schedule_every(1s);
  thread_ = loop_.start_thread("filters");
}

KernelForwarder::~KernelForwarder() {
  thread_ = {};
  skeleton_->bss->state.deadline_ns = 0;
  munmap(routes_.data(), routes_.size_bytes());
  try {
    for (const port::TcFilter& filter : {egress_filter_, ingress_filter_}) filter.remove_program("remove a tc filter");
  } catch (const std::system_error& error) {
    spdlog::warn("event=filter_removal_failed reason={:?}", error.what());
  }
}

void KernelForwarder::publish_route(engine::SessionIndex index, const engine::SessionAddress& address) {
  Route& route = routes_[index];
  if (const Ipv4Address engine_address{route.parties[0].engine_address}; engine_address != local_engine_address_) {
    const Ipv4Address party_address{skeleton_->bss->state.party_address};
    if (find_output_interface(party_address, engine_address) != int{kLoopbackIndex}) return;
    local_engine_address_ = engine_address;
  }
  ++std::atomic_ref(route.generation);
  for (std::uint32_t number = 1 + kRoutePartyCount * index; const PartyRoute& party : route.parties) {
    skeleton_->bss->state.parties_by_port[party.party_port] = number++;
  }
  // The map is preallocated with one entry per route, so this cannot fail.
  const FilterSessionKey key = make_key(address);
  bpf_map_update_elem(bpf_map__fd(skeleton_->maps.sessions), &key, &index, BPF_ANY);
}

void KernelForwarder::withdraw_route(engine::SessionIndex index, const engine::SessionAddress& address) {
  if (routes_[index].generation % 2 == 0) return;
  ++std::atomic_ref(routes_[index].generation);
  const FilterSessionKey key = make_key(address);
  bpf_map_delete_elem(bpf_map__fd(skeleton_->maps.sessions), &key);
}

void KernelForwarder::set_group_state(const engine::GroupState& group, TimePoint now) {
  FilterGroup& entry = skeleton_->bss->state.groups[to_underlying(group.id)];
  TimePoint& lookup_time = lookup_times_[group.id];
  if (entry.relay_address != to_underlying(group.relay_address) || now >= lookup_time + 1s) {
    lookup_time = now;
    entry.interface_index = find_output_interface(media_address_, group.relay_address).value_or(0);
  }
  entry.epoch = to_underlying(group.epoch);
  entry.relay_address = to_underlying(group.relay_address);
  entry.expiry_time_ns = entry.interface_index != 0 ? group.expiry_time.time_since_epoch() / 1ns : 0;
}

void KernelForwarder::renew_deadline(TimePoint now) {
  skeleton_->bss->state.deadline_ns = (now + kFilterLifetime).time_since_epoch() / 1ns;
}

bool KernelForwarder::take_output_flag() { return std::atomic_ref(skeleton_->bss->state.has_output).exchange(0) != 0; }

void KernelForwarder::restore_filters() {
  restore_filter(ingress_filter_, find_interface_with_address(media_address_), skeleton_->progs.remove_tunnel_header);
  restore_filter(egress_filter_, kLoopbackIndex, skeleton_->progs.add_tunnel_header);
}

void KernelForwarder::check_filters() {
  try {
    restore_filters();
    has_logged_error_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(has_logged_error_, true)) spdlog::error("event=filter_failed reason={:?}", error.what());
  }
}

}  // namespace pomona::agent
