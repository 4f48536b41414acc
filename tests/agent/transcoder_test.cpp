// Input and settings that rtpengine's transcoder mishandles unless the agent prevents it.
#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

class TranscoderTest : public RtpengineTest, public testing::WithParamInterface<bool> {
 protected:
  TranscoderTest() : RtpengineTest(GetParam()) { engine_config.capacity = 100; }

  void SetUp() override {
    if (GetParam() && !uses_kernel_forwarding()) GTEST_SKIP() << "kernel forwarding needs root";
    RtpengineTest::SetUp();
  }
};

INSTANTIATE_TEST_SUITE_P(, TranscoderTest, testing::Bool(), [](auto test) { return test.param ? "Kernel" : "User"; });

TEST_P(TranscoderTest, EncodesEveryCodecWhateverPtimeItsLegRequests) {
  std::uint64_t pin_token = 0;
  for (const proto::Codec& codec :
       {make_codec("AMR", 96), make_codec("AMR-WB", 96, 16000), make_codec("G722", 9), make_codec("G723", 4),
        make_codec("G729", 18), make_codec("GSM", 3), make_codec("opus", 96, 48000), make_codec("speex", 96)}) {
    for (const std::uint32_t ptime_ms : {5, 10, 25, 30, 120}) {
      ++pin_token;
      proto::Leg leg = make_leg("PCMU", ptime_ms);
      *leg.mutable_codec() = codec;
      proto::Call call = make_call({make_leg("PCMU"), make_leg("PCMU")});
      *call.mutable_legs(pin_token % 2) = leg;
      relay.send_message(make_session(pin_token, call));
      ASSERT_TRUE(run_until(loop, [&] {
        send_payload(pin_token, 1 - pin_token % 2, 0, Buffer(160, 0x10));
        run_for(5ms);
        return relay.get_stream(pin_token, pin_token % 2).size() >= 2;
      })) << leg.ShortDebugString();
      relay.send_message(make_deletion(pin_token));
    }
  }
}

TEST_P(TranscoderTest, CommonCodecPassesUnchangedWithUnequalPtimes) {
  relay.send_message(make_session(1, make_call({make_leg("G722", 20), make_leg("G722", 40)})));
  const Buffer payload(160, 0x5a);
  ASSERT_TRUE(run_until(loop, [&] {
    send_payload(1, 0, 9, payload);
    return !relay.get_stream(1, 1).empty();
  }));
  EXPECT_EQ(relay.get_stream(1, 1)[0].payload, payload);
}

TEST_P(TranscoderTest, DropsAPacketWithSecondsOfAudio) {
  relay.send_message(make_session(1, make_call({make_leg("G729"), make_leg("PCMU")})));
  exchange_tone(1, "PCMU", 1, 0);
  for (const std::size_t size : {20, 1400, 20, 20}) {
    send_payload(1, 0, 18, Buffer(size, 0x5a));
    run_for(20ms);
  }
  ASSERT_TRUE(run_until(loop, [&] { return relay.get_stream(1, 1).size() >= 3; }));
  run_for(200ms);
  EXPECT_EQ(relay.get_stream(1, 1).size(), 3U);
}

}  // namespace
}  // namespace pomona::test
