#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "control/dataplane_messages.hpp"

namespace pomona::control {

// The first anchors of re-pinned legs. They come by the thousand, so they wait here while other proposals overtake
// them.
class AnchorQueue {
 public:
  // Returns false if `proposal` need not wait. It replaces a waiting proposal of its leg, which it must not overtake.
  bool offer_proposal(const dataplane::MappingProposal& proposal) {
    if (const auto entry = proposals_by_slot_.find(proposal.slot); entry != proposals_by_slot_.end()) {
      *entry->second = proposal;
      return true;
    }
    if (proposal.follows_repin) proposals_by_slot_.emplace(proposal.slot, &proposals_.emplace_back(proposal));
    return proposal.follows_repin;
  }

  // Moves the oldest `max_count` proposals to `output`, and returns their number.
  std::size_t take_proposals(std::size_t max_count, std::vector<dataplane::MappingProposal>& output) {
    const std::size_t count = std::min(max_count, proposals_.size());
    for (std::size_t index = 0; index < count; ++index, proposals_.pop_front()) {
      proposals_by_slot_.erase(output.emplace_back(proposals_.front()).slot);
    }
    return count;
  }

  bool is_empty() const { return proposals_.empty(); }

 private:
  std::deque<dataplane::MappingProposal> proposals_;
  absl::flat_hash_map<LegSlot, dataplane::MappingProposal*> proposals_by_slot_;
};

}  // namespace pomona::control
