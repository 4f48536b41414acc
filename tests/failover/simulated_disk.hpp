#pragma once

#include "failover/vote.hpp"

namespace pomona::failover {

// One voter's vote file, as witness::VoteFile presents it, on a disk with a volatile cache.
class SimulatedDisk {
 public:
  // What becomes of a write that has not been synced when the power fails.
  enum class UnsyncedWrite : std::uint8_t { lost, complete, torn };

  Vote load_vote() const { return decode_vote(cached_).value(); }
  // A failed write may have reached the cache all the same.
  void start_write(const Vote& vote) { cached_ = encode_vote(vote); }
  Result<> finish_write() {
    if (is_full) return make_error("no space left on device");
    synced_ = cached_;
    ++sync_count;
    return {};
  }

  void lose_power(UnsyncedWrite outcome) {
    if (cached_ != synced_ && outcome == UnsyncedWrite::torn) cached_.clear();
    if (outcome == UnsyncedWrite::lost) cached_ = synced_;
    synced_ = cached_;
  }
  // For a stopped voter.
  void replace_vote(const Vote& vote) { synced_ = cached_ = encode_vote(vote); }
  // VoteFile notices that another program has written the file.
  void restore_backup(const Vote& backup) { replace_vote(discard_vote(backup)); }
  bool has_view() const { return decode_vote(synced_).value().view.has_value(); }

  bool is_full = false;
  // Added to each sync.
  Duration sync_delay{};
  std::uint64_t sync_count = 0;

 private:
  std::string cached_;
  std::string synced_;
};

}  // namespace pomona::failover
