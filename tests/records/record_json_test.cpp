#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "proto/signaling.pb.h"
#include "records/sbc_quality.hpp"
#include "tests/records/example_call.hpp"

namespace pomona::records {
namespace {

namespace json = boost::json;
using test::complete_call;
using test::make_ended_call;
using test::make_example_call;

json::value parse_record(const CompletedCall& completed) {
  const std::string text = test::format_example_record(completed, "relay-2");
  EXPECT_EQ(text.find('\n'), std::string::npos);
  return json::parse(text);
}

TEST(RecordJson, HasTimesFailoversAndBothDirectionsOfEachLeg) {
  control::EndedCall call = make_ended_call(make_example_call("a"));
  call.recordings.emplace_front();
  call.recordings.emplace_front().set_path("/a.pcap");
  call.recordings.front().set_engine_name("engine-0");
  EXPECT_EQ(parse_record(complete_call(call)), json::parse(R"({
    "id": "a", "key": "0-0-3b9aca00", "group": 0, "relay": "relay-2", "role": "active",
    "start_time": "2027-01-15T07:59:00.000Z", "end_time": "2027-01-15T08:00:00.000Z", "duration_ms": 60000,
    "cause": "ng_delete", "priority": "normal", "takeover_count": 1, "engine_failure_count": 1, "engine": "engine-1",
    "previous_engines": [{"engine": "engine-0", "end_time": "2027-01-15T07:59:20.000Z", "failed": true}],
    "recording_incomplete": true,
    "recordings": [{"engine": "engine-0", "path": "/a.pcap"}],
    "legs": [{"local": "198.18.1.1:20000", "remote": "198.18.0.10:4000", "codec": "PCMU", "ssrc": 11, "detached": false,
              "statistics": {"received_packet_count": 990, "received_byte_count": 170280, "lost_packet_count": 10,
                             "jitter_ms": 1.25, "loss_percent": 1.00, "mean_jitter_ms": 1.50, "max_jitter_ms": 4.00,
                             "mos": 4.30, "rtcp_packet_count": 4, "sent_packet_count": 1000, "sent_loss_percent": 10.00,
                             "sent_mean_jitter_ms": 3.00, "sent_max_jitter_ms": 8.00, "sent_mos": 3.36,
                             "receiver_report": {"expected_packet_count": 950, "lost_packet_count": 95, "jitter_ms": 2.50},
                             "round_trip_ms": 40.00}},
             {"local": "198.18.1.1:20002", "remote": "198.18.0.11:5000", "codec": "PCMU", "ssrc": 12, "detached": false}]})"));
}

TEST(RecordJson, KeepsTheTextOfClients) {
  const std::string text = R"(","x":"\{[)" + std::string(300, '"') + "[";
  proto::SignalingState state;
  state.set_recording_metadata(text + "\n\x1b");
  for (const bool is_connected : {true, false}) {
    proto::Dialog& dialog = *state.add_dialogs();
    dialog.set_is_connected(is_connected);
    dialog.add_parties()->set_tag(is_connected ? text : "other");
    dialog.add_parties()->set_label(text);
  }
  proto::Call call = make_example_call(text);
  call.set_signaling_state(state.SerializeAsString());
  const json::value record = parse_record(complete_call(make_ended_call(call)));
  for (const char* pointer : {"/id", "/legs/0/tag", "/legs/1/label"})
    EXPECT_EQ(record.at_pointer(pointer).as_string(), text);
  EXPECT_EQ(record.at("metadata").as_string(), state.recording_metadata());
}

TEST(RecordJson, SaysWhatIsUnknown) {
  CompletedCall completed = complete_call(make_ended_call(make_example_call("a")));
  completed.end.creation_epoch = {};
  completed.legs[0].statistics = {.quality = {.start_time_s = 1030}};
  const json::value record = parse_record(completed);
  EXPECT_FALSE(record.as_object().contains("takeover_count"));
  EXPECT_EQ(record.at("measured_since"), "2027-01-15T07:59:30.000Z");
  for (const char* key : {"mos", "sent_mos", "round_trip_ms"}) {
    EXPECT_FALSE(record.at_pointer("/legs/0/statistics").as_object().contains(key)) << key;
  }
}

// A restarted relay has these statistics until its first sweep of the leg.
TEST(RecordJson, CallThatEndsJustAfterARestartOfAllRelaysIsMeasuredSinceItsEnd) {
  CompletedCall completed = complete_call(make_ended_call(make_example_call("a")));
  completed.legs[0].statistics = dataplane::LegStatistics{};
  const json::value record = parse_record(completed);
  EXPECT_EQ(record.at("measured_since"), record.at("end_time"));
  completed.end.creation_time = completed.end.end_time - 1s;
  EXPECT_FALSE(parse_record(completed).as_object().contains("measured_since"));
}

TEST(Mos, FollowsTheEModel) {
  proto::Leg leg;
  // G.107 gives 4.41 for its defaults, 3.60 for an R factor of 70 and 2.58 for one of 50.
  EXPECT_NEAR(estimate_mos(leg, 0, 0, 0), 4.41, 0.005);
  EXPECT_NEAR(estimate_mos(leg, 0.0811, 0, 0), 3.60, 0.01);
  EXPECT_NEAR(estimate_mos(leg, 0, 0, 2 * 468), 2.58, 0.01);
  EXPECT_EQ(estimate_mos(leg, 0, 10, 0), estimate_mos(leg, 0, 0, 40));
  EXPECT_EQ(estimate_mos(leg, 1, 1e9, 0), 1);
  leg.mutable_codec()->set_name("g729");
  EXPECT_NEAR(estimate_mos(leg, 0, 0, 0), 4.10, 0.01);
}

TEST(SbcQuality, SumsByAddressAndLimitsTheAddresses) {
  SbcQuality quality;
  proto::Call call = make_example_call("a");
  const LegRecords legs = complete_call(make_ended_call(call)).legs;
  const auto add_call = [&](std::uint32_t address, TimePoint now) {
    call.mutable_legs(0)->mutable_remote()->set_address(address);
    quality.add_call(call, legs, now);
  };
  for (std::uint32_t address = 1; address <= 1000; ++address) add_call(address, {});
  add_call(1, TimePoint(1s));
  EXPECT_EQ(quality.get_totals().size(), SbcQuality::kMaxAddressCount + 1);
  EXPECT_EQ(quality.get_totals().at(SbcQuality::kOtherAddresses).received.stream_count,
            1000 - SbcQuality::kMaxAddressCount);

  quality.remove_idle_addresses(TimePoint(SbcQuality::kRetention));
  ASSERT_EQ(quality.get_totals().size(), 1U);
  const auto& [received, sent, round_trip_count, round_trip_ms, update_time] = quality.get_totals().at(Ipv4Address{1});
  EXPECT_THAT(received, testing::FieldsAre(2, 0, 2000, 20, testing::DoubleNear(8.6, 0.02), 3));
  EXPECT_THAT(sent, testing::FieldsAre(2, 2, 1900, 190, testing::DoubleNear(6.72, 0.02), 6));
  EXPECT_EQ(round_trip_ms / round_trip_count, 40);
}

}  // namespace
}  // namespace pomona::records
