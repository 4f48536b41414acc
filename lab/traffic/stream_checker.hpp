// Checks every received packet of one stream, and records whatever the verdict must judge.
#pragma once

#include "lab/traffic/evidence_recorder.hpp"
#include "packet/rtp.hpp"

namespace pomona::lab {

struct ReceivedPacket {
  Bytes bytes;
  bool is_rtcp = false;
  // The low 16 bits.
  std::uint16_t epoch = 0;
  TimePoint arrival_time;
};

class StreamChecker {
 public:
  StreamChecker() = default;
  StreamChecker(const CallProfile& profile, StreamId stream);

  // Sets the stream's only valid SSRC, or checks it against that of earlier packets.
  void check_ssrc(Ssrc ssrc, TimePoint now, EvidenceRecorder& recorder);
  // `profile` is the constructor's. It is read only for unusual packets.
  void check_packet(const ReceivedPacket& packet, const CallProfile& profile, EvidenceRecorder& recorder);

  StreamId get_stream() const { return stream_; }
  const Reception& get_first_reception() const { return first_; }
  const Reception& get_last_reception() const { return last_; }
  std::uint32_t get_digit_count() const { return digit_count_; }
  bool has_unrecorded_loss() const { return has_unrecorded_loss_; }

 private:
  void check_audio(const packet::RtpPacket& rtp, const ReceivedPacket& packet, const CallProfile& profile,
                   EvidenceRecorder& recorder);
  void check_digit(const packet::RtpPacket& rtp, TimePoint now, const CallProfile& profile, EvidenceRecorder& recorder);
  void check_rtcp(const ReceivedPacket& packet, EvidenceRecorder& recorder);
  void check_header(const packet::RtpHeader& header, TimePoint now, EvidenceRecorder& recorder);
  void check_timestamp(const packet::RtpHeader& header, const Reception& reception, const CallProfile& profile,
                       EvidenceRecorder& recorder) const;
  Duration measure_timestamp_excess(const Reception& reception, std::uint32_t timestamp,
                                    const CallProfile& profile) const;
  // Returns false if `reception` is older than the last.
  bool check_discontinuity(const Reception& reception, std::uint32_t timestamp, const CallProfile& profile,
                           EvidenceRecorder& recorder);
  bool is_at_border() const { return get_direction(stream_) == Direction::to_border; }

  // An audio packet in order reads only this first group, which fits in a cache line.
  Reception last_;
  StreamId stream_{};
  // The one in its tags.
  StreamId source_stream_{};
  std::uint32_t interval_us_ = 0;
  Ssrc ssrc_{};
  std::uint32_t timestamp_ = 0;
  AudioFormat format_;
  std::uint16_t sequence_number_ = 0;
  // The largest step above 1 since `last_`, or 0.
  std::uint16_t sequence_step_ = 0;
  bool has_ssrc_ = false;
  bool has_sequence_number_ = false;
  bool is_full_rate_ = false;
  bool is_regular_ = true;
  bool is_transcoded_ = false;
  bool has_unrecorded_loss_ = false;

  Reception first_;
  TimePoint digit_start_time_ = TimePoint::min();
  std::uint32_t digit_timestamp_ = 0;
  std::uint32_t digit_count_ = 0;
  bool is_digit_complete_ = false;
};

}  // namespace pomona::lab
