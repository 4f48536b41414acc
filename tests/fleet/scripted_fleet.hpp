// The nodes of several groups under virtual time, with a network that the test controls. Each poll commits at once.
#pragma once

#include <map>

#include "fleet/node.hpp"

namespace pomona::fleet {

inline constexpr GroupTime kDrainInterval = 100ms;
inline constexpr GroupTime kClaimTimeout = 700ms;
inline constexpr std::string_view kSecret = "secret";

// SBC N initially has group N as its home.
constexpr Ipv4Address get_sbc_address(std::size_t index) { return Ipv4Address{0x0a000000} + index; }
constexpr Ipv4Address get_group_address(std::size_t index) { return Ipv4Address{0x0b000000} + index; }

// `homes` has the home group of each SBC.
inline Configuration make_configuration(std::size_t group_count, const std::vector<std::size_t>& homes) {
  Configuration configuration;
  for (std::size_t group = 0; group < group_count; ++group) {
    configuration.addresses[static_cast<GroupId>(group)] = get_group_address(group);
  }
  for (std::size_t sbc = 0; sbc < homes.size(); ++sbc) {
    configuration.prefixes.push_back({{get_sbc_address(sbc), 32}, static_cast<GroupId>(homes[sbc])});
  }
  return configuration;
}

struct ScriptedDatagram {
  std::size_t sender = 0;
  std::size_t receiver = 0;
  // Without its tag.
  std::string body;

  bool has_message(Message::Type type) const {
    proto::ClaimDatagram datagram;
    return datagram.ParseFromString(body) && std::ranges::count(datagram.messages(), type, &Message::type) > 0;
  }
};

struct ScriptedCall {
  std::string id;
  Endpoint remote;
  proto::ClaimMode mode = proto::CLAIM_MODE_TAKE;
  std::optional<std::uint64_t> request_order;
  // Otherwise it is put at once, as a reverted update is.
  bool waits_for_claims = true;
  bool shares_endpoint = false;
};

class ScriptedGroup final : private Host, private rules::TableObserver {
 public:
  ScriptedGroup(std::size_t index, Configuration initial_configuration, const GroupTime& now)
      : configuration(std::move(initial_configuration)), index_(index), now_(now) {
    take_over();
  }

  // Replaces the active by one that has the committed log, and knows of no drain.
  void take_over() { start_epoch(committed_count_); }
  // Likewise, with only the first `command_count` commands. The group has been down for a drain interval.
  void start_from_disk(std::size_t command_count) {
    start_epoch(command_count);
    node->get_membership().void_claims();
    arrival_times.clear();
  }
  void reload_configuration(Configuration next) {
    node->get_membership().apply_configuration(configuration = std::move(next));
  }

  // Sets `results` once the call has been put or refused.
  void start_call(const ScriptedCall& call) {
    proto::Call description;
    description.set_id(call.id);
    set_endpoint(*description.add_legs()->mutable_remote(), call.remote);
    description.mutable_legs(0)->set_shares_endpoint(call.shares_endpoint);
    if (call.request_order) description.set_request_order(*call.request_order);
    proto::PutRule state;
    state.set_call(description.SerializeAsString());
    proto::LegState& leg = *state.add_legs();
    Demand demand{.request_order = call.request_order};
    demand.add_leg(table->get_claims(), make_leg(rules::CallDescription(description).legs[0], leg), 0, call.mode,
                   [&](Endpoint, GroupId) { return call.waits_for_claims; });
    const Verdict verdict = node->get_claimant().acquire_endpoints(demand);
    if (verdict.is_waiting) return node->get_claimant().suspend_caller([this, call] { start_call(call); });
    results[call.id] = verdict.failure ? verdict.failure->message : "ok";
    if (verdict.failure) return;
    leg.set_is_detached(verdict.lost_targets[0]);
    leg.set_is_rtcp_detached(verdict.lost_targets[1]);
    leg.set_slot(table->get_slots().first_unused_slot);
    for (auto holders = table->find_endpoint_holders(call.remote);
         !holders.empty() && !(call.shares_endpoint && table->find_rule(holders.front())->legs[0].shares_endpoint);
         holders = table->find_endpoint_holders(call.remote)) {
      execute_command([&](proto::Command& command) { command.set_detach_leg(to_underlying(holders.front())); });
    }
    mark_pending_legs(*table, description, state);
    execute_command([&](proto::Command& command) { *command.mutable_put_rule() = state; });
  }

