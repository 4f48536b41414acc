#include "lab/traffic/stream_checker.hpp"

// Each packet follows one byte: its size, with the top bit set for RTCP.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  lab::RecordStore store(lab::RecordStore::Retention::discard);
  lab::EvidenceRecorder recorder(store);
  const lab::CallProfile profile{
      .codec_index = 3, .ptime_ms = 10, .interval_us = 10'000, .silence_fraction = 0.5, .dtmf_per_minute = 60};
  lab::StreamChecker checker(profile, make_stream_id(profile.call, 0, lab::Direction::to_border));
  TimePoint now{1h};
  for (Bytes input{data, size}; !input.empty(); now += 20ms) {
    const Bytes packet = input.subspan(1, std::min<std::size_t>(input[0] & 0x7f, input.size() - 1));
    checker.check_packet({packet, input[0] > 0x7f, 1, now}, profile, recorder);
    input = input.subspan(1 + packet.size());
  }
  return 0;
}
