#pragma once

#include <random>
#include <set>

#include "agent/call_pool.hpp"
#include "agent/codec_monitor.hpp"
#include "agent/health_check.hpp"
#include "agent/input_queue.hpp"
#include "agent/kernel_forwarder.hpp"
#include "agent/pause_filler.hpp"
#include "agent/redundancy.hpp"
#include "agent/resampler_padding.hpp"
#include "agent/ssrc_alias.hpp"
#include "agent/tone_inserter.hpp"
#include "audio/prompt_player.hpp"
#include "engine/result_reporter.hpp"
#include "packet/rtp.hpp"

namespace pomona::agent {

// What all sessions share.
struct SessionContext {
  BackendDriver& driver;
  CallPool& pool;
  const HealthCheck& health_check;
  audio::PromptLibrary& prompts;
  // Null if the agent forwards all packets itself.
  KernelForwarder* kernel_forwarder = nullptr;
  // How many recorded or transcoded calls a surviving engine can start within the deadline of a re-pin. No prepared
  // call serves them, so this engine admits only that many for each other engine.
  std::uint32_t max_slow_setup_count = UINT32_MAX;
  // The sessions that have such a call.
  std::uint32_t slow_session_count = 0;
  // Valid during Application::handle_tick.
  engine::MediaOutput* output = nullptr;
  SessionLoad load{};
  // Sessions whose handle_tick must be called in the next tick.
  std::set<engine::SessionIndex> due_sessions;
  std::mt19937 random{std::random_device()()};
};

// Serves one session of the relay with a call of two parties in the engine:
//
//   bridge  party N is leg N
//   echo    the leg sends as party 0, and receives what party 1 does
//   prompt  the leg is party 0; the agent sends the prompt as party 1
class Session final : private BackendCall::Observer {
 public:
  Session(SessionContext& context, engine::SessionIndex index);
  Session(const Session&) = delete;
  ~Session() override;

  // Must be called before the other functions.
  void set_description(const engine::SessionDescription& description, TimePoint now);
  // Takes a packet from the relay that the kernel has not forwarded, or one of the session's prompt.
  void handle_relay_packet(packet::TunnelPacket tunnel, TimePoint now);
  // Call it when the session is due, and also several times per second.
  void handle_tick(TimePoint now);

 private:
  struct PromptSource {
    audio::PromptPlayer player;
    std::unique_ptr<audio::AudioCodec> encoder;
    packet::RtpHeader header;
  };

  void handle_status_change() override;
  void handle_engine_packet(std::size_t party_index, MutableBytes packet) override;

  // Fails if the other engines could not take over one more recorded or transcoded call in time.
  Result<> admit_slow_setup(std::uint32_t other_engine_count) const;
  void set_slow_setup(bool has_slow_setup);
  void report_status(const Result<>& status, TimePoint now);
  void create_call(TimePoint now);
  void update_load(BackendCall::Status status);
  void start_forwarding(const EngineFormats& first_formats, const EngineFormats& second_formats);
  void stop_forwarding();
  void release_held_packets(TimePoint now);
  void send_packet(std::size_t party_index, Bytes packet, TimePoint now);
  void send_output(std::size_t party_index, MutableBytes packet, TimePoint now);
  void serve_ready_call(TimePoint now);
  // `has_input` says whether the engine has got a packet since the previous call.
  void check_recording(const DiskStatus& disk, bool has_input);
  void send_prompt(TimePoint now);

  SessionContext& context_;
  engine::SessionIndex index_;
  // Null if the kernel forwarder provides the memory of `route_`.
  std::unique_ptr<Route> own_route_;
  Route* route_;
  engine::SessionDescription description_;
  engine::ResultReporter reporter_;
  // The session's part of SessionContext::load.
  SessionLoad load_;
  std::shared_ptr<const CallRequest> request_;
  // By party.
  std::array<PayloadTypes, kPartyCount> unwrapped_types_;
  bool has_slow_setup_ = false;
  // An error if admit_slow_setup has refused the latest description. The previous one, if any, is still served.
  Result<> admission_;
  // Null only if the first description has been refused.
  std::unique_ptr<BackendCall> call_;
  InputQueue input_queue_;
  // By party. Empty unless the call is transcoded.
  std::vector<DigitFilter> digit_filters_;
  std::vector<CodecMonitor> codec_monitors_;
  std::vector<PauseFiller> pause_fillers_;
  std::vector<ResamplerPadding> paddings_;
  // For each party whose audio is transcoded to G.722. The kernel does not forward such a call.
  std::array<std::optional<SsrcAlias>, kPartyCount> ssrc_aliases_;
  // For each party that gets tones in a call that is not transcoded.
  std::array<std::unique_ptr<ToneInserter>, kPartyCount> tone_inserters_;
  std::optional<PromptSource> prompt_;
  // The first error of the present call's recording.
  Result<> recording_status_;
  // A client has been told that the call is recorded, so a packet that is in no file counts as lost.
  bool is_recording_promised_ = false;
  bool has_lost_packets_ = false;
  TimePoint create_time_;
  TimePoint status_change_time_;
  TimePoint last_input_time_;
};

}  // namespace pomona::agent
