#include "dataplane/engine_table.hpp"

#include <absl/container/inlined_vector.h>

#include <boost/endian/conversion.hpp>

#include "packet/rtp.hpp"

namespace pomona::dataplane {
namespace {

// Steers replies to worker 0.
constexpr std::uint16_t kProbePort = get_tunnel_port(LegSlot{0});

// An engine is silent after this long without a reply, if kMinSilentProbeCount probes are unanswered.
constexpr Duration kSilenceTimeout = 30ms;
constexpr std::uint64_t kMinSilentProbeCount = 4;
// Only a relay that probes as often as an active can confirm an engine.
constexpr Duration kMaxConfirmationAge = 20ms;
// Three and ten probes of an idle standby.
constexpr Duration kMinOutageDuration = 150ms;
constexpr Duration kReachabilityTimeout = 500ms;

// A probe to a candidate MAC carries this instead of the incarnation, so that its reply shows where it was sent.
Incarnation bind_to_mac(Incarnation incarnation, const MacAddress& mac) {
  return Incarnation{to_underlying(incarnation) ^ boost::endian::load_big_u48(mac.data())};
}

}  // namespace

void EngineTable::set_engine(const SetEngine& command) {
  const std::size_t index = to_underlying(command.engine);
  check_invariant(index < kMaxEngineCount, "SetEngine.engine is less than kMaxEngineCount");
  if (engines_[index].address != command.address) neighbors_.get_neighbor(engines_[index].next_hop).is_engine = false;
  neighbors_.release_neighbor(engines_[index].next_hop);
  engines_[index] = {command.address, neighbors_.acquire_next_hop(command.address)};
  index_limit_ = std::max(index_limit_, index + 1);
  histories_.resize(index_limit_);
  // A new engine must not seem better than the others because it has missed this relay's own losses.
  histories_[index] = {.loss = LossEstimator(context_.shared.media_paths.average_loss)};
}

void EngineTable::send_probes() {
  const DataplaneConfig& config = context_.config;
  const SetRole& role = context_.role;
  const std::uint64_t sequence_number = context_.shared.probe_sequence_number;
  // Without the permission, an active probes as a standby does.
  const bool is_active = context_.may_transmit(context_.now);
  const Fencing fencing = is_active ? Fencing::required : Fencing::exempt;
  const Endpoint source{is_active ? config.endpoint_space.first_address : config.media_address, kProbePort};

  for (std::size_t index = 0; index < index_limit_; ++index) {
    const Neighbor& next_hop = neighbors_.get_neighbor(engines_[index].next_hop);
    if (!next_hop.is_resolved) continue;
    link_monitor_.record_probe();
    ProbeHistory& history = histories_[index];
    if (sequence_number > history.last_sequence_number + 1) history.first_sequence_number = sequence_number;
    history.last_sequence_number = sequence_number;
    const Endpoint destination{engines_[index].address, kProbePort};
    if (role.is_active) send_canary(fencing, next_hop.mac, source, destination);
    const auto send_probe = [&](const MacAddress& mac, Incarnation incarnation) {
      const packet::Probe probe{
          config.group, role.epoch, {static_cast<EngineIndex>(index), sequence_number, incarnation}, is_active};
      transmitter_.send_udp(fencing, mac, source, destination, packet::kProbeSize,
                            [&](std::uint8_t* output) { packet::write_probe(output, probe, source.address, key_); });
    };
    send_probe(next_hop.mac, config.incarnation);
    if (const auto& mac = next_hop.candidate_mac) send_probe(*mac, bind_to_mac(config.incarnation, *mac));
  }
  if (!context_.is_first_worker()) return;
  publish_engine_counts();
  publish_loss();
}

std::uint64_t EngineTable::count_unanswered_probes(std::size_t engine_index, std::uint64_t sequence_number) const {
  const std::uint64_t first_number =
      std::max(engines_[engine_index].min_reply_sequence_number, histories_[engine_index].first_sequence_number);
  return sequence_number - std::min(first_number, sequence_number);
}

bool EngineTable::is_silent(std::size_t engine_index) const {
  const ProbeHistory& history = histories_[engine_index];
  return !history.loss.has_replied_since(context_.now - kSilenceTimeout) &&
         (!history.loss.has_replied_since(TimePoint::min()) ||
          count_unanswered_probes(engine_index, history.last_sequence_number) >= kMinSilentProbeCount);
}

void EngineTable::publish_engine_counts() {
  const TimePoint now = context_.now;
  std::uint32_t reachable_count = 0;
  std::uint32_t responsive_count = 0;
  std::uint32_t confirmed_count = 0;
  for (std::size_t index = 0; index < index_limit_; ++index) {
    ProbeHistory& history = histories_[index];
    const bool is_drained = std::ranges::binary_search(drained_engines_, static_cast<EngineIndex>(index));
    if (!is_drained) history.usable_time = now;
    if (is_drained || !history.loss.has_replied_since(now - kMinOutageDuration)) history.outage_time = now;
    reachable_count += !is_drained && history.loss.has_replied_since(now - kReachabilityTimeout) ? 1 : 0;
    // An engine whose control link has been reset still carries its calls, and usually reconnects.
    responsive_count += history.usable_time > now - kReachabilityTimeout && !is_silent(index) ? 1 : 0;
    confirmed_count +=
        history.outage_time < now - kConfirmationDelay && history.loss.has_replied_since(now - kMaxConfirmationAge) ? 1
                                                                                                                    : 0;
  }
  MediaPaths& paths = context_.shared.media_paths;
  paths.reachable_engine_count = reachable_count;
  paths.responsive_engine_count = responsive_count;
  paths.confirmed_engine_count = confirmed_count;
}

// A loss on the paths to half of the engines or fewer is not this relay's.
void EngineTable::publish_loss() {
  absl::InlinedVector<ProbeLoss, 64> losses;
  for (const ProbeHistory& history : histories_) {
    if (history.loss.has_replied_since(context_.now - kReachabilityTimeout)) losses.push_back(history.loss.get_loss());
  }
  const std::size_t count = (losses.size() + 1) / 2;
  std::ranges::nth_element(losses, losses.begin() + count, {}, &ProbeLoss::average);
  ProbeLoss mean;
  for (const ProbeLoss& loss : std::span(losses).first(count)) {
    mean.recent += loss.recent / static_cast<double>(count);
    mean.average += loss.average / static_cast<double>(count);
  }
  context_.shared.media_paths.recent_loss = mean.recent;
  context_.shared.media_paths.average_loss = mean.average;
}

void EngineTable::handle_probe_reply(Endpoint source, Endpoint destination, Bytes payload) {
  const DataplaneConfig& config = context_.config;
  const auto reply = packet::parse_probe_reply(payload, source.address, key_);
  if (!reply || destination.port != kProbePort || !context_.is_first_worker() || reply->group != config.group ||
      to_underlying(reply->echo.engine) >= index_limit_ || get_engine(reply->echo.engine).address != source.address) {
    return context_.count_drop(DropReason::not_authenticated);
  }
  const std::uint64_t sequence_number = reply->echo.sequence_number;
  Engine& engine = engines_[to_underlying(reply->echo.engine)];
  if (reply->echo.relay_incarnation != config.incarnation) {
    const std::optional<MacAddress>& mac = neighbors_.get_neighbor(engine.next_hop).candidate_mac;
    if (!mac || reply->echo.relay_incarnation != bind_to_mac(config.incarnation, *mac) ||
        sequence_number < engine.min_reply_sequence_number) {
      return context_.count_drop(DropReason::not_authenticated);
    }
    return neighbors_.adopt_candidate(engine.next_hop);
  }
  context_.shared.permission.record_epoch(reply->epoch);
  if (sequence_number < engine.min_reply_sequence_number) return;
  ProbeHistory& history = histories_[to_underlying(reply->echo.engine)];
  const bool was_silent = is_silent(to_underlying(reply->echo.engine));
  const std::uint64_t lost_count = count_unanswered_probes(to_underlying(reply->echo.engine), sequence_number);
  history.loss.record_reply(lost_count, context_.now);
  engine.min_reply_sequence_number = sequence_number + 1;
  // The next round may be late, if the control thread is.
  if (was_silent) publish_engine_counts();

  link_monitor_.record_probe_reply(engine.next_hop);
  neighbors_.mark_verified(engine.next_hop, engine.address);
  const bool has_crossed_guard = destination.address == config.endpoint_space.first_address;
  if (has_crossed_guard && reply->epoch == context_.role.epoch && reply->media_outage_s != 0) {
    record_media_outage(*reply);
  }
  if (context_.channel.events.write_available() == 0) return context_.count_drop(DropReason::control_overflow);
  context_.queue_event(ProbeReply{.engine = reply->echo.engine,
                                  .incarnation = reply->engine_incarnation,
                                  .sequence_number = sequence_number,
                                  .epoch = reply->epoch,
                                  .consumed_packet_count = reply->consumed_packet_count,
                                  .has_crossed_guard = has_crossed_guard,
                                  .loss = history.loss.get_loss(),
                                  .follows_lost_probe = lost_count > 0});
}

// An RTP packet of no call. It advances the engine's consumed_packet_count even when the engine has no calls.
void EngineTable::send_canary(Fencing fencing, const MacAddress& next_hop, Endpoint source, Endpoint destination) {
  const packet::TunnelHeader header{.group = context_.config.group, .epoch = context_.role.epoch};
  transmitter_.send_udp(
      fencing, next_hop, source, destination, packet::kTunnelHeaderSize + packet::kRtpHeaderSize,
      [&](std::uint8_t* output) { packet::write_rtp_header(packet::write_tunnel_header(output, header), {}); });
}

// Counting from the arrival of the reply makes the end of the media look later, which is the safe side.
void EngineTable::record_media_outage(const packet::ProbeReply& reply) {
  EpochDeadline& end_time = context_.shared.media_end_times[to_underlying(reply.echo.engine)];
  if (end_time.find_deadline(reply.epoch)) return;
  end_time.set_deadline(reply.epoch, context_.shared.read_clock() - std::chrono::seconds{reply.media_outage_s});
  ++context_.shared.media_outage_count;
}

}  // namespace pomona::dataplane
