#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {
namespace {

constexpr const char* kSecret = "secret";
// An endpoint's address is the index of its node.
constexpr std::uint16_t kHeartbeatPort = 1;
constexpr std::uint16_t kRenewalPort = 2;
constexpr Duration kDiskCopyInterval = 100ms;

int get_node_index(VoterId voter) { return to_underlying(voter) % to_underlying(kFirstWitness); }

}  // namespace

SimulatedGroup::Relay::Relay(const Config& config, const replication::Config& replication_config, TimePoint now)
    : index(to_underlying(config.self.relay)),
      member(config.self),
      coordinator(config, now),
      renewer(config, [this](Epoch /*epoch*/, TimePoint deadline) { lease_deadline = deadline; }),
      replica(replication_config, machine) {}

SimulatedGroup::SimulatedGroup(std::uint64_t seed, GroupSize group_size, const Timers& timers)
    : size(group_size), timers_(timers), random_(seed) {
  for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  is_epoch_lost_ = false;
  run_millisecond_timer();
}

void SimulatedGroup::start_node(int index) {
  kill_node(index);
  const Incarnation incarnation{random_() | 1};
  if (index >= size.relay_count) {
    witnesses_.at(index).emplace(kSecret, incarnation, static_cast<Witness::Storage&>(*this));
    for (int peer = 0; peer < size.relay_count; ++peer) replace_connection(peer, index);
    return;
  }
  const TimePoint local_time = now_ + clock_offsets_.at(index);
  Config config{.self = {static_cast<RelayId>(index), incarnation},
                .control_address = static_cast<Ipv4Address>(index),
                .cluster_secret = kSecret,
                .media_mac = {2, 0, 0, 0, 0, static_cast<std::uint8_t>(index)},
                .timers = timers_,
                .stored_vote = disks.at(index).load_vote(),
                .initial_group_time = GroupClock{}.to_group_time(local_time + get_wall_clock_offset(index)),
                .tombstone_lifetime = 1s};
  config.voters = list_voters(index);
  if (edit_config) edit_config(config);
  relays_.at(index) = std::make_unique<Relay>(config, make_replication_config(index, config.self), local_time);
  get_relay(index).clock_offset = clock_offsets_.at(index);
  for (int peer = 0; peer < get_node_count(); ++peer) {
    if (peer == index) continue;
    if (peer < size.relay_count) replace_connection(peer, index);
    replace_connection(index, peer);
  }
}

