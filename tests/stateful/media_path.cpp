#include "tests/stateful/media_path.hpp"

#include "tests/dataplane/relay_harness.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {

struct MediaPath::State : SessionRig {
  friend MediaPath;

  struct Session {
    engine::SessionIndex index = 0;
    engine::SessionDescription description;
  };

  void TestBody() override {}

  dataplane::RelayHarness relay;
  std::map<LegSlot, dataplane::SetLeg> legs;
  std::map<PinToken, Session> running_sessions;
  engine::SessionIndex session_count = 0;
};

MediaPath::MediaPath() : state_(std::make_unique<State>()) { state_->relay.activate_relay(); }

MediaPath::~MediaPath() = default;

void MediaPath::set_state(const std::map<LegSlot, dataplane::SetLeg>& legs,
                          const std::map<PinToken, proto::Call>& sessions) {
  State& state = *state_;
  for (const auto& [slot, leg] : std::exchange(state.legs, legs)) {
    if (!legs.contains(slot)) state.relay.dataplane.submit_command(dataplane::ClearLeg{slot});
  }
  for (auto& [slot, leg] : state.legs) {
    // The harness has one engine.
    leg.engine = EngineIndex{0};
    state.relay.dataplane.submit_command(leg);
  }
  state.relay.run_until_idle();

  std::erase_if(state.running_sessions, [&](const auto& entry) {
    if (!sessions.contains(entry.first)) state.sessions.stop_session(entry.second.index, state.now);
    return !sessions.contains(entry.first);
  });
  for (const auto& [token, call] : sessions) {
    auto& [index, description] = state.running_sessions[token];
    if (description.call.SerializeAsString() == call.SerializeAsString()) continue;
    description.address = {dataplane::kGroup, token};
    for (const auto& [slot, leg] : legs) {
      if (leg.pin_token == token) description.address.leg_slots[leg.leg_index] = slot;
    }
    description.call = call;
    std::ignore = state.sessions.can_refuse(call);
    if (++description.version > 1) {
      state.sessions.update_session(index, description, state.now);
    } else {
      description.start_time = state.now;
      state.sessions.start_session(index = state.session_count++, description, state.now);
    }
  }
}

void MediaPath::send_packet(LegSlot slot, std::uint8_t payload_type, Bytes payload) {
  State& state = *state_;
  const packet::RtpHeader header{false, payload_type, state.sequence_number++, state.timestamp += 160, state.ssrc};
  state.relay.receive_frame(dataplane::make_remote_frame(state.legs.at(slot), make_rtp(header, payload)));
  for (const dataplane::SentDatagram& datagram : state.relay.sent.to_engine) {
    const packet::TunnelPacket tunnel = packet::parse_tunnel(datagram.payload).value();
    const auto session = state.running_sessions.find(tunnel.header.pin_token);
    if (session == state.running_sessions.end()) continue;
    const engine::MediaPacket packet{session->second.index, tunnel};
    state.sessions.handle_packets({&packet, 1}, state.now, state.output);
    ++engine_packet_count;
  }
  state.sessions.handle_tick(state.now += 20ms, state.output);
  for (const auto& [tunnel, bytes] : std::exchange(state.output, {}).packets) {
    EXPECT_LE(bytes.size(), engine::kMaxMediaPacketSize);
    const auto leg = state.legs.find(tunnel.slot);
    if (leg != state.legs.end()) state.relay.receive_frame(dataplane::make_engine_frame(leg->second, bytes));
  }
  state.relay.advance_time(20ms);
  remote_packet_count += std::exchange(state.relay.sent, {}).to_remote.size();
  state.relay.events.clear();
}

}  // namespace pomona::test
