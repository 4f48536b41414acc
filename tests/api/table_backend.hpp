#pragma once

#include <mutex>

#include "api/backend.hpp"
#include "api/call_record.hpp"
#include "control/calls/call_service.hpp"
#include "control/calls/media_controls.hpp"
#include "control/endpoints/candidate_arbiter.hpp"
#include "tests/records/example_call.hpp"
#include "tests/support/engine_registration.hpp"

namespace pomona::test {

// Executes requests on the production rule table and admission logic, without replication or a data plane. Group 0
// serves 198.18.0.0/15 with one engine, and group 1 serves 198.19.0.0/16. Thread-safe.
class TableBackend : public api::Backend, private control::Effects {
 public:
  static constexpr std::uint32_t kEngineCapacity = 500'000;

  std::function<std::string()> format_metrics = [] { return "pomona_calls 0\n"; };
  // Of every leg.
  dataplane::LegStatistics statistics = kExampleStatistics;
  // That many of the next CreateCall requests find no capacity.
  int refused_creation_count = 0;

  explicit TableBackend(std::uint32_t address_count = 1, std::uint32_t port_count = 8192)
      : config_(make_config(address_count, port_count)) {
    config_.allows_direct_calls = false;
    calls_.set_feature_level(kFeatureLevel);
    state_.execute_command([](proto::Command& command) {
      proto::EngineRecord& engine = *command.mutable_put_engine();
      engine.set_name("engine-0");
      engine.set_incarnation(1);
      engine.set_capacity(kEngineCapacity);
      engine.set_quota(kEngineCapacity);
      engine.set_is_up(true);
      engine.mutable_capabilities()->set_plays_media(true);
    });
    links_.activate_links(Epoch{});
    connect_engine();
    status_.quorum.survives_active = true;
    status_.control = {.is_serving = true, .engines = {{"engine-0", "rack-1", {}, true, true, false, 100, 80, 20, 20}}};
  }

  void submit_request(control::Request request, api::ResponseHandler handler) override {
    std::unique_lock lock(mutex_);
    if (refused_creation_count > 0 && std::holds_alternative<control::CreateCall>(request)) {
      --refused_creation_count;
      calls_.record_refusal(request);
      lock.unlock();
      return handler({control::Outcome::no_capacity, "the engines have no free capacity"});
    }
    control::Response response = forced_response_ ? *forced_response_ : execute_request(request);
    if (is_holding_) return held_responses_.push_back({std::move(handler), std::move(response)});
    lock.unlock();
    handler(std::move(response));
  }

  void report_idle_leg(const dataplane::LegIdle& report) {
    const std::lock_guard lock(mutex_);
    calls_.handle_idle_leg(report, report.check_time);
  }

  // `port` sends to the leg for dataplane::kCandidateDuration. The holder of `port`, if there is one, receives from it
  // too if `is_holder_heard`. Everything else is silent.
  void send_media(const std::string& id, int leg_index, std::uint16_t port, bool is_holder_heard = false) {
    const rules::Leg leg = get_rule_legs(id).at(leg_index);
    const std::lock_guard lock(mutex_);
    dataplane::CandidateHeard report{leg.slot, leg.ssrc, {*parse_ipv4_address("198.18.0.10"), port}};
    if (const auto check = select_candidate(report, config_, state_, claims_); check && !is_holder_heard) {
      report.silent_holder = check->slot;
      select_candidate(report, config_, state_, claims_);
    }
  }

  // Returns the source that the data plane accepts besides the leg's endpoint.
  Endpoint get_offered_remote(const std::string& id, int leg_index) {
    const std::lock_guard lock(mutex_);
    dataplane::SetLeg command;
    control::set_candidates(*state_.get_table().find_rule(id), leg_index, command);
    return command.offered_remote;
  }

