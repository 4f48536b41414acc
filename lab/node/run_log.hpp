// What the orchestrator did and collected during a run: the input of the verdict. All times are lab times.
#pragma once

#include <string>
#include <vector>

#include "lab/node/plan.hpp"

namespace pomona::lab {

struct AppliedFault {
  Fault fault;
  // What `fault.target` and, for cut_link, `fault.peer` resolved to. They point into the ClusterPlan.
  std::vector<const NodePlan*> targets;
  std::vector<const NodePlan*> peers;
  // Read just before the fault was applied.
  TimePoint start_time;
  // Read just after it was undone (for a restart: when the new process was started).
  TimePoint end_time = TimePoint::max();
};

// The record file of one process. A restarted node has several.
struct NodeRecords {
  const NodePlan* node = nullptr;
  TimePoint collection_time;
  std::string records;
};

// A period in which no active reported the relay as itself or as a confirmed standby.
struct UnlistedPeriod {
  const NodePlan* relay = nullptr;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
};

// A line of pomona-engine's session log, and the line that ends it.
struct EngineSession {
  const NodePlan* engine = nullptr;
  std::uint32_t call_number = 0;
  std::uint32_t cost = 0;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
};

struct RecordingFile {
  std::uint32_t call_number = 0;
  bool is_whole = true;
  // The stream and packet index in the tag of each audio packet.
  std::vector<std::pair<std::uint32_t, std::uint16_t>> packets;
};

struct RunLog {
  TimePoint start_time;
  TimePoint end_time;
  // In the order of Scenario::faults.
  std::vector<AppliedFault> faults;
  std::vector<NodeRecords> records;
  std::vector<UnlistedPeriod> unlisted_periods;
  std::vector<EngineSession> sessions;
  std::vector<RecordingFile> recordings;
};

}  // namespace pomona::lab
