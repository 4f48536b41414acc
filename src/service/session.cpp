#include "service/session.hpp"

#include <cmath>

#include "common/media_controls.hpp"

namespace pomona::service {
namespace {

// A client waits for the first status of a call.
constexpr Duration kPendingStatusInterval = 2ms;
constexpr Duration kStatusInterval = 250ms;
// In the units of CodecType::cost.
constexpr double kBridgeCost = 1;

// Returns nothing if the leg's packets go nowhere.
std::optional<std::size_t> find_destination(const proto::Call& call, std::size_t leg_index) {
  if (call.service().type() == proto::Service::TYPE_ECHO) return leg_index;
  if (call.service().type() == proto::Service::TYPE_BRIDGE && call.legs_size() == 2) return 1 - leg_index;
  return std::nullopt;
}

// Returns the cost of the most costly form of `conversion` that `codecs` can serve.
double compute_max_cost(const codec::CodecTable& codecs, const proto::Conversion& conversion) {
  const codec::CodecType* offerer_type = find_codec_type(codecs, conversion.offerer_codec());
  double cost = 0;
  for (const proto::Codec& codec : conversion.answerer_codecs()) {
    const codec::CodecType* type = find_codec_type(codecs, codec);
    if (offerer_type != nullptr && type != nullptr) cost = std::max(cost, offerer_type->cost + type->cost);
  }
  return cost;
}

}  // namespace

Result<Load> check_call(const codec::CodecTable& codecs, const proto::Call& call) {
  double cost = kBridgeCost;
  // An active of release 0.3.0 ends may_need_conversion at the answer, and keeps the field that it does not know.
  if (call.may_need_conversion()) cost += compute_max_cost(codecs, call.possible_conversion());
  for (int index = 0; index < call.legs_size(); ++index) {
    Result<> result;
    if (const std::optional<std::size_t> destination = find_destination(call, index)) {
      const RouteTable routes(codecs, call.legs(index), call.legs(*destination));
      result = routes.check_voice_routes();
      cost += routes.get_cost();
    } else if (call.service().type() == proto::Service::TYPE_PROMPT) {
      result = create_source_packetizer(codecs, call.legs(index), cost).map([](const auto&) {});
    }
    if (result) result = add_playback_cost(codecs, call.legs(index), get_leg_controls(call, index), cost);
    if (!result) return tl::make_unexpected(result.error());
  }
  return Load{call.cost(), std::max<std::uint64_t>(call.cost(), std::lround(cost))};
}

void Session::set_description(const engine::SessionDescription& description, TimePoint now) {
  reporter_.set_description(description);
  group_share_ = {description.address.group, description.group_share};
  status_time_ = now;
  candidate_.reset();
  if (!needs_check(description)) return apply_description(description, now);
  candidate_ = std::make_unique<Candidate>(Candidate{description, now, open_new_files(description.call, now)});
  check_candidate(now);
}

bool Session::needs_check(const engine::SessionDescription& description) const {
  // The relay takes any answer to such a description as proof that the recording has ended.
  const bool ends_recording = !is_recording_paused_ && !description.call.service().record();
  return description.is_tentative && address_.pin_token != PinToken::none && !ends_recording;
}

std::vector<audio::PromptPlayer> Session::open_new_files(const proto::Call& call, TimePoint now) const {
  std::vector<audio::PromptPlayer> files;
  const proto::Service& service = call.service();
  if (service.type() == proto::Service::TYPE_PROMPT &&
      !(legs_[0].prompt && legs_[0].prompt->player.has_prompt(service)))
    files.emplace_back(resources_.prompts, service, now, now);
  for (const proto::LegControls& leg : call.controls().legs()) {
    if (leg.has_playback() && !leg.playback().has_start_time_ms())
      files.emplace_back(resources_.prompts, "file", leg.playback().file(), now);
  }
  return files;
}

void Session::check_candidate(TimePoint now) {
  std::optional<Result<>>& status = candidate_->status;
  for (audio::PromptPlayer& file : candidate_->new_files) {
    status = file.poll_status(now);
    if (!status || !*status) return;
  }
  status = account_load(check_call(resources_.codecs, candidate_->description.call));
  if (!*status) return;
  const std::unique_ptr<Candidate> candidate = std::move(candidate_);
  apply_description(candidate->description, candidate->arrival_time);
}

void Session::apply_description(const engine::SessionDescription& description, TimePoint now) {
  const proto::Call& call = description.call;
  address_ = description.address;
  is_bridge_ = call.service().type() == proto::Service::TYPE_BRIDGE;
  load_ = check_call(resources_.codecs, call);
  plays_media_ = plays_media(call);
  is_recording_paused_ = !call.service().record();
  if (!call.service().record()) {
    if (!call.controls().pauses_recording()) recording_.reset();
  } else if (!recording_ && load_) {
    recording_ =
        std::make_unique<recording::Recording>(resources_.file_writer, resources_.media_address, description, now);
  }
  if (recording_) recording_->set_description(description);
  disk_check_ = description.checks_recording ? resources_.file_writer.check_disk(now) : nullptr;
  for (std::size_t index = 0; index < legs_.size(); ++index) set_leg(description, index, now);
}

void Session::set_leg(const engine::SessionDescription& description, std::size_t index, TimePoint now) {
  const proto::Call& call = description.call;
  auto& [forwarder, prompt, player] = legs_[index];
  const bool has_leg = std::cmp_less(index, call.legs_size());
  if (const std::optional<std::size_t> destination = find_destination(call, index); has_leg && destination) {
    if (!forwarder) forwarder.emplace(start_time_);
    forwarder->set_legs(resources_.codecs, call.legs(index), call.legs(*destination));
  } else {
    forwarder.reset();
  }
  if (has_leg && call.service().type() == proto::Service::TYPE_PROMPT) {
    if (!prompt || !prompt->player.has_prompt(call.service())) {
      prompt = std::make_unique<PromptSender>(
          PromptSender{{resources_.prompts, call.service(), description.start_time, now}, AudioSource(now)});
    }
    prompt->source.set_leg(resources_.codecs, call.legs(index));
  } else {
    prompt.reset();
  }
  const int leg_index = static_cast<int>(index);
  if (!is_bridge_ || !forwarder) return player.reset();
  if (!player && plays_media(get_leg_controls(call, leg_index))) player = std::make_unique<LegPlayer>();
  if (!player) return;
  has_player_ = true;
  player->set_description(resources_.codecs, resources_.prompts, description, leg_index, now);
}

TimePoint Session::handle_packet(const packet::TunnelPacket& tunnel, TimePoint now, engine::MediaOutput& output) {
  if (recording_ && !is_recording_paused_) recording_->append_packet(tunnel);
  std::optional<Forwarder>& forwarder = legs_[tunnel.header.leg_index].forwarder;
  if (!forwarder) return TimePoint::max();
  const bool had_failed = forwarder->has_failed();
  const LegOutput leg_output = get_forwarder_output(tunnel.header.leg_index, output);
  if (has_player_) [[unlikely]] {
    forward_past_player(tunnel, now, leg_output);
  } else {
    forwarder->handle_packet(tunnel, now, leg_output);
  }
  if (forwarder->has_failed() == had_failed) [[likely]] {
    return forwarder->get_deadline();
  }
  return status_time_ = now;
}

void Session::forward_past_player(packet::TunnelPacket tunnel, TimePoint now, const LegOutput& output) {
  Forwarder& forwarder = *legs_[tunnel.header.leg_index].forwarder;
  LegPlayer* const player = legs_[output.leg_index].player.get();
  std::array<std::uint8_t, engine::kMaxMediaPacketSize> buffer;
  if (player != nullptr && tunnel.header.type == packet::TunnelType::rtp) {
    auto rtp = packet::parse_rtp(tunnel.payload);
    if (!rtp || tunnel.payload.size() > buffer.size() ||
        !player->admit_peer_packet(rtp->header, forwarder.find_event(*rtp), now)) {
      return;
    }
    tunnel.payload = Bytes(buffer.data(), std::ranges::copy(tunnel.payload, buffer.data()).out);
    packet::rewrite_rtp_header(buffer.data(), rtp->header);
  }
  forwarder.handle_packet(tunnel, now, output);
}

TimePoint Session::handle_timer(Epoch epoch, TimePoint now, engine::MediaOutput& output) {
  if (candidate_ && now >= status_time_) check_candidate(now);
  TimePoint deadline = TimePoint::max();
  for (std::size_t index = 0; index < legs_.size(); ++index) {
    auto& [forwarder, prompt, player] = legs_[index];
    const LegOutput own_output{output, address_, index};
    if (forwarder) {
      forwarder->handle_timer(now, get_forwarder_output(index, output));
      deadline = std::min(deadline, forwarder->get_deadline());
    } else if (prompt) {
      const bool had_started = prompt->get_start_time().has_value();
      deadline = std::min(deadline, prompt->send_due_packets(now, &own_output));
      if (prompt->get_start_time().has_value() != had_started) status_time_ = now;
    }
    if (!player) continue;
    // What the peer has sent before must not leave within the playback or a digit.
    if (player->replaces_peer_audio(now)) legs_[1 - index].forwarder->flush_output(now, own_output);
    deadline = std::min(deadline, player->send_due_packets(epoch, now, own_output));
    if (player->has_new_progress(now)) status_time_ = now;
  }
  if (now >= status_time_) report_status(now, output);
  return std::min(deadline, status_time_);
}

void Session::report_status(TimePoint now, engine::MediaOutput& output) {
  const std::optional<Result<>> status = candidate_ ? candidate_->status : poll_status(now);
  const bool needs_polling =
      recording_ || plays_media_ || std::ranges::any_of(legs_, [](const Leg& leg) { return leg.prompt != nullptr; });
  status_time_ = !status                     ? now + kPendingStatusInterval
                 : !*status || needs_polling ? now + kStatusInterval
                                             : TimePoint::max();
  status ? reporter_.report_status(*status, now, output) : reporter_.report_recordings(output);
}

std::optional<Result<>> Session::poll_status(TimePoint now) {
  std::optional<Result<>> status = account_load(load_);
  const bool is_admitted = status->has_value();
  engine::PlaybackProgress progress;
  // The first error counts, and before that any pending result.
  const auto merge_status = [&](std::optional<Result<>> other) {
    if ((!status || *status) && (!other || !*other)) status = std::move(other);
  };
  for (const auto& [forwarder, prompt, player] : legs_) {
    if (forwarder) merge_status(forwarder->get_status());
    if (player) merge_status(player->poll_status(is_admitted, now, progress));
    if (!prompt) continue;
    merge_status(prompt->player.poll_status(now));
    if (const std::optional<TimePoint> time = prompt->get_start_time()) reporter_.set_prompt_start_time(*time);
  }
  reporter_.set_playback_progress(std::move(progress));
  if (recording_) {
    auto [path, has_lost_packets, result] = recording_->poll_status(now);
    if (!path.empty()) reporter_.add_recording(path);
    if (has_lost_packets) reporter_.add_recording("");
    merge_status(std::move(result));
  }
  if (disk_check_) merge_status(resources_.file_writer.get_status(*disk_check_, now).result);
  return status;
}

// A call that does not fit is served all the same, until the relay has moved it or refused its setup.
Result<> Session::account_load(const Result<Load>& load) {
  if (!load) return tl::make_unexpected(load.error());
  if (*load == accounted_load_) return {};
  return resources_.load_account.replace_load(accounted_load_, *load, group_share_).map([&] {
    accounted_load_ = *load;
  });
}

}  // namespace pomona::service
