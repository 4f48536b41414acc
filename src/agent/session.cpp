#include "agent/session.hpp"

#include "agent/payload_mapping.hpp"
#include "common/media_controls.hpp"
#include "common/media_settings.hpp"
#include "common/virtual_endpoint_space.hpp"
#include "engine/file_names.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

using Status = BackendCall::Status;

constexpr Duration kRetryInterval = 1s;
// Each retry replaces a call that carries audio.
constexpr Duration kRecordingRetryInterval = 5s;
// A session that is older when it arrives has been re-pinned, and its audio is waiting.
constexpr Duration kMaxNewSessionAge = 50ms;
// The most packets that wait for a call to be ready.
constexpr std::size_t kMaxSetupPacketCount = 20;

Codecs list_codecs(const proto::Leg& leg, LegDirection direction) {
  Codecs codecs;
  for (const PayloadFormat& format : PayloadFormats(leg, direction)) codecs.push_back(to_proto(format));
  return codecs;
}

Party make_party(const proto::Leg& leg) {
  Party party{list_codecs(leg, LegDirection::from_sbc), list_codecs(leg, LegDirection::to_sbc), leg.ptime_ms()};
  // The first one is the transcoder's target.
  std::ranges::stable_partition(party.accepted_codecs, has_encoder);
  return party;
}

// An engine names a recording after its call, and would encode a "%2E" again. A leading dot would hide the file, and a
// leading hyphen would make it an option of a shell command.
std::string make_call_name(const proto::Call& call) {
  const bool needs_prefix = call.id().starts_with('.') || call.id().starts_with('-');
  return (needs_prefix ? "_" : "") + engine::shorten_call_id(call.id());
}

CallRequest make_request(const proto::Call& call) {
  CallRequest request{.name = make_call_name(call),
                      .parties = {make_party(call.legs(0))},
                      .is_recorded = call.service().record(),
                      .recording_metadata = call.service().engine_parameters()};
  auto& [first, second] = request.parties;
  if (call.service().type() == proto::Service::TYPE_ECHO) {
    second = {.accepted_codecs = std::exchange(first.accepted_codecs, {}), .ptime_ms = first.ptime_ms};
  } else if (call.service().type() == proto::Service::TYPE_PROMPT) {
    // The engine transcodes from PCMU to the codecs that the agent cannot encode.
    const proto::Codec& codec = call.legs(0).codec();
    second = {.sent_codecs = {audio::make_audio_codec(codec.name()) ? codec : sdp::to_proto(*sdp::find_codec("PCMU"))},
              .ptime_ms = first.ptime_ms};
  } else if (call.legs_size() > 1) {
    second = make_party(call.legs(1));
    request.has_unequal_ptimes =
        needs_repacketization(call.legs(0), call.legs(1)) || needs_repacketization(call.legs(1), call.legs(0));
  }
  return request;
}

RouteOutput select_output(const proto::Call& call, int party_index) {
  // Echoed RTCP would be the SBC's own reports.
  if (call.service().type() == proto::Service::TYPE_ECHO) return party_index == 1 ? kOutputRtp : kOutputNothing;
  return party_index < call.legs_size() ? kOutputRtpAndRtcp : kOutputNothing;
}

DigitFilter::Output select_digit_output(const Party& sender, const Party& receiver) {
  if (needs_tones(sender, receiver)) return DigitFilter::Output::tones;
  return std::ranges::any_of(receiver.accepted_codecs, is_telephone_event) ? DigitFilter::Output::events
                                                                           : DigitFilter::Output::none;
}

bool transcodes_to_g722(const Party& sender, const Party& receiver) {
  return !receiver.accepted_codecs.empty() && equals_ignoring_case(receiver.accepted_codecs[0].name(), "G722") &&
         std::ranges::any_of(sender.sent_codecs, [&](const proto::Codec& codec) {
           return is_voice_codec(codec) && !is_same_codec(codec, receiver.accepted_codecs[0]);
         });
}

}  // namespace

Session::Session(SessionContext& context, engine::SessionIndex index)
    : context_(context),
      index_(index),
      route_(context.kernel_forwarder != nullptr ? context.kernel_forwarder->find_route(index) : nullptr) {
  if (route_ == nullptr) route_ = (own_route_ = std::make_unique<Route>()).get();
  std::ranges::fill(route_->parties, PartyRoute{});
}

Session::~Session() {
  stop_forwarding();
  update_load(Status::failed);
  set_slow_setup(false);
}

