// The part of Coordinator that exchanges messages with the voters.
#include "failover/coordinator.hpp"

namespace pomona::failover {

Result<> Coordinator::handle_datagram(Bytes datagram, Route source, TimePoint now) {
  state_.advance_time(now);
  const Result<Heartbeat> heartbeat = codec_.decode_heartbeat(datagram);
  // The reply of a voter that has been removed since the request.
  if (heartbeat && std::holds_alternative<VoteReply>(heartbeat->body) && !state_.links.contains(heartbeat->sender))
    return {};
  if (Result<> result = heartbeat.and_then([&](const Heartbeat& message) { return check_sender(message); }); !result) {
    ++state_.counters.invalid_heartbeat_count;
    if (heartbeat) refuse_request(*heartbeat, source);
    // SBCs can reach the media network, so only a voter's address counts there.
    const auto is_source = [&](const VoterAddress& voter) { return voter.media == source.endpoint; };
    if (source.network == Network::control || std::ranges::any_of(state_.config.voters, is_source)) {
      refusal_time_ = state_.now;
      refusal_reason_ =
          fmt::format("its heartbeats are refused, from {}: {}", to_string(source.endpoint), result.error());
    }
    return result;
  }
  VoterLink& link = state_.links.at(heartbeat->sender);
  if (const auto* vote = std::get_if<VoteReply>(&heartbeat->body)) {
    vote->is_refusal ? handle_refusal(*heartbeat) : handle_reply(link, *heartbeat, source.network);
    return {};
  }
  const bool is_new = state_.voter.is_new_request(*heartbeat);
  if (is_new) election_.handle_message(heartbeat->requester);
  const std::uint64_t grant_count = state_.voter.get_grant_count();
  const Heartbeat reply = answer_request(link, *heartbeat);
  if (is_new && state_.voter.get_grant_count() != grant_count) election_.handle_grant();
  handle_relay_state(link, *heartbeat);
  // SBCs can reach the media network, so a replay from a forged source must not direct the reply there.
  if (source.network == Network::media) source.endpoint = link.address.media.value_or(Endpoint{});
  datagrams_.push_back({source, codec_.encode_heartbeat(reply), true});
  return {};
}

Result<> Coordinator::check_sender(const Heartbeat& heartbeat) const {
  const Config& config = state_.config;
  const VoterId own_id = state_.get_own_id();
  const VoterId sender = heartbeat.sender;
  const bool is_from_voter = heartbeat.destination == own_id && sender != own_id && state_.links.contains(sender);
  if (!is_from_voter || heartbeat.group != config.group) {
    return make_error("heartbeat from {} to {} of group {} is not from a voter of {} of group {}",
                      format_voter_name(sender), format_voter_name(heartbeat.destination),
                      to_underlying(heartbeat.group), format_voter_name(own_id), to_underlying(config.group));
  }
  if (const auto* request = std::get_if<VoteRequest>(&heartbeat.body);
      request != nullptr && request->virtual_endpoints && request->virtual_endpoints != config.virtual_endpoints) {
    return make_error("[virtual_endpoints] of {} has {}, but that of {} has {}", format_voter_name(sender),
                      format_endpoint_space(*request->virtual_endpoints), format_voter_name(own_id),
                      format_endpoint_space(config.virtual_endpoints));
  }
  return check_feature_level(heartbeat, state_.view).and_then([&] {
    return check_feature_level(heartbeat, state_.voter.get_vote().view);
  });
}

void Coordinator::refuse_request(const Heartbeat& request, Route source) {
  // SBCs can reach the media network, so a replay from a forged source must not direct a reply there.
  if (!std::holds_alternative<VoteRequest>(request.body) || !request.relay || source.network != Network::control ||
      request.group != state_.config.group || request.destination != state_.get_own_id() ||
      state_.links.contains(request.sender)) {
    return;
  }
  Heartbeat reply = state_.voter.refuse_request(request, state_.now);
  // An earlier release takes this for an ordinary reply, provided that it has a RelayState and no unknown feature
  // level.
  reply.relay = {.incarnation = state_.config.self.incarnation,
                 .view = check_feature_level(request, state_.view) ? state_.view : std::nullopt,
                 .configured_voters = state_.list_configured_voters()};
  if (std::optional<View>& view = std::get<VoteReply>(reply.body).view) {
    view->feature_level = std::min(view->feature_level, request.feature_level);
  }
  datagrams_.push_back({source, codec_.encode_heartbeat(reply), true});
}

void Coordinator::handle_refusal(const Heartbeat& reply) {
  if (reply.requester != state_.config.self.incarnation || state_.now - reply.echo > kAbsenceTimeout) return;
  refusal_time_ = state_.now;
  refusal_reason_ = fmt::format("the [[peers]] of {} omit this relay", format_voter_name(reply.sender));
  learn_removal(reply);
  // A removed relay still redirects requests to the active.
  const std::optional<View>& own_view = state_.voter.get_vote().view;
  if (own_view && !own_view->includes_relay(state_.config.self) && reply.relay && reply.relay->view &&
      own_view->voters.contains(VoterMember{reply.sender, std::get<VoteReply>(reply.body).incarnation})) {
    learn_view(*reply.relay->view);
  }
}

void Coordinator::learn_removal(const Heartbeat& reply) {
  const auto& vote = std::get<VoteReply>(reply.body);
  const std::optional<View>& own_view = state_.voter.get_vote().view;
  // Another incarnation may be the voter of another installation.
  if (!vote.view || vote.view->includes_relay(state_.config.self) || !own_view ||
      !own_view->voters.contains(state_.get_own_id()) ||
      !own_view->voters.contains(VoterMember{reply.sender, vote.incarnation}) || !state_.voter.adopt_view(vote)) {
    return;
  }
  state_.add_notice(Notice::Severity::warning, "event=removed_from_group epoch={} voters={}",
                    to_underlying(vote.view->epoch), format_voter_names(vote.view->voters.list_members()));
  active_role_ ? step_down("removed") : proposer_.abandon_ballot();
}

void Coordinator::handle_reply(VoterLink& link, const Heartbeat& reply, Network network) {
  // A lost reply prolongs the silence, but not the next round trip.
  const Duration delay = std::min(link.get_silence(state_.get_running_time()), state_.now - reply.echo);
  const auto process = std::pair(link.get_voter(), link.get_member());
  if (reply.requester != state_.config.self.incarnation ||
      !link.accept_reply(reply, network, state_.now, state_.get_running_time())) {
    return;
  }
  if (process == std::pair(link.get_voter(), link.get_member())) {
    state_.lease_estimator.record_reply_delay(delay, state_.get_running_time());
  }
  raise_hinted_epoch(link.get_vote().min_epoch);
  learn_removal(reply);
  proposer_.handle_reply(link);
  handle_relay_state(link, reply);
  raise_hinted_epoch(link.get_journal().epoch);
  // Voters that had lost their votes have chosen this epoch a second time.
  if (active_role_ && !active_role_->get_log_recovery().is_complete() &&
      link.get_journal().last_epoch == state_.view->epoch) {
    raise_hinted_epoch(Epoch{to_underlying(state_.view->epoch) + 1});
  }
}

void Coordinator::handle_relay_state(VoterLink& link, const Heartbeat& heartbeat) {
  if (!heartbeat.relay || !link.accept_relay_state(heartbeat) || !heartbeat.relay->view) return;
  learn_view(*heartbeat.relay->view);
  // A heartbeat that waited in the socket during a pause would set the clock back.
  if (link.get_member() == state_.view->active && link.get_member() != state_.config.self &&
      heartbeat.relay->view->epoch == state_.view->epoch && heartbeat.relay->group_time != GroupTime::zero() &&
      state_.now - heartbeat.echo <= state_.lease_duration + link.get_round_trip()) {
    state_.clock_tracker.add_sample(heartbeat.relay->group_time, state_.now);
  }
}

Heartbeat Coordinator::answer_request(const VoterLink& link, const Heartbeat& request) {
  Heartbeat reply = state_.voter.handle_request(request, state_.now);
  if (request.relay) reply.relay = make_relay_state(link);
  reply.feature_level = state_.config.feature_level;
  return reply;
}

Heartbeat Coordinator::make_request(const VoterLink& link) const {
  return {.group = state_.config.group,
          .sender = state_.get_own_id(),
          .requester = state_.config.self.incarnation,
          .relay = is_witness(link.address.id) ? std::nullopt : std::optional(make_relay_state(link)),
          .body = proposer_.make_request(link),
          .feature_level = state_.config.feature_level};
}

RelayState Coordinator::make_relay_state(const VoterLink& destination) const {
  const Config& config = state_.config;
  const Duration lease_duration = state_.lease_estimator.get_lease_duration(state_.get_running_time());
  RelayState relay{.incarnation = config.self.incarnation,
                   .view = state_.view,
                   .health = state_.health,
                   .is_leaving = state_.is_leaving,
                   .delivery = state_.delivery,
                   .media_mac = config.media_mac,
                   .lease_duration = std::min(lease_duration, kMaxLeaseDuration),
                   .configured_voters = state_.list_configured_voters(),
                   .connected_voters = state_.list_connected_voters(),
                   .media_voters = state_.list_media_voters(),
                   .tried_relays = state_.tried_relays};
  if (state_.view && state_.view->active == config.self && state_.clock_tracker.is_valid()) {
    relay.group_time = std::max(state_.clock_tracker.get_clock().to_group_time(state_.now), GroupTime(1));
  }
  if (active_role_) {
    relay.switchover_id = active_role_->get_switchover_id(destination.get_member());
    relay.suspects_media_fault = state_.now < state_.media_suspicion_deadline;
  } else if (assignment_.switchover_phase == SwitchoverPhase::receiving && state_.progress.is_switchover_ready) {
    relay.switchover_id = get_offered_switchover_id();
  }
  for (const auto& [id, link] : state_.links) {
    if (is_witness(id) && link.is_configured && state_.is_reachable(&link)) {
      relay.witness_fingerprints[id] = get_fingerprint(link.get_vote().incarnation);
    }
  }
  std::ranges::transform(state_.media.paths, relay.media_reply_ages.begin(), [&](const MediaPath& path) {
    return state_.now - std::clamp(path.reply_time, state_.now - kAbsenceTimeout, state_.now);
  });
  return relay;
}

bool Coordinator::poll_own_voter() {
  VoterLink& link = state_.links.at(state_.get_own_id());
  const RunningTime running_time = state_.get_running_time();
  if (!state_.check_deadline(link.get_heartbeat_deadline(election_.is_urgent(), running_time))) return false;
  Heartbeat request = make_request(link);
  link.address_request(request, state_.now, running_time);
  request.echo = state_.now;
  handle_reply(link, answer_request(link, request), Network::control);
  return true;
}

void Coordinator::send_requests() {
  const RunningTime running_time = state_.get_running_time();
  const bool is_urgent = election_.is_urgent();
  for (auto& [id, link] : state_.links) {
    if (id != state_.get_own_id() && state_.now >= link.get_heartbeat_deadline(is_urgent, running_time)) {
      Heartbeat request = make_request(link);
      const bool uses_media = link.address_request(request, state_.now, running_time);
      const std::string payload = codec_.encode_heartbeat(request);
      datagrams_.push_back({{Network::control, link.address.control}, payload});
      if (uses_media) datagrams_.push_back({{Network::media, *link.address.media}, payload});
    }
    state_.check_deadline(link.get_heartbeat_deadline(is_urgent, running_time));
  }
}

void Coordinator::handle_write_result(Result<> result, TimePoint now) {
  state_.advance_time(now);
  state_.counters.vote_write_failure_count += result ? 0 : 1;
  state_.voter.handle_write_result(std::move(result), state_.now);
  state_.links.at(state_.get_own_id()).request_heartbeat();
}

}  // namespace pomona::failover
