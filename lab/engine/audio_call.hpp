#pragma once

#include "audio/prompt_player.hpp"
#include "lab/engine/recorder.hpp"
#include "lab/engine/rtp_session.hpp"

namespace pomona::lab {

struct AudioResources {
  audio::DiskThread& disk_thread;
  audio::PromptLibrary& prompts;
  std::filesystem::path recording_directory;
  engine::FailureHandler handle_failure;
};

// A call with real audio: echo, bridge or prompt, with optional recording. Echo is a bridge from a leg to itself.
class AudioCall {
 public:
  // `resources` must outlive this object.
  AudioCall(const AudioResources& resources, std::uint32_t seed) : resources_(resources), seed_(seed) {}

  // Must be called before the other functions.
  void set_description(const engine::SessionDescription& description, TimePoint now);
  void handle_packet(const packet::TunnelPacket& tunnel, TimePoint now, engine::MediaOutput& output);
  void handle_tick(TimePoint now, engine::MediaOutput& output);

 private:
  struct Leg {
    RtpSession rtp;
    proto::Leg description;
    // Null where the codec is not supported. The decoder follows the payload type that the SBC sends.
    std::unique_ptr<audio::AudioCodec> encoder;
    std::unique_ptr<audio::AudioCodec> decoder;
    std::string decoder_name;
    std::unique_ptr<Recorder> recorder;
    // Encoded audio that does not yet fill a packet.
    std::vector<std::uint8_t> pending_payload;
    std::uint32_t pending_timestamp = 0;
    bool pending_marker = true;
    TimePoint next_failure_time;

    std::size_t get_packet_sample_count() const { return audio::count_packet_samples(description); }
    std::optional<audio::Samples> decode_payload(const proto::Codec& codec, Bytes payload);
    // Sends `payload`, in the leg's codec, in packets of the leg's ptime.
    void send_audio(Bytes payload, std::uint32_t timestamp, TimePoint now, engine::MediaOutput& output);
    void send_pending_audio(std::size_t size, TimePoint now, engine::MediaOutput& output);
  };

  void forward_rtp(const Leg& source, Leg& destination, const packet::RtpPacket& rtp,
                   const std::optional<audio::Samples>& samples, TimePoint now, engine::MediaOutput& output);
  void play_prompt(TimePoint now, engine::MediaOutput& output);
  void report_unsupported_codec(const std::string& source_name, Leg& destination, TimePoint now);

  const AudioResources& resources_;
  std::uint32_t seed_;
  engine::SessionAddress address_;
  std::string call_id_;
  proto::Service service_;
  std::vector<Leg> legs_;
  std::optional<audio::PromptPlayer> prompt_;
  bool has_logged_codec_ = false;
};

}  // namespace pomona::lab