void Session::set_description(const engine::SessionDescription& description, TimePoint now) {
  const bool keeps_call =
      call_ && serialize_media_settings(description.call) == serialize_media_settings(description_.call);
  reporter_.set_description(description);
  context_.due_sessions.insert(index_);
  admission_ = {};
  if (!description.is_tentative) is_recording_promised_ = description.call.service().record();
  if (keeps_call) {
    description_ = description;
    return update_load(call_->get_status());
  }

  auto request = std::make_shared<CallRequest>(make_request(description.call));
  const bool has_slow_setup = request->is_recorded || needs_transcoding(*request);
  if (has_slow_setup && !has_slow_setup_ && description.is_tentative) {
    admission_ = admit_slow_setup(description.other_engine_count);
    if (!admission_) return;
  }
  set_slow_setup(has_slow_setup);
  description_ = description;
  request_ = std::move(request);
  is_recording_promised_ &= request_->is_recorded;
  for (std::size_t index = 0; index < kPartyCount; ++index)
    unwrapped_types_[index] = list_unwrapped_types(*request_, index);
  prompt_.reset();
  if (description.call.service().type() == proto::Service::TYPE_PROMPT) {
    const proto::Codec& codec = request_->parties[1].sent_codecs[0];
    prompt_ = {{context_.prompts, description.call.service(), description.start_time, now},
               audio::make_audio_codec(codec.name()),
               {.marker = true,
                .payload_type = static_cast<std::uint8_t>(codec.payload_type()),
                .ssrc = static_cast<Ssrc>(context_.random())}};
  }
  // Any other session gets a call under its own name and codecs, which the engine's logs and statistics then show.
  const bool is_repinned = !call_ && now - description.start_time > kMaxNewSessionAge;
  std::optional<CallPool::PreparedCall> prepared = is_repinned ? context_.pool.take_call(*request_) : std::nullopt;
  if (!prepared) return create_call(now);
  call_ = std::move(prepared->call);
  call_->set_observer(this);
  update_load(Status::ready);
  start_forwarding(prepared->formats, prepared->formats);
}

Result<> Session::admit_slow_setup(std::uint32_t other_engine_count) const {
  // Without another engine, no re-pin has a deadline.
  if (other_engine_count == 0 ||
      context_.slow_session_count < std::uint64_t{context_.max_slow_setup_count} * other_engine_count) {
    return {};
  }
  return make_error(
      "the agent has {} recorded or transcoded calls; max_slow_setups allows {} for each of {} other engines",
      context_.slow_session_count, context_.max_slow_setup_count, other_engine_count);
}

void Session::set_slow_setup(bool has_slow_setup) {
  if (std::exchange(has_slow_setup_, has_slow_setup)) --context_.slow_session_count;
  if (has_slow_setup) ++context_.slow_session_count;
}

void Session::report_status(const Result<>& status, TimePoint now) {
  reporter_.report_status(admission_ ? status : admission_, now, *context_.output);
}

void Session::create_call(TimePoint now) {
  stop_forwarding();
  call_.reset();
  update_load(Status::pending);
  create_time_ = now;
  call_ = std::make_unique<BackendCall>(context_.driver, request_, static_cast<Observer*>(this));
}

void Session::update_load(Status status) {
  const std::uint32_t cost = status != Status::failed ? description_.call.cost() : 0;
  const SessionLoad previous = std::exchange(load_, {cost, status == Status::ready ? cost : 0});
  context_.load.assigned += load_.assigned - previous.assigned;
  context_.load.held += load_.held - previous.held;
  context_.pool.set_load(context_.load);
}

void Session::handle_status_change() {
  status_change_time_ = Clock::now();
  update_load(call_->get_status());
  context_.due_sessions.insert(index_);
  if (call_->get_status() != Status::ready) return stop_forwarding();
  start_forwarding(call_->get_binding().parties[0].formats, call_->get_binding().parties[1].formats);
}

