#include "control/engines/engine_links.hpp"

#include <algorithm>

#include "common/engine_protocol.hpp"
#include "control/calls/prompt_start.hpp"
#include "control/calls/recording_parts.hpp"

namespace pomona::control {
namespace {

constexpr Duration kKeepaliveInterval = 50ms;
// TCP retransmits a lost segment when a later one arrives, or else only after 200 ms. So an unanswered Keepalive is
// repeated at this interval, which also makes the engine repeat a lost receipt.
constexpr Duration kKeepaliveRepeatInterval = 12ms;
// Covers each stream's first packet after a takeover. One that needs an anchor would otherwise wait behind the
// inventories, and lengthen the gap. See journal/takeover-gap.md.
constexpr Duration kActivationDelay = 26ms;
// The anchors of a re-pin arrive for as long as its streams take to send again, which has no bound. A call whose setup
// committed just before the takeover may be waiting for its session meanwhile.
constexpr Duration kMaxActivationDelay = 120ms;
// The sessions of a re-pin this recent may not have left the previous active. See journal/random-schedules.md.
constexpr GroupTime kSessionDeliveryTime = 500ms;
constexpr std::size_t kActivationRoundCount = 12;

Result<> validate_registration(const proto::Register& registration, GroupId group) {
  if (registration.protocol_version() != kEngineProtocolVersion) {
    return make_error("protocol_version is {}, expected {}", registration.protocol_version(), kEngineProtocolVersion);
  }
  if (registration.group_id() != to_underlying(group)) {
    return make_error("group_id is {}, but this relay is in group {}", registration.group_id(), to_underlying(group));
  }
  if (registration.name().empty() || registration.name().size() > kMaxEngineNameSize) {
    return make_error("name has {} bytes, expected 1 to {}", registration.name().size(), kMaxEngineNameSize);
  }
  if (registration.failure_domain().size() > kMaxEngineNameSize) {
    return make_error("failure_domain has more than {} bytes", kMaxEngineNameSize);
  }
  if (registration.incarnation() == 0) return make_error("incarnation is 0");
  if (registration.run_id() == 0) return make_error("run_id is 0");
  if (registration.media_address() == 0) return make_error("media_address is 0");
  return {};
}

proto::Keepalive create_keepalive(const rules::RuleTable& table, placement::ReservePolicy policy) {
  const placement::CapacityPlan plan(table.get_engines());
  std::uint64_t load = table.get_unpinned_calls().load;
  for (const rules::Engine& engine : table.get_engines()) load += engine.calls.load;
  proto::Keepalive keepalive;
  keepalive.set_load(load);
  keepalive.set_reserve(placement::compute_reserve(table.get_engines(), policy));
  keepalive.set_quota(plan.get_total_quota());
  keepalive.set_engine_count(plan.get_engine_count());
  return keepalive;
}

}  // namespace

Result<> EngineLinks::handle_message(ConnectionId connection, const proto::EngineMessage& message) {
  const auto entry = links_.find(connection);
  if (entry == links_.end()) {
    // Other messages can still arrive on a connection that the engine has replaced.
    return message.has_registration() ? register_engine(connection, message.registration())
                                      : make_error("the connection has no current registration");
  }
  if (active_epoch_ != Epoch{message.epoch()}) return {};

  Link& link = entry->second;
  if (message.has_recording_report())
    store_recording_parts(message.recording_report(), link.registration.name(), config_, state_);
  if (message.has_prompt_start()) store_prompt_start(message.prompt_start(), config_, state_);
  if (message.has_receipt()) link.receipt_delay.reset();
  if (message.has_keepalive_reply() && std::exchange(link.silence, std::nullopt)) {
    link.keepalive_delay = link.is_suspect ? kKeepaliveRepeatInterval : kKeepaliveInterval - link.keepalive_lead_time;
  }
  if (message.has_keepalive_reply() || message.has_inventory()) {
    link.has_answered = true;
    link.confirmed_time = link.request_time;
  }
  return message.has_quota_offer() ? accept_offer(connection, link, message.quota_offer()) : Result<>{};
}

std::optional<std::uint64_t> EngineLinks::find_sender(ConnectionId connection,
                                                      const proto::EngineMessage& message) const {
  const auto entry = links_.find(connection);
  if (entry == links_.end() || active_epoch_ != Epoch{message.epoch()}) return std::nullopt;
  return entry->second.registration.incarnation();
}

void EngineLinks::handle_disconnection(ConnectionId connection) {
  if (const auto node = links_.extract(connection)) {
    connections_by_incarnation_.erase(node.mapped().registration.incarnation());
  }
}

void EngineLinks::handle_backlog_progress(ConnectionId connection) {
  const auto entry = links_.find(connection);
  if (entry != links_.end() && entry->second.silence) entry->second.silence = 0s;
}

void EngineLinks::activate_links(Epoch epoch) {
  deactivate_links();
  active_epoch_ = epoch;
  activation_delay_ = state_.get_table().get_call_count() > 0 ? kActivationDelay : Duration{};
  remaining_deferral_ = kMaxActivationDelay;
  has_interrupted_repin_ = state_.get_last_repin_time() >= state_.get_time() - kSessionDeliveryTime;
}

void EngineLinks::defer_activation() { activation_delay_ = std::min(kActivationDelay, remaining_deferral_); }

void EngineLinks::deactivate_links() {
  active_epoch_.reset();
  for (auto& [connection, link] : links_) link = {.registration = link.registration};
}

void EngineLinks::request_inventory(std::uint64_t incarnation) {
  const std::optional<ConnectionId> connection = find_connection(incarnation);
  if (!connection || std::exchange(links_.at(*connection).is_inventory_requested, true)) return;
  proto::RelayMessage message = create_message();
  message.mutable_activate();
  effects_.send_to_engine(*connection, message.SerializeAsString());
  message.mutable_inventory_request();
  effects_.send_to_engine(*connection, message.SerializeAsString());
  links_.at(*connection).request_time = state_.get_time();
}

void EngineLinks::mark_reconciled(std::uint64_t incarnation) {
  if (const auto connection = find_connection(incarnation)) links_.at(*connection).is_reconciled = true;
}

std::optional<ConnectionId> EngineLinks::find_reconciled_connection(std::uint64_t incarnation) const {
  const std::optional<ConnectionId> connection = find_connection(incarnation);
  return connection && links_.at(*connection).is_reconciled ? connection : std::nullopt;
}

void EngineLinks::expect_receipt(ConnectionId connection) {
  std::optional<Duration>& delay = links_.at(connection).receipt_delay;
  delay = delay.value_or(0s);
}

void EngineLinks::finish_round(Duration probe_interval, bool has_waiting_requests) {
  activation_delay_ -= std::min(activation_delay_, probe_interval);
  remaining_deferral_ -= std::min(remaining_deferral_, probe_interval);
  release_delay_ -= probe_interval;
  if (release_delay_ <= 0s) {
    release_delay_ = kKeepaliveInterval;
    release_quotas(/*requires_all=*/false);
  }
  // Staggers the engines' messages after a takeover or a stall.
  std::size_t confirmation_count = 0;
  const auto may_confirm = [&] { return confirmation_count++ <= links_.size() / kActivationRoundCount; };
  std::size_t keepalive_count = 0;
  // Without the lease this relay may be the one that is cut off, so a missing answer says nothing about an engine.
  const bool has_lease = active_epoch_ && effects_.has_lease(*active_epoch_);
  std::optional<proto::Keepalive> keepalive;
  for (auto& [connection, link] : links_) {
    if (has_interrupted_repin_) request_inventory(link.registration.incarnation());
    if (activation_delay_ > 0s && !link.is_inventory_requested && !link.is_suspect && !has_waiting_requests) continue;
    if (!link.is_suspect && !link.silence && !is_confirmed(link)) {
      if (may_confirm()) {
        link.keepalive_delay = {};
      } else if (!link.is_inventory_requested) {
        continue;
      }
    }
    request_inventory(link.registration.incarnation());
    if (link.silence && has_lease) *link.silence += probe_interval;
    if (link.receipt_delay) *link.receipt_delay += probe_interval;
    if (link.receipt_delay >= kKeepaliveRepeatInterval) {
      link.receipt_delay.reset();
      link.keepalive_delay = {};
    }
    link.keepalive_delay -= probe_interval;
    if (link.keepalive_delay > 0s) continue;
    proto::RelayMessage message = create_message();
    if (!keepalive) keepalive = create_keepalive(state_.get_table(), config_.reserve_policy);
    *message.mutable_keepalive() = *keepalive;
    outbox_.send_waiting_batch(connection);
    effects_.send_to_engine(connection, message.SerializeAsString());
    if (!link.silence) link.request_time = state_.get_time();
    link.silence = link.silence.value_or(0s);
    link.keepalive_delay = kKeepaliveRepeatInterval;
    link.keepalive_lead_time = (kKeepaliveInterval - kKeepaliveRepeatInterval) * keepalive_count++ / links_.size();
    if (link.reported_quota > link.offer.quota() && get_quota_in_use(link) < link.reported_quota) {
      report_quota(connection, link);
    }
  }
}

std::optional<placement::ControlState> EngineLinks::take_control_state(const rules::Engine& engine) {
  Link* link = find_link(engine);
  if (link == nullptr) return std::nullopt;
  return placement::ControlState{link->silence.value_or(0s), std::exchange(link->has_answered, false)};
}

void EngineLinks::set_health(const rules::Engine& engine, bool is_suspect, bool is_unstable) {
  Link* link = find_link(engine);
  if (link == nullptr) return;
  if (is_suspect && !link->is_suspect) link->keepalive_delay = {};
  link->is_suspect = is_suspect;
  link->is_unstable = is_unstable;
}

Responsiveness EngineLinks::get_responsiveness(const rules::Engine& engine) const {
  const Link* link = find_link(engine);
  if (link == nullptr || !is_confirmed(*link)) return Responsiveness::unconfirmed;
  const bool is_late =
      link->is_suspect || link->is_unstable || link->silence >= config_.engine_health.get_suspicion_threshold();
  return is_late ? Responsiveness::late : Responsiveness::prompt;
}

// The health monitor counts rounds, so on an overloaded relay a dead engine can stay up long after this is false.
bool EngineLinks::is_confirmed(const Link& link) const {
  const auto max_age = std::chrono::ceil<GroupTime>(kKeepaliveInterval + config_.engine_health.max_timeout);
  return link.confirmed_time >= state_.get_time() - max_age;
}

bool EngineLinks::is_replaced(const proto::EngineRecord& record) const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    const proto::Register& registration = entry.second.registration;
    if (registration.name() != record.name()) return false;
    return !record.is_draining() || registration.run_id() != record.run_id() ||
           state_.get_table().find_engine(registration.incarnation()) != nullptr;
  });
}

