// Runs one session of pomona-engine in virtual time.
#pragma once

#include <gmock/gmock.h>
#include <spandsp.h>

#include <thread>

#include "native/codecs.hpp"
#include "recording/recorder.hpp"
#include "service/session_table.hpp"
#include "tests/audio/audio_signals.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {

inline constexpr Ssrc kSenderSsrc{77};
inline constexpr std::uint8_t kEventType = 101;

inline proto::Codec make_format(std::string_view name, std::uint32_t payload_type, std::uint32_t clock_rate = 8000,
                                std::string_view parameters = "") {
  proto::Codec codec;
  codec.set_name(std::string(name));
  codec.set_payload_type(payload_type);
  codec.set_clock_rate(clock_rate);
  codec.set_format_parameters(std::string(parameters));
  return codec;
}

inline proto::Codec make_format(std::string_view name) {
  return name == "AMR" ? make_format(name, 97) : sdp::to_proto(*sdp::find_codec(name));
}

// An `event_type` of 0 stands for no telephone-event.
inline proto::Leg make_leg_with(const std::vector<proto::Codec>& formats, std::uint32_t ptime_ms = 20,
                                std::uint32_t event_type = kEventType) {
  proto::Leg leg = make_leg("PCMU", ptime_ms, event_type);
  *leg.mutable_codec() = formats.front();
  leg.mutable_other_codecs()->Add(formats.begin() + 1, formats.end());
  return leg;
}

// Returns the codecs of this build, without aliases.
inline std::vector<std::string> list_codec_names() {
  std::vector<std::string> names;
  for (const codec::CodecType& type : native::list_codecs()) {
    if (type.name != "G729a") names.emplace_back(type.name);
  }
  return names;
}

struct CapturedOutput final : engine::MediaOutput {
  void report_result(engine::SessionResult result) override {
    if (result.error) errors.push_back(*result.error);
    results.push_back(std::move(result));
  }

  std::uint8_t* allocate_packet(const packet::TunnelHeader& header, std::size_t size) override {
    return packets.emplace_back(header, size).second.data();
  }

  std::deque<std::pair<packet::TunnelHeader, Buffer>> packets;
  std::vector<engine::SessionResult> results;
  std::vector<std::string> errors;
};

class SessionRig : public testing::Test {
 protected:
  using Stream = std::vector<packet::RtpPacket>;

  void start_call(const proto::Call& call, Duration elapsed = {}) {
    output = {};
    description = {{GroupId{0}, PinToken{++pin_token}, {LegSlot{0}, LegSlot{1}}}, call, now - elapsed};
    sessions.start_session(0, description, now);
  }

  void start_bridge(const proto::Leg& source, const proto::Leg& destination) {
    start_call(make_call({source, destination}));
  }

