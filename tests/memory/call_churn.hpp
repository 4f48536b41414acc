// An active and a standby controller under virtual time, with a constant number of calls that keep being replaced.
#pragma once

#include <random>

#include "control/controller.hpp"
#include "control/table/prefetch.hpp"
#include "tests/support/engine_registration.hpp"

namespace pomona::test {

// A controller that collects its outputs, and whose data plane and engines answer at once.
class ChurnRelay final : private control::Effects {
 public:
  static constexpr std::uint32_t kEngineCount = 20;
  static constexpr Epoch kEpoch{1};

  // Sets the replication's `self` in `config`.
  ChurnRelay(std::uint8_t index, control::Config config)
      : member(config.replication.self = {RelayId{index}, Incarnation{index + 1U}}),
        controller(config, *this),
        group_(config.replication.group),
        authenticator_(config.secret) {}

  // Makes this relay the active, with `standby`.
  void assign_roles(ChurnRelay& standby, std::uint64_t version, TimePoint now) {
    failover::Assignment assignment{version, failover::Role::standby, kEpoch, member};
    assignment.feature_level = kFeatureLevel;
    standby.controller.handle_assignment(assignment, now);
    assignment.role = failover::Role::active;
    assignment.followers = {{standby.member, failover::FollowerStage::listed}};
    controller.handle_assignment(assignment, now);
  }

  void register_engines(std::uint32_t capacity, TimePoint now) {
    for (std::uint32_t index = 0; index < kEngineCount; ++index) {
      proto::EngineMessage message;
      *message.mutable_registration() = make_registration(index, capacity);
      message.mutable_registration()->set_group_id(to_underlying(group_));
      receive_from_engine(index, message, now);
      message.mutable_quota_offer()->set_quota(capacity);
      receive_from_engine(index, message, now);
      message.mutable_inventory();
      receive_from_engine(index, message, now);
    }
  }

  // Handles `requests` and the messages of `peer`, as one iteration of the control thread does.
  void run_iteration(ChurnRelay& peer, TimePoint now) {
    std::vector<std::pair<control::ConnectionId, proto::EngineMessage>> replies;
    for (const auto& [connection, payload] : std::exchange(engine_messages_, {})) {
      replies.emplace_back(connection, create_engine_reply(payload));
    }
    const TimePoint start_time = Clock::now();
    for (auto& [connection, reply] : replies) receive_from_engine(to_underlying(connection), reply, now);
    for (const std::string& message : std::exchange(peer.peer_messages_, {})) {
      check_invariant(controller.handle_peer_message(message, now).has_value(), "a peer's message is valid");
    }
    for (const std::string& payload : received_payloads) {
      const Bytes body = authenticator_.verify_payload(kClaimPort, to_bytes(payload)).value();
      get_value_or_throw(controller.handle_claim_datagram(body, now));
    }
    received_payloads.clear();
    control::prefetch_events(controller.get_table(), events_);
    // An event may cause others.
    std::swap(events_, handled_events_);
    for (const dataplane::Event& event : handled_events_) controller.handle_dataplane_event(event, now);
    handled_events_.clear();
    controller.handle_requests(requests, now);
    requests.clear();
    controller.poll(now);
    busy_time += Clock::now() - start_time;
  }

  const failover::Member member;
  control::Controller controller;
  std::vector<std::pair<control::RequestId, control::Request>> requests;
  // To and from other groups.
  std::vector<dataplane::ControlDatagram> sent_datagrams;
  std::vector<std::string> received_payloads;
  std::uint64_t response_count = 0;
  Duration busy_time{};

 private:
  void receive_from_engine(std::uint32_t index, proto::EngineMessage& message, TimePoint now) {
    message.set_epoch(to_underlying(kEpoch));
    get_value_or_throw(
        controller.handle_engine_message(control::ConnectionId{index}, message.SerializeAsString(), now));
  }

  static proto::EngineMessage create_engine_reply(const std::string& payload) {
    proto::RelayMessage message;
    check_invariant(message.ParseFromString(payload), "payload is a RelayMessage");
    proto::EngineMessage reply;
    if (message.has_keepalive()) reply.mutable_keepalive_reply();
    if (message.has_session_batch()) {
      reply.mutable_receipt()->set_revision(message.session_batch().revision());
    }
    return reply;
  }

  void send_to_dataplane(dataplane::Command command) override {
    if (const auto* leg = std::get_if<dataplane::SetLeg>(&command); leg != nullptr && is_active_) {
      events_.emplace_back(
          dataplane::MappingProposal{kEpoch, leg->slot, leg->ssrc, leg->pin_token, EncodedMapping(64), false});
    } else if (const auto* role = std::get_if<dataplane::SetRole>(&command)) {
      is_active_ = role->is_active;
    } else if (auto* datagram = std::get_if<dataplane::ControlDatagram>(&command)) {
      sent_datagrams.push_back(std::move(*datagram));
    } else if (const auto* barrier = std::get_if<dataplane::Barrier>(&command)) {
      events_.emplace_back(dataplane::BarrierReached{barrier->sequence_number});
    } else if (const auto* check = std::get_if<dataplane::CheckPaths>(&command)) {
      for (const Ipv4Address address : check->addresses)
        events_.emplace_back(dataplane::PathChecked{address, check->number});
    } else if (const auto* probes = std::get_if<dataplane::SendProbes>(&command)) {
      for (const rules::Engine& engine : controller.get_table().get_engines().first(is_active_ ? kEngineCount : 0)) {
        events_.emplace_back(dataplane::ProbeReply{.engine = engine.get_index(),
                                                   .incarnation = Incarnation{engine.record.incarnation()},
                                                   .sequence_number = probes->sequence_number,
                                                   .epoch = kEpoch,
                                                   .consumed_packet_count = probes->sequence_number,
                                                   .has_crossed_guard = true});
      }
    }
  }

