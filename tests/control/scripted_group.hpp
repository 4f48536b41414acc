// Three relays, a witness and three engine control planes under virtual time. The test assigns the roles, so it can
// reach the rare states of a takeover or a recovery directly.
#pragma once

#include <gmock/gmock.h>

#include "control/controller.hpp"
#include "engine/control_plane.hpp"
#include "tests/control/discarded_effects.hpp"
#include "tests/replication/memory_journal_storage.hpp"

namespace pomona::control {

inline constexpr std::size_t kNodeCount = 3;
// The relays, and then the witness.
inline constexpr std::size_t kVoterCount = kNodeCount + 1;

// Its data plane only records what it is told.
struct ScriptedRelay final : DiscardedEffects {
  explicit ScriptedRelay(const Config& config) : member(config.replication.self), controller(config, *this) {}

  void send_to_peer(failover::VoterId peer, std::string message) override {
    peer_messages[to_underlying(peer)].push_back(std::move(message));
  }
  void send_to_engine(ConnectionId id, std::string message) override {
    engine_messages[to_underlying(id) % kNodeCount].push_back(std::move(message));
  }
  void send_to_dataplane(dataplane::Command command) override;
  bool has_lease(Epoch /*epoch*/) override { return holds_lease; }
  void send_response(RequestId id, Response response) override { responses[id] = std::move(response); }
  void report_progress(failover::Progress value) override { progress = std::move(value); }
  void report_event(Event event) override { reported_events.push_back(std::move(event)); }
  void report_call_end(EndedCall call) override { ended_calls.push_back(std::move(call)); }

  failover::Member member;
  Controller controller;
  bool is_running = true;
  bool holds_lease = true;
  // While true, the workers reach no barrier.
  bool has_stalled_worker = false;
  std::vector<dataplane::BarrierReached> barriers;
  // The reports for the path to this SBC go to `stalled_checks` instead of `events`.
  std::optional<Ipv4Address> stalled_address;
  std::vector<dataplane::Event> stalled_checks;
  std::array<std::vector<std::string>, kVoterCount> peer_messages;
  std::array<std::vector<std::string>, kNodeCount> engine_messages;
  std::array<ConnectionId, kNodeCount> engine_connections{};
  std::vector<dataplane::Event> events;
  std::uint64_t probe_number = 0;
  dataplane::SetRole role;
  GroupClock clock;
  std::map<LegSlot, dataplane::SetLeg> legs;
  // As of the last SetRole.
  std::map<LegSlot, dataplane::SetLeg> legs_at_role_change;
  // The legs that receive from their endpoints.
  std::set<LegSlot> heard_slots;
  std::map<LegSlot, EncodedMapping> mappings;
  std::map<RequestId, Response> responses;
  failover::Progress progress;
  std::vector<Event> reported_events;
  std::vector<EndedCall> ended_calls;
};

struct ScriptedEngine {
  engine::ControlPlane plane;
  engine::Effects effects;
  Incarnation incarnation{};
  // The first message of its latest connection.
  std::string registration;
  bool is_running = true;
  // While false, it still answers probes.
  bool reads_messages = true;
  // While false, its media thread leaves the control thread's commands queued.
  bool applies_commands = true;
  bool consumes_media = true;
  ProbeLoss loss;
  bool answers_probes = true;
  // What it answers to a call that records or names a prompt. No answer comes while `is_deciding`.
  std::optional<std::string> recording_error;
  bool is_deciding = false;
  std::vector<engine::SessionResult> results;
  engine::SessionResult last_result;
  // Answered again after a second, as the engine protocol requires.
  std::multimap<TimePoint, engine::SessionResult> failures_by_retry_time;
  std::map<PinToken, proto::Call> sessions;
  std::array<std::vector<std::string>, kNodeCount> relay_messages;
};

class ScriptedGroupTest : public testing::Test {
 protected:
  // Relay 0 is the active, and the others are listed.
  ScriptedGroupTest();

  // Both replace the previous process. A relay keeps its journal.
  void start_relay(std::size_t index);
  void start_engine(std::size_t index, std::optional<proto::Capabilities> capabilities = {});
  void start_relay_with_empty_disk(std::size_t index);
  // The relays that are neither `standbys` nor `joining_relay` receive nothing. The witness always follows.
  void set_standbys(const std::vector<std::size_t>& standbys, std::optional<std::size_t> joining_relay = {});
  // Unless `relay` was the active or a standby, it first fetches the log from the witness.
  void start_epoch(std::size_t relay, const std::vector<std::size_t>& standbys = {});
  // Restarts every relay, and returns how long relay 0 then takes to serve.
  Duration restart_relays();
  // The next lose_power finds the disk copies damaged from their present end on.
  void limit_disk_copies();
  // Every voter restarts without its runtime directory, and relay 0 with a clock that is `clock_step` ahead.
  void lose_power(Duration clock_step = {});
  void advance_time(Duration duration);
  Duration wait_until(const std::function<bool()>& condition);
  Duration wait_until_serving() {
    return wait_until([&] { return get_active().role.is_active && get_active().role.epoch == assignment_.epoch; });
  }

  static proto::Call describe_call(const std::string& id, std::uint16_t port);
  RequestId submit_request(Request request);
  bool is_answered(RequestId id) { return get_active().responses.contains(id); }
  Response wait_for_response(RequestId id);
  Response execute_request(Request request) { return wait_for_response(submit_request(std::move(request))); }
  // Drains the other engines meanwhile, whose calls stay because no time passes before the setup.
  CallRecord create_call(const proto::Call& call, std::size_t engine);
  void propose_mapping(const std::string& id, const EncodedMapping& mapping);
  void propose_mapping(const std::string& id, std::uint8_t value) { propose_mapping(id, EncodedMapping{value}); }

  ScriptedRelay& get_active() { return *relays[to_underlying(assignment_.active->relay)]; }
  const rules::RuleTable& get_table() { return get_active().controller.get_table(); }
  const rules::Rule& get_rule(const std::string& id);
  const dataplane::SetLeg& get_leg(const std::string& id) {
    return get_active().legs.at(get_rule(id).get_first_slot());
  }
  EncodedMapping get_mapping(const std::string& id) { return get_active().mappings[get_rule(id).get_first_slot()]; }
  std::set<std::string> list_calls();

  TimePoint now{1h};
  // Of the engines that start next.
  std::uint32_t engine_capacity = 10;
  // Of the next assignments.
  FeatureLevel feature_level = kFeatureLevel;
  std::array<replication::MemoryJournalStorage, kVoterCount> journals;
  std::array<std::unique_ptr<ScriptedRelay>, kNodeCount> relays;
  // A controller that no engine connects to.
  std::unique_ptr<ScriptedRelay> witness;
  std::array<std::unique_ptr<ScriptedEngine>, kNodeCount> engines;

 private:
  std::unique_ptr<ScriptedRelay>& get_voter(std::size_t index) { return index < kNodeCount ? relays[index] : witness; }
  void start_voter(std::size_t index);
  void fetch_log(std::size_t relay);
  void connect_engine(std::size_t engine, std::size_t relay);
  void run_relay(std::size_t index);
  void run_engine(std::size_t index);

  failover::Assignment assignment_;
  // The relays whose journals have every committed entry.
  std::set<std::size_t> listed_relays_{0};
  bool has_lost_power_ = false;
  std::optional<std::array<std::string, kVoterCount>> disk_backups_;
  bool has_intact_disks_ = true;
  std::uint64_t last_id_ = 0;
};

}  // namespace pomona::control
