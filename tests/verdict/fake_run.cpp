#include "tests/verdict/fake_run.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "packet/rtcp.hpp"

namespace pomona::lab {
namespace {

constexpr VirtualEndpointSpace kVirtualEndpoints{kMediaNetwork.address + 256};

}  // namespace

void PrintTo(const Violations& violations, std::ostream* output) {
  const boost::json::value counters = boost::json::value_from(violations);
  for (const auto& counter : counters.as_object()) {
    if (counter.value() != 0) *output << counter.key() << '=' << counter.value() << ' ';
  }
}

void FakePacket::edit_header(const std::function<void(packet::RtpHeader&)>& edit) {
  packet::RtpHeader header = packet::parse_rtp(bytes)->header;
  edit(header);
  packet::rewrite_rtp_header(bytes.data(), header);
}

FakeRun::Engine::Engine(FakeRun& run, std::uint32_t index)
    : traffic(index, index + 100, store, [&run, index](const packet::TunnelHeader& header, std::size_t size) {
        return run.allocate_packet(run.calls_[to_underlying(header.pin_token)], true,
                                   header.type == packet::TunnelType::rtcp, index, size);
      }) {}

FakeRun::FakeRun()
    : border_(kBorderEndpoints, 1, border_store_, [this](const LegRoute& route, bool is_rtcp, std::size_t size) {
        FakeCall& call = calls_[to_underlying(*kVirtualEndpoints.find_slot(route.endpoints.remote))];
        return allocate_packet(call, false, is_rtcp, call.engine_index, size);
      }) {
  plan.scenario.traffic.calls = 1;
  plan.groups.push_back({.relays = {{{.type = NodeType::relay, .name = "relay-0", .groups = {0}}}}});
  plan.groups.push_back({.relays = {{{.type = NodeType::relay, .name = "relay-1", .groups = {1}}}}});
  plan.borders.push_back({{.type = NodeType::border, .name = "border-0", .groups = {0}}});
  for (std::uint32_t index = 0; index < 3; ++index) {
    plan.engines.push_back(
        {{.type = NodeType::engine, .index = index, .name = fmt::format("engine-{}", index)}, kEngineCapacity});
    engines_.emplace_back(*this, index);
  }
  log.start_time = now;
}

CallRecord& FakeRun::add_call_record(CallProfile profile, SetupOutcome outcome) {
  profile.call = static_cast<CallNumber>(calls_.size());
  return *(
      calls_.emplace_back().record = writer_.append_record(CallRecord{
          .profile = profile, .scheduled_time = now, .request_time = now, .response_time = now, .outcome = outcome}));
}

FakeCall& FakeRun::prepare_call(const CallProfile& profile, LegSlot slot, std::uint32_t engine_index) {
  CallRecord& record = add_call_record(profile, SetupOutcome::acknowledged);
  record.engine_index = engine_index;
  FakeCall& call = calls_.back();
  call.slot = slot;
  call.virtual_endpoint = kVirtualEndpoints.get_endpoint(LegSlot{to_underlying(record.profile.call)});
  call.ssrc = Ssrc{to_underlying(record.profile.call) + 1};
  border_.prepare_leg(slot, record.profile, 0);
  return call;
}

void FakeRun::acknowledge_call(FakeCall& call) {
  call.record->response_time = now;
  border_.start_leg(call.slot, call.virtual_endpoint, call.ssrc, now);
}

FakeCall& FakeRun::start_call(const CallProfile& profile, std::uint32_t engine_index) {
  FakeCall& call = prepare_call(profile, static_cast<LegSlot>(calls_.size()), engine_index);
  pin_call(call, engine_index);
  acknowledge_call(call);
  return call;
}

void FakeRun::pin_call(FakeCall& call, std::uint32_t engine_index) {
  const CallProfile& profile = call.record->profile;
  call.engine_index = engine_index;
  call.sessions[engine_index] = engines_[engine_index].traffic.open_session(
      profile, GroupId{}, PinToken{to_underlying(profile.call)}, {&call.slot, 1}, now);
}

void FakeRun::open_stale_session(const FakeCall& call, std::uint32_t engine_index) {
  FakeCall copy = call;
  pin_call(copy, engine_index);
  engines_[engine_index].traffic.close_session(copy.sessions[engine_index], now);
}

void FakeRun::end_call(FakeCall& call, bool is_teardown_lost) {
  call.record->end_time = now;
  border_.end_leg(call.slot, now);
  if (is_teardown_lost) return;
  call.record->teardown_response_time = now;
  engines_[call.engine_index].traffic.close_session(call.sessions.extract(call.engine_index).mapped(), now);
}

void FakeRun::apply_fault(FaultAction action, const NodePlan& target, Duration max_recovery, Duration duration) {
  log.faults.push_back({.fault = {.action = action, .max_recovery_ms = to_milliseconds(max_recovery)},
                        .targets = {&target},
                        .start_time = now,
                        .end_time = now + duration});
  if (target.type == NodeType::engine && (action == FaultAction::kill || action == FaultAction::pause)) {
    engines_[target.index].resume_time = now + duration;
  }
}

void FakeRun::advance_time(Duration duration, const Filter& filter) {
  for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
    while (!packets_.empty() && packets_.begin()->first <= now)
      deliver_packet(packets_.extract(packets_.begin()).mapped());
    border_.mark_queue_empty();
    border_.send_due_packets(now);
    for (Engine& engine : engines_) {
      if (now >= engine.resume_time) engine.traffic.send_due_packets(now);
    }
    for (FakePacket& packet : std::exchange(sent_packets_, {})) {
      if (packet.engine_index != packet.call->engine_index || packet.call->record->teardown_response_time != kNever)
        continue;
      if (packet.is_to_border) rewrite_packet(packet);
      if (filter) filter(packet);
      if (!packet.is_dropped) enqueue_packet(packet);
    }
  }
}

