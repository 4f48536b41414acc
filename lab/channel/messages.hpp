// The arguments and results of lab commands that lab/node does not define, and their JSON encoding.
#pragma once

#include "lab/node/node.hpp"

namespace pomona::lab {

// Applies to control traffic from node `source` to node `destination`. An empty name matches every node.
struct ProxyRule {
  std::string source;
  std::string destination;
  Impairment impairment;
  double reorder_delay_ms = 40;
};

enum class ProcessAction : std::uint8_t {
  stop,
  resume,
  restart,
  reboot,
  replace_disk,
  stop_media,
  resume_media,
  throttle_control
};

struct ProcessRequest {
  std::string node_name;
  ProcessAction action{};
  // For throttle_control: see Fault::period_ms. 0 ends the throttling.
  double period_ms = 0;
};

struct ProcessStatus {
  std::string node_name;
  int pid = 0;
  // User and system time.
  double cpu_time_s = 0;
  double peak_rss_mib = 0;
  // Empty while the node runs; afterwards its exit status and the end of its log.
  std::string exit_report;
};

// The response is the next part of the file, and empty at its end.
struct RecordRequest {
  std::string file_name;
  std::uint64_t offset = 0;
};

// Instantiated in messages.cpp for each type that is sent or stored. decode_json throws on malformed `text`.
template <typename Value>
std::string encode_json(const Value& value);
template <typename Value>
Value decode_json(std::string_view text);

inline std::string encode_time(TimePoint time) { return encode_json<std::int64_t>(time.time_since_epoch().count()); }
inline TimePoint decode_time(std::string_view text) { return TimePoint{Duration{decode_json<std::int64_t>(text)}}; }

}  // namespace pomona::lab
