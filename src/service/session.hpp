#pragma once

#include "common/prefetch.hpp"
#include "engine/result_reporter.hpp"
#include "recording/recording.hpp"
#include "service/forwarder.hpp"
#include "service/leg_player.hpp"
#include "service/load_account.hpp"

namespace pomona::service {

// What the sessions of a media thread use. Only `file_writer` is that thread's own.
struct Resources {
  const codec::CodecTable& codecs;
  audio::PromptLibrary& prompts;
  recording::FileWriter& file_writer;
  LoadAccount& load_account;
  Ipv4Address media_address{};
  // Writes a SessionLog, which shows which calls the engine served and when. Off by default because the file grows
  // without limit. The lab sets it to judge a run. See journal/native-engine.md.
  bool logs_sessions = false;
};

// Returns the load of `call`, or why `codecs` cannot serve it.
Result<Load> check_call(const codec::CodecTable& codecs, const proto::Call& call);

// One call: an echo, a bridge or a prompt, with or without a recording. A bridge may also play files and digits.
//
// All behavior follows from the latest SessionDescription and the packets, and no command is a message to the session.
// So a re-pin needs nothing but the call's rule.
class Session {
 public:
  // `resources` must outlive this object.
  Session(const Resources& resources, TimePoint now) : resources_(resources), start_time_(now) {}
  Session(const Session&) = delete;
  ~Session() { std::ignore = resources_.load_account.replace_load(accounted_load_, {}, group_share_); }

  // Must precede the other functions. handle_timer is then due at once.
  void set_description(const engine::SessionDescription& description, TimePoint now);
  // Both return when handle_timer is due, or TimePoint::max(). For a packet, an earlier result may still apply.
  TimePoint handle_packet(const packet::TunnelPacket& tunnel, TimePoint now, engine::MediaOutput& output);
  TimePoint handle_timer(Epoch epoch, TimePoint now, engine::MediaOutput& output);

  GroupId get_group() const { return address_.group; }

  // A session gets one packet per ptime, so it is rarely in the cache.
  [[gnu::always_inline]] void prefetch_leg(std::size_t leg_index) const {
    prefetch_line(this);
    prefetch_line(&legs_[leg_index]);
    prefetch_line(reinterpret_cast<const char*>(&legs_[leg_index]) + 64);
  }
  [[gnu::always_inline]] void prefetch_recording() const {
    if (recording_) recording_->prefetch_file();
  }

 private:
  struct Leg {
    // At most one is set.
    std::optional<Forwarder> forwarder;
    std::unique_ptr<PromptSender> prompt;
    // From the first playback or digit for this leg on, because it renumbers the peer's packets.
    std::unique_ptr<LegPlayer> player;
  };

  // A tentative description that waits for its files, or that this engine refuses. The call keeps its previous one.
  struct Candidate {
    engine::SessionDescription description;
    TimePoint arrival_time;
    std::vector<audio::PromptPlayer> new_files;
    // Unset while a file is being opened.
    std::optional<Result<>> status;
  };

  // Returns whether the call would lose audio that it has if this engine applied `description` and then refused it.
  bool needs_check(const engine::SessionDescription& description) const;
  std::vector<audio::PromptPlayer> open_new_files(const proto::Call& call, TimePoint now) const;
  // Applies the candidate once nothing but its recording could fail.
  void check_candidate(TimePoint now);
  void apply_description(const engine::SessionDescription& description, TimePoint now);
  void set_leg(const engine::SessionDescription& description, std::size_t index, TimePoint now);
  void forward_past_player(packet::TunnelPacket tunnel, TimePoint now, const LegOutput& output);
  LegOutput get_forwarder_output(std::size_t leg_index, engine::MediaOutput& output) const {
    return {output, address_, is_bridge_ ? 1 - leg_index : leg_index};
  }
  // Returns nothing while a file is being opened.
  std::optional<Result<>> poll_status(TimePoint now);
  Result<> account_load(const Result<Load>& load);
  void report_status(TimePoint now, engine::MediaOutput& output);

  engine::SessionAddress address_;
  bool is_bridge_ = false;
  bool has_player_ = false;
  bool is_recording_paused_ = false;
  std::unique_ptr<recording::Recording> recording_;
  std::array<Leg, kMaxLegCount> legs_;
  const Resources& resources_;
  TimePoint start_time_;
  Result<Load> load_;
  Load accounted_load_;
  GroupShare group_share_;
  bool plays_media_ = false;
  std::unique_ptr<Candidate> candidate_;
  // Only for SessionDescription::checks_recording.
  std::shared_ptr<recording::FileWriter::File> disk_check_;
  TimePoint status_time_;
  engine::ResultReporter reporter_;
};

}  // namespace pomona::service
