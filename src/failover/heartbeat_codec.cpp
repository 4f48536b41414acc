#include "failover/heartbeat_codec.hpp"

#include <array>
#include <boost/endian/conversion.hpp>

#include "failover/config.hpp"
#include "failover/proto_conversion.hpp"

namespace pomona::failover {
namespace {

constexpr std::uint32_t kProtocolVersion = 2;
constexpr std::size_t kTagSize = 8;
// Sums and differences of such times do not overflow.
constexpr Duration kMaxTime = std::chrono::years(100);

// The values of RelayState.health above Health::no_media.
constexpr std::uint32_t kPartialMedia = 2;
constexpr std::uint32_t kLossyMedia = 3;
constexpr std::uint32_t kLossyControl = 4;
constexpr std::uint32_t kHealthy = 5;

std::uint32_t encode_health(const RelayState& state) {
  // The loss from which release 0.2.0 calls a link lossy.
  constexpr double kMinLoss = 0.05;
  if (state.health != Health::healthy) return to_underlying(state.health);
  if (state.delivery.loss >= kMinLoss) return kLossyMedia;
  return state.delivery.score < 1 - kMinLoss ? kLossyControl : kHealthy;
}

std::uint32_t to_permille(double fraction) { return static_cast<std::uint32_t>(std::lround(fraction * 1000)); }

// Returns what a relay of release 0.2.0 would report. It probes every 50 ms, and knows nothing of the SBCs.
Delivery infer_delivery(const RelayState& state, std::int64_t wire_health) {
  constexpr Duration kMaxConfirmationAge = 55ms;
  const Delivery& reported = state.delivery;
  const bool is_gateway_silent = wire_health == kPartialMedia && reported.reachable_engine_count > 0;
  const bool has_engine_reply = state.media_reply_ages[kEnginePath] < kMaxConfirmationAge;
  return compute_delivery(state.health,
                          {.is_gateway_silent = is_gateway_silent,
                           .is_gateway_confirmed = !is_gateway_silent,
                           .loss = {reported.loss, reported.loss},
                           .reachable_engine_count = reported.reachable_engine_count,
                           .confirmed_engine_count = has_engine_reply ? reported.reachable_engine_count : 0,
                           .probed_leg_fraction = 1},
                          wire_health == kLossyControl);
}

// A relay before release 0.3.1 reports only which witnesses answer its heartbeats.
std::vector<VoterId> infer_connected_voters(const RelayState& state) {
  std::vector<VoterId> ids = state.configured_voters;
  std::erase_if(ids, [&](VoterId id) { return is_witness(id) && !state.witness_fingerprints.contains(id); });
  return ids;
}

void write_relay_state(const RelayState& state, proto::Heartbeat::RelayState& message) {
  message.set_incarnation(to_underlying(state.incarnation));
  if (state.view) *message.mutable_view() = to_proto(*state.view);
  message.set_health(encode_health(state));
  message.set_is_leaving(state.is_leaving);
  message.set_media_loss_permille(to_permille(state.delivery.loss));
  message.set_reachable_engine_count(state.delivery.reachable_engine_count);
  proto::Heartbeat::Scores& scores = *message.mutable_scores();
  scores.set_score_permille(to_permille(state.delivery.score));
  scores.set_confirmed_score_permille(to_permille(state.delivery.confirmed_score));
  scores.set_probed_leg_permille(to_permille(state.delivery.probed_leg_fraction));
  scores.set_confirmed_engine_count(state.delivery.confirmed_engine_count);
  message.set_media_mac(state.media_mac.data(), state.media_mac.size());
  message.set_lease_duration_ns(state.lease_duration.count());
  message.set_group_time_us(state.group_time.count());
  message.set_switchover_id(state.switchover_id);
  message.set_suspects_media_fault(state.suspects_media_fault);
  for (const VoterId voter : state.configured_voters) message.add_configured_voters(to_underlying(voter));
  for (const VoterId voter : state.connected_voters) message.add_connected_voters(to_underlying(voter));
  for (const VoterId voter : state.media_voters) message.add_media_voters(to_underlying(voter));
  for (const VoterId relay : state.tried_relays) message.add_tried_relays(to_underlying(relay));
  for (const Duration age : state.media_reply_ages) message.add_media_reply_ages_ns(age.count());
  for (const auto& [id, fingerprint] : state.witness_fingerprints) {
    (*message.mutable_witness_fingerprints())[to_underlying(id)] = fingerprint;
  }
}

void write_offer(const Delivery& offer, proto::Heartbeat::Offer& message) {
  message.set_score_permille(to_permille(offer.score));
  message.set_reachable_engine_count(offer.reachable_engine_count);
}

void write_body(const VoteRequest& request, proto::Heartbeat& heartbeat) {
  proto::Heartbeat::Request& message = *heartbeat.mutable_request();
  if (request.ballot) *message.mutable_ballot() = to_proto(*request.ballot);
  if (request.view) *message.mutable_view() = to_proto(*request.view);
  message.set_grant_duration_ns(request.grant_duration.count());
  if (request.virtual_endpoints) *message.mutable_virtual_endpoints() = to_proto(*request.virtual_endpoints);
  message.set_port_quarantine_s(request.port_quarantine.count());
  message.set_tombstone_lifetime_s(request.tombstone_lifetime.count());
  if (request.offer) write_offer(*request.offer, *message.mutable_offer());
}

void write_body(const VoteReply& reply, proto::Heartbeat& heartbeat) {
  proto::Heartbeat::Reply& message = *heartbeat.mutable_reply();
  message.set_incarnation(to_underlying(reply.incarnation));
  *message.mutable_promised() = to_proto(reply.promised);
  *message.mutable_accepted() = to_proto(reply.accepted);
  if (reply.view) *message.mutable_view() = to_proto(*reply.view);
  message.set_grant_duration_ns(reply.grant_duration.count());
  message.set_remaining_grant_duration_ns(reply.remaining_grant_duration.count());
  message.set_waived_generation(INT64_MAX);
  message.set_disk_state(to_underlying(reply.disk_state));
  message.set_min_epoch(to_underlying(reply.min_epoch));
  proto::Heartbeat::JournalReport& journal = *message.mutable_journal();
  journal.set_id(to_underlying(reply.journal.id));
  journal.set_process(to_underlying(reply.journal.process));
  journal.set_epoch(to_underlying(reply.journal.epoch));
  journal.set_last_epoch(to_underlying(reply.journal.last_epoch));
  journal.set_last_index(reply.journal.last_index);
  journal.set_has_failed(reply.journal.has_failed);
  journal.set_has_disk_error(reply.journal.has_disk_error);
  journal.set_is_intact(reply.journal.is_intact);
  message.set_is_refusal(reply.is_refusal);
  for (const auto& [relay, duration] : reply.relay_silences) {
    proto::Heartbeat::Reply::RelaySilence& silence = *message.add_relay_silences();
    silence.set_relay(to_underlying(relay));
    silence.set_duration_ns(duration.count());
    if (reply.offers.contains(relay)) write_offer(reply.offers.at(relay), *silence.mutable_offer());
  }
}

class HeartbeatReader : public ProtoReader {
 public:
  using ProtoReader::ProtoReader;

