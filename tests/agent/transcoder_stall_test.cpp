#include <gtest/gtest-spi.h>

#include <set>

#include "agent/input_queue.hpp"
#include "agent/payload_mapping.hpp"
#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

// Connects an InputQueue in virtual time to a real transcoder. The test delays one packet between the two, as a thread
// of rtpengine does that stalls after it has read the packet.
class TranscoderStallTest : public testing::Test, protected AgentRig, protected agent::BackendCall::Observer {
 protected:
  static constexpr std::uint8_t kEventType = 101;
  static constexpr int kPacketCount = 30;
  static constexpr int kFirstEventIndex = 3;
  static constexpr int kEventCount = 5;
  static constexpr int kStalledIndex = kFirstEventIndex + 2;

  void SetUp() override {
    if (!exists(kRtpenginePath)) GTEST_SKIP() << kRtpenginePath << " is not installed";
    start_rtpengine();
    ASSERT_TRUE(wait_for_engine_calls("call", 0));
    const agent::Codecs sender{make_codec("PCMU", 0), make_codec("telephone-event", kEventType)};
    const agent::Codecs receiver{make_codec("PCMA", 8), sender[1]};
    const agent::CallRequest request{.name = "call", .parties = {{{sender, sender}, {receiver, receiver}}}};
    call.emplace(driver, std::make_shared<agent::CallRequest>(request), static_cast<Observer*>(this));
    ASSERT_TRUE(dispatch_until([&] { return call->get_status() == agent::BackendCall::Status::ready; }, 10s));
    const agent::EngineFormats& formats = call->get_binding().parties[0].formats;
    map_payload_types(request.parties[0], formats, route.parties[0]);
    filter.emplace(request.parties[0], formats, agent::DigitFilter::Output::events, route.parties[0]);
  }

  void handle_status_change() override {}
  void handle_engine_packet(std::size_t /*party_index*/, MutableBytes packet) override {
    if (has_rtcp_type(packet.data()) != 0) return;
    ++output_count;
    const packet::RtpPacket rtp = packet::parse_rtp(packet).value();
    if (rtp.payload.size() != packet::kTelephoneEventSize) return;
    digit_timestamps.insert(rtp.header.timestamp);
    filter->confirm_event();
  }

  bool dispatch_until(const std::function<bool()>& condition, Duration timeout) {
    const auto dispatch_events = [&] {
      driver.dispatch_events();
      return condition();
    };
    return run_until(loop, dispatch_events, timeout);
  }

  // Returns packet `index` of a stream with one digit.
  static Buffer make_packet(int index) {
    const int step = index - kFirstEventIndex + 1;
    const auto number = static_cast<std::uint16_t>(index + 1);
    if (step < 1 || step > kEventCount) return make_rtp({false, 0, number, 160U * number, Ssrc{1}}, Buffer(160, 0xff));
    Buffer payload(packet::kTelephoneEventSize);
    packet::write_telephone_event(payload.data(), {5, step == kEventCount, 10, static_cast<std::uint16_t>(160 * step)});
    return make_rtp({step == 1, kEventType, number, 160 * (kFirstEventIndex + 1), Ssrc{1}}, payload);
  }

  // Waits until the transcoder has sent `packet`, unless it may withhold it.
  void send_packet(Bytes packet, bool may_withhold) {
    call->send_packet(0, packet);
    ++input_count;
    dispatch_until([&] { return output_count >= input_count; }, may_withhold ? 20ms : 5s);
  }

  // Returns how many digits the receiver gets if one event packet is delayed by `stall_duration`.
  std::size_t count_digits(Duration stall_duration) {
    Buffer stalled_packet;
    for (int index = 0; index < kPacketCount; ++index) {
      const TimePoint now(1h + index * 20ms);
      if (index == kStalledIndex + stall_duration / 20ms) send_packet(std::exchange(stalled_packet, {}), false);
      queue.add_packet({{.epoch = Epoch{1}}, make_packet(index)}, now);
      const auto forward_packet = [&](std::size_t /*party_index*/, Bytes packet) {
        if (index != kStalledIndex) return send_packet(packet, !stalled_packet.empty());
        stalled_packet.assign(packet.begin(), packet.end());
      };
      queue.release_packets(route, now, forward_packet, {&*filter, 1});
    }
    EXPECT_EQ(output_count, std::size_t{kPacketCount});
    return digit_timestamps.size();
  }

  agent::BackendDriver driver{
      std::bind_front(agent::make_rtpengine_backend,
                      agent::RtpengineConfig{.ng_endpoint = ng_endpoint, .recording_directory = directory.get_path()},
                      engine_config.media_address),
      ng_endpoint.address};
  std::optional<agent::BackendCall> call;
  Route route{.parties = {{.closes_gaps = 1}}};
  std::optional<agent::DigitFilter> filter;
  agent::InputQueue queue;
  std::size_t input_count = 0;
  std::size_t output_count = 0;
  std::set<std::uint32_t> digit_timestamps;
};

TEST_F(TranscoderStallTest, StallWithinTheConfirmationTimeoutKeepsOneDigit) { EXPECT_EQ(count_digits(180ms), 1U); }

TEST_F(TranscoderStallTest, KnownIssueStallBeyondTheConfirmationTimeoutDoublesADigit) {
  const std::size_t digit_count = count_digits(400ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(digit_count, 1U), "digit_count");
}

}  // namespace
}  // namespace pomona::test