  void end_call(const std::string& id) {
    const rules::Rule* rule = table->find_rule(id);
    if (rule == nullptr) return;
    execute_command([&](proto::Command& command) { command.set_erase_rule(to_underlying(rule->get_first_slot())); });
  }

  bool is_sending(const std::string& id) const {
    const rules::Rule* rule = table->find_rule(id);
    return rule != nullptr && rule->legs[0].holds_endpoint() && !rule->legs[0].is_claim_pending;
  }

  void poll() {
    node->poll(/*has_lease=*/true);
    node->finish_entry(std::exchange(released_endpoints_, {}));
    if (commits) {
      committed_count_ = log_.size();
      committed_revision_ = table->get_revision();
    }
    node->send_messages(committed_revision_);
  }

  std::size_t get_committed_count() const { return committed_count_; }

  Configuration configuration;
  std::unique_ptr<rules::RuleTable> table;
  std::optional<Node> node;
  bool is_running = true;
  bool commits = true;
  std::vector<ScriptedDatagram> sent_datagrams;
  std::map<std::string, std::string> results;
  // By endpoint, and whether the leg shares it: when the last packet that this group has sent there has arrived.
  std::map<std::pair<Endpoint, bool>, GroupTime> arrival_times;

 private:
  void start_epoch(std::size_t command_count) {
    node.reset();
    log_.resize(committed_count_ = command_count);
    table = std::make_unique<rules::RuleTable>(rules::TableConfig{.slot_count = 4096});
    for (const proto::Command& command : log_) table->apply_command(command, now_, *this);
    released_endpoints_.clear();
    drain_end_times_.clear();
    committed_revision_ = 0;
    epoch_ = Epoch{to_underlying(epoch_) + 1};
    execute_command([&](proto::Command& command) { command.set_set_revision(rules::get_first_revision(epoch_)); });
    node.emplace(static_cast<Host&>(*this), Settings{static_cast<GroupId>(index_), kSecret, kClaimTimeout}, epoch_);
    node->get_membership().apply_configuration(configuration);
  }

  const rules::RuleTable& get_table() const override { return *table; }
  GroupTime get_time() const override { return now_; }
  void execute_command(absl::FunctionRef<void(proto::Command&)> fill_command) override {
    fill_command(log_.emplace_back());
    table->apply_command(log_.back(), now_, *this);
  }
  bool is_draining(Endpoint endpoint) const override {
    const auto entry = drain_end_times_.find(endpoint);
    return entry != drain_end_times_.end() && now_ < entry->second;
  }
  std::uint64_t start_drain() override { return (now_ + kDrainInterval).count(); }
  bool is_drain_finished(std::uint64_t number) const override { return now_ >= GroupTime(number); }
  bool has_drain_interval_ended(std::uint64_t number) const override { return is_drain_finished(number); }
  void challenge_leg(const rules::Leg& leg) override {
    execute_command([&](proto::Command& command) { command.set_challenge_leg(to_underlying(leg.slot)); });
  }
  void check_silence(const rules::Leg& /*leg*/, Endpoint /*endpoint*/) override {}
  void report_detached_call(const rules::Rule& /*rule*/) override {}
  void send_datagram(Ipv4Address destination, std::string payload) override {
    check_invariant(payload.size() <= kMaxPayloadSize, "a datagram needs no fragmentation");
    const Bytes body = ClaimAuthenticator(kSecret).verify_payload(kClaimPort, to_bytes(payload)).value();
    sent_datagrams.push_back(
        {index_, to_underlying(destination) - to_underlying(get_group_address(0)), std::string(to_string_view(body))});
  }

