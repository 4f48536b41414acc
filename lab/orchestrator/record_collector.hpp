// Fetches the nodes' record files from the supervisors.
#pragma once

#include "lab/node/run_log.hpp"
#include "lab/orchestrator/lab_client.hpp"

namespace pomona::lab {

class RecordCollector {
 public:
  RecordCollector(const ClusterPlan& plan, LabClient& client);

  // Starts to fetch every file of a machine. A complete copy replaces an earlier one.
  void fetch_files(std::uint32_t host_index) { start_transfers(host_index, &RecordCollector::fetch_part); }

  // Copies the changes of a machine's files again and again, because it may be lost at any time.
  void mirror_files(std::uint32_t host_index);

  // Ends the mirroring, and waits until every transfer is complete or stalled. Returns the machines whose transfers
  // stalled.
  std::vector<std::uint32_t> wait_for_files();

  std::vector<NodeRecords> take_records();

 private:
  using Transfer = void (RecordCollector::*)(const std::string&, const std::shared_ptr<NodeRecords>&);

  void start_transfers(std::uint32_t host_index, Transfer transfer);
  void fetch_part(const std::string& file_name, const std::shared_ptr<NodeRecords>& file);
  void fetch_delta(const std::string& file_name, const std::shared_ptr<NodeRecords>& file);
  void finish_transfer(const std::string& file_name, NodeRecords file);

  const ClusterPlan& plan_;
  LabClient& client_;
  std::map<std::string, NodeRecords> files_;
  // By host index.
  std::vector<std::size_t> pending_counts_;
  TimePoint last_progress_time_;
  std::vector<std::uint32_t> mirrored_hosts_;
  net::Timer mirror_timer_;
};

}  // namespace pomona::lab
