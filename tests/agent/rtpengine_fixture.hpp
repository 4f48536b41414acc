#pragma once

#include <gmock/gmock.h>

#include "tests/agent/agent_rig.hpp"
#include "tests/audio/audio_signals.hpp"

namespace pomona::test {

using Stream = std::vector<MockRelay::ReceivedRtp>;

inline proto::Codec make_codec(const std::string& name, std::uint32_t payload_type, std::uint32_t clock_rate = 8000,
                               const std::string& format_parameters = "") {
  proto::Codec codec;
  codec.set_name(name);
  codec.set_payload_type(payload_type);
  codec.set_clock_rate(clock_rate);
  codec.set_channel_count(name == "opus" ? 2 : 0);
  codec.set_format_parameters(format_parameters);
  return codec;
}

class RtpengineTest : public testing::Test, protected AgentRig {
 protected:
  explicit RtpengineTest(bool prefers_kernel_forwarding = true) : AgentRig(prefers_kernel_forwarding) {}

  void SetUp() override {
    if (!exists(kRtpenginePath)) GTEST_SKIP() << kRtpenginePath << " is not installed";
    ASSERT_TRUE(start_agent({"--timeout=3"}));
  }

  void take_over() {
    relay.epoch = Epoch{to_underlying(relay.epoch) + 1};
    run_for(50ms);
    ASSERT_TRUE(wait_until_healthy());
  }

  void send_payload(std::uint64_t pin_token, std::uint8_t leg_index, std::uint8_t payload_type, Bytes payload) {
    packet::RtpHeader& header = headers[{pin_token, leg_index}];
    header.ssrc = static_cast<Ssrc>(2 * pin_token + leg_index);
    header.payload_type = payload_type;
    ++header.sequence_number;
    header.timestamp += 160;
    relay.send_rtp(pin_token, leg_index, header, payload);
  }

  // Sends 1000 Hz on `source_leg` until 15 packets have arrived on `destination_leg`, and returns them.
  Stream exchange_tone(std::uint64_t pin_token, const std::string& codec_name, int source_leg, int destination_leg) {
    const auto codec = audio::make_audio_codec(codec_name);
    net::Timer timer(loop, [&] {
      send_payload(pin_token, source_leg, sdp::find_codec(codec_name)->payload_type,
                   codec->encode_samples(generate_sine(1000, 160)));
    });
    timer.schedule_every(20ms);
    return receive_stream(pin_token, destination_leg);
  }

  Stream receive_stream(std::uint64_t pin_token, int leg_index = 0) {
    Stream& stream = relay.get_stream(pin_token, leg_index);
    stream.clear();
    EXPECT_TRUE(run_until(
        loop, [&] { return stream.size() >= 15; }, 5s));
    return stream;
  }

  double measure_prompt(std::uint64_t pin_token) {
    return measure_frequency(decode_packets("PCMU", receive_stream(pin_token)));
  }

  static void expect_tone(const Stream& stream, const std::string& codec_name) {
    ASSERT_FALSE(stream.empty());
    EXPECT_EQ(stream.back().header.payload_type, sdp::find_codec(codec_name)->payload_type);
    EXPECT_NEAR(measure_frequency(decode_packets(codec_name, stream)), 1000, 100);
  }

  std::map<std::pair<std::uint64_t, int>, packet::RtpHeader> headers;
};

}  // namespace pomona::test
