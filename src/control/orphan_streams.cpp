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
  const auto accepts_source = [&](Ipv4Address source) {
    return std::ranges::any_of(call.legs, [&](const rules::LegDescription& leg) {
      return leg.shares_endpoint && (!leg.remote.is_specified() || leg.remote.address == source);
    });
  };
  std::optional<std::uint32_t> position;
  if (state_.get_table().is_adopting(state_.get_time()) && may_lack_calls(state_)) {
    position = find_usable_slots(call.legs.size(), kMaxMissingSlotCount, [](Ipv4Address) { return true; });
  }
  if (!position) position = find_usable_slots(call.legs.size(), UINT32_MAX, accepts_source);
  if (position > 0U) state_.execute_command([&](proto::Command& command) { command.set_skip_free_slots(*position); });
  return position.has_value();
}

std::optional<std::uint32_t> OrphanStreams::find_usable_slots(std::size_t count, std::uint32_t max_position,
                                                              absl::FunctionRef<bool(Ipv4Address)> is_conflict) const {
  const GroupTime now = state_.get_time();
  std::uint32_t start = 0;
  for (std::uint32_t position = 0; position < start + count; ++position) {
    const std::optional<LegSlot> slot = state_.get_table().get_slots().find_free_slot(position, now);
    if (!slot || start > max_position) return std::nullopt;
    const std::size_t index = to_underlying(*slot);
    if (index < streams_.size() && now < streams_[index].expiry_time && is_conflict(streams_[index].source))
      start = position + 1;
  }
  return start;
}

}  // namespace pomona::control
