// The frame of a segment, engine or border process.
//
// `pomona-lab TYPE --state-dir DIR --index N` loads the plan, constructs the Node, which starts its own threads, and
// then serves lab commands on the main thread until the process is killed. A constructor reports failure by throwing.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/node/lab_clock.hpp"
#include "lab/node/plan.hpp"

namespace pomona::lab {

// Cheap live figures, polled a few times per second. Totals count from the start of the process.
struct Progress {
  // Border: every initial call is acknowledged and its media has started.
  bool is_established = false;
  // Border: no request is outstanding after stop_measurement().
  bool is_finished = false;
  // Border: live calls. Engine: sessions.
  std::uint64_t call_count = 0;
  // Engine.
  std::uint64_t cost_in_use = 0;
  std::uint64_t acknowledged_setup_count = 0;
  std::uint64_t refused_setup_count = 0;
  std::uint64_t received_packet_count = 0;
  // Segment with feeders: the softirq time of the relays' interfaces.
  double relay_poll_time_s = 0;
};

// Applies to frames that enter the segment on the port of host `source` and leave it on the port of host
// `destination`. An unset side matches every port. The guard sees a frame before any rule does.
struct LinkRule {
  std::optional<MacAddress> source;
  std::optional<MacAddress> destination;
  bool is_arp_only = false;
  // A loss of 1 cuts the link.
  Impairment impairment;
  // The additional delay of a reordered frame: two ptimes.
  double reorder_delay_ms = 40;
};

// The lab commands. They are called one at a time, on the main thread. All times are lab times.
class Node {
 public:
  virtual ~Node() = default;

  virtual Progress get_progress() { return {}; }

  // Border: starts to set up the initial calls, and returns at once. The relays and engines are ready.
  virtual void establish_calls() {}

  // `start_time` is the scenario's t = 0: slightly in the future, or in the past for a restarted node.
  virtual void start_measurement(TimePoint /*start_time*/) {}

  // Nothing that is due after `end_time` is judged. A border starts no further request, but media keeps flowing.
  virtual void stop_measurement(TimePoint /*end_time*/) {}

  // Segment: replaces all rules. A frame is subject to every rule that matches it.
  virtual void set_link_rules(const std::vector<LinkRule>& /*rules*/) {}

  // Engine: starts or ends the stall_media fault.
  virtual void set_media_stalled(bool /*is_stalled*/) {}
};

}  // namespace pomona::lab
