#include "engine/membership.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/engine_protocol.hpp"
#include "engine/playback_report.hpp"

namespace pomona::engine {
namespace {

// Keeps `start_time` far from the limits of the clock's representation.
constexpr std::uint64_t kMaxElapsedUs = std::chrono::microseconds(std::chrono::years(10)).count();
// By then every group has moved the calls of an engine that has failed.
constexpr Duration kRepinDeadline = 300ms;

Result<std::unique_ptr<SessionDescription>> parse_session(GroupId group, const proto::Session& session, Duration delay,
                                                          TimePoint now) {
  auto description = std::make_unique<SessionDescription>();
  description->address.group = group;
  description->address.pin_token = PinToken{session.pin_token()};
  description->version = session.version();
  description->is_tentative = session.is_tentative();
  description->checks_recording = session.checks_recording();
  description->start_time = now - std::chrono::microseconds(std::min(session.elapsed_us(), kMaxElapsedUs));
  // A new service starts late instead, so that the caller hears the whole prompt.
  if (session.elapsed_us() > 0) description->start_time -= delay;
  if (description->address.pin_token == PinToken::none) return make_error("pin_token is 0");
  if (!description->call.ParseFromString(session.call())) return make_error("call is not a Call message");
  const int leg_count = description->call.legs_size();
  if (leg_count == 0 || leg_count > int{kMaxLegCount} || leg_count != session.leg_slots_size()) {
    return make_error("call has {} legs and leg_slots has {} entries", leg_count, session.leg_slots_size());
  }
  std::ranges::transform(session.leg_slots(), description->address.leg_slots.begin(),
                         [](std::uint32_t slot) { return LegSlot{slot}; });
  return description;
}

proto::Call add_recording(proto::Call call) {
  call.mutable_service()->set_record(true);
  return call;
}

}  // namespace

Membership::Membership(const Config& config, GroupId group, std::uint64_t run_id, Incarnation incarnation,
                       Effects& effects)
    : group_(group), can_refuse_(config.can_refuse), compute_work_(config.compute_work) {
  registration_.set_protocol_version(kEngineProtocolVersion);
  registration_.set_group_id(to_underlying(group));
  registration_.set_name(config.name);
  registration_.set_run_id(run_id);
  registration_.set_incarnation(to_underlying(incarnation));
  registration_.set_media_address(to_underlying(config.media_address));
  registration_.set_capacity(config.capacity);
  registration_.set_failure_domain(config.failure_domain);
  if (config.capabilities) *registration_.mutable_capabilities() = *config.capabilities;
  if (config.min_timeout) registration_.set_min_timeout_ms(config.min_timeout->count());
  effects.media_commands.push_back({group, AttachGroup{incarnation}});
}

void Membership::set_relays(const std::vector<Endpoint>& relays, Effects& effects) {
  const bool keeps_a_relay = std::ranges::find_first_of(relays_, relays) != relays_.end();
  std::erase_if(relays_, [&](Endpoint relay) {
    if (std::ranges::count(relays, relay) != 0 || (keeps_a_relay && connected_relays_.contains(relay))) return false;
    effects.relay_effects.push_back({{group_, relay}, Disconnect{}});
    handle_disconnected(relay);
    return true;
  });
  for (const Endpoint& relay : relays) {
    if (std::ranges::count(relays_, relay) != 0) continue;
    effects.relay_effects.push_back({{group_, relay}, Dial{}});
    relays_.push_back(relay);
  }
}

void Membership::detach(Effects& effects) {
  set_relays({}, effects);
  effects.media_commands.push_back({group_, DetachGroup{}});
}

void Membership::handle_connected(Endpoint relay, Effects& effects) {
  connected_relays_.insert(relay);
  *add_message(relay, effects).mutable_registration() = registration_;
}

void Membership::handle_disconnected(Endpoint relay) {
  connected_relays_.erase(relay);
  if (active_relay_ == relay) active_relay_.reset();
}

void Membership::handle_message(Endpoint relay, const proto::RelayMessage& message, TimePoint now, Effects& effects) {
  if (message.has_rejection()) {
    const std::string& reason = message.rejection().reason();
    if (std::exchange(last_rejection_reason_, reason) != reason) {
      spdlog::error("event=registration_rejected relay={} reason={:?}", to_string(relay), reason);
    }
    return;
  }
  const Epoch epoch{message.epoch()};
  if (message.has_activate() && epoch >= epoch_) handle_activate(relay, epoch, effects);
  if (epoch != epoch_ || relay != active_relay_) return;

  const Duration delay = measure_delay(message, now);
  if (message.has_session_batch()) handle_sessions(message.session_batch(), delay, now, effects);
  if (message.has_inventory_request()) send_inventory(effects);
  if (message.has_quota_commit()) handle_commit(message.quota_commit());
  if (!message.has_keepalive()) return;
  other_engine_count_ = std::max(message.keepalive().engine_count(), 1U) - 1;
  const bool has_shortage = message.keepalive().load() > message.keepalive().quota();
  shortage_start_time_ = has_shortage ? std::min(shortage_start_time_, now) : TimePoint::max();
  lacks_capacity_ = shortage_start_time_ <= now - kRepinDeadline;
  add_message(relay, effects).mutable_keepalive_reply();
}

void Membership::handle_activate(Endpoint relay, Epoch epoch, Effects& effects) {
  epoch_ = epoch;
  active_relay_ = relay;
  offer_.reset();
  clock_tracker_.invalidate_clock();
  effects.media_commands.push_back({group_, RaiseEpoch{epoch}});
  for (const auto& [pin_token, report] : recording_reports_)
    *add_message(relay, effects).mutable_recording_report() = report;
}

void Membership::send_inventory(Effects& effects) const {
  proto::Inventory& inventory = *add_message(*active_relay_, effects).mutable_inventory();
  for (const auto& [pin_token, session] : sessions_) {
    inventory.add_pin_tokens(to_underlying(pin_token));
    inventory.add_call_keys(session.call_key);
    inventory.add_versions(session.version);
  }
  for (const PinToken pin_token : pending_sessions_) inventory.add_pending_pin_tokens(to_underlying(pin_token));
}

Duration Membership::measure_delay(const proto::RelayMessage& message, TimePoint now) {
  const std::optional<GroupTime> creation_time = decode_group_time(message.group_time_us());
  if (!creation_time) return {};
  clock_tracker_.add_sample(*creation_time, now);
  return std::max<Duration>(clock_tracker_.get_clock().to_group_time(now) - *creation_time, {});
}

void Membership::handle_sessions(const proto::SessionBatch& batch, Duration delay, TimePoint now, Effects& effects) {
  proto::Receipt receipt;
  receipt.set_revision(batch.revision());
  receipt.set_media_revision(batch.media_revision());
  for (const auto* pin_tokens : {&batch.ended_pin_tokens(), &batch.moved_pin_tokens()}) {
    for (const std::uint64_t pin_token : *pin_tokens) stop_session(PinToken{pin_token}, receipt, effects);
  }
  for (const proto::Session& session : batch.sessions()) {
    const PinToken pin_token{session.pin_token()};
    const auto previous = sessions_.find(pin_token);
    if (session.is_backup() || (previous != sessions_.end() && previous->second.version == session.version())) {
      continue;
    }
    auto description = parse_session(group_, session, delay, now);
    if (!description) {
      spdlog::error("event=session_refused pin_token={} reason={:?}", session.pin_token(), description.error());
      continue;
    }
    (*description)->other_engine_count = other_engine_count_;
    (*description)->group_share = group_share_;
    const proto::Call& call = (*description)->call;
    const bool is_refusable =
        can_refuse_ && (session.checks_recording() ? can_refuse_(add_recording(call)) : can_refuse_(call));
    // The media plane holds the packets of a session that it lacks, but would apply the old description to those that
    // overtake an update.
    const bool needs_confirmation = !is_refusable && previous != sessions_.end();
    // A trial has no cost, and takes none of the quota.
    const std::uint32_t work =
        is_refusable && compute_work_ && call.cost() > 0 ? std::max(compute_work_(call), call.cost()) : call.cost();
    const Session replaced =
        std::exchange(sessions_[pin_token], Session{session.call_key(), session.version(), call.cost(), work});
    load_ += call.cost() - replaced.cost;
    work_ += work - replaced.work;
    if (is_refusable || needs_confirmation) {
      pending_sessions_.insert(pin_token);
      receipt.add_pending_pin_tokens(session.pin_token());
    }
    effects.media_commands.push_back({group_, SetSession{std::move(*description), needs_confirmation}});
  }
  if (receipt.ByteSizeLong() > 0) *add_message(*active_relay_, effects).mutable_receipt() = std::move(receipt);
}

void Membership::stop_session(PinToken pin_token, proto::Receipt& receipt, Effects& effects) {
  const auto node = sessions_.extract(pin_token);
  if (node.empty()) return;
  load_ -= node.mapped().cost;
  work_ -= node.mapped().work;
  recording_reports_.erase(pin_token);
  if (pending_sessions_.erase(pin_token) > 0) receipt.add_accepted_pin_tokens(to_underlying(pin_token));
  effects.media_commands.push_back({group_, DeleteSession{pin_token}});
}

void Membership::handle_commit(const proto::QuotaCommit& commit) {
  std::uint64_t quota = commit.quota();
  if (work_ > load_)
    quota = std::max(quota, std::min<std::uint64_t>(get_held_quota(), (quota * work_ + load_ - 1) / load_));
  if (offer_ && commit.sequence_number() == last_sequence_number_) {
    quota = commit.quota() <= offer_->quota() ? offered_quota_ : std::max<std::uint64_t>(quota, offered_quota_);
    unconfirmed_quota_ = 0;
  }
  committed_quota_ = quota;
}

std::uint32_t Membership::convert_to_cost(std::uint32_t work_quota) const {
  if (work_ == load_ || 4 * std::uint64_t{work_} < work_quota) return work_quota - (work_ - load_);
  return std::uint64_t{work_quota} * load_ / work_;
}

void Membership::handle_session_result(const SessionResult& result, Effects& effects) {
  const SessionAddress& address = result.address;
  const auto session = sessions_.find(address.pin_token);
  if (session == sessions_.end()) return;
  if (const auto known = recording_reports_.find(address.pin_token);
      std::ssize(result.recording_paths) > (known != recording_reports_.end() ? known->second.paths_size() : 0)) {
    proto::RecordingReport& report = recording_reports_[address.pin_token];
    report.set_pin_token(to_underlying(address.pin_token));
    report.set_first_leg_slot(to_underlying(address.leg_slots[0]));
    report.set_call_key(session->second.call_key);
    report.mutable_paths()->Assign(result.recording_paths.begin(), result.recording_paths.end());
    if (active_relay_) *add_message(*active_relay_, effects).mutable_recording_report() = report;
  }
  // It precedes the acceptance, so that the client's response can state the duration of a file.
  if (!result.playback_progress.is_empty() && active_relay_) {
    *add_message(*active_relay_, effects).mutable_playback_report() = encode_playback_report(result);
  }
  if (result.version != session->second.version) return;
  if (result.prompt_start_time && active_relay_ && clock_tracker_.is_valid()) {
    proto::PromptStart& report = *add_message(*active_relay_, effects).mutable_prompt_start();
    report.set_pin_token(to_underlying(address.pin_token));
    report.set_first_leg_slot(to_underlying(address.leg_slots[0]));
    report.set_version(result.version);
    report.set_group_time_us(clock_tracker_.get_clock().to_group_time(*result.prompt_start_time).count());
  }
  if (!result.error && pending_sessions_.erase(address.pin_token) > 0 && active_relay_) {
    add_acceptance(address.pin_token, effects);
  }
  if (!result.error || !active_relay_) return;
  proto::SessionFailure& failure = *add_message(*active_relay_, effects).mutable_session_failure();
  failure.set_pin_token(to_underlying(address.pin_token));
  failure.set_first_leg_slot(to_underlying(address.leg_slots[0]));
  failure.set_reason(*result.error);
}

// The sessions of a re-pin share messages, because the relay reads those while it still moves other calls.
void Membership::add_acceptance(PinToken pin_token, Effects& effects) const {
  const auto find_message = [&](const RelayEffect& effect) {
    return effect.relay == RelayAddress{group_, *active_relay_} ? std::get_if<proto::EngineMessage>(&effect.body)
                                                                : nullptr;
  };
  std::vector<RelayEffect>& list = effects.relay_effects;
  const auto previous = std::find_if_not(list.rbegin(), list.rend(), [&](const RelayEffect& effect) {
    return find_message(effect) != nullptr && find_message(effect)->has_recording_report();
  });
  const proto::EngineMessage* message = previous != list.rend() ? find_message(*previous) : nullptr;
  if (message != nullptr && message->has_receipt() && message->receipt().pending_pin_tokens().empty()) {
    // An acceptance follows the recording report of its session.
    std::rotate(std::prev(previous.base()), previous.base(), list.end());
  } else {
    add_message(*active_relay_, effects);
  }
  std::get<proto::EngineMessage>(list.back().body).mutable_receipt()->add_accepted_pin_tokens(to_underlying(pin_token));
}

void Membership::update_offer(const Offer& offer, Effects& effects) {
  // Each offer costs a log entry, so a converted quota has a margin, within which it stays as the calls change.
  constexpr std::uint32_t kInverseMargin = 100;
  const std::uint32_t max_quota = convert_to_cost(offer.quota);
  const std::uint32_t margin = work_ > load_ ? max_quota / kInverseMargin : 0;
  const std::uint32_t max_retained_quota = convert_to_cost(offer.max_retained_quota);
  if (offer_ && offered_quota_ == offer.quota && offer_->quota() <= max_quota &&
      offer_->quota() >= max_quota - 2 * margin && offer_->max_retained_quota() == max_retained_quota &&
      offer_->is_leaving() == offer.is_leaving && offer_->awaits_release() == offer.awaits_release) {
    return;
  }
  offered_quota_ = offer.quota;
  unconfirmed_quota_ = std::max(unconfirmed_quota_, offer.quota);
  offer_.emplace();
  offer_->set_sequence_number(++last_sequence_number_);
  offer_->set_quota(max_quota - margin);
  offer_->set_max_retained_quota(max_retained_quota);
  offer_->set_is_leaving(offer.is_leaving);
  offer_->set_awaits_release(offer.awaits_release);
  *add_message(*active_relay_, effects).mutable_quota_offer() = *offer_;
}

proto::EngineMessage& Membership::add_message(Endpoint relay, Effects& effects) const {
  effects.relay_effects.push_back({{group_, relay}, proto::EngineMessage{}});
  auto& message = std::get<proto::EngineMessage>(effects.relay_effects.back().body);
  message.set_epoch(to_underlying(epoch_));
  return message;
}

}  // namespace pomona::engine
