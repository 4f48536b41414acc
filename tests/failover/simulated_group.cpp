#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {

SimulatedGroup::Relay::Relay(const Config& config, const replication::Config& replication_config, TimePoint now)
    : index(to_underlying(config.self.relay)),
      member(config.self),
      coordinator(config, now),
      replica(replication_config, machine) {}

SimulatedGroup::SimulatedGroup(std::uint64_t seed, const Timers& timers) : timers_(timers), random_(seed) {
  for (int index = 0; index < kRelayCount; ++index) {
    start_relay(index);
  }
  run_millisecond_timer();
}

void SimulatedGroup::start_relay(int index) {
  Config config{.self = {static_cast<RelayId>(index), Incarnation{random_() | 1}},
                .cluster_secret = "secret",
                .media_mac = {2, 0, 0, 0, 0, static_cast<std::uint8_t>(index)},
                .timers = timers_};
  for (int offset = 1; offset < kRelayCount; ++offset) {
    config.peers.push_back(static_cast<RelayId>((index + offset) % kRelayCount));
  }
  // Small limits, so that short runs fill the window and need snapshots.
  const replication::Config replication_config{.self = config.self,
                                               .window_size = 16'000,
                                               .message_size = 500,
                                               .backlog_size = 20'000,
                                               .retention_size = 10'000,
                                               .catch_up_retention_size = 30'000};
  const Duration clock_offset = draw_duration(1h);
  relays_.at(index) = std::make_unique<Relay>(config, replication_config, now_ + clock_offset);
  get_relay(index).clock_offset = clock_offset;
  for (const RelayId peer : config.peers) {
    replace_connection(to_underlying(peer), index);
    replace_connection(index, to_underlying(peer));
  }
}

void SimulatedGroup::pause_relay(int index, Duration duration) {
  get_relay(index).heartbeat_thread.paused_until = get_relay(index).control_thread.paused_until = now_ + duration;
}

void SimulatedGroup::set_isolated(int index, bool is_isolated) {
  store.is_reachable.at(index) = !is_isolated;
  for (int peer = 0; peer < kRelayCount; ++peer) {
    links[index][peer].is_cut = links[peer][index].is_cut = is_isolated;
  }
}

void SimulatedGroup::replace_connection(int source, int destination) {
  std::deque<std::string> messages = std::exchange(links[source][destination].stream, {});
  messages.resize(draw_index(static_cast<int>(messages.size()) + 1));
  schedule_task(draw_duration(100ms), [=, this] {
    for (const std::string& message : messages) {
      deliver_message(destination, message);
    }
  });
  if (is_running(source)) {
    Relay& relay = get_relay(source);
    post_task(relay, &Relay::control_thread, draw_duration(2ms),
              [&relay, destination] { relay.replica.handle_connected(static_cast<RelayId>(destination)); });
  }
}

std::string SimulatedGroup::make_unrelated_backup() {
  const Incarnation incarnation{0xbac0};
  return encode_view({.epoch = Epoch{1000},
                      .sequence = 2000,
                      .cause = EpochCause::switchover,
                      .active = {RelayId{0}, incarnation},
                      .standbys = {{RelayId{1}, incarnation}, {RelayId{2}, incarnation}},
                      .origin = incarnation});
}

void SimulatedGroup::restore_store(std::optional<std::string> backup) {
  store.value = std::move(backup);
  ++restore_count_;
  trace += fmt::format("{:.3f} ms, store: restored epoch={} sequence={}\n", to_milliseconds(now_.time_since_epoch()),
                       to_underlying(get_stored_view().epoch), get_stored_view().sequence);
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
  const View view = get_stored_view();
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
  } else {
    poll_replica(relay);
  }
}

// Appends an entry, and resumes the threads whose pause has ended.
void SimulatedGroup::run_millisecond_timer() {
  for (int index = 0; index < kRelayCount; ++index) {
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
    if (now_ >= relay.poll_deadline) {
      run_thread(relay, &Relay::heartbeat_thread);
    }
  }
  schedule_task(1ms, [this] { run_millisecond_timer(); });
}

