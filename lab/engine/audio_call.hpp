#pragma once

#include "audio/prompt_player.hpp"
#include "common/payload_formats.hpp"
#include "engine/result_reporter.hpp"
#include "lab/engine/recorder.hpp"
#include "lab/engine/rtp_session.hpp"

namespace pomona::lab {

struct AudioResources {
  audio::DiskThread& disk_thread;
  audio::PromptLibrary& prompts;
  std::filesystem::path recording_directory;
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
    TimePoint pending_time;
    bool pending_marker = true;
    TimePoint last_audio_time;
    // An error while the other leg sends only a codec that cannot be transcoded for this one.
    Result<> transcoding_status;

    std::size_t get_packet_sample_count() const { return audio::count_packet_samples(description); }
    std::optional<audio::Samples> decode_payload(const PayloadFormat& format, Bytes payload);
    // Sends `payload`, in the leg's codec, in packets of the leg's ptime.
    void send_audio(Bytes payload, std::uint32_t timestamp, TimePoint now, engine::MediaOutput& output);
    void flush_pending_audio(TimePoint now, engine::MediaOutput& output);
    void send_pending_audio(std::size_t size, TimePoint now, engine::MediaOutput& output);
  };

  struct Input {
    packet::RtpPacket rtp;
    // Null if the payload type was not negotiated.
    const PayloadFormat* format;
    std::optional<audio::Samples> samples;
    bool is_in_order;
  };

  static void forward_rtp(const Leg& source, Leg& destination, const Input& input, TimePoint now,
                          engine::MediaOutput& output);
  void play_prompt(TimePoint now, engine::MediaOutput& output);
  // Starts and stops recorders as the service requires, and replaces those that have failed.
  void update_recorders(TimePoint now);
  // Returns nothing while a file is being opened.
  std::optional<Result<>> poll_status(TimePoint now);

  const AudioResources& resources_;
  std::uint32_t seed_;
  engine::SessionDescription description_;
  proto::Service service_;
  std::vector<Leg> legs_;
  std::optional<audio::PromptPlayer> prompt_;
  Result<> codec_status_;
  TimePoint recorder_update_time_;
  engine::ResultReporter reporter_;
};

}  // namespace pomona::lab
