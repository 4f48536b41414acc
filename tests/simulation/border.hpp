#pragma once

#include "packet/arp.hpp"
#include "tests/simulation/api_client.hpp"
#include "tests/simulation/fragment_buffer.hpp"
#include "tests/simulation/leg_sender.hpp"
#include "tests/simulation/ng_client.hpp"

namespace pomona::simulation {

enum class Signaling : std::uint8_t { http, ng };

// The SBC side of one group: its calls, an ARP cache that knows nothing of epochs, and tagged media. It reuses a port
// as soon as its call's teardown is acknowledged or lost.
class Border {
 public:
  Border(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t group);
  Border(const Border&) = delete;
  Border& operator=(const Border&) = delete;

  // Returns a new call on free ports. Nothing is sent yet.
  proto::Call describe_call(std::size_t leg_count);
  // The same for a call that is direct unless it records; see bridged_call.hpp.
  proto::Call describe_bridge(Signaling signaling);
  // Sends the setup; media starts when it is acknowledged. An ng call has two legs.
  void start_call(const proto::Call& description, const ResponseHandler& handle_response,
                  Signaling signaling = Signaling::http);
  // Does nothing during a re-INVITE.
  void end_call(CallNumber number, bool loses_teardown);
  // Reads a live call, or with ng sends a re-INVITE from its callee, and checks the answer.
  void audit_call(CallNumber number);
  // Starts or stops the recording of a live bridged call. Returns false for another call, and during a request.
  bool move_call(CallNumber number, const ResponseHandler& handle_response);
  // Lists the group's calls, and checks that all live ones and no deleted one are among them.
  void audit_table();
  // Sends `request` until a relay gives an answer other than a redirect.
  void send_request(const control::Request& request, ResponseHandler handle_response) {
    api_client_.send_request(request, std::move(handle_response));
  }
  // For a call that may be gone: accepts any answer to its pending request, and deletes it after `delay`. Its media
  // continues until then.
  void abandon_call(CallNumber number, Duration delay = {});
  // The group may have lost every change that it has acknowledged since `durable_time`.
  void record_change_loss(TimePoint durable_time);

  // Includes those that have ended.
  std::vector<CallNumber> list_started_calls() const;
  std::vector<CallNumber> list_live_calls() const { return {live_calls_.begin(), live_calls_.end()}; }
  std::size_t get_pending_request_count() const {
    return api_client_.get_pending_count() + ng_client_.get_pending_count();
  }
  // Returns for how long the oldest pending request has been unanswered.
  Duration get_longest_wait() const { return std::max(api_client_.get_longest_wait(), ng_client_.get_longest_wait()); }

  // Until then, ARP from the relays is lost.
  TimePoint announcements_dropped_until;

 private:
  struct Call {
    proto::Call description;
    Signaling signaling{};
    std::vector<Endpoint> remotes;
    control::CallRecord record;
    std::vector<TaggedStream> streams;
    // Instead of `streams`, if the call is bridged.
    std::deque<LegSender> senders;
    bool is_moving = false;
    // Its setup or a re-INVITE is pending.
    bool is_negotiating = true;
    bool is_abandoned = false;
    bool sends_media = false;
    // The group may have lost the offer of its pending re-INVITE.
    bool may_lack_offer = false;
    TimePoint acknowledgment_time = TimePoint::max();
  };

  // Like send_request, but also repeats `request` after a refusal.
  void repeat_request(const control::Request& request, const ResponseHandler& handle_response);
  void finish_setup(CallNumber number, const control::Response& response);
  void check_audit(CallNumber number, Signaling signaling, TimePoint request_time, const control::Response& response);
  void stop_media(CallNumber number);
  void delete_call(CallNumber number);
  void release_ports(const Call& call);
  void send_media(CallNumber number);
  void send_leg_packet(const Call& call, std::size_t leg, Bytes packet);
  // Sends an ARP request instead, if the virtual IP is not resolved.
  void send_datagram(Endpoint source, Endpoint destination, Bytes payload);
  void receive_frame(const Frame& frame);
  void send_arp(packet::ArpOperation operation, MacAddress destination, Ipv4Address target);

  Environment& environment_;
  Scheduler& scheduler_;
  std::size_t group_;
  HostIndex host_;
  ApiClient api_client_;
  NgClient ng_client_;
  FragmentBuffer fragments_;
  std::optional<MacAddress> virtual_address_mac_;
  CallNumber next_call_number_;
  std::map<CallNumber, Call> calls_;
  std::set<CallNumber> live_calls_;
};

}  // namespace pomona::simulation