// Small limits, so that short runs fill the window, need snapshots and compact the journals.
replication::Config SimulatedGroup::make_replication_config(int index, Member self) {
  return {.self = self,
          .window_size = 16'000,
          .message_size = 500,
          .backlog_size = 20'000,
          .retention_size = 10'000,
          .catch_up_retention_size = 30'000,
          .journal_storage = &journals.at(index),
          .journal = {.min_compaction_size = 20'000, .compaction_interval = 300ms},
          .read_wall_clock_offset = [this, index] { return get_wall_clock_offset(index) + wall_clock_step; }};
}

void SimulatedGroup::follow_log(const FollowOrder& order) {
  const int index = receiver_index_;
  if (order.group != GroupId{} || order.voter != get_voter_id(index)) return;
  schedule_task(witness_load_delay, [this, index, process_number = process_numbers_.at(index)] {
    if (process_number != process_numbers_.at(index)) return;
    witness_logs_.at(index) =
        std::make_unique<WitnessLog>(make_replication_config(index, {.incarnation = Incarnation{random_() | 1}}));
    poll_witness_log(index);
  });
}

void SimulatedGroup::poll_witness_log(int index) {
  WitnessLog* log = witness_logs_.at(index).get();
  if (log == nullptr) return;
  const TimePoint now = get_witness_time(index);
  do {
    for (auto& message : log->replica.take_messages()) send_stream_message(index, log->source, message.payload);
    log->replica.apply_committed_entries();
  } while (log->replica.poll_journal(now) <= now || log->replica.has_sendable_chunk());
  journal_ids_.at(index) = log->replica.get_journal_report().id;
  witnesses_.at(index)->set_journal({}, get_voter_id(index), log->replica.get_journal_report());
}

const replication::Replica* SimulatedGroup::find_replica(int index) const {
  if (is_running(index)) return &get_relay(index).replica;
  return witness_logs_.at(index) ? &witness_logs_.at(index)->replica : nullptr;
}

const replication::ListMachine* SimulatedGroup::find_machine(int index) const {
  if (is_running(index)) return &get_relay(index).machine;
  return witness_logs_.at(index) ? &witness_logs_.at(index)->machine : nullptr;
}

std::vector<VoterAddress> SimulatedGroup::list_voters(int relay_index) const {
  std::vector<VoterAddress> voters;
  for (int index = 0; index < get_node_count(); ++index) {
    const Endpoint endpoint{static_cast<Ipv4Address>(index), kHeartbeatPort};
    if (index != relay_index && !omitted_voters_.contains({relay_index, index}))
      voters.push_back({get_voter_id(index), endpoint, endpoint});
  }
  return voters;
}

void SimulatedGroup::set_voter_configured(int relay_index, int index, bool is_configured) {
  omitted_voters_.erase({relay_index, index});
  if (!is_configured) omitted_voters_.emplace(relay_index, index);
  if (is_running(relay_index))
    get_value_or_throw(get_relay(relay_index).coordinator.set_voters(list_voters(relay_index)));
}

void SimulatedGroup::reboot_node(int index, SimulatedDisk::UnsyncedWrite outcome) {
  disks.at(index).lose_power(outcome);
  start_after_disk_fault(index);
}

void SimulatedGroup::replace_disk(int index, const Vote& backup) {
  disks.at(index).restore_backup(backup);
  journals.at(index).disk_copy.clear();
  start_after_disk_fault(index);
}

void SimulatedGroup::start_after_disk_fault(int index) {
  kill_node(index);
  journals.at(index).lose_power();
  journal_ids_.at(index) = {};
  clock_offsets_.at(index) = draw_duration(1h);
  is_epoch_lost_ |= std::ranges::none_of(disks, &SimulatedDisk::has_view);
  // A relay without a vote, whose file omits the voters that have one, is the start of a new group.
  if (!disks.at(index).has_view())
    std::erase_if(omitted_voters_, [&](const auto& entry) { return entry.first == index; });
  start_node(index);
}

void SimulatedGroup::kill_node(int index) {
  ++process_numbers_.at(index);
  relays_.at(index).reset();
  witnesses_.at(index).reset();
  witness_logs_.at(index).reset();
  journals.at(index).restart_process();
}

SimulatedDisk& SimulatedGroup::get_witness_disk(GroupId group, VoterId voter) {
  const bool is_own_vote = group == GroupId{} && voter == make_witness_id(receiver_index_);
  return is_own_vote ? disks.at(receiver_index_) : extra_disks_[{receiver_index_, group, voter}];
}

Result<Vote> SimulatedGroup::load_vote(GroupId group, VoterId voter) {
  return get_witness_disk(group, voter).load_vote();
}

void SimulatedGroup::start_write(GroupId group, VoterId voter, const Vote& vote) {
  const int index = receiver_index_;
  write_vote(index, get_witness_disk(group, voter), vote, [=, this](const Result<>& result) {
    receiver_index_ = index;
    witnesses_.at(index)->handle_write_result(group, voter, result, get_witness_time(index));
  });
}

void SimulatedGroup::write_vote(int index, SimulatedDisk& disk, const Vote& vote,
                                const std::function<void(Result<>)>& handle_result) {
  disk.start_write(vote);
  schedule_task(20us + disk.sync_delay, [=, this, &disk, process_number = process_numbers_.at(index)] {
    if (process_number == process_numbers_.at(index)) handle_result(disk.finish_write());
  });
}

void SimulatedGroup::pause_relay(int index, Duration duration) {
  for (const auto thread : {&Relay::heartbeat_thread, &Relay::renewal_thread, &Relay::control_thread}) {
    (get_relay(index).*thread).paused_until = now_ + duration;
  }
}

void SimulatedGroup::set_cut(int source, int destination, bool is_cut) {
  links[source][destination].is_cut = media_links[source][destination].is_cut = is_cut;
}

void SimulatedGroup::set_isolated(int index, bool is_isolated) {
  for (int peer = 0; peer < get_node_count(); ++peer) {
    set_cut(index, peer, is_isolated);
    set_cut(peer, index, is_isolated);
  }
}

void SimulatedGroup::visit_control_links(const std::function<void(Link&)>& visit_link) {
  for (auto& outgoing_links : links) std::ranges::for_each(outgoing_links, visit_link);
}

void SimulatedGroup::replace_connection(int source, int destination) {
  std::deque<std::string> messages = std::exchange(links[source][destination].stream, {});
  messages.resize(draw_index(static_cast<int>(messages.size()) + 1));
  schedule_task(draw_duration(100ms), [=, this] {
    for (const std::string& message : messages) {
      deliver_message(source, destination, message);
    }
  });
  // A witness answers on the same connection.
  if (destination >= size.relay_count) links[destination][source].stream.clear();
  if (is_running(source)) {
    Relay& relay = get_relay(source);
    post_task(relay, &Relay::control_thread, draw_duration(2ms),
              [&relay, peer = get_voter_id(destination)] { relay.replica.handle_connected(peer); });
  }
}

Vote SimulatedGroup::make_unrelated_vote(std::uint64_t generation) {
  const Incarnation incarnation{0xbac0};
  const Ballot ballot{generation, 50, incarnation};
  View view{Epoch{800}, 1000, EpochCause::switchover, {RelayId{10}, incarnation}};
  view.voters.current = {
      {VoterId{10}, incarnation}, {make_witness_id(3), incarnation}, {make_witness_id(4), incarnation}};
  return {incarnation, ballot, ballot, view, 28ms};
}

void SimulatedGroup::add_trace(std::string_view text) {
  trace += fmt::format("{:.3f} ms, {}\n", to_milliseconds(now_.time_since_epoch()), text);
}

void SimulatedGroup::advance_time(Duration duration) {
  const TimePoint end = now_ + duration;
  while (tasks_.begin()->first <= end) {
    const auto task = tasks_.extract(tasks_.begin());
    now_ = task.key();
    task.mapped()();
  }
  now_ = end;
}

Duration SimulatedGroup::wait_until(const std::function<bool()>& condition) {
  for (const TimePoint start = now_; now_ < start + 5s; advance_time(100us)) {
    if (condition()) {
      return now_ - start;
    }
  }
  return Duration::max();
}

bool SimulatedGroup::is_settled() const {
  std::vector<Member> running;
  for (const auto& relay : relays_) {
    if (relay) {
      running.push_back(relay->member);
    }
  }
  const View& view = chosen_view;
  const int active = to_underlying(view.active.relay);
  return std::ranges::is_permutation(running, view.get_members()) && is_serving(active) &&
         get_relay(active).assignment.epoch == view.epoch;
}

void SimulatedGroup::post_task(const Relay& relay, Thread Relay::*thread, Duration delay, Task task) {
  schedule_task(delay, [this, index = relay.index, member = relay.member, thread, task = std::move(task)]() mutable {
    if (is_running(index) && get_relay(index).member == member) {
      (get_relay(index).*thread).inbox.push_back(std::move(task));
      run_thread(get_relay(index), thread);
    }
  });
}

void SimulatedGroup::post_in_order(Relay& relay, Thread Relay::*thread, Task task) {
  TimePoint& delivery = (relay.*thread).last_delivery;
  delivery = std::max(delivery, now_ + draw_duration(max_thread_delay));
  post_task(relay, thread, delivery - now_, std::move(task));
}

void SimulatedGroup::run_thread(Relay& relay, Thread Relay::*thread) {
  if (now_ < (relay.*thread).paused_until) {
    return;
  }
  for (std::deque<Task>& inbox = (relay.*thread).inbox; !inbox.empty(); inbox.pop_front()) {
    inbox.front()();
  }
  if (thread == &Relay::heartbeat_thread) {
    poll_coordinator(relay);
  } else if (thread == &Relay::renewal_thread) {
    const auto send_request = [&](const Datagram& datagram) { send_datagram(relay.index, datagram, kRenewalPort); };
    relay.renewal_deadline =
        relay.renewer.send_requests(get_local_time(relay.index), send_request) - relay.clock_offset;
    check_leases();
  } else {
    poll_replica(relay);
  }
}

// Appends an entry, and resumes the threads whose pause has ended.
void SimulatedGroup::run_millisecond_timer() {
  for (int index = 0; index < get_node_count(); ++index) {
    if (now_.time_since_epoch() % kDiskCopyInterval == 0s) journals.at(index).sync_disk_copy();
    poll_witness_log(index);
    if (!is_running(index)) {
      continue;
    }
    Relay& relay = get_relay(index);
    if (is_appending && now_ >= relay.control_thread.paused_until && relay.replica.can_append() &&
        !relay.replica.is_backlogged()) {
      relay.machine.values.push_back(std::to_string(++entry_count_));
      relay.unacknowledged.emplace_back(relay.replica.append_entry(relay.machine.values.back(), get_local_time(index)),
                                        relay.machine.values.size());
    }
    run_thread(relay, &Relay::control_thread);
    if (now_ >= relay.renewal_deadline) run_thread(relay, &Relay::renewal_thread);
    if (now_ >= relay.poll_deadline) {
      run_thread(relay, &Relay::heartbeat_thread);
    }
  }
  schedule_task(1ms, [this] { run_millisecond_timer(); });
}

void SimulatedGroup::poll_coordinator(Relay& relay) {
  Effects effects = relay.coordinator.poll_effects(get_local_time(relay.index));
  if (effects.vote) {
    write_vote(relay.index, disks.at(relay.index), *effects.vote, [this, &relay](const Result<>& result) {
      post_task(relay, &Relay::heartbeat_thread, {},
                [this, &relay, result] { relay.coordinator.handle_write_result(result, get_local_time(relay.index)); });
    });
  }
  relay.lease_epoch = effects.assignment ? effects.assignment->epoch : relay.lease_epoch;
  relay.renewer.set_lease(relay.lease_epoch, effects.lease_deadline, std::move(effects.renewal_order));
  if (relay.coordinator.get_view()) record_view(*relay.coordinator.get_view());
  check_leases();
  if (effects.assignment) {
    post_in_order(relay, &Relay::control_thread,
                  [this, &relay, assignment = *effects.assignment] { handle_assignment(relay, assignment); });
  }
  for (const Datagram& datagram : effects.datagrams) send_datagram(relay.index, datagram, kHeartbeatPort);
  for (const Notice& notice : effects.notices) add_trace(fmt::format("relay {}: {}", relay.index, notice.text));
  if (const auto& result = effects.recovery_result) add_trace("recovery: " + (*result ? "success" : result->error()));
  const TimePoint deadline = effects.next_deadline - relay.clock_offset;
  check_invariant(deadline > now_, "next_deadline is in the future");
  if (std::exchange(relay.poll_deadline, deadline) != deadline) {
    schedule_task(deadline - now_, [this, index = relay.index] {
      if (is_running(index) && get_relay(index).poll_deadline == now_) {
        run_thread(get_relay(index), &Relay::heartbeat_thread);
      }
    });
  }
}

void SimulatedGroup::send_datagram(int source, const Datagram& datagram, std::uint16_t source_port) {
  const Route route{datagram.destination.network, {static_cast<Ipv4Address>(source), source_port}};
  const int destination = static_cast<int>(datagram.destination.endpoint.address);
  Link& link = (route.network == Network::control ? links : media_links)[source][destination];
  link.last_datagram = datagram.payload;
  if (link.is_cut || draw_event(link.loss)) return;
  do {
    schedule_task(link.delay + draw_duration(link.jitter),
                  [=, this] { receive_datagram(destination, route, datagram); });
  } while (draw_event(link.duplication));
}

void SimulatedGroup::replay_datagram(int source, int destination, const std::string& payload) {
  send_datagram(source, {{Network::control, {static_cast<Ipv4Address>(destination), kHeartbeatPort}}, payload},
                kHeartbeatPort);
}

void SimulatedGroup::receive_datagram(int index, Route source, const Datagram& datagram) {
  if (std::optional<Witness>& witness = witnesses_.at(index)) {
    receiver_index_ = index;
    const Result<std::string> reply = witness->handle_datagram(to_bytes(datagram.payload), get_witness_time(index));
    const bool is_mismatch =
        !reply && (reply.error().starts_with("[virtual_endpoints]") || reply.error().ends_with("upgrade it"));
    check_property(reply || (allows_witness_refusals && is_mismatch), "a witness refuses a heartbeat");
    if (reply) send_datagram(index, {source, *reply}, kHeartbeatPort);
  }
  if (!is_running(index)) return;
  Relay& relay = get_relay(index);
  if (datagram.destination.endpoint.port == kRenewalPort) {
    relay.renewal_thread.inbox.emplace_back(
        [&relay, datagram] { relay.renewer.handle_datagram(to_bytes(datagram.payload)); });
    return run_thread(relay, &Relay::renewal_thread);
  }
  relay.heartbeat_thread.inbox.emplace_back([this, &relay, source, datagram] {
    const Result<> result =
        relay.coordinator.handle_datagram(to_bytes(datagram.payload), source, get_local_time(relay.index));
    check_property(result || edit_config || allows_unknown_senders, "a relay refuses a heartbeat");
  });
  run_thread(relay, &Relay::heartbeat_thread);
}

void SimulatedGroup::record_view(const View& view) {
  if (view.sequence == 1 && view != chosen_view && std::exchange(is_epoch_lost_, false)) {
    chosen_view = {};
    loss_epoch_ = acknowledged_epoch_ = {};
  }
  if (view.epoch == chosen_view.epoch) {
    check_property(view.active == chosen_view.active, "an epoch has two actives");
    check_property(view.sequence != chosen_view.sequence || view == chosen_view, "two views have one sequence");
  }
  if (std::pair(view.epoch, view.sequence) <= std::pair(chosen_view.epoch, chosen_view.sequence)) return;
  check_property(view.journals.empty() || view.has_journal_quorum(), "the listed journals are no quorum");
  if (!view.journals.empty()) listed_journals_ = view.journals;
  chosen_view = view;
  check_member_logs();
}

void SimulatedGroup::handle_assignment(Relay& relay, const Assignment& assignment) {
  const Assignment previous = std::exchange(relay.assignment, assignment);
  relay.replica.handle_assignment(assignment, get_local_time(relay.index));
  relay.replica.confirm_switchover();
  if (assignment.epoch != previous.epoch || assignment.role != previous.role) relay.unacknowledged.clear();
}

void SimulatedGroup::check_epoch_start(const Relay& relay) {
  const Epoch epoch = relay.assignment.epoch;
  if (epoch < std::max(acknowledged_epoch_, loss_epoch_)) return;
  const auto first_lost = std::ranges::mismatch(acknowledged, relay.machine.values).in1;
  const bool has_intact_journal = std::ranges::any_of(listed_journals_, [&](const auto& entry) {
    return journal_ids_.at(get_node_index(entry.first)) == entry.second;
  });
  if (!relay.assignment.may_lack_commits || (has_intact_journal && !allows_loss)) {
    return check_property(first_lost == acknowledged.end(), "a new active lacks an acknowledged entry");
  }
  lost_value_count += acknowledged.end() - first_lost;
  acknowledged.erase(first_lost, acknowledged.end());
  acknowledged_index_ = 0;
  loss_epoch_ = epoch;
}

void SimulatedGroup::send_stream_message(int source, int destination, std::string message) {
  Link& link = links[source][destination];
  link.stream.push_back(std::move(message));
  schedule_task(link.delay, [=, this] { deliver_stream_message(source, destination); });
}

void SimulatedGroup::poll_replica(Relay& relay) {
  const TimePoint now = get_local_time(relay.index);
  while (relay.replica.poll_journal(now) <= now) continue;
  if (!relay.replica.is_loading()) journal_ids_.at(relay.index) = relay.replica.get_journal_report().id;
  if (relay.replica.can_append() &&
      std::exchange(relay.started_epoch, relay.assignment.epoch) != relay.assignment.epoch) {
    check_epoch_start(relay);
  }
  acknowledge_entries(relay);
  for (replication::OutgoingMessage& message : relay.replica.take_messages()) {
    send_stream_message(relay.index, get_node_index(message.destination), std::move(message.payload));
  }
  relay.replica.apply_committed_entries();
  if (relay.replica.can_append()) relay.replica.poll_syncs(get_local_time(relay.index));
  Progress progress = relay.replica.get_progress(get_local_time(relay.index));
  for (const VoterAddress& voter : relay.assignment.voters) {
    const int index = get_node_index(voter.id);
    const auto is_open = [](const Link& link) { return !link.is_cut && !link.is_stream_closed; };
    // A witness answers on the same connection.
    if (is_open(links[relay.index][index]) && (!is_witness(voter.id) || is_open(links[index][relay.index]))) {
      progress.linked_voters.push_back(voter.id);
    }
  }
  if (std::exchange(relay.progress, progress) != progress) {
    post_in_order(relay, &Relay::heartbeat_thread, [&relay, progress] { relay.coordinator.handle_progress(progress); });
  }
}

void SimulatedGroup::deliver_stream_message(int source, int destination) {
  Link& link = links[source][destination];
  if (link.stream.empty()) {
    return;
  }
  if (link.is_cut || link.is_stream_stalled || link.is_stream_closed) {
    schedule_task(20ms, [=, this] { deliver_stream_message(source, destination); });
    return;
  }
  const std::string message = std::move(link.stream.front());
  link.stream.pop_front();
  deliver_message(source, destination, message);
}

void SimulatedGroup::deliver_message(int source, int destination, const std::string& message) {
  if (WitnessLog* log = witness_logs_.at(destination).get()) {
    const TimePoint now = get_witness_time(destination);
    if (!log->replica.follow_sender(replication::decode_message(message).value(), now)) return;
    log->source = source;
    const Result<> result = log->replica.handle_message(message, now);
    check_property(result.has_value(), result ? "" : result.error());
    poll_witness_log(destination);
  }
  if (is_running(destination)) {
    Relay& relay = get_relay(destination);
    post_task(relay, &Relay::control_thread, {}, [this, &relay, message] {
      const Result<> result = relay.replica.handle_message(message, get_local_time(relay.index));
      check_property(result.has_value(), result ? "" : result.error());
    });
  }
}

void SimulatedGroup::acknowledge_entries(Relay& relay) {
  for (auto& entries = relay.unacknowledged;
       !entries.empty() && entries.front().first <= relay.replica.get_commit_index(); entries.pop_front()) {
    if (relay.assignment.epoch < loss_epoch_) {
      continue;
    }
    // Values are unique, so two lists that agree at one index agree before it, or a later takeover shows otherwise.
    const std::vector<std::string>& values = relay.machine.values;
    const std::size_t value_count = entries.front().second;
    const std::size_t common_count = std::min(value_count, acknowledged.size());
    check_property(common_count == 0 || values[common_count - 1] == acknowledged[common_count - 1],
                   "two actives acknowledge different histories");
    acknowledged.insert(acknowledged.end(), values.begin() + common_count, values.begin() + value_count);
    acknowledged_epoch_ = std::max(acknowledged_epoch_, relay.assignment.epoch);
    acknowledged_index_ = std::max(acknowledged_index_, entries.front().first);
    check_member_logs();
    for (const auto& other : relays_) {
      if (other && other->replica.can_append() && other->started_epoch > relay.assignment.epoch) {
        check_property(std::ranges::count(other->machine.values, values[value_count - 1]) == 1,
                       "a previous active acknowledges an entry that its successor lacks");
      }
    }
  }
}

void SimulatedGroup::check_leases() {
  for (int index = 0; index < size.relay_count; ++index) {
    if (has_lease(index)) {
      check_property(get_relay(index).lease_epoch >= chosen_view.epoch, "a previous active holds a lease");
    }
  }
}

void SimulatedGroup::check_member_logs() {
  for (int index = 0; index < get_node_count(); ++index) {
    const replication::Replica* replica = find_replica(index);
    if (replica == nullptr || replica->is_loading()) continue;
    if (has_listed_journal(index) || (is_running(index) && chosen_view.has_standby(get_relay(index).member))) {
      check_property(replica->get_journal_report().last_index >= acknowledged_index_,
                     "a journal or standby of the chosen view lacks an acknowledged entry");
    }
  }
}

void SimulatedGroup::check_property(bool holds, std::string_view description) {
  if (!holds && violation.empty()) {
    violation = fmt::format("{:.3f} ms: {}", to_milliseconds(now_.time_since_epoch()), description);
  }
}

}  // namespace pomona::failover
