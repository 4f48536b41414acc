#pragma once

#include "control/dataplane_messages.hpp"
#include "net/connection_id.hpp"

namespace pomona::relay {

// The control thread's clock and buffered outputs.
class ControlIo {
 public:
  virtual ~ControlIo() = default;

  // These two are called on any thread.
  virtual TimePoint read_clock() const = 0;
  virtual void wake_thread() = 0;

  // A frame is buffered until the next flush, and dropped if its connection is closed.
  virtual void send_frame(net::ConnectionId id, std::string frame) = 0;
  virtual void close_connection(net::ConnectionId id) = 0;
  virtual void report_invalid_message(const std::string& reason) = 0;
  virtual void send_to_dataplane(const dataplane::Command& command) = 0;
  virtual void flush_peer_messages(TimePoint now) = 0;
  virtual void flush_engine_messages() = 0;
  virtual void flush_dataplane_commands() = 0;
};

}  // namespace pomona::relay
