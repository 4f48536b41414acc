#include <csignal>
#include <numbers>

#include "native/division_guard.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using CodecFaultTest = SessionRig;

// bcg729 1.1.1 divides by zero on exactly these samples.
TEST_F(CodecFaultTest, CallingToneIsTranscodedToG729) {
  if (find_codec_type(codecs, make_format("G729")) == nullptr) GTEST_SKIP() << "POMONA_G729 is off";
  start_bridge(make_leg("PCMU"), make_leg("G729"));
  for (int offset = 0; offset < 8000; offset += 160, pause_sender(20ms)) {
    audio::Samples samples;
    for (int index = offset; index < offset + 160; ++index)
      samples.push_back(static_cast<std::int16_t>(3878 * std::sin(2 * std::numbers::pi * 1296 * index / 8000)));
    send_rtp(0, audio::make_audio_codec("PCMU")->encode_samples(samples));
  }
  audio::Samples samples = decode_stream(make_format("G729"), list_rtp());
  ASSERT_THAT(samples, testing::SizeIs(8000));
  samples.erase(samples.begin(), samples.begin() + 4000);
  // The tone is below the threshold of measure_frequency.
  for (std::int16_t& sample : samples) sample = static_cast<std::int16_t>(std::clamp(8 * sample, -8000, 8000));
  EXPECT_NEAR(measure_frequency(samples), 1296, 65);
}

TEST(DivisionGuard, ContainsEverySignalInsideAndNoneOutside) {
  const auto raise_signal = [] { std::ignore = std::raise(SIGFPE); };
  EXPECT_FALSE(native::call_with_division_guard(raise_signal));
  EXPECT_FALSE(native::call_with_division_guard(raise_signal));
  EXPECT_TRUE(native::call_with_division_guard([] {}));
  EXPECT_EXIT(raise_signal(), testing::KilledBySignal(SIGFPE), "");
}

}  // namespace
}  // namespace pomona::test
