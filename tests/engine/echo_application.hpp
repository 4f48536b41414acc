#pragma once

#include <map>

#include "engine/application.hpp"

namespace pomona::test {

// Returns every packet unchanged, and checks the contract of engine::Application.
struct EchoApplication final : engine::Application {
  std::map<engine::SessionIndex, engine::SessionDescription> sessions;
  std::vector<PinToken> unmatched_pin_tokens;
  bool is_stalled = false;

  void start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint) override {
    check_invariant(sessions.emplace(index, description).second, "start_session gets an unused index");
  }
  void update_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint) override {
    sessions.at(index) = description;
  }
  void stop_session(engine::SessionIndex index, TimePoint) override {
    check_invariant(sessions.erase(index) == 1, "stop_session gets an index in use");
  }
  void handle_packets(std::span<const engine::MediaPacket> packets, TimePoint, engine::MediaOutput& output) override {
    for (const auto& [index, tunnel] : packets) {
      const engine::SessionDescription& session = sessions.at(index);
      check_invariant(tunnel.header.leg_index < session.call.legs_size(), "leg_index is less than the leg count");
      output.send_packet(session.address.make_header(tunnel.header.leg_index, tunnel.header.type), tunnel.payload);
    }
  }
  void handle_unmatched_packet(const packet::TunnelPacket& tunnel, TimePoint) override {
    unmatched_pin_tokens.push_back(tunnel.header.pin_token);
  }
  void handle_tick(TimePoint, engine::MediaOutput&) override {}
  bool is_healthy(TimePoint) const override { return !is_stalled; }
};

}  // namespace pomona::test
