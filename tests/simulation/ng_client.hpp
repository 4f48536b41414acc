#pragma once

#include "tests/simulation/control_thread.hpp"
#include "tests/simulation/environment.hpp"

namespace pomona::simulation {

// A SIP proxy's client of the ng protocol. It repeats each datagram until it is answered. The party of each leg has
// the tag `legN`.
class NgClient {
 public:
  using DatagramSender = std::function<void(const std::string&)>;

  NgClient(Environment& environment, std::size_t group, DatagramSender send_datagram)
      : environment_(environment), group_(group), send_datagram_(std::move(send_datagram)) {}

  // Sends an offer from the party of `offering_leg` and then the other's answer. A successful response has the virtual
  // endpoints of the returned SDP, and no SSRCs.
  void negotiate_media(const proto::Call& call, int offering_leg, const ResponseHandler& handle_response);
  // Starts or stops the recording, as the service of `call` says.
  void set_recording(const proto::Call& call, const ResponseHandler& handle_response);
  void delete_dialog(const proto::Call& call, const ResponseHandler& handle_response);
  void receive_datagram(std::string_view datagram);

  std::size_t get_pending_count() const { return pending_commands_.size(); }
  // Returns for how long the oldest pending command has been unanswered.
  Duration get_longest_wait() const;

 private:
  // `local` is the endpoint in the reply's SDP, if it has one.
  using ReplyHandler = std::function<void(control::Response response, Endpoint local)>;

  struct PendingCommand {
    std::string datagram;
    ReplyHandler handle_reply;
    TimePoint start_time;
  };

  void send_command(const std::string& body, ReplyHandler handle_reply);
  void send_attempt(std::uint64_t cookie);

  Environment& environment_;
  std::size_t group_;
  DatagramSender send_datagram_;
  std::uint64_t last_cookie_ = 0;
  std::map<std::uint64_t, PendingCommand> pending_commands_;
  // A relay does not remember these, so a late copy would be a first copy after the proxy has given up.
  std::set<std::uint64_t> refused_cookies_;
};

}  // namespace pomona::simulation
