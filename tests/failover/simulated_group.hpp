#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "failover/coordinator.hpp"
#include "failover/witness.hpp"
#include "replication/replica.hpp"
#include "tests/failover/simulated_disk.hpp"
#include "tests/replication/list_machine.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::failover {

struct GroupSize {
  int relay_count = 3;
  int witness_count = 2;
};

// Relays (coordinator, lease renewer and replica), witnesses, their disks, journals and two networks, in virtual time.
// The active appends an entry every millisecond. A broken safety property is recorded in `violation`. Nodes are
// numbered with the relays first.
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
    // The last one in which the replica could append.
    Epoch started_epoch{};
    // For each uncommitted entry of this epoch: its log index, and the number of values up to it.
    std::deque<std::pair<replication::LogIndex, std::size_t>> unacknowledged;
  };

  struct WitnessLog {
    explicit WitnessLog(const replication::Config& config) : replica(config, machine) {}

    replication::ListMachine machine;
    replication::Replica replica;
    // The relay that it follows.
    int source = 0;
  };

  // One direction.
  struct Link {
    bool is_cut = false;
    bool is_stream_stalled = false;
    // The same, but the relay knows it, as when a firewall refuses the connection.
    bool is_stream_closed = false;
    Duration delay = 50us;
    Duration jitter = 50us;
    double loss = 0;
    double duplication = 0;
    std::deque<std::string> stream;
    std::string last_datagram;
  };

  explicit SimulatedGroup(std::uint64_t seed, GroupSize group_size = {}, const Timers& timers = {});

  // Starts a new process, which keeps the node's vote and journal.
  void start_node(int index);
  void reboot_node(int index, SimulatedDisk::UnsyncedWrite outcome = SimulatedDisk::UnsyncedWrite::lost);
  // Starts a new process on an empty disk, or on one with `backup`.
  void replace_disk(int index, const Vote& backup = {});
  void kill_node(int index);
  // Edits the configuration of a relay, and reloads it.
  void set_voter_configured(int relay_index, int index, bool is_configured);
  void pause_relay(int index, Duration duration);
  // These two apply to both networks.
  void set_cut(int source, int destination, bool is_cut);
  void set_isolated(int index, bool is_isolated);
  void visit_control_links(const std::function<void(Link&)>& visit_link);
  void replay_datagram(int source, int destination, const std::string& payload);
  // Loses a suffix of the messages in flight; the rest arrives interleaved with those of the new connection.
  void replace_connection(int source, int destination);
  void schedule_task(Duration delay, Task task) { tasks_.emplace(now_ + delay, std::move(task)); }
  void add_trace(std::string_view text);
  void advance_time(Duration duration);
  // Returns the time that passed, or Duration::max() if `condition` does not hold within 5 s.
  Duration wait_until(const std::function<bool()>& condition);

  TimePoint get_time() const { return now_; }
  TimePoint get_local_time(int index) const { return now_ + get_relay(index).clock_offset; }
  // Each entry's value is its number.
  std::uint64_t get_entry_count() const { return entry_count_; }
  int get_node_count() const { return size.relay_count + size.witness_count; }
  // Returns Config::voters.
  std::vector<VoterAddress> list_voters(int relay_index) const;
  // False for a witness.
  bool is_running(int index) const { return relays_.at(index) != nullptr; }
  Relay& get_relay(int index) const { return *relays_.at(index); }
  // Both return null unless the node's process has one.
  const replication::Replica* find_replica(int index) const;
  const replication::ListMachine* find_machine(int index) const;
  VoterId get_voter_id(int index) const {
    return index < size.relay_count ? static_cast<VoterId>(index) : make_witness_id(index);
  }
  bool has_listed_journal(int index) const {
    return chosen_view.has_journal(get_voter_id(index), journal_ids_.at(index));
  }
  // A vote from an installation with other relays.
  static Vote make_unrelated_vote(std::uint64_t generation);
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
  // By node.
  std::array<SimulatedDisk, kMaxNodeCount> disks;
  std::array<replication::MemoryJournalStorage, kMaxNodeCount> journals;
  // Applied to the configuration of each relay that starts. While it is set, relays may refuse heartbeats.
  std::function<void(Config&)> edit_config;
  // While true, a witness may refuse a heartbeat for its [virtual_endpoints] or its feature level.
  bool allows_witness_refusals = false;
  // While true, a relay may refuse the heartbeats of a voter that its configuration omits.
  bool allows_unknown_senders = false;
  Duration max_thread_delay = 50us;
  Duration witness_load_delay{};
  bool is_appending = true;
  // The newest that any relay has learned.
  View chosen_view;
  // Without those that were lost together with every listed journal.
  std::vector<std::string> acknowledged;
  std::size_t lost_value_count = 0;
  // Added to every wall clock as the journals read it.
  Duration wall_clock_step{};
  // An operator has given up the silent voters, whose journals may be intact.
  bool allows_loss = false;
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
  Result<Vote> load_vote(GroupId group, VoterId voter) override;
  void start_write(GroupId group, VoterId voter, const Vote& vote) override;
  void follow_log(const FollowOrder& order) override;
  replication::Config make_replication_config(int index, Member self);
  void poll_witness_log(int index);
  void send_stream_message(int source, int destination, std::string message);
  void check_epoch_start(const Relay& relay);
  // Calls `handle_result` unless the node's process ends first.
  void write_vote(int index, SimulatedDisk& disk, const Vote& vote, const std::function<void(Result<>)>& handle_result);
  TimePoint get_witness_time(int index) const { return now_ + clock_offsets_.at(index); }
  // Each node's wall clock has another error.
  Duration get_wall_clock_offset(int index) const { return index * 10s - clock_offsets_.at(index); }
  SimulatedDisk& get_witness_disk(GroupId group, VoterId voter);
  void start_after_disk_fault(int index);
  void record_view(const View& view);
  void handle_assignment(Relay& relay, const Assignment& assignment);
  void poll_replica(Relay& relay);
  void deliver_stream_message(int source, int destination);
  void deliver_message(int source, int destination, const std::string& message);
  void acknowledge_entries(Relay& relay);
  void check_leases();
  void check_member_logs();
  void check_property(bool holds, std::string_view description);

  Timers timers_;
  std::mt19937_64 random_;
  TimePoint now_;
  std::multimap<TimePoint, Task> tasks_;
  // These are indexed by node.
  std::array<std::unique_ptr<Relay>, kMaxNodeCount> relays_;
  std::array<std::optional<Witness>, kMaxNodeCount> witnesses_;
  std::array<std::unique_ptr<WitnessLog>, kMaxNodeCount> witness_logs_;
  std::array<std::uint64_t, kMaxNodeCount> process_numbers_{};
  // Of the current boot.
  std::array<Duration, kMaxNodeCount> clock_offsets_{};
  std::array<JournalId, kMaxNodeCount> journal_ids_{};
  // The last View::journals that was not empty.
  std::map<VoterId, JournalId> listed_journals_;
  // Pairs of a relay and a node that its configuration omits.
  std::set<std::pair<int, int>> omitted_voters_;
  // For the votes of a witness under other ids than its own.
  std::map<std::tuple<int, GroupId, VoterId>, SimulatedDisk> extra_disks_;
  // Of the witness that is running.
  int receiver_index_ = 0;
  std::uint64_t entry_count_ = 0;
  // Every voter has lost its vote, so the epoch goes back until an engine names a higher one.
  bool is_epoch_lost_ = false;
  // The last that has started without any listed journal.
  Epoch loss_epoch_{};
  Epoch acknowledged_epoch_{};
  replication::LogIndex acknowledged_index_ = 0;
};

}  // namespace pomona::failover