  api::RelayStatus get_status() override {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  std::string collect_metrics() override { return format_metrics(); }

  void add_record(const control::EndedCall& call) {
    const std::lock_guard lock(mutex_);
    records_[std::string(call.call.get_id())].push_back(format_example_record(complete_call(call), status_.name));
  }

  void find_records(std::string id, api::ResponseHandler handler) override {
    const std::lock_guard lock(mutex_);
    if (!records_.contains(id)) return handler({control::Outcome::not_found, "this relay has no record"});
    handler({.message = fmt::format(R"({{"records":[{}]}})", fmt::join(records_[id], ","))});
  }

  void request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler) override {
    api::RelayStatus status = get_status();
    status.active = fmt::format("relay-{}", to_underlying(successor.value_or(RelayId{1})));
    set_status(status);
    handler({});
  }

  void recover_group(api::ResponseHandler handler) override {
    const bool is_lost = get_status().role == api::Role::table_lost;
    handler(is_lost ? control::Response{} : control::Response{control::Outcome::conflict, "a relay holds the table"});
  }

  void set_status(api::RelayStatus status) {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
  }

  // While `response` is set, it answers every request instead of the table.
  void force_response(std::optional<control::Response> response) {
    const std::lock_guard lock(mutex_);
    forced_response_ = std::move(response);
  }

  void set_feature_level(FeatureLevel level) {
    const std::lock_guard lock(mutex_);
    calls_.set_feature_level(level);
  }

  // The engine becomes an rtpengine agent.
  void remove_engine_capabilities() {
    const std::lock_guard lock(mutex_);
    proto::EngineRecord engine = state_.get_table().get_engine(EngineIndex{0}).record;
    engine.clear_capabilities();
    state_.put_engine(engine);
  }

  // Sends `report` from the engine of the call `id`.
  void report_playback(const std::string& id, proto::PlaybackReport report) {
    const std::lock_guard lock(mutex_);
    const rules::Rule& rule = *state_.get_table().find_rule(id);
    report.set_pin_token(to_underlying(rule.pin.token));
    report.set_first_leg_slot(to_underlying(rule.get_first_slot()));
    calls_.store_playback_report(report);
  }

  // Returns the payload types that the data plane accepts from the leg.
  std::vector<int> list_unblocked_types(const std::string& id, int leg_index) {
    const std::lock_guard lock(mutex_);
    const auto filter = control::create_packet_filter(*state_.get_table().find_rule(id), leg_index);
    std::vector<int> types;
    for (int type = 0; type < 128; ++type) {
      if (filter == nullptr || !filter->blocked_types[type]) types.push_back(type);
    }
    return types;
  }

  void remove_standby() {
    const std::lock_guard lock(mutex_);
    calls_.set_durability_refusal(
        control::Response{control::Outcome::no_standby, "the group has no confirmed standby"});
  }

  // Until then every call gets the engine.
  void allow_direct_calls() {
    const std::lock_guard lock(mutex_);
    config_.allows_direct_calls = true;
  }

  void mark_engine_down() {
    const std::lock_guard lock(mutex_);
    proto::EngineRecord engine = state_.get_table().get_engine(EngineIndex{0}).record;
    engine.set_is_up(false);
    state_.put_engine(engine);
  }

  void advance_time(GroupTime duration) {
    const std::lock_guard lock(mutex_);
    state_.take_entry();
    state_.advance_time(state_.get_time() + duration);
    connect_engine();
  }

  // Requests take effect, but their responses wait for release_responses.
  void hold_responses() {
    const std::lock_guard lock(mutex_);
    is_holding_ = true;
  }

  std::size_t get_held_count() {
    const std::lock_guard lock(mutex_);
    return held_responses_.size();
  }

  // Ends the hold and returns the held responses, undelivered.
  auto take_responses() {
    const std::lock_guard lock(mutex_);
    is_holding_ = false;
    return std::exchange(held_responses_, {});
  }

  // Ends the hold and delivers the newest response first.
  void release_responses() {
    for (auto responses = take_responses(); !responses.empty(); responses.pop_back()) {
      responses.back().first(std::move(responses.back().second));
    }
  }

  std::optional<control::CallRecord> find_record(const std::string& id) {
    const std::lock_guard lock(mutex_);
    control::Response response = execute_request(control::GetCall{id});
    return response.calls.empty() ? std::nullopt : std::optional(response.calls.front());
  }

  proto::Call get_call(const std::string& id) { return api::parse_description(find_record(id).value()); }