  Heartbeat read_heartbeat(const proto::Heartbeat& message) {
    read_integer("version", message.version(), kProtocolVersion, kProtocolVersion);
    Heartbeat heartbeat{.group = static_cast<GroupId>(read_integer("group", message.group(), 0, UINT16_MAX)),
                        .sender = read_voter_id("sender", message.sender()),
                        .destination = read_voter_id("destination", message.destination()),
                        .requester = Incarnation{message.requester()},
                        .timestamp = read_time("timestamp", message.timestamp()),
                        .echo = read_time("echo", message.echo()),
                        .feature_level = FeatureLevel{message.feature_level()}};
    if (message.has_relay() || !message.has_reply()) read_relay_id("sender", message.sender());
    if (message.has_relay()) heartbeat.relay = read_relay_state(message.relay());
    if (message.has_reply()) {
      heartbeat.body = read_reply(message.reply());
    } else {
      heartbeat.body = read_request(message.request());
    }
    return heartbeat;
  }

 private:
  Duration read_duration(std::string_view name, std::int64_t value, Duration maximum = kMaxLeaseDuration) {
    return Duration(read_integer(name, value, 0, maximum.count()));
  }

  TimePoint read_time(std::string_view name, std::int64_t value) {
    return TimePoint(Duration(read_integer(name, value, -kMaxTime.count(), kMaxTime.count())));
  }

