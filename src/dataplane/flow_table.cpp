#include "dataplane/flow_table.hpp"

#include <utility>

namespace pomona::dataplane {

static_assert(std::is_trivially_destructible_v<Leg>);

bool Leg::select_audio_type(std::uint8_t payload_type) {
  const auto [clock_rate, is_event] = remote_payload_types.get_class(payload_type);
  if (is_event) return false;
  inbound.payload_type = payload_type;
  std::uint32_t& jitter = inbound.statistics.scaled_jitter;
  if (clock_rate != inbound.clock_rate) jitter = std::uint64_t{jitter} * clock_rate / std::max(inbound.clock_rate, 1U);
  inbound.clock_rate = clock_rate;
  return true;
}

Leg& FlowTable::find_or_add_leg(LegSlot slot) {
  if (Leg* const leg = find_leg(slot)) return *leg;
  if (free_entry_numbers_.empty()) free_entry_numbers_.push_back(++entry_count_);
  get_entry_number(slot) = free_entry_numbers_.back();
  free_entry_numbers_.pop_back();
  new (peek_leg(slot)) Leg{.slot = slot};
  new (&get_meter(*peek_leg(slot))) continuity::QualityMeter;
  return *find_leg(slot);
}

void FlowTable::remove_leg(Leg& leg) {
  free_entry_numbers_.push_back(std::exchange(get_entry_number(*leg.slot), 0));
  leg.slot.reset();
}

}  // namespace pomona::dataplane
