#pragma once

#include "service/digit_sender.hpp"
#include "service/digit_tracker.hpp"
#include "service/prompt_sender.hpp"

namespace pomona::service {

// Adds the cost of the codec in which `leg` gets the playback and the tones of `controls`, or returns why there is
// none.
Result<> add_playback_cost(const codec::CodecTable& codecs, const proto::Leg& leg, const proto::LegControls& controls,
                           double& cost);

// Sends the playback and the digits of LegControls to one leg of a bridge, in place of its peer's audio.
//
// Nothing is sent before the rule has its start time, so every engine that gets the call knows what has begun.
class LegPlayer {
 public:
  void set_description(const codec::CodecTable& codecs, audio::PromptLibrary& library,
                       const engine::SessionDescription& description, int leg_index, TimePoint now);
  // Returns when it is due again, or TimePoint::max().
  TimePoint send_due_packets(Epoch epoch, TimePoint now, const LegOutput& output);

  // Takes the header of a packet from the peer, and returns false if the packet is replaced. Otherwise renumbers it, so
  // that the leg does not count the replaced packets as lost.
  bool admit_peer_packet(packet::RtpHeader& header, const std::optional<InputEvent>& event, TimePoint now);
  bool replaces_peer_audio(TimePoint now) const { return digits_.is_sending(now) || is_playing(now); }

  // Returns whether the file can be played, or nothing while it is being opened. `may_start` says whether the session
  // can serve new playbacks and digits.
  std::optional<Result<>> poll_status(bool may_start, TimePoint now, engine::PlaybackProgress& progress);
  // Returns whether something has finished since the last poll_status.
  bool has_new_progress(TimePoint now) const { return list_finished_ids(now).size() > reported_finish_count_; }

 private:
  struct Playback {
    std::uint64_t id = 0;
    PromptSender sender;
    bool is_scheduled = false;
  };

  // The latest digit of the peer.
  struct PeerDigit {
    bool has_passed = false;
    // A packet of it was replaced after an earlier one had passed. Its rest would be a second digit.
    bool is_interrupted = false;
    int end_count = 0;
    // The playback is not sent until then, because the digit's next packet has an earlier timestamp.
    TimePoint end_time = TimePoint::min();
  };

  bool admit_peer_event(const packet::RtpHeader& header, const InputEvent& input, TimePoint now);
  void set_playback(const proto::Playback& playback, audio::PromptLibrary& library, TimePoint call_start_time,
                    TimePoint now);
  bool is_playing(TimePoint now) const;
  std::vector<std::uint64_t> list_finished_ids(TimePoint now) const;

  std::optional<Playback> playback_;
  DigitSender digits_;
  std::size_t reported_finish_count_ = 0;
  // The peer's source whose packets were replaced last, and how many.
  Ssrc replaced_ssrc_{};
  std::uint16_t replaced_count_ = 0;
  bool has_replaced_last_packet_ = false;
  bool has_seen_peer_packet_ = false;
  DigitTracker peer_digits_;
  PeerDigit peer_digit_;
};

}  // namespace pomona::service
