#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>

#include "failover/coordinator.hpp"
#include "failover/witness.hpp"
#include "replication/replica.hpp"
#include "tests/replication/list_machine.hpp"

namespace pomona::failover {

struct GroupSize {
  int relay_count = 3;
  int witness_count = 2;
};

// Relays (coordinator, lease renewer and replica), witnesses, their two networks and the store, in virtual time. The
// active appends an entry every millisecond. A broken safety property is recorded in `violation`. Nodes are numbered
// with the relays first.
class SimulatedGroup : private Witness::Storage {
 public:
  static constexpr int kMaxNodeCount = 6;
  using Task = std::function<void()>;

  struct Thread {
    TimePoint paused_until;
    std::deque<Task> inbox;
    // Keeps the messages from the relay's other thread in order.
    TimePoint last_delivery;
  };

  struct Relay {
    Relay(const Config& config, const replication::Config& replication_config, TimePoint now);

    int index;
    Member member;
    Duration clock_offset{};
    replication::ListMachine machine;
    Coordinator coordinator;
    LeaseRenewer renewer;
    replication::Replica replica;
    Thread heartbeat_thread;
    Thread renewal_thread;
    Thread control_thread;
    TimePoint poll_deadline;
    TimePoint renewal_deadline;
    TimePoint lease_deadline = TimePoint::min();
    Epoch lease_epoch{};
    // The last one that the control thread has handled.
    Assignment assignment;
    Progress progress;
    // For each uncommitted entry of this epoch: its log index, and the number of values up to it.
    std::deque<std::pair<replication::LogIndex, std::size_t>> unacknowledged;
  };

  // One direction.
  struct Link {
    bool is_cut = false;
    bool is_stream_stalled = false;
    Duration delay = 50us;
    Duration jitter = 50us;
    double loss = 0;
    double duplication = 0;
    std::deque<std::string> stream;
    std::string last_datagram;
  };

  struct Store {
    std::optional<std::string> value;
    // By relay.
    std::array<bool, 3> is_reachable{true, true, true};
    // The relays that use another key, and its value.
    std::array<bool, 3> uses_other_key{};
    std::optional<std::string> other_value;
    // As etcd does under a NOSPACE alarm.
    bool refuses_writes = false;
    // Each way.
    Duration max_delay = 1ms;
    // By relay: added to each answer.
    std::array<Duration, 3> answer_delays{};
    // Of an error at once, while the request still takes effect later.
    double unknown_probability = 0;
  };

  explicit SimulatedGroup(std::uint64_t seed, GroupSize group_size = {}, const Timers& timers = {});

  // Starts a new process, which keeps the node's vote.
  void start_node(int index);
  void reboot_node(int index);
  void kill_node(int index);
  // The node's next process starts with `state`.
  void set_voter_state(int index, std::string state) { voter_states_.at(index) = std::move(state); }
  void pause_relay(int index, Duration duration);
  // These two apply to both networks.
  void set_cut(int source, int destination, bool is_cut);
  void set_isolated(int index, bool is_isolated);
  void visit_control_links(const std::function<void(Link&)>& visit_link);
  void replay_datagram(int source, int destination, const std::string& payload);
  // Loses a suffix of the messages in flight; the rest arrives interleaved with those of the new connection.
  void replace_connection(int source, int destination);
  // A restore restarts the store, so the requests in flight are lost.
  void restore_store(std::optional<std::string> backup);
  void schedule_task(Duration delay, Task task) { tasks_.emplace(now_ + delay, std::move(task)); }
  void add_trace(std::string_view text);
  void advance_time(Duration duration);
  // Returns the time that passed, or Duration::max() if `condition` does not hold within 5 s.
  Duration wait_until(const std::function<bool()>& condition);

