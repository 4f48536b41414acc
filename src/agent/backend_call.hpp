// The media thread's view of a Backend.
#pragma once

#include <deque>
#include <map>
#include <thread>

#include "agent/backend.hpp"
#include "engine/socket_set.hpp"

namespace pomona::agent {

// Returns a request for a call that the agent makes to test the engine.
CallRequest make_pcmu_request(std::string name);

class BackendCall;

// Runs a Backend on its own thread, and receives for all BackendCall objects, which it must outlive.
class BackendDriver {
 public:
  // `local_address` is the agent's address toward the engine.
  BackendDriver(const BackendFactory& make_backend, Ipv4Address local_address);

  // Delivers the backend's results and the engine's packets to the calls.
  void dispatch_events();

 private:
  friend class BackendCall;

  struct EndpointUse {
    // The ready call that sends to the endpoint, if any.
    BackendCall* call = nullptr;
    // When the previous call stopped sending to it.
    TimePoint release_time;
  };

  Ipv4Address local_address_;
  // By the engine's endpoint.
  std::map<Endpoint, EndpointUse> endpoint_uses_;
  // Starts at a random value, because the engine may still have the calls of an earlier agent process.
  std::uint64_t next_call_number_;
  engine::SocketSet sockets_;
  net::EventLoop result_loop_;
  net::EventLoop backend_loop_;
  std::unique_ptr<Backend> backend_;
  std::jthread backend_thread_;
};

// One call in the engine, with the agent's sockets for its parties. The destructor deletes the call.
//
// Each party has a socket of its own and accepts only its engine endpoint. A late packet of a deleted call therefore
// reaches no other call, even if the engine reuses the port at once.
//
// A call that the engine has lost keeps sending until that is noticed, and the engine may give its ports to a new call
// and forward those packets. So a call is created again if another could send to one of its endpoints during its setup.
class BackendCall {
 public:
  enum class Status : std::uint8_t { pending, ready, failed, lost };
  using PacketHandler = std::function<void(std::size_t party_index, Bytes packet)>;

  // Makes `request.name` unique and fills in the parties' endpoints.
  BackendCall(BackendDriver& driver, CallRequest request, PacketHandler handle_packet);
  BackendCall(const BackendCall&) = delete;
  ~BackendCall();

  Status get_status() const { return status_; }
  // Returns the cause of Status::failed.
  const std::string& get_error() const { return error_; }
  bool is_defunct() const { return status_ == Status::failed || status_ == Status::lost; }
  void set_packet_handler(PacketHandler handle_packet) { handle_packet_ = std::move(handle_packet); }
  // Sends RTP or RTCP as the party. The newest few packets are held while the status is pending.
  void send_packet(std::size_t party_index, Bytes packet);
  // Asks the engine whether it still has the call. If not, the status becomes lost.
  void check_existence();

 private:
  // Returns a function for the backend's thread that calls `member` on the media thread, if this object still exists.
  template <typename... Arguments>
  std::function<void(Arguments...)> bind_result(void (BackendCall::*member)(Arguments...));

  // Opens new sockets, and requests a call with a new name.
  void create_call();
  void delete_call();
  void handle_result(Result<CallBinding> binding);
  // Marks the calls that use an endpoint of `binding` as lost. Returns whether none has used one since `create_time_`.
  bool revoke_endpoints(const CallBinding& binding);
  void mark_lost();
  void handle_datagram(std::size_t party_index, const port::ReceivedDatagram& datagram);

  BackendDriver& driver_;
  CallRequest request_;
  std::string name_;
  TimePoint create_time_;
  PacketHandler handle_packet_;
  Status status_ = Status::pending;
  std::string error_;
  std::array<std::optional<engine::SocketSet::Socket>, kPartyCount> sockets_;
  CallBinding binding_;
  std::deque<std::pair<std::size_t, std::string>> held_packets_;
  std::shared_ptr<BackendCall*> self_ = std::make_shared<BackendCall*>(this);
};

}  // namespace pomona::agent
