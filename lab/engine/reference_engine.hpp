#pragma once

#include "lab/engine/batch_schedule.hpp"
#include "lab/traffic/engine_traffic.hpp"
#include "recording/recorder.hpp"
#include "service/session_table.hpp"

namespace pomona::lab {

struct ReferenceEngineConfig {
  std::uint32_t engine_index = 0;
  std::uint64_t seed = 0;
  std::filesystem::path prompt_directory;
  recording::RecorderConfig recorder;
  Ipv4Address media_address{};
  Duration batch_interval{};
};

// Serves load calls, whose engine_parameters hold a CallProfile, with tagged payloads, and passes all others to the
// sessions of pomona-engine.
class ReferenceEngine final : public engine::Application {
 public:
  ReferenceEngine(const ReferenceEngineConfig& config, RecordStore& records);

  bool can_refuse(const proto::Call& call) const override;
  void start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) override;
  void update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                      TimePoint now) override;
  void stop_session(engine::SessionIndex index, TimePoint now) override;
  void handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                      engine::MediaOutput& output) override;
  void handle_unmatched_packet(const packet::TunnelPacket& tunnel, TimePoint now) override;
  void handle_tick(TimePoint now, engine::MediaOutput& output) override;
  bool is_healthy(TimePoint) const override { return !is_stalled_; }
  const BatchSchedule& get_batch_schedule() const { return batch_schedule_; }

  // Any thread may call these.
  void set_media_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  std::uint64_t get_session_count() const { return session_count_; }
  std::uint64_t get_cost_in_use() const { return cost_in_use_; }
  std::uint64_t get_received_packet_count() const { return received_packet_count_; }

 private:
  // Aligned so that it lies in one cache line.
  struct alignas(32) Session {
    // Has no legs for a call with real audio.
    LoadSession load;
    std::uint32_t cost = 0;

    bool is_load_call() const { return load.leg_count != 0; }
  };

  BatchSchedule batch_schedule_;
  audio::DiskThread disk_thread_;
  audio::PromptLibrary prompts_;
  codec::CodecTable codecs_ = codec::list_standard_codecs();
  recording::Recorder recorder_;
  service::LoadAccount load_account_{UINT32_MAX};
  service::SessionTable audio_sessions_;
  // Valid during handle_tick.
  engine::MediaOutput* output_ = nullptr;
  EngineTraffic traffic_;
  std::vector<Session> sessions_;

  std::atomic<bool> is_stalled_ = false;
  std::atomic<std::uint64_t> session_count_ = 0;
  std::atomic<std::uint64_t> cost_in_use_ = 0;
  std::atomic<std::uint64_t> received_packet_count_ = 0;
};

}  // namespace pomona::lab
