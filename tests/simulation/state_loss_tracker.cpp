#include "tests/simulation/state_loss_tracker.hpp"

#include "tests/simulation/cluster.hpp"

namespace pomona::simulation {

StateLossTracker::StateLossTracker(Cluster& cluster)
    : cluster_(cluster), groups_(cluster.environment.topology.group_count) {}

void StateLossTracker::record_view(std::size_t group) {
  const failover::View& view = cluster_.environment.chosen_views[group];
  Group& state = groups_[group];
  if (view.journals.empty()) return;
  check_promise(view.voters.has_quorum([&](failover::VoterMember voter) { return view.journals.contains(voter.id); }),
                "P1: the journals of view {} are no quorum", view.sequence);
  state.journals = view.journals;
  state.voters = view.voters;
  record_file_changes();
}

void StateLossTracker::record_file_changes() {
  Environment& environment = cluster_.environment;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (has_listed_journal(group) || has_intact_quorum(group)) continue;
    environment.state_loss_times[group] = environment.scheduler.get_time();
  }
}

void StateLossTracker::record_incomplete_start(std::size_t group, Epoch epoch) {
  Environment& environment = cluster_.environment;
  const failover::View& view = environment.chosen_views[group];
  Group& state = groups_[group];
  // A founding takes the newest log of its voters. It cannot know of those that the configuration no longer names.
  if (view.journals.empty()) {
    std::erase_if(state.journals, [&](const auto& entry) { return !view.voters.contains(entry.first); });
  }
  if (has_listed_journal(group)) {
    return check_promise(view.epoch != epoch || view.journals.empty(),
                         "P1: epoch {} starts from a copy, although a listed journal is intact", to_underlying(epoch));
  }
  if (has_intact_quorum(group)) return;
  TimePoint durable_time = TimePoint::min();
  for (const auto& [voter, journal] : state.journals) {
    durable_time = std::max(durable_time, get_files(group, voter).durable_time);
  }
  environment.scheduler.add_trace("group {} may have lost the changes since {:.3f} ms", group,
                                  to_milliseconds(std::max(durable_time, TimePoint{}).time_since_epoch()));
  Border& border = cluster_.get_border(group);
  for (const CallNumber call : border.list_started_calls()) environment.checker.record_mapping_loss(call, durable_time);
  environment.state_loss_times[group] = environment.scheduler.get_time();
  border.record_change_loss(durable_time);
}

VoterFiles& StateLossTracker::get_files(std::size_t group, failover::VoterId voter) const {
  Environment& environment = cluster_.environment;
  return environment.voter_files[environment.topology.get_voter_host(group, voter)][static_cast<GroupId>(group)];
}

bool StateLossTracker::has_intact_quorum(std::size_t group) const {
  return groups_[group].voters.has_quorum(
      [&](failover::VoterMember voter) { return get_files(group, voter.id).is_disk_copy_intact; });
}

bool StateLossTracker::has_listed_journal(std::size_t group) const {
  return std::ranges::any_of(groups_[group].journals, [&](const auto& entry) {
    return get_files(group, entry.first).journal_id == entry.second;
  });
}

}  // namespace pomona::simulation
