#include "fleet/claimant.hpp"

#include <algorithm>

namespace pomona::fleet {
namespace {

// Of a demand without a timeout. There may be one for every leg of the table.
constexpr GroupTime kMaxRetryInterval = 1s;
constexpr std::size_t kMaxRetriesPerPoll = 1024;
// What the drain of a slow path may add to the timeout.
constexpr GroupTime kMaxDrainDelay = 1500ms;

Failure make_failure(const Target& target, bool is_conflict, std::string_view predicate) {
  return {is_conflict, fmt::format("legs[{}].remote: {} {}", target.leg_index, to_string(target.endpoint), predicate)};
}

}  // namespace

Verdict Claimant::acquire_endpoints(const Demand& demand) {
  check_invariant(waiting_ == nullptr, "a caller that waits leaves a continuation");
  const bool is_resumed = resumed_ != nullptr && resumed_->demand == demand;
  if (!is_resumed && std::ranges::all_of(demand.targets, std::bind_front(&Claimant::is_free_at_home, this))) {
    record_grants(demand, context_.generate_number(), {});
    return {};
  }
  Acquisition& acquisition = is_resumed ? *resumed_ : start_acquisition(demand);
  Verdict verdict = advance_acquisition(acquisition);
  if (verdict.is_waiting) {
    waiting_ = &acquisition;
    return verdict;
  }
  if (!verdict.failure) record_grants(demand, acquisition.number, verdict);
  end_acquisition(acquisition, /*is_used=*/!verdict.failure && verdict.lost_targets.none());
  return verdict;
}

void Claimant::detach_lost_targets(LegSlot slot, const Demand& demand, const Verdict& verdict) {
  for (std::size_t index = 0; index < demand.targets.size() && !verdict.is_waiting; ++index) {
    if (verdict.lost_targets[index]) context_.detach_holder(slot, demand.targets[index].endpoint);
  }
}

void Claimant::suspend_caller(std::function<void()> continuation) {
  check_invariant(waiting_ != nullptr, "only a caller that waits leaves a continuation");
  std::exchange(waiting_, nullptr)->continuation = std::move(continuation);
}

void Claimant::resume_callers() {
  const GroupTime now = context_.host.get_time();
  for (std::size_t count = 0; count < kMaxRetriesPerPoll && !retry_timers_.empty() && retry_timers_.top().first <= now;
       retry_timers_.pop()) {
    if (!acquisitions_.contains(retry_timers_.top().second)) continue;
    due_numbers_.push_back(retry_timers_.top().second);
    ++count;
  }
  for (const rules::ClaimNumber number : std::exchange(due_numbers_, {})) resume_caller(number);
}

void Claimant::handle_reply(GroupId sender, const Message& reply) {
  const auto entry = acquisitions_.find(reply.number());
  if (entry == acquisitions_.end() || reply.session() != context_.get_session()) return;
  Acquisition& acquisition = entry->second;
  if (reply.type() == Message::DRAINING) {
    acquisition.awaits_drain = true;
    return;
  }
  const auto& targets = acquisition.demand.targets;
  const Endpoint endpoint = get_endpoint(reply);
  const std::optional<rules::Claim> holder = find_holder(reply);
  // Below feature level 2, a home has one holder per endpoint, so sharing legs would keep revoking each other's claims.
  const bool lacks_shared_claims = reply.type() == Message::HELD && reply.is_shared() && !reply.has_shared_claims();
  const Message::Type type = lacks_shared_claims ? Message::GRANTED : reply.type();
  bool is_due = false;
  // The RTCP endpoint of one leg may be the RTP endpoint of the other.
  for (std::size_t index = 0; index < targets.size(); ++index) {
    Progress& progress = acquisition.progress[index];
    if (targets[index].endpoint != endpoint || targets[index].is_shared != reply.is_shared() || progress.is_settled())
      continue;
    const bool is_from_holder = holder && holder == progress.holder && holder->group == sender;
    switch (type) {
      case Message::GRANTED:
        progress = {.is_granted = true};
        is_due = acquisition.has_all_answers();
        break;
      case Message::HELD:
        progress.holder = holder;
        progress.is_home_unavailable = false;
        is_due = progress.is_revocation_due = holder.has_value();
        break;
      case Message::UNAVAILABLE:
        record_outage(sender);
        is_due = !std::exchange(progress.is_home_unavailable, true) && acquisition.demand.has_timeout();
        break;
      case Message::REVOKED:
        if (!is_from_holder) break;
        progress = {.revoked_claim = holder};
        send_claim(acquisition, index);
        // This group's own register needs no message.
        context_.erase_claims(endpoint, *holder, /*keeps_shared_claim=*/reply.is_shared());
        is_due = true;
        break;
      default:
        if (!is_from_holder || reply.is_default_rtcp() != (targets[index].use == EndpointUse::default_rtcp)) break;
        progress.loss = reply.type() == Message::REFUSED ? Progress::Loss::refused : Progress::Loss::kept;
        is_due = true;
    }
  }
  if (is_due) due_numbers_.push_back(acquisition.number);
}

std::vector<Claimant::Contender> Claimant::list_contenders(Endpoint endpoint, rules::ClaimNumber number,
                                                           bool omits_shared) {
  std::vector<Contender> contenders;
  visit_contenders(endpoint, number, omits_shared, [&](const Acquisition& acquisition, std::size_t index) {
    contenders.push_back({acquisition.demand.targets[index].use, acquisition.demand.request_order});
  });
  return contenders;
}

void Claimant::cancel_contenders(Endpoint endpoint, rules::ClaimNumber number, bool omits_shared) {
  visit_contenders(endpoint, number, omits_shared, [&](Acquisition& acquisition, std::size_t index) {
    acquisition.progress[index].loss = Progress::Loss::refused;
    due_numbers_.push_back(acquisition.number);
  });
}

void Claimant::release_endpoints(std::span<const Endpoint> endpoints) {
  for (const Endpoint endpoint : endpoints) release_endpoint(endpoint);
  for (const Endpoint endpoint : unused_endpoints_) release_endpoint(endpoint);
  unused_endpoints_.clear();
}

bool Claimant::is_free_at_home(const Target& target) const {
  return context_.claims.find_home(target.endpoint.address)->is_open &&
         !context_.claims.find_conflict(target.endpoint, context_.settings.group, target.is_shared);
}

Claimant::Acquisition& Claimant::start_acquisition(const Demand& demand) {
  const rules::ClaimNumber number = context_.generate_number();
  Acquisition& acquisition = acquisitions_[number];
  acquisition.number = number;
  acquisition.demand = demand;
  acquisition.progress.resize(demand.targets.size());
  if (demand.has_timeout()) {
    acquisition.deadline =
        resumed_ != nullptr ? resumed_->deadline : context_.host.get_time() + context_.settings.timeout;
  }
  for (const Target& target : demand.targets) contenders_.emplace(rules::pack_endpoint(target.endpoint), number);
  return acquisition;
}

void Claimant::end_acquisition(Acquisition& acquisition, bool is_used) {
  for (const Target& target : acquisition.demand.targets) {
    contenders_.erase({rules::pack_endpoint(target.endpoint), acquisition.number});
    if (!is_used) unused_endpoints_.push_back(target.endpoint);
  }
  if (resumed_ == &acquisition) resumed_ = nullptr;
  acquisitions_.erase(rules::ClaimNumber{acquisition.number});
}

Verdict Claimant::advance_acquisition(Acquisition& acquisition) {
  if (std::exchange(acquisition.session, context_.get_session()) != context_.get_session()) {
    for (Progress& progress : acquisition.progress) progress = {.loss = progress.loss};
  }
  Verdict verdict;
  for (std::size_t index = 0; index < acquisition.demand.targets.size(); ++index) {
    const Target& target = acquisition.demand.targets[index];
    Progress& progress = acquisition.progress[index];
    if (const auto home = *context_.claims.find_home(target.endpoint.address); home.group == context_.settings.group) {
      read_own_register(acquisition, target, home.is_open, progress);
    }
    if (std::optional<Failure> failure = find_failure(acquisition, index)) {
      if (!target.is_optional) return {.failure = std::move(failure)};
      progress.loss = Progress::Loss::kept;
    }
    verdict.lost_targets[index] = progress.loss != Progress::Loss::none;
    verdict.is_waiting |= !progress.is_settled();
  }
  if (verdict.is_waiting) send_requests(acquisition);
  return verdict;
}

// The register is written only together with the rule, so it is read anew each time.
void Claimant::read_own_register(const Acquisition& acquisition, const Target& target, bool is_open,
                                 Progress& progress) {
  const std::optional<rules::Claim> holder =
      is_open ? context_.claims.find_conflict(target.endpoint, context_.settings.group, target.is_shared)
              : std::nullopt;
  if (!is_open) record_outage(context_.settings.group);
  progress.is_home_unavailable = !is_open;
  progress.is_granted = is_open && !holder;
  progress.is_revocation_due = holder && (progress.is_revocation_due || holder != progress.holder ||
                                          context_.host.get_time() >= acquisition.retry_time);
  progress.holder = holder;
}

std::optional<Failure> Claimant::find_failure(const Acquisition& acquisition, std::size_t index) const {
  const Target& target = acquisition.demand.targets[index];
  const Progress& progress = acquisition.progress[index];
  if (progress.loss == Progress::Loss::refused && target.use == EndpointUse::rtp &&
      (target.mode == proto::CLAIM_MODE_TAKE || acquisition.demand.kind == Demand::Kind::setup)) {
    return acquisition.demand.request_order
               ? make_failure(target, /*is_conflict=*/true, "belongs to a newer call of another group")
               : make_failure(target, /*is_conflict=*/false,
                              "cannot be claimed, because it belongs to a call of another group");
  }
  if (progress.is_settled() || !acquisition.demand.has_timeout()) return std::nullopt;

  const GroupId home = context_.claims.find_home(target.endpoint.address)->group;
  const GroupTime now = context_.host.get_time();
  const bool is_late = now - (acquisition.awaits_drain ? kMaxDrainDelay : GroupTime{}) >= acquisition.deadline;
  const auto refuse = [&](fmt::format_string<std::uint16_t> reason, GroupId group) {
    return make_failure(target, /*is_conflict=*/false,
                        "cannot be claimed, because " + fmt::format(reason, to_underlying(group)));
  };
  // A wait is timed from the start of its cause. If each request waited anew, they would block all of a proxy's
  // workers.
  if (membership_.is_unreachable(home) || (is_late && !progress.holder && !progress.is_home_unavailable)) {
    return refuse("its home group {} does not answer", home);
  }
  if (progress.is_home_unavailable && (is_late || now >= outages_.at(home).start_time + context_.settings.timeout)) {
    return refuse("its home group {} waits for all groups to answer with the same configuration", home);
  }
  if (progress.holder &&
      ((is_late && acquisition.has_all_answers()) || membership_.is_unreachable(progress.holder->group))) {
    return refuse("group {} holds it and does not answer", progress.holder->group);
  }
  return std::nullopt;
}

void Claimant::send_requests(Acquisition& acquisition) {
  const GroupTime now = context_.host.get_time();
  const bool is_retry_due = now >= acquisition.retry_time;
  // A revocation cannot be undone, so none precedes a refusal for another endpoint's home.
  const bool may_revoke = acquisition.has_all_answers() || !acquisition.demand.has_timeout();
  for (std::size_t index = 0; index < acquisition.demand.targets.size(); ++index) {
    const Target& target = acquisition.demand.targets[index];
    Progress& progress = acquisition.progress[index];
    if (progress.is_settled()) continue;
    if (is_retry_due) send_claim(acquisition, index);
    if (!may_revoke || !std::exchange(progress.is_revocation_due, false)) continue;
    Message request = make_request(acquisition, index, Message::REVOKE);
    set_holder(request, *progress.holder);
    request.set_mode(target.mode);
    request.set_is_default_rtcp(target.use == EndpointUse::default_rtcp);
    if (acquisition.demand.request_order) request.set_request_order(*acquisition.demand.request_order);
    context_.outbox.get_writer().add_message(progress.holder->group, request);
  }
  if (!is_retry_due) return;
  acquisition.retry_time = now + acquisition.retry_interval;
  retry_timers_.emplace(acquisition.retry_time, acquisition.number);
  if (!acquisition.demand.has_timeout()) {
    acquisition.retry_interval = std::min(2 * acquisition.retry_interval, kMaxRetryInterval);
  }
}

void Claimant::send_claim(const Acquisition& acquisition, std::size_t index) {
  const auto home = context_.claims.find_home(acquisition.demand.targets[index].endpoint.address);
  if (!home || home->group == context_.settings.group || membership_.is_silent(home->group)) return;
  Message request = make_request(acquisition, index, Message::CLAIM);
  request.set_is_repetition(acquisition.demand.kind == Demand::Kind::repetition);
  if (const auto& revoked_claim = acquisition.progress[index].revoked_claim) set_holder(request, *revoked_claim);
  context_.outbox.get_writer().add_message(home->group, request);
}

Message Claimant::make_request(const Acquisition& acquisition, std::size_t index, Message::Type type) const {
  Message request;
  request.set_type(type);
  request.set_endpoint(rules::pack_endpoint(acquisition.demand.targets[index].endpoint));
  request.set_is_shared(acquisition.demand.targets[index].is_shared);
  request.set_number(acquisition.number);
  request.set_session(context_.get_session());
  return request;
}

void Claimant::record_grants(const Demand& demand, rules::ClaimNumber number, const Verdict& verdict) {
  if (demand.kind == Demand::Kind::repetition) return;
  const rules::Claim claim{context_.settings.group, number};
  for (std::size_t index = 0; index < demand.targets.size(); ++index) {
    if (verdict.lost_targets[index]) continue;
    const Target& target = demand.targets[index];
    check_invariant(!context_.claims.find_conflict(target.endpoint, claim.group, target.is_shared),
                    "a granted endpoint has no conflicting claim of another group");
    context_.record_claim(target.endpoint, claim, target.is_shared);
  }
}

void Claimant::record_outage(GroupId home) {
  const GroupTime now = context_.host.get_time();
  Outage& outage = outages_[home];
  if (now >= outage.end_time) outage.start_time = now;
  outage.end_time = now + context_.settings.timeout;
}

void Claimant::resume_caller(rules::ClaimNumber number) {
  const auto entry = acquisitions_.find(number);
  if (entry == acquisitions_.end()) return;
  resumed_ = &entry->second;
  std::exchange(resumed_->continuation, nullptr)();
  check_invariant(waiting_ == nullptr, "a caller that waits leaves a continuation");
  if (resumed_ != nullptr && !resumed_->continuation) end_acquisition(*resumed_, /*is_used=*/false);
  resumed_ = nullptr;
}

void Claimant::visit_contenders(Endpoint endpoint, rules::ClaimNumber number, bool omits_shared,
                                absl::FunctionRef<void(Acquisition&, std::size_t index)> visit) {
  const std::uint64_t key = rules::pack_endpoint(endpoint);
  for (auto entry = contenders_.lower_bound({key, 0}); entry != contenders_.end() && *entry <= std::pair(key, number);
       ++entry) {
    Acquisition& acquisition = acquisitions_.at(entry->second);
    for (std::size_t index = 0; index < acquisition.demand.targets.size(); ++index) {
      const Target& target = acquisition.demand.targets[index];
      if (target.endpoint != endpoint || (omits_shared && target.is_shared)) continue;
      if (acquisition.progress[index].loss == Progress::Loss::none) visit(acquisition, index);
    }
  }
}

void Claimant::release_endpoint(Endpoint endpoint) {
  if (!context_.table.find_endpoint_holders(endpoint).empty()) return;
  const rules::Claim claim{context_.settings.group, context_.get_last_number()};
  context_.erase_claims(endpoint, claim);
  const std::optional<rules::ClaimTable::Home> home = context_.claims.find_home(endpoint.address);
  if (!home || home->group == claim.group || membership_.is_silent(home->group)) return;
  // The release would end the grant of a contender, which leaves the endpoint to this function if it does not use it.
  if (!list_contenders(endpoint, claim.number, /*omits_shared=*/false).empty()) return;
  Message release;
  release.set_type(Message::RELEASE);
  release.set_endpoint(rules::pack_endpoint(endpoint));
  release.set_number(claim.number);
  context_.outbox.add_after_drain(home->group, std::move(release));
}

}  // namespace pomona::fleet
