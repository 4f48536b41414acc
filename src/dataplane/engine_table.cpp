#include "dataplane/engine_table.hpp"

#include <absl/container/inlined_vector.h>

#include <boost/endian/conversion.hpp>

#include "packet/rtp.hpp"

namespace pomona::dataplane {
namespace {

// Steers replies to worker 0.
constexpr std::uint16_t kProbePort = get_tunnel_port(LegSlot{0});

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
  histories_[index] = {.loss = LossEstimator(context_.shared.media_paths.loss_fraction)};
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
  if (context_.is_first_worker()) publish_loss();
}

std::uint64_t EngineTable::count_unanswered_probes(std::size_t engine_index, std::uint64_t sequence_number) const {
  const std::uint64_t first_number =
      std::max(engines_[engine_index].min_reply_sequence_number, histories_[engine_index].first_sequence_number);
  return sequence_number - std::min(first_number, sequence_number);
}

// A loss on the paths to a minority of the engines is not this relay's.
void EngineTable::publish_loss() {
  absl::InlinedVector<double, 64> fractions;
  std::size_t lossy_count = 0;
  bool has_recent_loss = false;
  std::uint32_t reachable_count = 0;
  for (std::size_t index = 0; index < index_limit_; ++index) {
    const ProbeHistory& history = histories_[index];
    if (!history.loss.has_recent_reply(context_.now)) continue;
    // Under heavy loss the next reply comes late, and until then this relay must not seem better than another.
    const std::uint64_t unanswered_count = count_unanswered_probes(index, history.last_sequence_number);
    const bool has_ended = context_.role.is_active && !history.loss.is_ongoing(context_.now);
    fractions.push_back(has_ended ? 0 : history.loss.estimate_loss_fraction(unanswered_count, context_.now));
    lossy_count += history.loss.is_lossy(context_.now) ? 1 : 0;
    has_recent_loss |= history.loss.has_recent_loss(context_.now);
    const bool is_drained = std::ranges::binary_search(drained_engines_, static_cast<EngineIndex>(index));
    reachable_count += !is_drained && history.loss.is_reachable(context_.now) ? 1 : 0;
  }
  auto* const median = fractions.begin() + fractions.size() / 2;
  std::ranges::nth_element(fractions, median);
  context_.shared.media_paths.loss_fraction = fractions.empty() ? 0 : *median;
  context_.shared.media_paths.is_lossy = 2 * lossy_count > fractions.size();
  context_.shared.media_paths.has_recent_loss = has_recent_loss;
  context_.shared.media_paths.reachable_engine_count = reachable_count;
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
  history.loss.record_reply(count_unanswered_probes(to_underlying(reply->echo.engine), sequence_number), context_.now);
  engine.min_reply_sequence_number = sequence_number + 1;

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
                                  .loss = {history.loss.get_loss_fraction(), history.loss.is_lossy(context_.now),
                                           history.loss.has_recent_loss(context_.now)}});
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
