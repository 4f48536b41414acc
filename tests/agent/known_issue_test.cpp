// An open bug of calls on rtpengine, which docs/agent.md lists.
#include <gtest/gtest-spi.h>

#include "tests/agent/rtpengine_fixture.hpp"

namespace pomona::test {
namespace {

// The third packet waits in rtpengine for a fourth of its SSRC.
TEST_F(RtpengineTest, KnownIssueNewSsrcDiscardsTheAudioThatWaitsForALongerPacket) {
  relay.send_message(make_session(1, make_call({make_leg("PCMU"), make_leg("PCMA", 40)})));
  const Buffer payload(160, 0x5a);
  const Stream& stream = relay.get_stream(1, 1);
  packet::RtpHeader header;
  for (const int packet_count : {3, 2}) {
    header.ssrc = Ssrc{to_underlying(header.ssrc) + 1};
    const std::size_t previous_size = stream.size();
    for (int count = 0; count < packet_count; ++count, ++header.sequence_number, header.timestamp += 160)
      relay.send_rtp(1, 0, header, payload);
    ASSERT_TRUE(run_until(
        loop, [&] { return stream.size() > previous_size; }, 5s));
    run_for(200ms);
  }
  const std::size_t sample_count = decode_packets("PCMA", stream).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sample_count, 5 * payload.size()), "sample_count");
}

}  // namespace
}  // namespace pomona::test
