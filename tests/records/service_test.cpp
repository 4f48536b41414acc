#include "records/service.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <thread>

#include "port/descriptor.hpp"
#include "tests/records/example_call.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::records {
namespace {

using test::make_ended_call;
using test::make_example_call;
using testing::HasSubstr;

constexpr VirtualEndpointSpace kEndpoints{.first_address = Ipv4Address{0xC6120101}};

dataplane::FinalLegStatistics make_statistics(std::uint32_t slot, std::uint32_t ssrc) {
  return {LegSlot{slot}, Ssrc{ssrc}, {.received_packet_count = 100 + slot}};
}

TEST(RecordAssembler, JoinsACallWithItsOwnStatisticsInAnyOrder) {
  RecordAssembler assembler(kEndpoints);
  assembler.add_statistics(make_statistics(1, 12));
  assembler.add_statistics(make_statistics(0, 99));
  assembler.add_call(make_ended_call(make_example_call("a")));
  EXPECT_FALSE(assembler.take_call(/*may_wait=*/true));
  assembler.add_statistics(make_statistics(0, 11));
  const LegRecords legs = assembler.take_call(/*may_wait=*/true).value().legs;
  EXPECT_EQ(legs[0].statistics.value().received_packet_count, 100U);
  EXPECT_EQ(legs[1].statistics.value().received_packet_count, 101U);
  EXPECT_EQ(legs[1].local, kEndpoints.get_endpoint(LegSlot{1}));
}

TEST(RecordAssembler, NeitherCallsNorStatisticsWaitForever) {
  RecordAssembler assembler(kEndpoints);
  assembler.add_statistics(make_statistics(0, 11));
  for (std::uint64_t round = 0; round < 3 * RecordAssembler::kMaxWaitRoundCount; ++round) assembler.finish_round();
  assembler.add_statistics(make_statistics(1, 12));
  assembler.add_call(make_ended_call(make_example_call("a")));
  for (std::uint64_t round = 0; round < RecordAssembler::kMaxWaitRoundCount; ++round, assembler.finish_round()) {
    ASSERT_FALSE(assembler.take_call(/*may_wait=*/true));
  }
  const LegRecords legs = assembler.take_call(/*may_wait=*/true).value().legs;
  EXPECT_FALSE(legs[0].statistics);
  EXPECT_TRUE(legs[1].statistics);
}

class RecordService : public testing::Test {
 protected:
  void end_call(const proto::Call& call, bool is_on_active = true) {
    control::EndedCall end = make_ended_call(call, next_slot);
    end.is_on_active = is_on_active;
    service.add_call(std::move(end));
    final_statistics.push_item(make_statistics(next_slot++, 11));
    final_statistics.push_item(make_statistics(next_slot++, 12));
  }

  std::future<control::Response> start_lookup(const std::string& id) {
    const auto promise = std::make_shared<std::promise<control::Response>>();
    service.add_lookup({id, [promise](control::Response response) { promise->set_value(std::move(response)); }});
    return promise->get_future();
  }

  static bool wait_until(const std::function<bool()>& condition) {
    for (int count = 0; count < 3000 && !condition(); ++count) std::this_thread::sleep_for(10ms);
    return condition();
  }