  double read_permille(std::string_view name, std::uint32_t value) {
    return static_cast<double>(read_integer(name, value, 0, 1000)) / 1000;
  }

  std::vector<VoterId> read_voter_ids(std::string_view name,
                                      const google::protobuf::RepeatedField<std::uint32_t>& values) {
    std::vector<VoterId> ids;
    ids.reserve(values.size());
    for (const std::uint32_t value : values) ids.push_back(read_voter_id(name, value));
    return ids;
  }

  Delivery read_delivery(const proto::Heartbeat::RelayState& message) {
    const proto::Heartbeat::Scores& scores = message.scores();
    return {.score = read_permille("score_permille", scores.score_permille()),
            .confirmed_score = read_permille("confirmed_score_permille", scores.confirmed_score_permille()),
            .loss = read_permille("media_loss_permille", message.media_loss_permille()),
            .probed_leg_fraction = read_permille("probed_leg_permille", scores.probed_leg_permille()),
            .reachable_engine_count = message.reachable_engine_count(),
            .confirmed_engine_count = scores.confirmed_engine_count()};
  }

  Delivery read_offer(const proto::Heartbeat::Offer& message) {
    return {.score = read_permille("score_permille", message.score_permille()),
            .reachable_engine_count = message.reachable_engine_count()};
  }

  RelayState read_relay_state(const proto::Heartbeat::RelayState& message) {
    const std::int64_t health = read_integer("health", message.health(), 0, kHealthy);
    RelayState state{.incarnation = Incarnation{message.incarnation()},
                     .health = health >= kPartialMedia ? Health::healthy : static_cast<Health>(health),
                     .is_leaving = message.is_leaving(),
                     .delivery = read_delivery(message),
                     .lease_duration = read_duration("lease_duration_ns", message.lease_duration_ns()),
                     .group_time = GroupTime(read_integer("group_time_us", message.group_time_us(), 0, kMaxTime / 1us)),
                     .switchover_id = message.switchover_id(),
                     .suspects_media_fault = message.suspects_media_fault()};
    if (message.has_view()) state.view = read_view(message.view());
    read_integer("media_mac size", std::ssize(message.media_mac()), sizeof(MacAddress), sizeof(MacAddress));
    message.media_mac().copy(reinterpret_cast<char*>(state.media_mac.data()), state.media_mac.size());
    state.configured_voters = read_voter_ids("configured_voters", message.configured_voters());
    state.connected_voters = read_voter_ids("connected_voters", message.connected_voters());
    state.media_voters = read_voter_ids("media_voters", message.media_voters());
    state.tried_relays = read_voter_ids("tried_relays", message.tried_relays());
    for (const auto& [id, fingerprint] : message.witness_fingerprints()) {
      state.witness_fingerprints[read_voter_id("witness_fingerprints", id)] = fingerprint;
    }
    if (state.connected_voters.empty()) state.connected_voters = state.media_voters = infer_connected_voters(state);
    state.media_reply_ages.fill(kAbsenceTimeout);
    for (int index = 0; index < std::min<int>(message.media_reply_ages_ns_size(), kMediaPathCount); ++index) {
      state.media_reply_ages.at(index) =
          read_duration("media_reply_ages_ns", message.media_reply_ages_ns(index), kMaxTime);
    }
    if (!message.has_scores()) {
      state.media_reply_ages[kLinkPath] = std::ranges::min(state.media_reply_ages);
      state.delivery = infer_delivery(state, health);
    }
    return state;
  }