  void handle_rule_change(const rules::Rule& /*rule*/, rules::Pin /*previous_pin*/) override {}
  void handle_rule_erasure(const rules::Rule& /*rule*/) override {}
  void handle_mapping_change(const rules::Leg& /*leg*/) override {}
  void handle_endpoint_release(Endpoint remote) override {
    released_endpoints_.push_back(remote);
    drain_end_times_[remote] = now_ + kDrainInterval;
  }
  void handle_engine_change(const proto::EngineRecord& /*record*/, const proto::EngineRecord& /*previous*/) override {}

  std::size_t index_;
  const GroupTime& now_;
  Epoch epoch_{};
  std::vector<proto::Command> log_;
  std::size_t committed_count_ = 0;
  rules::Revision committed_revision_ = 0;
  std::vector<Endpoint> released_endpoints_;
  std::map<Endpoint, GroupTime> drain_end_times_;
};

class ScriptedFleet {
 public:
  // Returns the delay of each copy of a datagram that arrives.
  using Route = std::function<std::vector<GroupTime>(const ScriptedDatagram&)>;

  explicit ScriptedFleet(std::size_t group_count) {
    std::vector<std::size_t> homes;
    while (homes.size() < group_count) homes.push_back(homes.size());
    for (const std::size_t group : homes) groups.emplace_back(group, make_configuration(group_count, homes), now);
  }

  // Throws std::logic_error if the packets of two groups can reach one endpoint, unless both legs share it.
  void advance_time(GroupTime duration, GroupTime step = 1ms) {
    for (const GroupTime end_time = now + duration; now < end_time;) {
      now += step;
      for (; !datagrams_.empty() && datagrams_.begin()->first <= now; datagrams_.erase(datagrams_.begin())) {
        deliver_datagram(datagrams_.begin()->second);
      }
      for (ScriptedGroup& group : groups) {
        if (group.is_running) poll_group(group);
      }
    }
  }

  void deliver_datagram(const ScriptedDatagram& datagram) {
    ScriptedGroup& group = groups.at(datagram.receiver);
    if (group.is_running) get_value_or_throw(group.node->handle_datagram(to_bytes(datagram.body)));
  }

  GroupTime now = 1s;
  std::deque<ScriptedGroup> groups;
  Route route_datagram = [](const ScriptedDatagram&) { return std::vector{GroupTime{}}; };

 private:
  void poll_group(ScriptedGroup& group) {
    group.poll();
    for (const ScriptedDatagram& datagram : std::exchange(group.sent_datagrams, {})) {
      for (const GroupTime delay : route_datagram(datagram)) datagrams_.emplace(now + delay, datagram);
    }
    for (const rules::Rule* rule : group.table->get_unpinned_calls().rules) {
      if (rule->legs[0].is_claim_pending) continue;
      for (const Endpoint endpoint : rule->legs[0].list_held_endpoints())
        send_packet(group, endpoint, rule->legs[0].shares_endpoint);
    }
  }

  void send_packet(ScriptedGroup& sender, Endpoint endpoint, bool is_shared) {
    sender.arrival_times[{endpoint, is_shared}] = now + kDrainInterval;
    for (ScriptedGroup& group : groups) {
      if (&group == &sender) continue;
      if (group.arrival_times[{endpoint, false}] > now || (!is_shared && group.arrival_times[{endpoint, true}] > now)) {
        throw std::logic_error(fmt::format("two groups send to {} at {} ms", to_string(endpoint), now / 1ms));
      }
    }
  }

  std::multimap<GroupTime, ScriptedDatagram> datagrams_;
};

}  // namespace pomona::fleet