  void update_call(const proto::Call& call) {
    description.call = call;
    ++description.version;
    sessions.update_session(0, description, now);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) sessions.handle_tick(now, output);
  }

  // For what other threads do. Virtual time advances by `virtual_step` per millisecond.
  bool wait_until(const std::function<bool()>& condition, Duration virtual_step = 1ms) {
    for (const TimePoint deadline = Clock::now() + 20s; !condition() && Clock::now() < deadline;) {
      std::this_thread::sleep_for(1ms);
      advance_time(virtual_step);
    }
    return condition();
  }

  void send_bytes(Bytes bytes, packet::TunnelType type = packet::TunnelType::rtp, std::uint8_t leg_index = 0) {
    const engine::MediaPacket packet{0, {{type, leg_index, GroupId{0}, epoch}, bytes}};
    sessions.handle_packets({&packet, 1}, now, output);
  }

  // Sends at `timestamp` on leg 0, under the next sequence number.
  void send_rtp(std::uint8_t payload_type, Bytes payload, bool marker = false) {
    send_bytes(make_rtp({marker, payload_type, sequence_number++, timestamp, ssrc}, payload));
  }

  void pause_sender(Duration duration, std::uint32_t clock_rate = 8000) {
    advance_time(duration);
    timestamp += service::count_ticks(duration, clock_rate);
  }

  std::unique_ptr<audio::AudioCodec> create_codec(const proto::Codec& format,
                                                  int sample_rate = audio::kSampleRate) const {
    return get_value_or_throw(find_codec_type(codecs, format)->create_codec(format, sample_rate));
  }

  void send_sine(const proto::Codec& format, Duration duration, Duration ptime = 20ms, double frequency = 1000,
                 int sample_rate = audio::kSampleRate) {
    const auto encoder = create_codec(format, sample_rate);
    const audio::Samples samples = generate_sine(frequency, service::count_ticks(duration, sample_rate), sample_rate);
    const std::size_t packet_size = service::count_ticks(ptime, sample_rate);
    for (std::size_t offset = 0; offset < samples.size(); offset += packet_size) {
      send_rtp(format.payload_type(), encoder->encode_samples(std::span(samples).subspan(offset, packet_size)));
      pause_sender(ptime, format.clock_rate());
    }
  }

  void send_event(std::uint8_t code, std::uint16_t duration, bool marker, bool is_end) {
    std::array<std::uint8_t, packet::kTelephoneEventSize> payload{};
    packet::write_telephone_event(payload.data(), {code, is_end, 10, duration});
    send_rtp(kEventType, payload, marker);
  }

  // Calls `handle_step` before each packet, with the duration that it will have.
  void send_digit(
      std::uint8_t code, Duration duration, std::uint32_t clock_rate = 8000,
      const std::function<void(Duration)>& handle_step = [](Duration) {}) {
    for (Duration elapsed = 20ms; elapsed <= duration; elapsed += 20ms) {
      handle_step(elapsed);
      for (int copy = 0; copy < (elapsed == duration ? 3 : 1); ++copy)
        send_event(code, service::count_ticks(elapsed, clock_rate), elapsed == 20ms, elapsed == duration);
      advance_time(20ms);
    }
    timestamp += service::count_ticks(duration, clock_rate);
  }

  Stream list_rtp(std::uint8_t leg_index = 1) const {
    Stream stream;
    for (const auto& [header, bytes] : output.packets) {
      if (header.type == packet::TunnelType::rtp && header.leg_index == leg_index)
        stream.push_back(packet::parse_rtp(bytes).value());
    }
    return stream;
  }

  audio::Samples decode_stream(const proto::Codec& format, const Stream& stream,
                               int sample_rate = audio::kSampleRate) const {
    const auto decoder = create_codec(format, sample_rate);
    audio::Samples samples;
    for (const packet::RtpPacket& rtp : stream) {
      EXPECT_EQ(rtp.header.payload_type, format.payload_type());
      std::ranges::copy(decoder->decode_payload(rtp.payload), std::back_inserter(samples));
    }
    return samples;
  }

  // Plays `stream` by its timestamps, with silence where it has no packet, into spandsp's detector.
  std::string detect_digits(const proto::Codec& format, const Stream& stream) const {
    const auto decoder = create_codec(format);
    audio::Samples samples;
    for (const packet::RtpPacket& rtp : stream) {
      const std::size_t position =
          std::uint64_t{rtp.header.timestamp - stream[0].header.timestamp} * audio::kSampleRate / format.clock_rate();
      EXPECT_GE(position, samples.size());
      samples.resize(position);
      std::ranges::copy(decoder->decode_payload(rtp.payload), std::back_inserter(samples));
    }
    samples.resize(samples.size() + 800);
    const audio::CodecState<dtmf_rx_state_t, dtmf_rx_free> detector(dtmf_rx_init(nullptr, nullptr, nullptr));
    dtmf_rx(detector.get(), samples.data(), samples.size());
    std::string digits(MAX_DTMF_DIGITS + 1, '\0');
    digits.resize(dtmf_rx_get(detector.get(), digits.data(), MAX_DTMF_DIGITS));
    return digits;
  }

  TimePoint now = Clock::now();
  Epoch epoch{1};
  Ssrc ssrc = kSenderSsrc;
  std::uint16_t sequence_number = 65530;
  std::uint32_t timestamp = 48000;
  std::uint64_t pin_token = 0;
  TemporaryDirectory directory;
  codec::CodecTable codecs = native::list_codecs();
  audio::DiskThread disk_thread;
  audio::PromptLibrary prompts{directory.get_path(), disk_thread};
  recording::RecorderConfig recorder_config{directory.get_path() / "recordings", directory.get_path() / "run", 1,
                                            1 << 20};
  recording::Recorder recorder{recorder_config};
  service::LoadAccount load_account{100};
  service::SessionTable sessions{{codecs, prompts, recorder.get_writer(0), load_account, Ipv4Address{0xc6336401}}};
  engine::SessionDescription description;
  CapturedOutput output;
};

template <typename Member>
std::vector<Member> list_fields(const std::vector<packet::RtpPacket>& stream, Member packet::RtpHeader::*member) {
  std::vector<Member> values;
  values.reserve(stream.size());
  for (const packet::RtpPacket& rtp : stream) values.push_back(rtp.header.*member);
  return values;
}

template <typename Member>
std::vector<Member> list_steps(const std::vector<packet::RtpPacket>& stream, Member packet::RtpHeader::*member) {
  std::vector<Member> steps;
  for (std::size_t index = 1; index < stream.size(); ++index)
    steps.push_back(stream[index].header.*member - stream[index - 1].header.*member);
  return steps;
}

}  // namespace pomona::test
