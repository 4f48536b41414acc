// Reconstructs a stream from the records of its senders and receivers, of which a re-pinned call has several.
#pragma once

#include "lab/verdict/evidence.hpp"
#include "lab/verdict/fault_windows.hpp"

namespace pomona::lab {

struct Interruption {
  // The time between two packets, less the packet interval, sender silence and injected loss.
  Duration gap{};
  // From the first audio that is missing or late, to the time at which it resumes or the sender falls silent.
  TimeRange range;
  // From the sending of the last audio packet before it to that of the first after it.
  TimeRange packet_range;
  // When the missing packets were due, without injected loss. It includes those that a failed engine did not send.
  std::vector<TimePoint> loss_times;
  // The relay or the engine changed.
  bool changes_path = false;
  // The audio is from an engine session that an earlier packet's session had replaced.
  bool has_stale_sender = false;
};

// Returns the interruptions of `stream` while the acknowledged `call` was live in the measured phase, including those
// before its first packet and after its last. `windows` are the call's.
std::vector<Interruption> find_interruptions(const RunLog& log, const Evidence& evidence, const CallEvidence& call,
                                             std::span<const FaultWindow> windows, StreamId stream);

}  // namespace pomona::lab
