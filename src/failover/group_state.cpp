#include "failover/group_state.hpp"

namespace pomona::failover {
namespace {

bool has_other_endpoints(const Config& config) {
  return config.stored_vote.virtual_endpoints.value_or(config.virtual_endpoints) != config.virtual_endpoints;
}

}  // namespace

GroupState::GroupState(Config initial_config, TimePoint start_time)
    : config(std::move(initial_config)),
      now(start_time),
      // Polls are at most one heartbeat interval apart, unless the thread stalls.
      running_clock(2 * config.timers.heartbeat_interval),
      voter(has_other_endpoints(config) ? discard_vote(config.stored_vote) : config.stored_vote,
            config.self.incarnation, start_time),
      lease_duration(config.timers.lease_duration) {
  running_clock.advance_to(now);
  for (const VoterAddress& address : voter.get_vote().addresses) {
    links.try_emplace(address.id, address, config.timers.heartbeat_interval, get_running_time());
  }
  update_links();
  if (has_other_endpoints(config)) {
    add_notice(Notice::Severity::warning, "event=vote_discarded reason=\"it is for [virtual_endpoints] with {}\"",
               format_endpoint_space(*config.stored_vote.virtual_endpoints));
  }
}

void GroupState::update_links() {
  std::vector<VoterAddress> addresses = config.voters;
  addresses.push_back({get_own_id(), {config.control_address}});
  for (auto& [id, link] : links) link.is_configured = false;
  for (const VoterAddress& address : addresses) {
    VoterLink& link =
        links.try_emplace(address.id, address, config.timers.heartbeat_interval, get_running_time()).first->second;
    // An active whose id has moved to another host needs its standbys until it has handed over.
    const bool is_moved_active = address.id != get_own_id() && link.address.control != address.control && view &&
                                 link.get_member() == view->active &&
                                 link.get_silence(get_running_time()) < kAbsenceTimeout;
    if (is_moved_active) continue;
    link.address = address;
    link.is_configured = true;
  }
  std::erase_if(links, [&](const auto& entry) {
    const auto names_voter = [&](const std::optional<View>& value) {
      return value && value->voters.contains(entry.first);
    };
    return !entry.second.is_configured && !names_voter(view) && !names_voter(proposal) &&
           !names_voter(voter.get_vote().view);
  });
}

std::vector<VoterAddress> GroupState::list_addresses(const std::function<bool(VoterId)>& predicate) const {
  std::vector<VoterAddress> addresses;
  for (const auto& [id, link] : links) {
    if (id != get_own_id() && predicate(id)) addresses.push_back(link.address);
  }
  return addresses;
}

std::vector<VoterId> GroupState::list_configured_voters() const {
  std::vector<VoterId> ids;
  for (const auto& [id, link] : links) {
    if (link.is_configured) ids.push_back(id);
  }
  return ids;
}

void GroupState::request_heartbeats() {
  for (auto& [id, link] : links) link.request_heartbeat();
}

void GroupState::advance_time(TimePoint time) {
  now = std::max(now, time);
  running_clock.advance_to(now);
}

bool GroupState::check_timeout(RunningTime start, Duration timeout) {
  return check_deadline(now + (start + timeout - get_running_time()));
}

bool GroupState::check_deadline(TimePoint deadline) {
  if (deadline > now) next_deadline = std::min(next_deadline, deadline);
  return deadline <= now;
}

const VoterLink* GroupState::find_link(VoterId id) const {
  const auto entry = links.find(id);
  return entry != links.end() ? &entry->second : nullptr;
}

const VoterLink* GroupState::find_link(VoterMember member) const {
  const VoterLink* link = find_link(member.id);
  return link != nullptr && link->is_known() && link->get_voter() == member ? link : nullptr;
}

const VoterLink* GroupState::find_link(VoterProcess process) const {
  const VoterLink* link = find_link(process.id);
  return link != nullptr && link->is_known() && link->get_process() == process ? link : nullptr;
}

bool GroupState::is_reachable(const VoterLink* link) const {
  return link != nullptr && link->is_known() && link->get_silence(get_running_time()) < silence_timeout;
}

bool GroupState::is_responsive(const VoterLink* link) const {
  return is_reachable(link) && link->get_silence(get_running_time()) < config.timers.heartbeat_interval * 3 / 2;
}

bool GroupState::is_writable(const VoterLink* link) const {
  return is_reachable(link) && link->get_vote().disk_state != DiskState::failed;
}

bool GroupState::is_running(const VoterLink& link) const {
  return link.is_known() && link.get_silence(get_running_time()) < std::max(silence_timeout, kNoiseLimit);
}

std::vector<VoterId> GroupState::list_connected_voters() const {
  std::vector<VoterId> ids;
  for (const auto& [id, link] : links) {
    // Another incarnation than that of the view has no vote.
    const bool is_replaced = view && view->voters.contains(id) && !view->voters.contains(link.get_voter());
    // At feature level 0, no commit needs a majority.
    const bool has_log_link = std::ranges::binary_search(linked_voters, id) || (view && !keeps_journals());
    if (id == get_own_id() || (is_running(link) && !is_replaced && has_log_link)) ids.push_back(id);
  }
  return ids;
}

std::vector<VoterId> GroupState::list_media_voters() const {
  std::vector<VoterId> ids;
  for (const auto& [id, link] : links) {
    if (id == get_own_id() ? health > Health::no_media : link.is_reachable_on(Network::media, get_running_time())) {
      ids.push_back(id);
    }
  }
  return ids;
}

Duration GroupState::get_longest_round_trip() const {
  Duration longest{};
  for (const auto& [id, link] : links) {
    if (is_reachable(&link)) longest = std::max(longest, link.get_round_trip());
  }
  return longest;
}

bool GroupState::was_relay_seen(RelayId relay, TimePoint time) const {
  return std::ranges::any_of(links, [&](const auto& entry) {
    const auto& [id, link] = entry;
    const auto& silences = link.get_vote().relay_silences;
    const auto silence = silences.find(relay);
    return id != get_own_id() && id != to_voter_id(relay) && silence != silences.end() &&
           link.get_request_time() - silence->second > time;
  });
}

FeatureLevel GroupState::compute_feature_level() const {
  FeatureLevel level = config.feature_level;
  for (const auto& [id, link] : links) {
    // The quorum may need a removed voter until the change is complete. At level 0, only stopping it ends that.
    if (link.is_configured || link.get_silence(get_running_time()) < kAbsenceTimeout) {
      level = std::min(level, link.get_feature_level());
    }
  }
  return view ? std::max(level, view->feature_level) : level;
}

View GroupState::make_successor_view(View previous, Member active, EpochCause cause) const {
  View next = std::move(previous);
  std::erase_if(next.standbys, [&](Member standby) {
    return is_recovery(cause) || standby.relay == active.relay || !is_responsive(find_link(standby));
  });
  const auto is_usable = [&](VoterId id) {
    const VoterLink* link = find_link(id);
    return is_responsive(link) && next.has_journal(id, link->get_journal().id) && !link->get_journal().has_failed;
  };
  // Each saves an eviction before the first commit.
  if (next.remove_journals(std::not_fn(is_usable)) && next.active.relay != active.relay &&
      (cause != EpochCause::switchover || is_leaving)) {
    // Only a snapshot can undo what the previous active has applied and not committed.
    next.remove_journals(std::bind_front(std::equal_to(), to_voter_id(next.active.relay)));
  }
  next.epoch = Epoch{to_underlying(next.epoch) + 1};
  ++next.sequence;
  next.cause = cause;
  next.active = active;
  next.feature_level = std::max(next.feature_level, compute_feature_level());
  return next;
}

}  // namespace pomona::failover
