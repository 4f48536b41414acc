#include "service/leg_player.hpp"

#include "common/playback_length.hpp"

namespace pomona::service {
namespace {

static_assert(audio::count_samples(1ms) == kPlaybackSamplesPerMs);

}  // namespace

Result<> add_playback_cost(const codec::CodecTable& codecs, const proto::Leg& leg, const proto::LegControls& controls,
                           double& cost) {
  const bool needs_tones = !controls.digits().empty() &&
                           PayloadFormats(leg, LegDirection::to_sbc).find_format(is_telephone_event) == nullptr;
  if (!controls.has_playback() && !needs_tones) return {};
  return create_source_packetizer(codecs, leg, cost).map([](const auto&) {});
}

void LegPlayer::set_description(const codec::CodecTable& codecs, audio::PromptLibrary& library,
                                const engine::SessionDescription& description, int leg_index, TimePoint now) {
  digits_.set_description(codecs, description, leg_index, now);
  const proto::LegControls& controls = get_leg_controls(description.call, leg_index);
  if (!controls.has_playback()) return playback_.reset();
  set_playback(controls.playback(), library, description.start_time, now);
  playback_->sender.source.set_leg(codecs, description.call.legs(leg_index));
}

void LegPlayer::set_playback(const proto::Playback& playback, audio::PromptLibrary& library, TimePoint call_start_time,
                             TimePoint now) {
  const bool is_known = playback_ && playback_->id == playback.id();
  if (!is_known) playback_ = {playback.id(), {{library, "file", playback.file(), now}, AudioSource(now)}};
  if (!playback_->is_scheduled && playback.has_start_time_ms()) {
    const TimePoint start_time = call_start_time + 1ms * playback.start_time_ms();
    // No engine has started a playback that this one has known without a start time.
    playback_->sender.player.start_playing({playback.start_sample(), count_playback_samples(playback)},
                                           is_known ? std::max(start_time, now) : start_time, now);
  }
  playback_->is_scheduled = playback.has_start_time_ms();
}

TimePoint LegPlayer::send_due_packets(Epoch epoch, TimePoint now, const LegOutput& output) {
  const TimePoint deadline = digits_.send_due_packets(epoch, now, output);
  if (!playback_ || !playback_->is_scheduled) return deadline;
  PromptSender& sender = playback_->sender;
  const bool is_in_digit = digits_.is_sending(now) || now < peer_digit_.end_time;
  const TimePoint frame_time = sender.send_due_packets(now, is_in_digit ? nullptr : &output);
  const TimePoint end_time = sender.player.get_end_time();
  return now < end_time ? std::min({deadline, frame_time, end_time}) : deadline;
}

bool LegPlayer::is_playing(TimePoint now) const {
  if (!playback_ || !playback_->is_scheduled || playback_->sender.source.get_packet_sample_count() == 0) return false;
  const audio::PromptPlayer& player = playback_->sender.player;
  return now >= player.get_start_time() && now < player.get_end_time() && !player.has_failed();
}

bool LegPlayer::admit_peer_event(const packet::RtpHeader& header, const InputEvent& input, TimePoint now) {
  const bool is_replaced = digits_.is_sending(now) || (is_playing(now) && input.becomes_tone);
  const DigitTracker::Age age = peer_digits_.track_event(header, input.event, now).age;
  if (age == DigitTracker::Age::previous_digit) return !is_replaced;
  // A digit's start may have passed before this object existed.
  if (age == DigitTracker::Age::new_digit) peer_digit_ = {.has_passed = !header.marker && !has_seen_peer_packet_};
  const bool follows_playback = peer_digit_.end_count > 0 && now >= peer_digit_.end_time && is_playing(now);
  if (is_replaced || follows_playback || peer_digit_.is_interrupted) {
    peer_digit_.is_interrupted = peer_digit_.has_passed;
    return false;
  }
  peer_digit_.has_passed = true;
  peer_digit_.end_count += input.event.is_end ? 1 : 0;
  peer_digit_.end_time = peer_digit_.end_count < kEndPacketCount ? now + DigitTracker::kMaxPacketInterval : now;
  return true;
}

bool LegPlayer::admit_peer_packet(packet::RtpHeader& header, const std::optional<InputEvent>& event, TimePoint now) {
  const bool is_admitted = event ? admit_peer_event(header, *event, now) : !replaces_peer_audio(now);
  has_seen_peer_packet_ = true;
  if (!is_admitted) {
    if (std::exchange(replaced_ssrc_, header.ssrc) != header.ssrc) replaced_count_ = 0;
    ++replaced_count_;
    has_replaced_last_packet_ = true;
    return false;
  }
  if (header.ssrc != replaced_ssrc_) return true;
  header.sequence_number -= replaced_count_;
  if (!event) header.marker |= std::exchange(has_replaced_last_packet_, false);
  return true;
}

std::vector<std::uint64_t> LegPlayer::list_finished_ids(TimePoint now) const {
  engine::PlaybackProgress progress;
  digits_.add_progress(/*is_ready=*/false, now, progress);
  if (playback_ && playback_->is_scheduled && now >= playback_->sender.player.get_end_time()) {
    progress.finished_ids.push_back(playback_->id);
  }
  return std::move(progress.finished_ids);
}

std::optional<Result<>> LegPlayer::poll_status(bool may_start, TimePoint now, engine::PlaybackProgress& progress) {
  reported_finish_count_ = list_finished_ids(now).size();
  digits_.add_progress(may_start, now, progress);
  if (!playback_) return Result<>();
  audio::PromptPlayer& player = playback_->sender.player;
  if (playback_->is_scheduled && now >= player.get_end_time()) {
    progress.finished_ids.push_back(playback_->id);
    return Result<>();
  }
  std::optional<Result<>> status = player.poll_status(now);
  if (may_start && !playback_->is_scheduled && status && *status) {
    progress.ready_items.emplace_back(playback_->id, player.get_file_sample_count());
  }
  return status;
}

}  // namespace pomona::service
