// The signaling of a border's calls: it makes the API requests, allocates local endpoints and checks the responses.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "lab/border/api_client.hpp"
#include "lab/border/endpoint_pool.hpp"
#include "lab/border/leg_command.hpp"
#include "lab/border/ng_client.hpp"
#include "lab/node/node.hpp"

namespace pomona::lab {

// The event loop's thread uses it.
class CallAgent {
 public:
  struct Handlers {
    std::function<void(const LegCommand&)> post_command;
    std::function<void(CallNumber, std::optional<Duration> hold_time)> handle_acknowledgment;
  };

  CallAgent(net::EventLoop& loop, const ClusterPlan& plan, const BorderPlan& border, RecordStore& store,
            NgClient& ng_client, Handlers handlers);

  // Makes the unused endpoints be allocated from the other end of their range.
  void reverse_endpoint_order() { endpoint_pool_.reverse_order(); }

  void start_call(const PlannedCall& planned_call, TimePoint scheduled_time);
  // These do nothing unless the call is live.
  void end_call(CallNumber number);
  void verify_call(CallNumber number);

  // Records each outstanding request as unanswered.
  void record_unanswered_requests();
  // Cancels the duplicates that have not been sent, and sends no others.
  void stop_duplicates();

  // In ascending order.
  std::vector<CallNumber> list_live_calls() const;
  // Duplicates do not count.
  std::size_t get_outstanding_request_count() const { return requesting_calls_.size(); }
  std::size_t get_outstanding_setup_count() const { return outstanding_setup_count_; }
  TimePoint get_last_response_time() const { return last_response_time_; }
  // Sets the counts of calls and setups.
  Progress get_progress() const;

 private:
  struct Call;
  using CallPointer = std::shared_ptr<Call>;
  using ResponseMethod = void (CallAgent::*)(const CallPointer&, const CallResponse&, bool is_ambiguous);

  void send_request(const CallPointer& call, RequestClass request_class, std::string text, ResponseMethod handler);
  void send_duplicate(const CallPointer& call, const std::string& text);
  void send_ng_request(const CallPointer& call, SipMessage message);
  void send_ng_duplicate(const CallPointer& call, SipMessage message);
  NgSocket::Datagram make_ng_datagram(const Call& call, SipMessage message) const;
  // Sends the next request of a setup or a teardown, or else completes that.
  void handle_ng_reply(const CallPointer& call, const NgReply& reply, bool is_ambiguous);
  void schedule_duplicate(std::function<void()> send_copy);
  void send_due_duplicates();
  // With `is_ambiguous`, another copy of the request may have taken effect.
  void handle_setup_response(const CallPointer& call, const CallResponse& response, bool is_ambiguous);
  void handle_teardown_response(const CallPointer& call, const CallResponse& response, bool is_ambiguous);
  void handle_query_response(const CallPointer& call, const CallResponse& response, bool is_ambiguous);
  void send_teardown(const CallPointer& call);
  void post_commands(const Call& call, LegCommand::Type type) const;
  void release_endpoints(const Call& call);
  bool draw_event(double probability);

  const ClusterPlan& plan_;
  const Traffic& traffic_;
  const std::string& api_token_;
  Handlers handlers_;
  std::mt19937_64 generator_;
  VirtualEndpointSpace local_endpoints_;
  EndpointPool endpoint_pool_;
  // By slot: the last teardown was lost, so the relay answers the next setup only after the drain interval.
  std::vector<bool> has_lost_teardown_;
  RecordPool<CallRecord> records_;
  absl::flat_hash_map<CallNumber, CallPointer> live_calls_;
  // A call has at most one request outstanding.
  absl::flat_hash_map<CallNumber, CallPointer> requesting_calls_;
  std::multimap<TimePoint, std::function<void()>> duplicates_;
  double duplicate_fraction_;
  net::Timer duplicate_timer_;
  // By group index.
  std::map<std::uint32_t, ApiClient> clients_;
  NgClient& ng_client_;
  TimePoint last_response_time_;
  Progress progress_;
  std::size_t outstanding_setup_count_ = 0;
};

}  // namespace pomona::lab