void SimulatedGroup::poll_coordinator(Relay& relay) {
  const Effects effects = relay.coordinator.poll_effects(get_local_time(relay.index));
  relay.lease_deadline = effects.lease_deadline;
  relay.lease_epoch = effects.assignment ? effects.assignment->epoch : relay.lease_epoch;
  check_leases();
  if (effects.assignment) {
    post_in_order(relay, &Relay::control_thread,
                  [this, &relay, assignment = *effects.assignment] { handle_assignment(relay, assignment); });
  }
  for (const StoreRequest& request : effects.store_requests) {
    send_store_request(relay, request);
  }
  for (const Datagram& datagram : effects.datagrams) {
    send_datagram(relay.index, datagram);
  }
  for (const Notice& notice : effects.notices) {
    trace +=
        fmt::format("{:.3f} ms, relay {}: {}\n", to_milliseconds(now_.time_since_epoch()), relay.index, notice.text);
  }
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

void SimulatedGroup::send_datagram(int source, const Datagram& datagram) {
  const int destination = to_underlying(datagram.destination);
  Link& link = links[source][destination];
  link.last_datagram = datagram.payload;
  if (link.is_cut || !is_running(destination) || draw_event(link.loss)) {
    return;
  }
  Relay& relay = get_relay(destination);
  do {
    post_task(relay, &Relay::heartbeat_thread, link.delay + draw_duration(link.jitter), [this, &relay, datagram] {
      const Result<> result =
          relay.coordinator.handle_datagram(to_bytes(datagram.payload), get_local_time(relay.index));
      check_property(result.has_value(), "a heartbeat is refused");
    });
  } while (draw_event(link.duplication));
}

void SimulatedGroup::send_store_request(Relay& relay, const StoreRequest& request) {
  if (!store.is_reachable.at(relay.index)) {
    return;
  }
  const auto send_result = [this, index = relay.index, member = relay.member](Duration delay, StoreResult result) {
    if (is_running(index) && get_relay(index).member == member && store.is_reachable.at(index)) {
      post_task(get_relay(index), &Relay::heartbeat_thread, delay, [this, index, result = std::move(result)] {
        get_relay(index).coordinator.handle_store_result(result, get_local_time(index));
      });
    }
  };
  store.requested_swap_count += request.type == StoreRequest::Type::compare_and_swap ? 1 : 0;
  const bool is_unknown = draw_event(store.unknown_probability);
  if (is_unknown) {
    send_result(100us, {.id = request.id});
  }
  schedule_task(draw_duration(store.max_delay), [=, this, restore_count = restore_count_] {
    if (restore_count != restore_count_) {
      return;
    }
    StoreResult result = execute_store_request(request);
    if (!is_unknown) {
      send_result(draw_duration(store.max_delay), std::move(result));
    }
  });
}

StoreResult SimulatedGroup::execute_store_request(const StoreRequest& request) {
  if (request.type == StoreRequest::Type::compare_and_swap) {
    if (store.value != request.expected_value) {
      return {request.id, StoreResult::Outcome::conflict, store.value};
    }
    const Epoch previous_epoch = get_stored_view().epoch;
    store.value = request.new_value;
    const View view = get_stored_view();
    const bool is_repair = !written_values_.insert(request.new_value).second;
    if (!is_repair && view.epoch > previous_epoch && starts_empty(view.cause)) {
      handle_empty_start(view);
    }
    highest_stored_epoch_ = std::max(highest_stored_epoch_, view.epoch);
    written_view_ = view;
    check_leases();
    check_member_logs();
  }
  return {request.id, StoreResult::Outcome::success, store.value};
}

void SimulatedGroup::handle_empty_start(const View& view) {
  for (const auto& relay : relays_) {
    check_property(view.cause == EpochCause::operator_recovery || !relay ||
                       std::ranges::count(written_view_.get_members(), relay->member) == 0,
                   "the table is declared lost while a member runs");
  }
  // If the store and all relays have lost their state, the epoch restarts until an engine names a higher one.
  highest_stored_epoch_ = empty_start_epoch_ = view.epoch;
  acknowledged.clear();
  acknowledged_epoch_ = {};
  acknowledged_index_ = 0;
}

void SimulatedGroup::handle_assignment(Relay& relay, const Assignment& assignment) {
  const Assignment previous = std::exchange(relay.assignment, assignment);
  relay.replica.handle_assignment(assignment, get_local_time(relay.index));
  relay.replica.confirm_switchover();
  if (assignment.epoch == previous.epoch && assignment.role == previous.role) {
    return;
  }
  relay.unacknowledged.clear();
  if (assignment.role != Role::active || assignment.epoch < std::max(acknowledged_epoch_, empty_start_epoch_)) {
    return;
  }
  check_property(std::ranges::mismatch(acknowledged, relay.machine.values).in1 == acknowledged.end(),
                 "a new active lacks an acknowledged entry");
}

void SimulatedGroup::poll_replica(Relay& relay) {
  acknowledge_entries(relay);
  for (replication::OutgoingMessage& message : relay.replica.take_messages()) {
    const int destination = to_underlying(message.destination);
    Link& link = links[relay.index][destination];
    link.stream.push_back(std::move(message.payload));
    schedule_task(link.delay,
                  [this, source = relay.index, destination] { deliver_stream_message(source, destination); });
  }
  relay.replica.apply_committed_entries();
  const Progress progress = relay.replica.get_progress(get_local_time(relay.index));
  if (std::exchange(relay.progress, progress) != progress) {
    post_in_order(relay, &Relay::heartbeat_thread, [&relay, progress] { relay.coordinator.handle_progress(progress); });
  }
}

void SimulatedGroup::deliver_stream_message(int source, int destination) {
  Link& link = links[source][destination];
  if (link.stream.empty()) {
    return;
  }
  if (link.is_cut || link.is_stream_stalled) {
    schedule_task(20ms, [=, this] { deliver_stream_message(source, destination); });
    return;
  }
  deliver_message(destination, link.stream.front());
  link.stream.pop_front();
}

void SimulatedGroup::deliver_message(int destination, const std::string& message) {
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
    if (relay.assignment.epoch < empty_start_epoch_) {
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
      if (other && other->assignment.role == Role::active && other->assignment.epoch > relay.assignment.epoch) {
        check_property(std::ranges::count(other->machine.values, values[value_count - 1]) == 1,
                       "a previous active acknowledges an entry that its successor lacks");
      }
    }
  }
}

void SimulatedGroup::check_leases() {
  for (int index = 0; index < kRelayCount; ++index) {
    if (has_lease(index)) {
      check_property(get_relay(index).lease_epoch >= highest_stored_epoch_, "a previous active holds a lease");
    }
  }
}

void SimulatedGroup::check_member_logs() {
  for (const auto& relay : relays_) {
    if (relay && (written_view_.active == relay->member || written_view_.has_standby(relay->member))) {
      check_property(relay->replica.get_last_index() >= acknowledged_index_ &&
                         (acknowledged.empty() || !relay->machine.is_restoring),
                     "a member of the stored view lacks an acknowledged entry");
    }
  }
}

void SimulatedGroup::check_property(bool holds, std::string_view description) {
  if (!holds && violation.empty()) {
    violation = fmt::format("{:.3f} ms: {}", to_milliseconds(now_.time_since_epoch()), description);
  }
}

}  // namespace pomona::failover