  TimePoint get_time() const { return now_; }
  TimePoint get_local_time(int index) const { return now_ + get_relay(index).clock_offset; }
  int get_node_count() const { return size.relay_count + size.witness_count; }
  // Returns Config::voters.
  std::vector<VoterAddress> list_voters(int relay_index) const;
  // False for a witness.
  bool is_running(int index) const { return relays_.at(index) != nullptr; }
  Relay& get_relay(int index) const { return *relays_.at(index); }
  Record get_stored_record() const { return decode_record(store.value.value_or("")).value_or(Record{}); }
  // The record of an earlier installation, with a higher generation than any schedule reaches.
  static std::string make_unrelated_backup();
  bool is_store_current() const { return store.value == written_value_; }
  int get_active_index() const { return to_underlying(chosen_view.active.relay); }
  bool has_lease(int index) const {
    return is_running(index) && get_local_time(index) < get_relay(index).lease_deadline;
  }
  bool is_serving(int index) const { return has_lease(index) && get_relay(index).replica.is_established(); }
  // The chosen view's active serves, and the view lists exactly the running relays.
  bool is_settled() const;

  int draw_index(int count) { return static_cast<int>(random_() % count); }
  bool draw_event(double probability) { return draw_index(1'000'000) < probability * 1e6; }
  Duration draw_duration(Duration maximum) { return Duration(random_() % (maximum.count() + 1)); }

  const GroupSize size;
  // The control network, which also carries the log.
  std::array<std::array<Link, kMaxNodeCount>, kMaxNodeCount> links;
  std::array<std::array<Link, kMaxNodeCount>, kMaxNodeCount> media_links;
  Store store;
  // Applied to the configuration of each relay that starts. While it is set, relays may refuse heartbeats.
  std::function<void(Config&)> edit_config;
  // While true, a witness may refuse a heartbeat for its [virtual_endpoints] or its feature level.
  bool allows_witness_refusals = false;
  Duration max_thread_delay = 50us;
  bool is_appending = true;
  // The newest that any relay has learned.
  View chosen_view;
  // Since the last epoch that needed a merge, which this simulation has no engines for.
  std::vector<std::string> acknowledged;
  std::string violation;
  // The notices of all relays.
  std::string trace;

 private:
  void post_task(const Relay& relay, Thread Relay::*thread, Duration delay, Task task);
  void post_in_order(Relay& relay, Thread Relay::*thread, Task task);
  void run_thread(Relay& relay, Thread Relay::*thread);
  void run_millisecond_timer();
  void poll_coordinator(Relay& relay);
  void send_datagram(int source, const Datagram& datagram, std::uint16_t source_port);
  void receive_datagram(int index, Route source, const Datagram& datagram);
  std::string load_state(GroupId group, VoterId voter) override;
  void store_state(GroupId group, VoterId voter, const std::string& state) override;
  void send_store_request(Relay& relay, const StoreRequest& request);
  StoreResult execute_store_request(int index, const StoreRequest& request);
  void record_view(const View& view);
  void handle_assignment(Relay& relay, const Assignment& assignment);
  void poll_replica(Relay& relay);
  void deliver_stream_message(int source, int destination);
  void deliver_message(int destination, const std::string& message);
  void acknowledge_entries(Relay& relay);
  void check_leases();
  void check_member_logs();
  void check_property(bool holds, std::string_view description);

  Timers timers_;
  std::mt19937_64 random_;
  TimePoint now_;
  std::multimap<TimePoint, Task> tasks_;
  // All three are indexed by node.
  std::array<std::unique_ptr<Relay>, kMaxNodeCount> relays_;
  std::array<std::optional<Witness>, kMaxNodeCount> witnesses_;
  std::array<std::string, kMaxNodeCount> voter_states_;
  // Of the node that handles a datagram. A witness stores only its own id's vote.
  int receiver_index_ = 0;
  std::uint64_t entry_count_ = 0;
  std::uint64_t restore_count_ = 0;
  // The last value that a relay wrote, even if the store has lost it.
  std::optional<std::string> written_value_;
  bool is_record_lost_ = false;
  Epoch merge_epoch_{};
  Epoch acknowledged_epoch_{};
  replication::LogIndex acknowledged_index_ = 0;
};

}  // namespace pomona::failover