bool EngineLinks::is_run_drained(std::uint64_t run_id) const {
  return std::ranges::any_of(state_.get_table().get_engines(), [&](const rules::Engine& engine) {
    return engine.record.is_draining() && engine.record.run_id() == run_id;
  });
}

Result<> EngineLinks::register_engine(ConnectionId connection, const proto::Register& registration) {
  if (auto validation = validate_registration(registration, config_.replication.group); !validation) {
    proto::RelayMessage message;
    message.mutable_rejection()->set_reason(validation.error());
    effects_.send_to_engine(connection, message.SerializeAsString());
    return validation;
  }
  if (const auto previous = connections_by_incarnation_.find(registration.incarnation());
      previous != connections_by_incarnation_.end()) {
    // Identifiers increase, and a connection that the engine has abandoned can deliver its registration late.
    if (previous->second > connection) return make_error("the engine has registered on a newer connection");
    links_.erase(previous->second);
  }
  connections_by_incarnation_[registration.incarnation()] = connection;
  links_[connection] = {.registration = registration};
  if (active_epoch_) request_inventory(registration.incarnation());
  return {};
}

Result<> EngineLinks::accept_offer(ConnectionId connection, Link& link, const proto::QuotaOffer& offer) {
  const proto::Register& registration = link.registration;
  if (offer.quota() > registration.capacity()) {
    return make_error("quota {} exceeds capacity {}", offer.quota(), registration.capacity());
  }
  const rules::Engine* engine = state_.get_table().find_engine(registration.incarnation());
  proto::EngineRecord record = engine != nullptr ? engine->record : proto::EngineRecord{};
  if (engine == nullptr && offer.quota() > 0) {
    record.set_index(state_.get_table().find_free_engine_index());
    if (record.index() >= kMaxEngineCount) return make_error("the group already has {} engines", kMaxEngineCount);
    record.set_name(registration.name());
    record.set_incarnation(registration.incarnation());
    record.set_run_id(registration.run_id());
    record.set_is_draining(is_run_drained(registration.run_id()));
    record.set_media_address(registration.media_address());
    record.set_capacity(registration.capacity());
    record.set_failure_domain(registration.failure_domain());
    if (registration.has_capabilities()) *record.mutable_capabilities() = registration.capabilities();
    if (registration.has_min_timeout_ms()) record.set_min_timeout_ms(registration.min_timeout_ms());
  }
  const std::uint32_t quota = std::max(offer.quota(), std::min(record.quota(), offer.max_retained_quota()));
  if (record.incarnation() != 0 && (record.quota() != quota || record.is_leaving() != offer.is_leaving())) {
    record.set_quota(quota);
    record.set_is_leaving(offer.is_leaving());
    store_engine(record);
  }
  link.offer = offer;
  // A partial release waits for the round, by which other engines may have lowered their offers too.
  if (quota > offer.quota()) release_quotas(/*requires_all=*/true);
  report_quota(connection, link);
  return {};
}

