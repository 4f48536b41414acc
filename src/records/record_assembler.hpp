// Joins the control thread's ended calls with the workers' final statistics, which arrive in any order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/virtual_endpoint_space.hpp"
#include "records/completed_call.hpp"

namespace pomona::records {

class RecordAssembler {
 public:
  // A call waits for its statistics for this many rounds, so a stall of the whole process does not count.
  static constexpr std::uint64_t kMaxWaitRoundCount = 100;
  // While more calls wait, the oldest goes without them.
  static constexpr std::size_t kMaxWaitingCallCount = 65536;

  explicit RecordAssembler(VirtualEndpointSpace endpoints) : endpoints_(endpoints) {}

  void add_call(control::EndedCall call) { calls_.push_back({round_, std::move(call)}); }
  void add_statistics(const dataplane::FinalLegStatistics& leg) {
    statistics_[{leg.slot, leg.ssrc}] = {round_, leg.statistics};
  }
  // Returns the oldest call, unless it waits for statistics and `may_wait` is set.
  std::optional<CompletedCall> take_call(bool may_wait);
  // Discards old statistics without a call, such as those of refused setups.
  void finish_round();

 private:
  template <typename Value>
  struct Arrival {
    std::uint64_t round = 0;
    Value value;
  };

  VirtualEndpointSpace endpoints_;
  std::uint64_t round_ = 0;
  std::deque<Arrival<control::EndedCall>> calls_;
  absl::flat_hash_map<std::pair<LegSlot, Ssrc>, Arrival<dataplane::LegStatistics>> statistics_;
};

}  // namespace pomona::records
