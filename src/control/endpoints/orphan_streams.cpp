#include "control/endpoints/orphan_streams.hpp"

#include <algorithm>

namespace pomona::control {
namespace {

// Exceeds the RTCP interval of a call on hold.
constexpr std::chrono::seconds kStreamTimeout = 10s;

}  // namespace

void OrphanStreams::record_packet(const dataplane::OrphanPacket& report) {
  const std::size_t index = to_underlying(report.slot);
  streams_.reserve(state_.get_table().get_slots().slot_count);
  if (index >= streams_.size()) streams_.resize(index + 1);
  streams_[index] = {report.source, std::chrono::ceil<rules::QueueDeadline>(state_.get_time() + kStreamTimeout)};
}

bool OrphanStreams::skip_used_slots(const rules::CallDescription& call, std::size_t count) {
  std::uint32_t skip_count = 0;
  for (std::uint32_t position = 0; position < skip_count + count; ++position) {
    const std::optional<LegSlot> slot = state_.get_table().get_slots().find_free_slot(position, state_.get_time());
    if (!slot) return false;
    if (would_accept_stream(call, *slot)) skip_count = position + 1;
  }
  if (skip_count > 0) state_.execute_command([&](proto::Command& command) { command.set_skip_free_slots(skip_count); });
  return true;
}

// An SBC that still sends from an endpoint names it for another call only if it shares endpoints.
bool OrphanStreams::would_accept_stream(const rules::CallDescription& call, LegSlot slot) const {
  const std::optional<Ipv4Address> source = find_source(to_underlying(slot));
  return source && std::ranges::any_of(call.legs, [&](const rules::LegDescription& leg) {
           return leg.shares_endpoint && (!leg.remote.is_specified() || leg.remote.address == source);
         });
}

std::optional<Ipv4Address> OrphanStreams::find_source(std::size_t slot) const {
  if (slot >= streams_.size() || state_.get_time() >= streams_[slot].expiry_time) return std::nullopt;
  return streams_[slot].source;
}

}  // namespace pomona::control