void EngineLinks::store_engine(const proto::EngineRecord& record) {
  const rules::Engine* engine = state_.get_table().find_engine(record.incarnation());
  const bool is_reduction = engine != nullptr && record.quota() < engine->record.quota();
  state_.put_engine(record);
  if (is_reduction) reduction_revision_ = state_.get_table().get_revision();
}

const rules::Engine* EngineLinks::find_retaining_engine(const Link& link) const {
  if (link.offer.max_retained_quota() <= link.offer.quota()) return nullptr;
  const rules::Engine* engine = state_.get_table().find_engine(link.registration.incarnation());
  return engine != nullptr && engine->record.quota() > link.offer.quota() ? engine : nullptr;
}

void EngineLinks::release_quotas(bool requires_all) {
  const auto retains_quota = [&](const auto& entry) { return find_retaining_engine(entry.second) != nullptr; };
  if (std::ranges::none_of(links_, retains_quota)) return;
  const rules::RuleTable& table = state_.get_table();
  const auto engines = table.get_engines();
  std::vector<std::uint32_t> target_quotas;
  for (const rules::Engine& engine : engines) {
    const Link* link = find_link(engine);
    const bool is_retained = link != nullptr && find_retaining_engine(*link) != nullptr;
    target_quotas.push_back(is_retained ? link->offer.quota() : engine.record.quota());
  }
  const std::vector<std::uint32_t> quotas =
      placement::lower_quotas(engines, target_quotas, config_.reserve_policy, table.get_unpinned_calls().load);
  if (requires_all && quotas != target_quotas) return;
  for (std::size_t index = 0; index < engines.size(); ++index) {
    if (quotas[index] == engines[index].record.quota()) continue;
    proto::EngineRecord record = engines[index].record;
    record.set_quota(quotas[index]);
    store_engine(record);
  }
}

