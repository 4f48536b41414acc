#include "control/orphan_streams.hpp"

#include <algorithm>

#include "control/missing_copies.hpp"

namespace pomona::control {
namespace {

// Exceeds the RTCP interval of a call on hold.
constexpr std::chrono::seconds kStreamTimeout = 10s;
// A longer run of slots with streams is taken for junk, which must not block setups.
constexpr std::uint32_t kMaxMissingSlotCount = 4096;

}  // namespace

void OrphanStreams::record_packet(const dataplane::OrphanPacket& report) {
  const std::size_t index = to_underlying(report.slot);
  streams_.reserve(state_.get_table().get_slots().slot_count);
  if (index >= streams_.size()) streams_.resize(index + 1);
  streams_[index] = {report.source, std::chrono::ceil<rules::QueueDeadline>(state_.get_time() + kStreamTimeout)};
}

bool OrphanStreams::skip_used_slots(const rules::CallDescription& call) {
  // An SBC that still sends from an endpoint names it for another call only if it shares endpoints.
  const auto accepts_source = [&](std::size_t slot) {
    const std::optional<Ipv4Address> source = find_source(slot);
    return source && std::ranges::any_of(call.legs, [&](const rules::LegDescription& leg) {
             return leg.shares_endpoint && (!leg.remote.is_specified() || leg.remote.address == source);
           });
  };
  // A call's legs usually have adjacent slots, and often only one of them sends.
  const auto is_near_stream = [&](std::size_t slot) {
    return find_source(slot - 1) || find_source(slot) || find_source(slot + 1);
  };
  const auto has_stream = [&](std::size_t slot) { return find_source(slot).has_value(); };
  std::optional<std::uint32_t> position;
  if (state_.get_table().is_adopting(state_.get_time()) && may_lack_calls(state_)) {
    position = find_usable_slots(call.legs.size(), kMaxMissingSlotCount, is_near_stream);
    if (!position) position = find_usable_slots(call.legs.size(), kMaxMissingSlotCount, has_stream);
  }
  if (!position) position = find_usable_slots(call.legs.size(), UINT32_MAX, accepts_source);
  if (position > 0U) state_.execute_command([&](proto::Command& command) { command.set_skip_free_slots(*position); });
  return position.has_value();
}

std::optional<std::uint32_t> OrphanStreams::find_usable_slots(std::size_t count, std::uint32_t max_position,
                                                              absl::FunctionRef<bool(std::size_t)> is_conflict) const {
  const GroupTime now = state_.get_time();
  std::uint32_t start = 0;
  for (std::uint32_t position = 0; position < start + count; ++position) {
    const std::optional<LegSlot> slot = state_.get_table().get_slots().find_free_slot(position, now);
    if (!slot || start > max_position) return std::nullopt;
    if (is_conflict(to_underlying(*slot))) start = position + 1;
  }
  return start;
}

std::optional<Ipv4Address> OrphanStreams::find_source(std::size_t slot) const {
  if (slot >= streams_.size() || state_.get_time() >= streams_[slot].expiry_time) return std::nullopt;
  return streams_[slot].source;
}

}  // namespace pomona::control
