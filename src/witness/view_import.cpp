#include "witness/view_import.hpp"

#include "failover/etcd_value.hpp"

namespace pomona::witness {

Result<Epoch> import_view(std::string_view etcd_value, const std::filesystem::path& state_directory, GroupId group,
                          failover::VoterId voter) {
  if (state_directory.empty()) return make_error("state_directory is not set");
  return failover::decode_etcd_value(etcd_value).and_then([&](Epoch epoch) -> Result<Epoch> {
    try {
      VoteFile file({.state = state_directory}, group, voter);
      failover::Vote vote = file.load_vote();
      vote.min_epoch = std::max(vote.min_epoch, epoch);
      file.store_vote(vote);
      return vote.min_epoch;
    } catch (const std::runtime_error& error) {
      return make_error("{}", error.what());
    }
  });
}

}  // namespace pomona::witness
