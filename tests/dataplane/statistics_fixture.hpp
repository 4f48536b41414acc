#pragma once

#include <gtest/gtest.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {

class StatisticsTest : public testing::Test, protected RelayHarness {
 protected:
  StatisticsTest() {
    submit_command(leg);
    activate_relay();
  }

  // The SBC sends a packet per 20 ms, without loss or jitter.
  void send_audio(int packet_count, std::uint8_t payload_type = 0, std::uint32_t clock_rate = 8000) {
    for (int count = 0; count < packet_count; ++count, timestamp += clock_rate / 50) {
      advance_time(20ms);
      const packet::RtpHeader header{false, payload_type, sequence_number++, timestamp, Ssrc{9}};
      receive_frame(make_remote_frame(leg, test::make_rtp(header, Frame(kAudioSize))));
    }
  }

  // `receiver` reports the last packet that it has got.
  void send_receiver_report(const SetLeg& receiver, const SentDatagram& last_packet, std::uint8_t lost_count) {
    Frame report{0x81, 201, 0, 7};
    report.resize(32);
    packet::store_big_endian(&report[8], receiver.ssrc);
    report[15] = lost_count;
    packet::store_big_endian(&report[18], last_packet.get_rtp_header().sequence_number);
    receive_frame(make_remote_frame(receiver, report));
  }

  SetLeg add_direct_peer() {
    SetLeg peer = make_leg(5);
    connect_legs(leg, peer, PinToken{99});
    for (const SetLeg& command : {leg, peer}) submit_command(command);
    return peer;
  }

  LegStatistics get_statistics(const SetLeg& queried_leg) {
    submit_command(QueryLegStatistics{1, queried_leg.slot});
    return get_events<LegStatisticsReply>().back().statistics;
  }

  SetLeg leg = make_leg(4);
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp = 0;
};

}  // namespace pomona::dataplane