  void send_response(control::RequestId /*request*/, control::Response response) override {
    if (response.outcome != control::Outcome::ok) throw std::runtime_error(response.message);
    ++response_count;
  }

  void send_to_peer(failover::VoterId /*peer*/, std::string message) override {
    peer_messages_.push_back(std::move(message));
  }
  void send_to_engine(control::ConnectionId connection, std::string message) override {
    engine_messages_.emplace_back(connection, std::move(message));
  }
  bool has_lease(Epoch /*epoch*/) override { return true; }
  void report_progress(failover::Progress /*progress*/) override {}
  void report_event(control::Event /*event*/) override {}

  GroupId group_;
  ClaimAuthenticator authenticator_;
  std::vector<std::string> peer_messages_;
  std::vector<std::pair<control::ConnectionId, std::string>> engine_messages_;
  std::vector<dataplane::Event> events_;
  std::vector<dataplane::Event> handled_events_;
  bool is_active_ = false;
};

// Throws std::runtime_error if a request fails.
class CallChurn {
 public:
  // Each log entry has kBatchSize setups, and as many teardowns once `call_count` calls exist.
  static constexpr std::size_t kBatchSize = 25;

  CallChurn(std::uint32_t call_count, int setups_per_s)
      : active(0, make_config(call_count)),
        call_count_(call_count),
        batch_interval_(Duration(1s) * kBatchSize / setups_per_s) {
    replace_standby();
    active.register_engines(call_count, now_);
    run_idle(1s);
    run_setups(call_count);
  }

  // Beyond `call_count` calls, each setup replaces a random call. Identifiers have at least `id_size` digits.
  void run_setups(std::size_t setup_count, std::size_t id_size = 12) {
    for (std::size_t index = 1; index <= setup_count; ++index) {
      if (live_calls_.size() == call_count_) queue_teardown();
      queue_setup(id_size);
      if (index % kBatchSize == 0) run_iteration(batch_interval_);
    }
    run_idle(200ms);
    check_invariant(active.response_count == request_count_, "every request is answered");
    check_invariant(standby->controller.get_table().get_call_count() == live_calls_.size(), "the standby is current");
  }

  // Starts a standby with an empty table, and returns once it has all calls.
  void replace_standby() {
    standby.emplace(++assignment_count_, make_config(call_count_));
    active.assign_roles(*standby, assignment_count_, now_);
    while (standby->controller.get_table().get_call_count() < live_calls_.size()) run_iteration(100us);
  }

  ChurnRelay active;
  std::optional<ChurnRelay> standby;

 private:
  static control::Config make_config(std::uint32_t call_count) {
    return {.virtual_endpoints = {.first_address = Ipv4Address{1}, .address_count = call_count / 7500 + 12},
            .group_prefixes = {{}}};
  }

  void queue_setup(std::size_t id_size) {
    const std::uint64_t number = ++request_count_;
    proto::Call call;
    call.set_id(fmt::format("{:0{}}", number, id_size));
    call.set_cost(1);
    call.set_request_order(number);
    call.mutable_service()->set_engine_parameters(std::string(32, 'p'));
    proto::Leg& leg = *call.add_legs();
    set_endpoint(*leg.mutable_remote(),
                 {Ipv4Address{1 << 24} + number / 16384, static_cast<std::uint16_t>(2 + number % 16384 * 2)});
    leg.mutable_codec()->set_name("PCMU");
    leg.mutable_codec()->set_clock_rate(8000);
    leg.set_ptime_ms(20);
    active.requests.emplace_back(control::RequestId{number}, control::CreateCall{call});
    live_calls_.emplace_back(number, id_size);
  }

  void queue_teardown() {
    std::swap(live_calls_[generator_() % live_calls_.size()], live_calls_.back());
    const auto [number, id_size] = live_calls_.back();
    live_calls_.pop_back();
    active.requests.emplace_back(control::RequestId{++request_count_},
                                 control::DeleteCall{fmt::format("{:0{}}", number, id_size)});
  }

  void run_iteration(Duration interval) {
    now_ += interval;
    active.run_iteration(*standby, now_);
    standby->run_iteration(active, now_);
  }

  void run_idle(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) run_iteration(1ms);
  }

  const std::uint32_t call_count_;
  const Duration batch_interval_;
  TimePoint now_{1s};
  std::uint64_t assignment_count_ = 0;
  std::uint64_t request_count_ = 0;
  // The number and identifier size of each.
  std::vector<std::pair<std::uint64_t, std::size_t>> live_calls_;
  std::mt19937 generator_{1};
};

}  // namespace pomona::test