void Session::start_forwarding(const EngineFormats& first_formats, const EngineFormats& second_formats) {
  const CallBinding& binding = call_->get_binding();
  digit_filters_.clear();
  codec_monitors_.clear();
  pause_fillers_.clear();
  paddings_.clear();
  ssrc_aliases_ = {};
  const auto previous_inserters = std::exchange(tone_inserters_, {});
  for (int index = 0; index < int{kPartyCount}; ++index) {
    const packet::TunnelHeader header =
        description_.address.make_header(std::min(index, description_.call.legs_size() - 1), packet::TunnelType::rtp);
    PartyRoute& party = route_->parties[index];
    const PartyRoute previous_party = party;
    party = {.engine_address = to_underlying(binding.parties[index].endpoint.address),
             .engine_port = binding.parties[index].endpoint.port,
             .party_port = call_->get_party_port(index),
             .tunnel_port = get_tunnel_port(header.slot),
             .output = static_cast<std::uint8_t>(select_output(description_.call, index)),
             .closes_gaps = static_cast<std::uint8_t>(needs_transcoding(*request_))};
    packet::write_tunnel_header(std::data(party.tunnel_header), header);
    const EngineFormats& formats = index == 0 ? first_formats : second_formats;
    map_payload_types(request_->parties[index], formats, party);
    for (const std::uint8_t type : unwrapped_types_[index]) std::span(party.filter_flags)[type] |= kFilterInput;
    if (party.closes_gaps == 0) {
      // The stream keeps its SSRC and pin token, so it must keep the numbering after its tones too.
      party.inserts_tones = previous_party.inserts_tones;
      party.output_number_offset = previous_party.output_number_offset;
      party.last_output = previous_party.last_output;
      if (ToneInserter::is_applicable(request_->parties[1 - index], request_->parties[index])) {
        tone_inserters_[index] = std::make_unique<ToneInserter>(request_->parties[1 - index], request_->parties[index],
                                                                formats, party, Clock::now());
        if (previous_inserters[index]) tone_inserters_[index]->take_state(*previous_inserters[index]);
      }
      continue;
    }
    if (transcodes_to_g722(request_->parties[index], request_->parties[1 - index])) {
      ssrc_aliases_[index].emplace(formats);
    }
    party.min_input_interval_ns = InputQueue::kMinTranscoderInterval / 1ns;
    digit_filters_.emplace_back(request_->parties[index], formats,
                                select_digit_output(request_->parties[index], request_->parties[1 - index]), party);
    pause_fillers_.emplace_back(request_->parties[index], request_->parties[1 - index], formats, party);
    paddings_.emplace_back(request_->parties[index], request_->parties[1 - index], party);
    codec_monitors_.emplace_back(request_->parties[index], request_->parties[1 - index], party);
  }
  recording_status_ = binding.recording_status;
  if (!binding.recording_path.empty()) reporter_.add_recording(binding.recording_path);
  last_input_time_ = Clock::now();
  release_held_packets(last_input_time_);
  if (!own_route_ && !ssrc_aliases_[0] && !ssrc_aliases_[1] && call_->get_status() == Status::ready) {
    context_.kernel_forwarder->publish_route(index_, description_.address);
  }
}

void Session::stop_forwarding() {
  if (!own_route_) context_.kernel_forwarder->withdraw_route(index_, description_.address);
}

void Session::handle_relay_packet(packet::TunnelPacket tunnel, TimePoint now) {
  if (!call_ || context_.health_check.is_input_blocked()) return;
  const auto primary_packet = unwrap_redundancy(tunnel.payload, unwrapped_types_[tunnel.header.leg_index]);
  if (primary_packet) tunnel.payload = *primary_packet;
  const auto filled_packet =
      pause_fillers_.empty() ? std::nullopt : pause_fillers_[tunnel.header.leg_index].fill_pause(tunnel.payload);
  if (filled_packet) tunnel.payload = *filled_packet;
  if (!codec_monitors_.empty()) codec_monitors_[tunnel.header.leg_index].inspect_packet(tunnel.payload, now);
  input_queue_.add_packet(tunnel, now);
  if (call_->get_status() == Status::ready) return release_held_packets(now);
  input_queue_.drop_oldest_packets(kMaxSetupPacketCount);
}

void Session::release_held_packets(TimePoint now) {
  input_queue_.release_packets(
      *route_, now, [&](std::size_t index, Bytes packet) { send_packet(index, packet, now); }, digit_filters_);
  if (!input_queue_.is_empty()) context_.due_sessions.insert(index_);
}

void Session::send_packet(std::size_t party_index, Bytes packet, TimePoint now) {
  std::optional<SsrcAlias>& alias = ssrc_aliases_[party_index];
  if (paddings_.empty()) return call_->send_packet(party_index, packet);
  std::vector<std::uint8_t> bytes(packet.begin(), packet.end());
  if (alias) {
    const Ssrc previous_alias = alias->get_alias();
    alias->rewrite_input(bytes, !digit_filters_[party_index].has_open_digit(), now);
    if (alias->get_alias() != previous_alias) paddings_[party_index].restart();
  }
  paddings_[party_index].pad_first_packet(bytes);
  call_->send_packet(party_index, bytes);
}

