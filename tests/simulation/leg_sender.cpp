#include "tests/simulation/leg_sender.hpp"

#include <utility>

#include "common/payload_formats.hpp"

namespace pomona::simulation {
namespace {

using packet::TunnelType;

// Per ptime.
constexpr double kSourceChangeProbability = 0.01;
constexpr double kFormatChangeProbability = 0.01;
constexpr double kReorderingProbability = 0.02;
// Per digit. SIPp steps back this far between its captured digits.
constexpr double kSequenceRestartProbability = 0.2;
constexpr int kSequenceRestartStep = -45;

constexpr std::array kWrongClockSpeeds{0.0, 1.0 / 6, 0.5, 2.0};
// A relay may hold a packet this long to tell a wrong clock from a backlog.
constexpr Duration kWrongClockDelay = 10ms;
constexpr Duration kEarlyPacketDelay = 10ms;

// `index` wraps around.
RtpFormat select_format(const proto::Leg& leg, bool (&is_candidate)(const PayloadFormat&), std::uint64_t index) {
  std::vector<RtpFormat> candidates;
  for (const PayloadFormat& format : PayloadFormats(leg, LegDirection::to_sbc)) {
    if (is_candidate(format)) candidates.push_back({format.payload_type, format.clock_rate});
  }
  return candidates.at(index % std::max<std::size_t>(candidates.size(), 1));
}

}  // namespace

LegSender::LegSender(Environment& environment, CallNumber call, std::uint32_t leg_index)
    : environment_(environment),
      call_(call),
      leg_index_(leg_index),
      is_irregular_(environment.topology.has_mixed_media && environment.scheduler.draw_event(0.5)),
      stream_(call, leg_index, environment.scheduler) {
  restart_source(environment.scheduler.get_time());
}

void LegSender::send_packets(const proto::Leg& leg, TimePoint media_time, const PacketSink& sink) {
  Scheduler& scheduler = environment_.scheduler;
  std::optional<DigitUpdate> update;
  if (environment_.topology.has_mixed_media) {
    update =
        environment_.digit_sources.try_emplace({call_, leg_index_}, scheduler).first->second.take_update(media_time);
    if (scheduler.draw_event(kReportProbability)) sink(TunnelType::rtcp, stream_.create_report(media_time));
  }
  const Duration clock_delay = clock_speed_ == 1 ? 0ms : kWrongClockDelay;
  environment_.checker.record_sender_delay(call_, leg_index_, clock_delay);
  // An irregular sender's audio that is over 10 ms earlier than its source's first packet waits up to 10 ms. Only
  // after a digit is that a gap.
  if (std::exchange(was_audio_replaced_, update && update->mode == DigitMode::replaces_audio) && !update &&
      is_irregular_) {
    environment_.checker.record_sender_delay(call_, leg_index_, kEarlyPacketDelay);
  }
  const auto send_delayed_packet = [&] {
    if (delayed_packet_) sink(TunnelType::rtp, *std::exchange(delayed_packet_, std::nullopt));
  };
  // No receiver can order the packets of two SSRCs, or those around a restart of the counters.
  const bool has_second_ssrc = update && update->mode == DigitMode::second_ssrc;
  if (has_second_ssrc) send_delayed_packet();
  if (!delayed_packet_) {
    // One call in three keeps its source, so that some sources outlast the longest faults.
    const bool may_change_source = call_ % 3 != 0 && (!update || environment_.changes_source_during_digits);
    if (may_change_source && scheduler.draw_event(kSourceChangeProbability)) restart_source(media_time);
    if (draw_irregularity(kFormatChangeProbability)) change_audio_format(leg, media_time);
    if (update && update->is_first && !has_second_ssrc && draw_irregularity(kSequenceRestartProbability)) {
      stream_.step_sequence_number(kSequenceRestartStep);
      source_age_ = 0;
      trace_change("steps its sequence numbers back");
      environment_.checker.record_sender_delay(call_, leg_index_, kPtime + clock_delay);
    }
  }

  std::vector<Packet> packets;
  if (update)
    packets.push_back(stream_.create_event(*update, select_format(leg, is_telephone_event, update->format_index)));
  if (media_time >= environment_.silent_until && (!update || update->mode != DigitMode::replaces_audio)) {
    packets.push_back(stream_.create_audio(media_time));
  }
  if (++source_age_ > 2 && !delayed_packet_ && !has_second_ssrc && !packets.empty() &&
      draw_irregularity(kReorderingProbability)) {
    if (packets.size() > 1) sink(TunnelType::rtp, packets.front());
    delayed_packet_ = std::move(packets.back());
    trace_change("delays a packet");
    return environment_.checker.record_sender_delay(call_, leg_index_, kPtime + clock_delay);
  }
  for (const Packet& packet : packets) sink(TunnelType::rtp, packet);
  send_delayed_packet();
}

void LegSender::restart_source(TimePoint media_time) {
  Scheduler& scheduler = environment_.scheduler;
  clock_speed_ = draw_irregularity(0.5) ? kWrongClockSpeeds.at(scheduler.draw_index(kWrongClockSpeeds.size())) : 1;
  stream_.set_audio_format(audio_format_, clock_speed_, media_time);
  stream_.restart_source(scheduler);
  trace_change(fmt::format("starts a source with clock speed {:.2}", clock_speed_));
  source_age_ = 0;
}

void LegSender::change_audio_format(const proto::Leg& leg, TimePoint media_time) {
  audio_format_ = select_format(leg, is_voice_codec, environment_.scheduler.draw_number());
  stream_.set_audio_format(audio_format_, clock_speed_, media_time);
}

void LegSender::trace_change(std::string_view description) {
  environment_.scheduler.add_trace("call {} leg {} {}", call_, leg_index_, description);
}

bool LegSender::draw_irregularity(double probability) {
  return is_irregular_ && environment_.scheduler.draw_event(probability);
}

}  // namespace pomona::simulation