  test::TemporaryDirectory directory;
  std::atomic<std::uint64_t> event_count = 0;
  BatchQueue<dataplane::FinalLegStatistics> final_statistics{SIZE_MAX, [] {}};
  std::uint32_t next_slot = 0;
  Service service{
      {directory.get_path()},
      {GroupId{0}, "relay-0"},
      kEndpoints,
      {.take_final_statistics = [this](auto& batch) { final_statistics.take_items(batch); },
       .publish_event = [this](const control::Event& event) { event_count += event.record.empty() ? 0 : 1; }}};
  std::jthread store_thread{std::bind_front(&Service::run_store, &service)};
  std::jthread assembler_thread{std::bind_front(&Service::run_assembler, &service)};
};

TEST_F(RecordService, EveryRelayStoresARecordAndOnlyTheActiveReportsIt) {
  end_call(make_example_call("a"), /*is_on_active=*/false);
  end_call(make_example_call("b"));
  EXPECT_THAT(start_lookup("a").get().message, HasSubstr(R"("role":"standby")"));
  EXPECT_THAT(start_lookup("b").get().message, HasSubstr(R"("received_packet_count":103)"));
  EXPECT_EQ(start_lookup("c").get().outcome, control::Outcome::not_found);
  EXPECT_EQ(event_count, 1U);
  EXPECT_EQ(service.get_counters().written_record_count, 2U);
  EXPECT_EQ(service.get_counters().sbcs.begin()->second.received.stream_count, 1U);
}

TEST_F(RecordService, CallFromTheJournalGetsALineOnlyIfItHasNone) {
  const auto report_call = [&](const std::string& id, std::uint32_t slot, bool precedes_start) {
    control::EndedCall call = make_ended_call(make_example_call(id), slot);
    call.end_revision = slot;
    call.is_on_active = false;
    call.precedes_start = precedes_start;
    final_statistics.push_item(make_statistics(slot, 11));
    final_statistics.push_item(make_statistics(slot + 1, 12));
    service.add_call(std::move(call));
    return start_lookup(id).get().message;
  };
  const std::string first = report_call("a", 2, /*precedes_start=*/false);
  EXPECT_THAT(first, HasSubstr("statistics"));
  EXPECT_EQ(report_call("a", 2, /*precedes_start=*/true), first);
  // As after release 0.3.0 or a power loss.
  ASSERT_TRUE(remove(directory.get_path() / ".revision"));
  EXPECT_EQ(report_call("a", 2, /*precedes_start=*/true), first);
  report_call("a", 4, /*precedes_start=*/true);
  const std::vector<std::string> lines = find_records(directory.get_path(), "a");
  ASSERT_EQ(lines.size(), 2U);
  EXPECT_THAT(lines[0], testing::Not(HasSubstr("statistics")));
  // A billing job archives the lines.
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    if (entry.path().extension() == ".jsonl") remove(entry.path());
  }
  EXPECT_THAT(report_call("a", 4, /*precedes_start=*/true), HasSubstr("has no record"));
}

TEST_F(RecordService, WritesWaitingCallsWhenItStops) {
  service.add_call(make_ended_call(make_example_call("a")));
  assembler_thread = {};
  store_thread = {};
  EXPECT_EQ(find_records(directory.get_path(), "a").size(), 1U);
}

TEST_F(RecordService, StalledDiskDelaysNoEventAndTakesBoundedMemory) {
  // Opening a file blocks while another descriptor has a lease on it.
  std::signal(SIGIO, SIG_IGN);
  const port::Descriptor file(open(directory.write_file("calls-0000000001.jsonl", "").c_str(), O_RDONLY));
  ASSERT_EQ(fcntl(file.get(), F_SETLEASE, F_RDLCK), 0);
  constexpr std::size_t kRecordSize = 1 << 20;
  constexpr std::size_t kCallCount = RecordStore::kMaxQueuedSize / kRecordSize + 10;
  proto::Call call = make_example_call("a");
  call.mutable_service()->set_engine_parameters(std::string(kRecordSize, 'x'));
  for (std::size_t count = 0; count < kCallCount; ++count) end_call(call);
  std::vector<std::future<control::Response>> lookups;
  while (lookups.size() <= 2 * RecordStore::kMaxQueuedLookupCount) lookups.push_back(start_lookup("b"));
  EXPECT_EQ(lookups.back().get().outcome, control::Outcome::overloaded);
  EXPECT_EQ(event_count, kCallCount);
  EXPECT_EQ(service.get_counters().written_record_count, 0U);
  EXPECT_EQ(service.get_counters().dropped_record_count, 11U);

  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  EXPECT_TRUE(wait_until([&] { return service.get_counters().written_record_count == kCallCount - 11; }));
  end_call(make_example_call("c"));
  EXPECT_EQ(start_lookup("c").get().outcome, control::Outcome::ok);
}

}  // namespace
}  // namespace pomona::records
