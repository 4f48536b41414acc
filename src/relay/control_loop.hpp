// The control thread: runs ControlIteration on an event loop, TCP connections and the journal's files.
#pragma once

#include <stop_token>

#include "relay/busy_poll_policy.hpp"
#include "relay/control_connections.hpp"
#include "relay/control_iteration.hpp"
#include "relay/overload_logger.hpp"
#include "witness/journal_files.hpp"
#include "witness/journal_logger.hpp"

namespace pomona::relay {

class ControlLoop final : private ControlIo {
 public:
  ControlLoop(const RelayConfig& config, dataplane::Dataplane& dataplane, ControlOutputs outputs);

  // The body of the thread.
  void run(const std::stop_token& stop_token);

  // The rest is for any thread.
  void submit_request(control::Request request, api::ResponseHandler handler);
  void post_assignment(failover::Assignment assignment);
  void post_datagram(dataplane::ControlDatagram datagram) { iteration_.post_datagram(std::move(datagram)); }
  // Applies the peers and group prefixes of `config`.
  void post_config(const RelayConfig& config);
  void wake_thread() override {
    loop_.post_task([] {});
  }
  TimePoint get_progress_time() const { return iteration_.get_progress_time(); }
  ControlStatus get_status() const { return iteration_.get_status(); }

 private:
  // Polls for as long as the policy allows. Returns `next_time`, or the current time if an input has arrived.
  TimePoint poll_for_input(TimePoint next_time);
  void update_packet_load(TimePoint now);

  TimePoint read_clock() const override { return Clock::now(); }
  void send_frame(net::ConnectionId id, std::string frame) override { connections_.send_frame(id, frame); }
  void close_connection(net::ConnectionId id) override { connections_.close_connection(id); }
  void report_invalid_message(const std::string& reason) override;
  void send_to_dataplane(const dataplane::Command& command) override { dataplane_.submit_command(command); }
  void flush_peer_messages(TimePoint now) override { connections_.flush_peer_messages(now); }
  void flush_engine_messages() override { connections_.flush_engine_messages(); }
  void flush_dataplane_commands() override { dataplane_.flush_commands(); }

  dataplane::Dataplane& dataplane_;
  net::EventLoop loop_;
  witness::JournalFiles journal_files_;
  witness::JournalLogger journal_logger_;
  ControlIteration iteration_;
  ControlConnections connections_;
  // Of the last assignment.
  std::optional<std::vector<failover::VoterAddress>> voters_;
  BusyPollPolicy busy_poll_policy_;
  TimePoint next_load_time_;
  OverloadLogger overload_logger_;
  net::LogThrottle error_log_throttle_;
};

}  // namespace pomona::relay
