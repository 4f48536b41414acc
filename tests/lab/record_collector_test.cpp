#include "lab/orchestrator/record_collector.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "lab/channel/file_delta.hpp"
#include "lab/cluster/supervisor.hpp"
#include "tests/lab/test_plan.hpp"

namespace pomona::lab {
namespace {

// Serves a listing, the listed file and a second listing, and leaves the second read unanswered.
void serve_until_second_read(const ClusterPlan& plan, LabClient& client) {
  CommandServer server(client.get_supervisor(0), plan.settings.cluster_secret);
  int request_count = 0;
  ASSERT_TRUE(client.wait_until(Clock::now() + 30s, [&] {
    server.serve_request(1ms, [&](Command command, std::string_view) {
      ++request_count;
      std::string copy;
      return command == Command::list_record_files ? encode_json(std::vector<std::string>{"engine-0.1"})
                                                   : make_file_delta("records", copy);
    });
    return request_count == 3;
  }));
  client.sleep_until(Clock::now() + 100ms);
}

TEST(RecordCollector, KeepsItsCopyIfTheMachineRebootsBetweenListingAndReading) {
  ClusterPlan plan = make_test_plan("");
  // The supervisor's port is fixed, so each process uses its own address.
  plan.settings.hosts = {kLoopbackAddress + (0x800000U + ::getpid())};
  plan.settings.scratch_directory = fmt::format("{}record-collector-{}", testing::TempDir(), ::getpid());
  std::filesystem::create_directories(plan.get_record_directory());
  LabClient client(plan);
  RecordCollector collector(plan, client);
  collector.mirror_files(0);
  serve_until_second_read(plan, client);

  // Host index 1 has the same address and no nodes to start.
  ClusterPlan rebooted_plan = plan;
  rebooted_plan.settings.hosts.push_back(plan.settings.hosts[0]);
  FaultProxy proxy;
  Supervisor supervisor(rebooted_plan, 1, proxy);
  const std::jthread thread([&](const std::stop_token& token) {
    while (!token.stop_requested()) supervisor.serve_command(10ms);
  });
  // Requests execute in order, so the unanswered read precedes this one.
  EXPECT_TRUE(client.call_command(client.get_supervisor(0), Command::get_time, {}, 30s));
  EXPECT_THAT(collector.wait_for_files(), testing::IsEmpty());
  EXPECT_THAT(collector.take_records(), testing::ElementsAre(testing::Field(&NodeRecords::records, "records")));
  std::filesystem::remove_all(plan.settings.scratch_directory);
}

}  // namespace
}  // namespace pomona::lab
