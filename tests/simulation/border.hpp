#pragma once

#include "packet/arp.hpp"
#include "tests/simulation/relay_process.hpp"

namespace pomona::simulation {

// The SBC of one group: a client that retries, an ARP cache that knows nothing of epochs, and tagged media. It reuses
// a port as soon as its call's teardown is acknowledged or lost.
class Border {
 public:
  Border(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t group);
  Border(const Border&) = delete;
  Border& operator=(const Border&) = delete;

  // Returns a new call on free ports. Nothing is sent yet.
  proto::Call describe_call(std::size_t leg_count);
  // Sends the setup; media starts when it is acknowledged.
  void start_call(const proto::Call& call, const ResponseHandler& handle_response);
  void end_call(CallNumber number, bool loses_teardown);
  // Asks the group for a live call, and checks the answer.
  void audit_call(CallNumber number);
  // Sends `request` until a relay gives an answer other than a redirect.
  void send_request(const control::Request& request, ResponseHandler handle_response);

  // For after the group has lost its table: abandons every call and request.
  void abandon_calls();

  std::vector<CallNumber> list_live_calls() const;
  std::size_t get_pending_request_count() const { return pending_requests_.size(); }
  // Returns for how long the oldest pending request has been unanswered.
  Duration get_longest_wait() const;

  // Of each attempt being delivered again, up to 2 s later.
  double duplicate_probability = 0;
  // Until then, ARP from the relays is lost.
  TimePoint announcements_dropped_until;

 private:
  struct PendingRequest {
    control::Request request;
    ResponseHandler handle_response;
    TimePoint start_time;
    std::uint32_t attempt = 0;
  };

  struct LiveCall {
    std::vector<Endpoint> remotes;
    control::CallRecord record;
    std::vector<TaggedStream> streams;
  };

  void send_attempt(std::uint64_t request_number);
  // Moves on to `relay_index`, unless the request has been answered or retried since `attempt`.
  void schedule_retry(std::uint64_t request_number, std::uint32_t attempt, Duration delay, std::size_t relay_index);
  void deliver_request(const control::Request& request, const ResponseHandler& handle_response);
  void delete_call(CallNumber number, const std::vector<Endpoint>& remotes);
  void release_ports(const std::vector<Endpoint>& remotes);
  void send_media(CallNumber number);
  void receive_frame(const Frame& frame);
  void send_arp(packet::ArpOperation operation, MacAddress destination, Ipv4Address target);

  Environment& environment_;
  Scheduler& scheduler_;
  const RelayProcess::RelayTable& relays_;
  std::size_t group_;
  HostIndex host_;
  std::size_t relay_index_ = 0;
  std::optional<MacAddress> virtual_address_mac_;
  std::uint64_t request_count_ = 0;
  std::uint64_t last_abandoned_request_ = 0;
  std::map<std::uint64_t, PendingRequest> pending_requests_;
  CallNumber next_call_number_;
  std::map<CallNumber, LiveCall> live_calls_;
  std::uint16_t next_port_ = 2000;
  std::vector<std::uint16_t> free_ports_;
};

}  // namespace pomona::simulation
