#pragma once

#include <absl/functional/function_ref.h>

#include "rules/rule_table.hpp"

namespace pomona::fleet {

// What the claims need from the active's controller. No method may call back.
class Host {
 public:
  virtual ~Host() = default;

  virtual const rules::RuleTable& get_table() const = 0;
  virtual GroupTime get_time() const = 0;
  // Applies the command that `fill_command` fills in, and adds it to the next log entry.
  virtual void execute_command(absl::FunctionRef<void(proto::Command&)> fill_command) = 0;

  // Returns whether a packet of a leg that has released `endpoint` may still be on its way there.
  virtual bool is_draining(Endpoint endpoint) const = 0;
  // Starts a drain after the committed changes, and returns its number. Drains finish in order.
  virtual std::uint64_t start_drain() = 0;
  virtual bool is_drain_finished(std::uint64_t number) const = 0;
  // Like is_drain_finished, except for the endpoints that are still draining, because their paths are slow.
  virtual bool has_drain_interval_ended(std::uint64_t number) const = 0;

  // Mutes `leg` until its SBC shows that the call goes on, and starts a drain of its endpoints.
  virtual void challenge_leg(const rules::Leg& leg) = 0;
  // Leads to Node::detach_silent_leg if `leg` receives nothing from its SBC.
  virtual void check_silence(const rules::Leg& leg, Endpoint endpoint) = 0;
  virtual void report_detached_call(const rules::Rule& rule) = 0;
  virtual void send_datagram(Ipv4Address destination, std::string payload) = 0;
};

}  // namespace pomona::fleet