  std::vector<rules::Leg> get_rule_legs(const std::string& id) {
    const std::lock_guard lock(mutex_);
    const auto& legs = state_.get_table().find_rule(id)->legs;
    return {legs.begin(), legs.end()};
  }

  bool is_pinned(const std::string& id) {
    const std::lock_guard lock(mutex_);
    return state_.get_table().find_rule(id)->pin.is_set();
  }

  bool is_leg_unconfirmed(const std::string& id, int leg_index) { return get_rule_legs(id)[leg_index].is_unconfirmed; }

  // Returns the timeout of the leg that was last sent to the data plane.
  std::chrono::seconds get_last_idle_timeout() {
    const std::lock_guard lock(mutex_);
    return last_idle_timeout_;
  }

  bool did_last_request_wait_for_drain() {
    const std::lock_guard lock(mutex_);
    return did_wait_for_drain_;
  }

  bool is_engine_draining() {
    const std::lock_guard lock(mutex_);
    return state_.get_table().get_engine(EngineIndex{0}).record.is_draining();
  }

 private:
  static control::Config make_config(std::uint32_t address_count, std::uint32_t port_count) {
    return {.virtual_endpoints = {.first_address = *parse_ipv4_address("198.18.1.1"),
                                  .address_count = address_count,
                                  .port_count = port_count},
            .group_prefixes = {{*parse_ipv4_prefix("198.18.0.0/15"), GroupId{0}},
                               {*parse_ipv4_prefix("198.19.0.0/16"), GroupId{1}}}};
  }

  // Admission requires a recent answer from the engine.
  void connect_engine() {
    proto::EngineMessage message;
    *message.mutable_registration() = make_registration(0, kEngineCapacity);
    links_.handle_disconnection({});
    get_value_or_throw(links_.handle_message({}, message));
    message.mutable_keepalive_reply();
    get_value_or_throw(links_.handle_message({}, message));
  }

  control::Response execute_request(const control::Request& request) {
    control::PendingResponse result = calls_.execute_request(request);
    state_.take_entry();
    for (const dataplane::Command& command : state_.get_transaction().dataplane_commands) {
      if (const auto* leg = std::get_if<dataplane::SetLeg>(&command)) last_idle_timeout_ = leg->idle_timeout_s * 1s;
    }
    state_.get_transaction() = {};
    did_wait_for_drain_ = result.waits_for_drain;
    if (result.includes_statistics) {
      for (control::LegRecord& leg : result.response.calls.front().legs) leg.statistics = statistics;
    }
    return std::move(result.response);
  }

  void send_to_peer(failover::VoterId, std::string) override {}
  void send_to_engine(control::ConnectionId, std::string) override {}
  void send_to_dataplane(dataplane::Command) override {}
  void send_response(control::RequestId, control::Response) override {}
  bool has_lease(Epoch /*epoch*/) override { return true; }
  void report_progress(failover::Progress) override {}
  void report_event(control::Event) override {}

  std::mutex mutex_;
  control::Config config_;
  control::ResponseQueue responses_{config_, *this};
  control::ReplicatedTable state_{config_, responses_};
  control::TokenGenerator tokens_{"secret", GroupId{0}, Epoch{1}};
  control::Counters counters_;
  control::EngineOutbox outbox_{*this};
  control::EngineLinks links_{config_, state_, outbox_, *this};
  control::ClaimService claims_{config_, state_, responses_, *this, Epoch{1}};
  control::PacketAdmission packet_admission_{config_};
  control::CallService calls_{config_, state_, responses_, links_, tokens_, claims_, packet_admission_, counters_};
  api::RelayStatus status_{"relay-0",     GroupId{0}, api::Role::active,      Epoch{3},
                           kFeatureLevel, "relay-0",  {"relay-2", "relay-1"}, {}};
  std::map<std::string, std::vector<std::string>> records_;
  std::optional<control::Response> forced_response_;
  std::chrono::seconds last_idle_timeout_{};
  bool did_wait_for_drain_ = false;
  bool is_holding_ = false;
  std::vector<std::pair<api::ResponseHandler, control::Response>> held_responses_;
};

}  // namespace pomona::test