void Session::handle_engine_packet(std::size_t party_index, MutableBytes packet) {
  if (const std::optional<SsrcAlias>& alias = ssrc_aliases_[party_index]) alias->rewrite_output(packet);
  if (!digit_filters_.empty() && digit_filters_[party_index].filter_output(packet))
    digit_filters_[1 - party_index].confirm_event();
  const TimePoint now = Clock::now();
  if (!tone_inserters_[party_index]) return send_output(party_index, packet, now);
  tone_inserters_[party_index]->filter_output(packet, route_->parties[1 - party_index].epoch, now,
                                              [&](MutableBytes bytes) { send_output(party_index, bytes, now); });
}

void Session::send_output(std::size_t party_index, MutableBytes packet, TimePoint now) {
  PartyRoute& party = route_->parties[party_index];
  if (packet.size() < kMinRoutedPacketSize ||
      translate_output(&party, packet.data(), packet.size(), now.time_since_epoch() / 1ns) == 0)
    return;
  packet::TunnelHeader header = packet::parse_tunnel(party.tunnel_header)->header;
  if (has_rtcp_type(packet.data()) != 0) header.type = packet::TunnelType::rtcp;
  context_.output->send_packet(header, packet);
}

void Session::handle_tick(TimePoint now) {
  if (!admission_) report_status(admission_, now);
  if (!call_) return;
  switch (call_->get_status()) {
    case Status::pending:
      if (const Result<> status = context_.driver.get_setup_status(request_->is_recorded); !status) {
        report_status(status, now);
      }
      return;
    case Status::ready:
      return serve_ready_call(now);
    case Status::failed:
      input_queue_ = {};
      report_status(tl::make_unexpected(call_->get_error()), now);
      if (now >= create_time_ + kRetryInterval) create_call(now);
      return;
    case Status::lost:
      // Only the relay decides when a call ends. But if the whole engine has ended, the session is about to move.
      if (context_.health_check.get_confirmed_time() > status_change_time_) return create_call(now);
      context_.due_sessions.insert(index_);
  }
}

void Session::serve_ready_call(TimePoint now) {
  release_held_packets(now);
  const bool has_input = std::exchange(route_->has_input, 0) != 0;
  if (request_->is_recorded) {
    const DiskStatus disk = context_.driver.get_disk_status();
    const bool may_retry = !recording_status_ && disk.result && now >= create_time_ + kRecordingRetryInterval;
    check_recording(disk, has_input);
    if (may_retry) return create_call(now);
  }
  // A recording error tells the relay that the call has audio, so any other error takes precedence.
  std::optional<Result<>> status = prompt_ ? prompt_->player.poll_status(now) : Result<>();
  if (has_unscheduled_media(description_.call)) status = make_error("the rtpengine agent cannot play media or DTMF");
  for (const CodecMonitor& monitor : codec_monitors_) {
    if (status && *status) status = monitor.get_status(now);
  }
  if (status && *status) status = recording_status_;
  if (status) report_status(*status, now);
  if (prompt_) {
    send_prompt(now);
    context_.due_sessions.insert(index_);
  }
  if (has_input) last_input_time_ = now;
  if (now < last_input_time_ + kKeepaliveInterval) return;
  last_input_time_ = now;
  call_->send_keepalive();
}

void Session::check_recording(const DiskStatus& disk, bool has_input) {
  if (recording_status_) recording_status_ = disk.result;
  if (recording_status_) is_recording_promised_ = true;
  // rtpengine would write until the disk is full, and a voter on that disk could then sync nothing.
  if (disk.is_exhausted && call_->is_recording()) call_->stop_recording();
  if (call_->is_recording() || !is_recording_promised_ || has_lost_packets_) return;
  has_lost_packets_ = has_input;
  if (has_lost_packets_) return reporter_.add_recording("");
  // The relay moves such a call at once, so the report of its first packet cannot wait for the sweep.
  context_.due_sessions.insert(index_);
}

void Session::send_prompt(TimePoint now) {
  auto& [player, encoder, header] = *prompt_;
  while (const auto frame = player.take_due_frame(audio::count_packet_samples(description_.call.legs(0)), now)) {
    std::vector<std::uint8_t> bytes = encoder->encode_samples(frame->samples);
    bytes.insert(bytes.begin(), packet::kRtpHeaderSize, 0);
    header.timestamp = frame->timestamp;
    packet::write_rtp_header(bytes.data(), header);
    handle_relay_packet({{.leg_index = 1}, bytes}, now);
    header.marker = false;
    ++header.sequence_number;
    reporter_.set_prompt_start_time(player.get_start_time());
  }
}

}  // namespace pomona::agent
