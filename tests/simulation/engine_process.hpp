#pragma once

#include "engine/frame_transport.hpp"
#include "engine/media_plane.hpp"
#include "engine/relay_links.hpp"
#include "engine/result_reporter.hpp"
#include "tests/simulation/leg_sender.hpp"
#include "tests/simulation/relay_process.hpp"

namespace pomona::simulation {

// An engine refuses every prompt that is not named after it, and sends the call's streams all the same.
inline bool has_prompt(std::string_view engine_name, const proto::Call& call) {
  return call.service().prompt().empty() || call.service().prompt() == engine_name;
}

// The production engine library around an application that sends and checks tagged streams.
class EngineProcess final : public Process, private engine::Application, private engine::RelayLinks::Io {
 public:
  EngineProcess(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t engine_index);

  // Dials the relays that the library asked for and that have no open connection.
  void maintain_connections(Duration elapsed);
  // Resets the connections that have an end on `reset_host`.
  void reset_connections(HostIndex reset_host);
  std::size_t get_session_count() const { return sessions_.size(); }
  const engine::SessionDescription* find_session(CallNumber call) const;
  // Without `group`, of all groups.
  std::uint32_t get_load(std::optional<GroupId> group = {}) const;
  // One per group. They are equal after a start.
  void set_group_weights(const std::vector<std::uint32_t>& weights);
  void preempt_thread(Duration duration) { thread_.preempt_thread(duration); }

  // While set, the engine answers control requests and probes, but neither sends nor consumes RTP.
  TimePoint media_stalled_until;

 private:
  // What a session does about the packets that fell due while the engine was stalled.
  enum class StallRecovery : std::uint8_t { skips_packets, sends_backlog, pauses_clock };

  struct Session {
    engine::SessionDescription description;
    CallNumber call = 0;
    std::vector<LegSender> senders;
    TimePoint next_send_time;
    engine::ResultReporter reporter;
  };

  Duration poll_thread();
  void dial_relay(engine::RelayAddress address, RelayProcess& relay);
  void check_capacity() const;

  void start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) override;
  void update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                      TimePoint now) override;
  void stop_session(engine::SessionIndex index, TimePoint now) override;
  void handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                      engine::MediaOutput& output) override;
  void handle_tick(TimePoint now, engine::MediaOutput& output) override;
  bool is_healthy(TimePoint /*now*/) const override { return scheduler.get_time() >= media_stalled_until; }

  void start_dialing(engine::RelayAddress relay) override { dialers_.try_emplace(relay); }
  void stop_dialing(engine::RelayAddress relay) override;
  void send_frame(net::ConnectionId id, std::string frame) override;
  void close_connection(net::ConnectionId id) override { connections_.at(id)->close_connection(Connection::client); }
  void send_datagram(engine::LinkDatagram datagram) override {
    media_plane_.get_link_mailbox().outgoing.push(datagram);
  }
  void submit_commands(std::vector<engine::MediaCommand>& commands) override {
    media_plane_.submit_commands(std::exchange(commands, {}));
  }
  std::size_t get_queued_command_count() override { return 0; }

  Environment& environment_;
  const RelayProcess::RelayTable& relays_;
  std::uint32_t capacity_;
  std::string name_;
  StallRecovery stall_recovery_ = static_cast<StallRecovery>(scheduler.draw_index(3));
  port::MemoryPort port_{get_host_mac(host)};
  engine::FrameTransport transport_{port_, 0, get_host_address(host)};
  engine::MediaPlane media_plane_{get_host_address(host), kClusterSecret, *this};
  engine::ControlPlane control_plane_;
  engine::RelayLinks links_{control_plane_, get_host_address(host), kClusterSecret, *this};
  Thread thread_{*this, [this] { return poll_thread(); }};
  TimePoint next_tick_time_;
  // The newest connection of each relay that is being dialed.
  std::map<engine::RelayAddress, std::shared_ptr<Connection>> dialers_;
  std::map<net::ConnectionId, std::shared_ptr<Connection>> connections_;
  std::map<engine::SessionIndex, Session> sessions_;
};

}  // namespace pomona::simulation