void FakeRun::edit_next_audio(bool is_to_border, const Filter& edit) {
  bool is_edited = false;
  advance_time(1s, [&](FakePacket& packet) {
    if (packet.is_audio() && packet.is_to_border == is_to_border && !std::exchange(is_edited, true)) edit(packet);
  });
}

void FakeRun::log_impairment(const FakePacket& packet, ImpairmentEffect effect) {
  record_impaired_frame(writer_, build_frame(packet), effect, now);
}

Report FakeRun::judge_records() {
  log.end_time = now;
  advance_time(200ms);
  log.records = {{.node = plan.borders.data(), .records = border_store_.copy_content()}};
  for (const EnginePlan& engine : plan.engines) {
    log.records.push_back({.node = &engine, .records = engines_[engine.index].store.copy_content()});
  }
  return judge_run(plan, log);
}

std::uint8_t* FakeRun::allocate_packet(FakeCall& call, bool is_to_border, bool is_rtcp, std::uint32_t engine_index,
                                       std::size_t size) {
  sent_packets_.push_back(
      {&call, is_to_border, is_rtcp, engine_index, epoch, call.virtual_endpoint, std::vector<std::uint8_t>(size)});
  return sent_packets_.back().bytes.data();
}

void FakeRun::rewrite_packet(FakePacket& packet) const {
  FakeCall& call = *packet.call;
  if (packet.is_rtcp) {
    packet.bytes.resize(packet::kRtcpHeaderSize + sizeof(Ssrc) + packet::kRtcpSenderInfoSize);
    return packet::store_big_endian(&packet.bytes[packet::kRtcpHeaderSize], call.ssrc);
  }
  packet.edit_header([&](packet::RtpHeader& header) {
    if (std::exchange(call.source, header.ssrc) != header.ssrc) {
      call.sequence_offset = call.sequence_number + 1 - header.sequence_number;
      call.timestamp_offset =
          now.time_since_epoch() / 1ms * get_audio_format(call.record->profile, Direction::to_border).ticks_per_ms -
          header.timestamp;
    }
    header.ssrc = call.ssrc;
    header.timestamp += call.timestamp_offset;
    call.sequence_number = header.sequence_number += call.sequence_offset;
  });
}

void FakeRun::deliver_packet(const FakePacket& packet) {
  std::vector<std::uint8_t> frame = build_frame(packet);
  if (packet.is_to_border) return border_.receive_frames(std::array{MutableBytes(frame)}, now, {});
  Engine& engine = engines_[packet.engine_index];
  const packet::TunnelPacket tunnel = *packet::parse_tunnel(packet::parse_udp_frame(frame)->payload);
  if (now < engine.resume_time) {
    packets_.emplace(engine.resume_time, packet);
  } else if (packet.call->sessions.contains(packet.engine_index)) {
    engine.traffic.receive_packet(packet.call->sessions[packet.engine_index], tunnel, now);
  } else {
    engine.traffic.receive_unmatched_packet(tunnel, now);
  }
}

std::vector<std::uint8_t> FakeRun::build_frame(const FakePacket& packet) {
  std::vector<std::uint8_t> payload(packet.is_to_border ? 0 : packet::kTunnelHeaderSize);
  if (!packet.is_to_border) {
    packet::write_tunnel_header(
        payload.data(),
        {.type = packet.is_rtcp ? packet::TunnelType::rtcp : packet::TunnelType::rtp, .epoch = Epoch{packet.epoch}});
  }
  std::ranges::copy(packet.bytes, std::back_inserter(payload));
  packet::UdpFrameHeader header{.source = packet.source,
                                .destination = kBorderEndpoints.get_endpoint(packet.call->slot),
                                .identification = packet.epoch};
  header.source.port += packet.is_rtcp;
  header.destination.port += packet.is_rtcp;
  return packet::build_udp_frame(header, payload);
}

}  // namespace pomona::lab