bool EngineLinks::is_admission_suspended() const {
  bool awaits_engine = false;
  for (const auto& [connection, link] : links_) {
    const rules::Engine* engine = find_retaining_engine(link);
    if (engine != nullptr && engine->accepts_calls()) return true;
    awaits_engine |= link.offer.awaits_release() && link.offer.quota() == 0;
  }
  return awaits_engine && placement::CapacityPlan(state_.get_table().get_engines()).get_engine_count() == 1;
}

std::uint64_t EngineLinks::get_quota_in_use(const Link& link) const {
  const rules::Engine* engine = state_.get_table().find_engine(link.registration.incarnation());
  if (engine == nullptr) return link.offer.quota();
  return std::max<std::uint64_t>({link.offer.quota(), engine->record.quota(), engine->calls.load});
}

void EngineLinks::report_quota(ConnectionId connection, Link& link) {
  link.reported_quota = get_quota_in_use(link);
  proto::RelayMessage message = create_message();
  message.mutable_quota_commit()->set_sequence_number(link.offer.sequence_number());
  message.mutable_quota_commit()->set_quota(link.reported_quota);
  state_.get_transaction().engine_messages.push_back({connection, message.SerializeAsString()});
}

std::optional<ConnectionId> EngineLinks::find_connection(std::uint64_t incarnation) const {
  const auto entry = connections_by_incarnation_.find(incarnation);
  return entry == connections_by_incarnation_.end() ? std::nullopt : std::optional(entry->second);
}

const EngineLinks::Link* EngineLinks::find_link(const rules::Engine& engine) const {
  const std::optional<ConnectionId> connection = find_connection(engine.record.incarnation());
  return connection ? &links_.at(*connection) : nullptr;
}

proto::RelayMessage EngineLinks::create_message() const {
  proto::RelayMessage message;
  message.set_epoch(to_underlying(*active_epoch_));
  message.set_group_time_us(state_.get_time().count());
  return message;
}

}  // namespace pomona::control
