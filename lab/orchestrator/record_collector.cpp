#include "lab/orchestrator/record_collector.hpp"

#include <algorithm>

#include "lab/channel/file_delta.hpp"
#include "lab/channel/messages.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kStallTimeout = 5s;
constexpr Duration kMirrorInterval = 20ms;

}  // namespace

RecordCollector::RecordCollector(const ClusterPlan& plan, LabClient& client)
    : plan_(plan),
      client_(client),
      pending_counts_(plan.settings.hosts.size()),
      mirror_timer_(client.get_loop(), [this] {
        for (const std::uint32_t host_index : mirrored_hosts_) {
          if (pending_counts_[host_index] == 0) start_transfers(host_index, &RecordCollector::fetch_delta);
        }
      }) {}

void RecordCollector::mirror_files(std::uint32_t host_index) {
  mirrored_hosts_.push_back(host_index);
  mirror_timer_.schedule_every(kMirrorInterval);
}

void RecordCollector::start_transfers(std::uint32_t host_index, Transfer transfer) {
  last_progress_time_ = Clock::now();
  ++pending_counts_[host_index];
  client_.send_command(
      client_.get_supervisor(host_index), Command::list_record_files, {}, [=, this](const std::string& result) {
        --pending_counts_[host_index];
        for (const std::string& file_name : decode_json<std::vector<std::string>>(result)) {
          for (const NodePlan* node : plan_.list_nodes()) {
            if (!file_name.starts_with(node->name + ".")) continue;
            ++pending_counts_[host_index];
            (this->*transfer)(file_name, std::make_shared<NodeRecords>(NodeRecords{node, Clock::now()}));
          }
        }
      });
}

void RecordCollector::fetch_part(const std::string& file_name, const std::shared_ptr<NodeRecords>& file) {
  const std::uint32_t host_index = file->node->host_index;
  const std::string request = encode_json(RecordRequest{file_name, file->records.size()});
  client_.send_command(client_.get_supervisor(host_index), Command::read_record_file, request,
                       [=, this](const std::string& part) {
                         last_progress_time_ = Clock::now();
                         file->records += part;
                         if (!part.empty()) return fetch_part(file_name, file);
                         finish_transfer(file_name, std::move(*file));
                       });
}

void RecordCollector::fetch_delta(const std::string& file_name, const std::shared_ptr<NodeRecords>& file) {
  client_.send_command(
      client_.get_supervisor(file->node->host_index), Command::read_record_delta, encode_json(RecordRequest{file_name}),
      [=, this](const std::string& delta) {
        last_progress_time_ = Clock::now();
        // The machine rebooted after it listed the file. The stored copy and its collection_time remain.
        if (delta.empty()) {
          --pending_counts_[file->node->host_index];
          return;
        }
        if (const auto stored = files_.find(file_name); file->records.empty() && stored != files_.end()) {
          // The stored copy must stay intact if the machine is lost before the final delta.
          const bool is_replaced = is_final_delta(delta) && file->collection_time > stored->second.collection_time;
          file->records = is_replaced ? std::move(stored->second.records) : stored->second.records;
        }
        apply_file_delta(delta, file->records);
        if (!is_final_delta(delta)) return fetch_delta(file_name, file);
        finish_transfer(file_name, std::move(*file));
      });
}

void RecordCollector::finish_transfer(const std::string& file_name, NodeRecords file) {
  --pending_counts_[file.node->host_index];
  NodeRecords& stored = files_[file_name];
  if (file.collection_time > stored.collection_time) stored = std::move(file);
}

std::vector<std::uint32_t> RecordCollector::wait_for_files() {
  mirror_timer_.cancel();
  client_.wait_until(TimePoint::max(), [&] {
    return std::ranges::max(pending_counts_) == 0 || Clock::now() > last_progress_time_ + kStallTimeout;
  });
  std::vector<std::uint32_t> stalled_hosts;
  for (std::uint32_t host_index = 0; host_index < pending_counts_.size(); ++host_index) {
    if (pending_counts_[host_index] > 0) stalled_hosts.push_back(host_index);
  }
  return stalled_hosts;
}

std::vector<NodeRecords> RecordCollector::take_records() {
  std::vector<NodeRecords> records;
  for (auto& [file_name, file] : std::exchange(files_, {})) records.push_back(std::move(file));
  return records;
}

}  // namespace pomona::lab
