#pragma once

#include <string>

#include "control/dataplane_messages.hpp"
#include "control/ended_call.hpp"
#include "control/requests.hpp"
#include "control/status.hpp"
#include "failover/assignment.hpp"

namespace pomona::control {

// Both are chosen by the caller and never reused.
enum class ConnectionId : std::uint64_t {};
enum class RequestId : std::uint64_t {};

// Receives the controller's outputs. No method may block or call back into the controller.
class Effects {
 public:
  virtual ~Effects() = default;

  // Both drop the message if the connection is down.
  virtual void send_to_peer(failover::VoterId peer, std::string message) = 0;
  virtual void send_to_engine(ConnectionId connection, std::string message) = 0;
  // An implementation that buffers messages until poll returns must write those to peers now.
  virtual void flush_peer_messages() {}

  virtual void send_to_dataplane(dataplane::Command command) = 0;
  // Returns whether this relay holds the lease of `epoch` at this instant, so that no other relay can be the active.
  virtual bool has_lease(Epoch epoch) = 0;
  // Called exactly once for each request.
  virtual void send_response(RequestId request, Response response) = 0;
  virtual void report_progress(failover::Progress progress) = 0;
  // An engine knows `epoch`, and ignores an active of a lower one.
  virtual void report_higher_epoch(Epoch /*epoch*/) {}
  virtual void report_event(Event event) = 0;
  // Called on standbys too.
  virtual void report_call_end(EndedCall /*call*/) {}  // NOLINT(performance-unnecessary-value-param)
};

}  // namespace pomona::control
