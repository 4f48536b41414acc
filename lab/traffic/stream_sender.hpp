// Generates one stream: tagged audio, RFC 4733 digits, source changes and RTCP.
#pragma once

#include <functional>
#include <random>

#include "common/address.hpp"
#include "lab/traffic/evidence_recorder.hpp"
#include "lab/traffic/stream_schedule.hpp"

namespace pomona::lab {

// Where a leg's packets go. It is small enough to share a cache line with all that a StreamSender usually reads.
union LegRoute {
  // At a border.
  struct {
    Endpoint local;
    Endpoint remote;
  } endpoints{};
  // At an engine.
  struct {
    PinToken pin_token;
    LegSlot slot;
    GroupId group;
    std::uint8_t leg_index;
  } tunnel;
};

// What the senders of one thread share.
struct SenderContext {
  // Returns the buffer for a packet of `size` bytes, or nullptr if the packet is lost.
  std::function<std::uint8_t*(const LegRoute& route, bool is_rtcp, std::size_t size)> allocate_packet;
  // PayloadTag::sender.
  std::uint16_t sender = 0;
  std::mt19937_64 generator;
  EvidenceRecorder& recorder;
};

class StreamSender {
 public:
  StreamSender() = default;
  StreamSender(const CallProfile& profile, StreamId stream);

  // Makes the first packet due at `now`, even during silence. The others follow the schedule, so sessions that are
  // opened in one batch do not stay in phase.
  void start_stream(TimePoint now, SenderContext& context);
  // Makes the stream end after its late media.
  void end_stream(TimePoint now);

  // Sends what is due. Returns when to call it again, or kNever if the stream has ended. A late sender skips packets
  // instead of sending a burst.
  TimePoint send_due_packets(TimePoint now, const LegRoute& route, SenderContext& context);

  const CallProfile& get_profile() const { return profile_; }
  TimePoint get_first_send_time() const { return first_send_time_; }
  std::uint32_t get_digit_count() const { return digit_count_; }

 private:
  struct AudioPacket {
    std::uint32_t timestamp = 0;
    std::uint16_t sequence_number = 0;
    std::uint16_t packet_index = 0;
    AudioFormat format;
    bool marker = false;
  };

  TimePoint send_with_events(TimePoint now, const LegRoute& route, SenderContext& context);
  void send_scheduled_audio(const StreamSchedule& schedule, TimePoint now, const LegRoute& route,
                            SenderContext& context);
  AudioPacket take_audio_packet(TimePoint media_time);
  void send_audio(const AudioPacket& audio, TimePoint now, const LegRoute& route, SenderContext& context) const;
  void send_decodable_audio(const AudioPacket& audio, TimePoint now, const LegRoute& route,
                            SenderContext& context) const;
  void update_held_packets(TimePoint now, const LegRoute& route, SenderContext& context);
  void send_held_packets(TimePoint now, const LegRoute& route, SenderContext& context);
  void advance_clock(TimePoint media_time);
  void send_digit_packet(const StreamSchedule& schedule, TimePoint now, const LegRoute& route, SenderContext& context);
  void send_report(TimePoint media_time, bool has_goodbye, const LegRoute& route, SenderContext& context) const;
  void start_source(TimePoint media_time, SenderContext& context);
  void schedule_digit(const StreamSchedule& schedule, TimePoint earliest_time);
  std::uint32_t get_timestamp(TimePoint media_time) const;

  // The common case, an audio packet on time with no event before the next, reads only this first group.
  TimePoint audio_time_ = kNever;
  TimePoint event_time_;
  std::uint32_t interval_us_ = 0;
  StreamId stream_{};
  Ssrc ssrc_{};
  std::uint32_t timestamp_offset_ = 0;
  std::uint16_t sequence_number_ = 0;
  std::uint16_t packet_index_ = 0;
  AudioFormat format_;
  bool marker_ = true;
  bool is_transcoded_ = false;

  std::uint8_t digit_packet_index_ = 0;
  std::uint32_t digit_count_ = 0;
  CallProfile profile_;
  // The next packet of a digit, or the time at which to search the schedule again.
  TimePoint digit_time_ = kNever;
  TimePoint source_change_time_ = kNever;
  TimePoint report_time_ = kNever;
  TimePoint end_time_ = kNever;
  TimePoint first_send_time_ = kNever;

  // Up to this media time, `timestamp_offset_` includes the effect of clock_factor.
  TimePoint clock_time_;
  // When the held packet was overtaken by its successor.
  TimePoint overtake_time_ = kNever;
  std::array<AudioPacket, Irregularities::kMaxBurstSize> held_packets_{};
  std::uint8_t held_count_ = 0;
};

}  // namespace pomona::lab
