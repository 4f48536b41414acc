#include "records/record_assembler.hpp"

namespace pomona::records {

std::optional<CompletedCall> RecordAssembler::take_call(bool may_wait) {
  if (calls_.empty()) return std::nullopt;
  auto& [round, call] = calls_.front();
  const auto has_statistics = [&](const auto& leg) { return statistics_.contains({leg.slot, leg.ssrc}); };
  if (may_wait && !call.precedes_start && round_ < round + kMaxWaitRoundCount &&
      calls_.size() <= kMaxWaitingCallCount && !std::ranges::all_of(call.legs, has_statistics)) {
    return std::nullopt;
  }
  CompletedCall completed{std::move(call)};
  calls_.pop_front();
  for (const auto& [slot, ssrc, is_detached] : completed.end.legs) {
    completed.legs.push_back({.local = endpoints_.get_endpoint(slot), .ssrc = ssrc, .is_detached = is_detached});
    const auto entry = statistics_.extract({slot, ssrc});
    if (entry && !completed.end.precedes_start) completed.legs.back().statistics = entry.mapped().value;
  }
  return completed;
}

void RecordAssembler::finish_round() {
  if (++round_ % kMaxWaitRoundCount != 0) return;
  // Statistics may precede their call, which may then wait behind another one.
  absl::erase_if(statistics_, [&](const auto& entry) { return entry.second.round + 2 * kMaxWaitRoundCount < round_; });
  // Returns the memory of a burst.
  if (statistics_.empty()) statistics_.rehash(0);
}

}  // namespace pomona::records
