#pragma once

#include <filesystem>
#include <istream>
#include <mutex>
#include <optional>

#include "agent/backend.hpp"

namespace pomona::agent {

// Returns the size of the pcap file without a last record that is incomplete, or nothing if it is not a pcap file in
// this host's byte order.
std::optional<std::int64_t> measure_complete_records(std::istream& file);

// Watches rtpengine's recording-dir, on a thread of its own.
//
// rtpengine ignores write errors, so only the free space shows whether recordings are being written. It also writes in
// blocks of 4 KiB, so a crash leaves each file with part of a record at its end, which readers report as an error. The
// spool finishes every recording that no process has open: it removes that part, and publishes the metadata file.
class RecordingSpool {
 public:
  explicit RecordingSpool(std::filesystem::path directory);

  // Checks the new file of `binding`, and passes `binding` with the outcome to `handle_result`, on the spool's thread.
  void check_recording(CallBinding binding, std::function<void(const CallBinding&)> handle_result);
  // Returns the result of the last check.
  DiskStatus get_status() const;

 private:
  void scan_directory();
  Result<> check_space();

  std::filesystem::path directory_;
  std::size_t open_recording_count_ = 0;
  bool has_logged_error_ = false;
  mutable std::mutex mutex_;
  DiskStatus status_;
  net::EventLoop loop_;
  net::Timer timer_;
  std::jthread thread_;
};

}  // namespace pomona::agent
