#pragma once

#include "records/record_json.hpp"

namespace pomona::test {

// 1% of the SBC's packets are lost, and it reports the loss of 10% of those to it.
inline constexpr dataplane::LegStatistics kExampleStatistics{.received_packet_count = 990,
                                                             .received_byte_count = 170280,
                                                             .lost_packet_count = 10,
                                                             .jitter_ms = 1.25,
                                                             .reported_expected_count = 950,
                                                             .reported_lost_count = 95,
                                                             .reported_jitter_ms = 2.5,
                                                             .sent_packet_count = 1000,
                                                             .quality = {.start_time_s = 1001,
                                                                         .remote_ssrc = Ssrc{77},
                                                                         .jitter_ms = {19, 1.5, 4},
                                                                         .rtcp_packet_count = 4,
                                                                         .rtcp_byte_count = 320,
                                                                         .reported_jitter_ms = {4, 3, 8},
                                                                         .round_trip_ms = {3, 40, 45},
                                                                         .worst_report = {15, 0.25, 8},
                                                                         .best_report = {5, 0, 1}}};

inline proto::Call make_example_call(const std::string& id) {
  proto::Call call;
  call.set_id(id);
  for (const char* remote : {"198.18.0.10:4000", "198.18.0.11:5000"}) {
    proto::Leg& leg = *call.add_legs();
    set_endpoint(*leg.mutable_remote(), *parse_endpoint(remote));
    leg.mutable_codec()->set_name("PCMU");
    leg.mutable_codec()->set_clock_rate(8000);
    leg.set_ptime_ms(20);
  }
  return call;
}

// A call of 60 s in the slots `first_slot` and the next one, with a takeover and an engine's failure.
inline control::EndedCall make_ended_call(const proto::Call& call, std::uint32_t first_slot = 0) {
  return {.call = rules::SerializedCall(call),
          .legs = {{LegSlot{first_slot}, Ssrc{11}}, {LegSlot{first_slot + 1}, Ssrc{12}}},
          .cause = proto::END_CAUSE_NG_DELETE,
          .creation_time = 1000s,
          .end_time = 1060s,
          .creation_epoch = Epoch{2},
          .end_epoch = Epoch{259},
          .skipped_epoch_count = 256,
          .engine_name = "engine-1",
          .engine_history = {{1020s, "engine-0", true, 1, 1}},
          .is_on_active = true};
}

inline records::CompletedCall complete_call(control::EndedCall call) {
  return {std::move(call),
          {{.local = *parse_endpoint("198.18.1.1:20000"), .ssrc = Ssrc{11}, .statistics = kExampleStatistics},
           {.local = *parse_endpoint("198.18.1.1:20002"), .ssrc = Ssrc{12}}}};
}

// The call ends at 2027-01-15T08:00:00Z.
inline std::string format_example_record(const records::CompletedCall& completed, const std::string& relay_name) {
  return records::format_record(completed, rules::parse_call(completed.end.call), {GroupId{0}, relay_name},
                                records::WallTime(1'800'000'000s));
}

}  // namespace pomona::test
