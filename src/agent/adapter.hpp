#pragma once

#include <map>
#include <random>

#include "agent/call_pool.hpp"
#include "agent/capacity_probe.hpp"
#include "agent/health_check.hpp"
#include "audio/prompt_player.hpp"
#include "engine/application.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

struct AdapterConfig {
  // The agent's address toward the engine.
  Ipv4Address local_address{0x7f000001};
  Duration health_timeout = 60ms;
  std::filesystem::path prompt_directory;
  // Saves about 0.2 ms of gap per call that a re-pin brings. It is off because the engine then lists calls under
  // generic names, and a survivor in a large pool gets few calls. Turn it on where a survivor gets more than about 50.
  // See "Prepared calls" in journal/agent.md.
  std::uint32_t prepared_call_count = 0;
};

// Serves the relay's sessions with a third-party engine. Each session is a call of two parties:
//
//   bridge  party N is leg N
//   echo    the leg sends as party 0, and receives what party 1 does
//   prompt  the leg is party 0; the agent sends the prompt as party 1
class Adapter final : public engine::Application {
 public:
  // They are called on the media thread.
  struct Handlers {
    // The engine has lost its calls.
    std::function<void()> handle_restart;
    // The engine has refused a session, or its prompt cannot be loaded.
    engine::FailureHandler handle_failure;
    // The engine can now hold `capacity` cost units, which is at most the configured capacity.
    std::function<void(std::uint32_t capacity)> handle_capacity_change;
  };

  Adapter(const AdapterConfig& config, std::uint32_t capacity, const BackendFactory& make_backend, Handlers handlers);

  void start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) override;
  void update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                      TimePoint now) override;
  void stop_session(engine::SessionIndex index, TimePoint) override { sessions_.erase(index); }
  void handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now, engine::MediaOutput&) override;
  void handle_tick(TimePoint now, engine::MediaOutput& output) override;
  bool is_healthy(TimePoint now) const override { return health_check_.is_healthy(now); }

 private:
  struct PromptSource {
    audio::PromptPlayer player;
    std::unique_ptr<audio::AudioCodec> encoder;
    packet::RtpHeader header;
  };

  struct Session {
    engine::SessionDescription description;
    CallRequest request;
    std::unique_ptr<BackendCall> call;
    bool is_failure_reported = false;
    std::optional<PromptSource> prompt;
    TimePoint last_relay_packet_time;
    // Of the current call.
    TimePoint last_engine_packet_time;
  };

  void handle_restart();
  void create_call(Session& session, TimePoint now);
  void send_prompt(Session& session, TimePoint now) const;
  void forward_to_relay(Session& session, std::size_t party_index, Bytes packet);
  void report_failure(Session& session);
  void update_usable_capacity();
  std::uint32_t sum_ready_costs() const;
  void repair_calls(TimePoint now);
  std::size_t get_max_pool_size() const;
  void refill_pool();

  std::uint32_t capacity_;
  // Less than capacity_ while the engine is short of ports or sessions.
  std::uint32_t usable_capacity_ = capacity_;
  std::size_t prepared_call_count_;
  Handlers handlers_;
  audio::DiskThread disk_thread_;
  audio::PromptLibrary prompts_;
  std::mt19937 random_{std::random_device()()};
  BackendDriver driver_;
  HealthCheck health_check_;
  std::map<engine::SessionIndex, Session> sessions_;
  CallPool pool_{driver_};
  std::optional<CapacityProbe> capacity_probe_;
  engine::SessionIndex last_sampled_index_ = 0;
  TimePoint next_repair_time_;
  // Valid during handle_tick.
  engine::MediaOutput* output_ = nullptr;
};

}  // namespace pomona::agent
