// A user-space proxy that cuts and impairs control links, without privileges or netem. See journal/lab.md.
#pragma once

#include <memory>

#include "lab/channel/messages.hpp"

namespace pomona::lab {

// The traffic that node `source` initiates toward one endpoint of node `destination`, and the replies to it.
struct ProxyLink {
  std::string source;
  std::string destination;
  Endpoint listen_endpoint;
  Endpoint destination_endpoint;
  bool is_udp = false;
};

class FaultProxy {
 public:
  FaultProxy();
  ~FaultProxy();

  // Binds `link.listen_endpoint` in the calling thread's network namespace, or throws. Call it before start_thread().
  void add_link(const ProxyLink& link);
  // TCP destinations are dialed in the network namespace of the thread that calls this.
  void start_thread();
  // Replaces all rules. They are in effect on return.
  void set_rules(std::vector<ProxyRule> rules);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pomona::lab