  VoteRequest read_request(const proto::Heartbeat::Request& message) {
    VoteRequest request{.grant_duration = read_duration("grant_duration_ns", message.grant_duration_ns()),
                        .port_quarantine = message.port_quarantine_s() * 1s,
                        .tombstone_lifetime = message.tombstone_lifetime_s() * 1s};
    if (message.has_ballot()) request.ballot = read_ballot(message.ballot());
    if (message.has_view()) request.view = read_view(message.view(), message.ballot().generation());
    if (message.has_virtual_endpoints()) request.virtual_endpoints = read_endpoint_space(message.virtual_endpoints());
    if (message.has_offer()) request.offer = read_offer(message.offer());
    return request;
  }

  VoteReply read_reply(const proto::Heartbeat::Reply& message) {
    const proto::Heartbeat::JournalReport& journal = message.journal();
    VoteReply reply{
        .incarnation = Incarnation{message.incarnation()},
        .promised = read_ballot(message.promised()),
        .accepted = read_ballot(message.accepted()),
        .grant_duration = read_duration("grant_duration_ns", message.grant_duration_ns()),
        .remaining_grant_duration = read_duration("remaining_grant_duration_ns", message.remaining_grant_duration_ns()),
        .disk_state = static_cast<DiskState>(
            read_integer("disk_state", message.disk_state(), 0, to_underlying(DiskState::failed))),
        .min_epoch = Epoch{message.min_epoch()},
        .journal = {JournalId{journal.id()}, Incarnation{journal.process()}, Epoch{journal.epoch()},
                    Epoch{journal.last_epoch()}, journal.last_index(), journal.has_failed(), journal.has_disk_error(),
                    journal.is_intact()},
        .is_refusal = message.is_refusal()};
    if (message.has_view()) reply.view = read_view(message.view(), reply.accepted.generation);
    for (const proto::Heartbeat::Reply::RelaySilence& silence : message.relay_silences()) {
      const RelayId relay = read_relay_id("relay_silences", silence.relay());
      reply.relay_silences[relay] = read_duration("relay_silences", silence.duration_ns(), kMaxTime);
      if (silence.has_offer()) reply.offers[relay] = read_offer(silence.offer());
    }
    return reply;
  }
};

}  // namespace

std::string HeartbeatCodec::encode_heartbeat(const Heartbeat& heartbeat) const {
  proto::Heartbeat message;
  message.set_version(kProtocolVersion);
  message.set_group(to_underlying(heartbeat.group));
  message.set_sender(to_underlying(heartbeat.sender));
  message.set_destination(to_underlying(heartbeat.destination));
  message.set_requester(to_underlying(heartbeat.requester));
  message.set_timestamp(heartbeat.timestamp.time_since_epoch().count());
  message.set_echo(heartbeat.echo.time_since_epoch().count());
  message.set_feature_level(to_underlying(heartbeat.feature_level));
  if (heartbeat.relay) write_relay_state(*heartbeat.relay, *message.mutable_relay());
  std::visit([&](const auto& body) { write_body(body, message); }, heartbeat.body);
  return append_tag(message.SerializeAsString());
}

std::string HeartbeatCodec::append_tag(std::string body) const {
  std::array<std::uint8_t, kTagSize> tag{};
  boost::endian::store_little_u64(tag.data(), authenticator_.compute_tag(to_bytes(body)));
  body += to_string_view(tag);
  return body;
}

Result<Heartbeat> HeartbeatCodec::decode_heartbeat(Bytes datagram) const {
  if (datagram.size() < kTagSize || datagram.size() > kMaxHeartbeatSize) {
    return make_error("heartbeat has {} bytes, expected {} to {}", datagram.size(), kTagSize, kMaxHeartbeatSize);
  }
  const Bytes body = datagram.first(datagram.size() - kTagSize);
  if (!authenticator_.verify_tag(body, boost::endian::load_little_u64(datagram.last(kTagSize).data()))) {
    return make_error("heartbeat tag does not match the cluster secret");
  }
  proto::Heartbeat message;
  if (!message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error("heartbeat is not a protobuf message");
  }
  HeartbeatReader reader(message.record());
  Heartbeat heartbeat = reader.read_heartbeat(message);
  if (const Result<> result = reader.get_result(); !result) return make_error("heartbeat {}", result.error());
  return heartbeat;
}

}  // namespace pomona::failover
