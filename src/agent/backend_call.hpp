// The media thread's view of a Backend.
#pragma once

#include <map>
#include <thread>

#include "agent/backend.hpp"
#include "engine/socket_set.hpp"

namespace pomona::agent {

// rtpengine ends a call that gets no packet for its `timeout`, 60 s by default.
inline constexpr Duration kKeepaliveInterval = 8s;

// Returns a request for a call that the agent makes to test the engine.
CallRequest make_pcmu_request(std::string name);

class BackendCall;

// Runs a Backend on its own thread, and receives for all BackendCall objects, which it must outlive.
class BackendDriver {
 public:
  // `local_address` is the agent's address toward the engine.
  BackendDriver(const BackendFactory& make_backend, Ipv4Address local_address);
  // Waits for the deletions, which make the engine finish its recordings.
  ~BackendDriver();

  // Delivers the backend's results and the engine's packets to the calls, for a bounded time.
  void dispatch_events();
  // Returns whether the engine has sent a packet to any call since the last time.
  bool take_output_flag() { return std::exchange(has_output_, false); }
  // Returns whether a setup has failed since the last time, even that of a call that has been destroyed.
  bool take_refusal_flag() { return std::exchange(has_refusal_, false); }
  Result<> get_setup_status(bool is_recorded) const { return backend_->get_setup_status(is_recorded); }
  DiskStatus get_disk_status() const { return backend_->get_disk_status(); }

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
  // Starts at a random value, so that the calls of an earlier agent process have other names.
  std::uint32_t next_call_number_;
  bool has_output_ = false;
  bool has_refusal_ = false;
  engine::SocketSet sockets_;
  net::EventLoop result_loop_;
  net::EventLoop backend_loop_;
  std::unique_ptr<Backend> backend_;
  std::jthread backend_thread_;
};

// One call in the engine, with the agent's sockets for its parties. The destructor deletes the call.
//
// Each party has a socket of its own and accepts only its engine endpoint, from the end of the setup on. A late packet
// of a deleted call therefore reaches no other call, even if the engine reuses the port at once. The sockets are
// connected, so the first packet for a call that the engine has lost reports that, by its ICMP error.
//
// The engine may give the ports of such a call to a new one before that, and forward the old call's packets. So a call
// is created again if another could send to one of its endpoints during its setup.
class BackendCall {
 public:
  enum class Status : std::uint8_t { pending, ready, failed, lost };

  // Its functions must not destroy any BackendCall.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_status_change() = 0;
    virtual void handle_engine_packet(std::size_t party_index, MutableBytes packet) = 0;
  };

  // Makes `request.name` unique and fills in the parties' endpoints. `observer` may be null.
  BackendCall(BackendDriver& driver, std::shared_ptr<const CallRequest> request, Observer* observer = nullptr);
  BackendCall(const BackendCall&) = delete;
  ~BackendCall();

  Status get_status() const { return status_; }
  // Returns the cause of Status::failed.
  const std::string& get_error() const { return error_; }
  // These four require Status::ready.
  bool is_recording() const { return !binding_.recording_path.empty(); }
  void stop_recording();
  const CallBinding& get_binding() const { return binding_; }
  std::uint16_t get_party_port(std::size_t party_index) const { return party_ports_[party_index]; }

  void set_observer(Observer* observer) { observer_ = observer; }
  // Sends RTP or RTCP as the party, if the status is ready.
  void send_packet(std::size_t party_index, Bytes packet);
  void send_keepalive();

 private:
  // Opens new sockets, and requests a call with a new name.
  void create_call();
  void delete_call();
  void handle_result(Result<CallBinding> binding);
  // Marks the calls that use an endpoint of `binding` as lost. Returns whether none has used one since `create_time_`.
  bool revoke_endpoints(const CallBinding& binding);
  Result<> connect_sockets(const CallBinding& binding);
  void mark_lost();
  void set_status(Status status);
  void handle_datagram(std::size_t party_index, const port::ReceivedDatagram& datagram);

  BackendDriver& driver_;
  std::shared_ptr<const CallRequest> request_;
  Observer* observer_;
  std::string name_;
  TimePoint create_time_;
  Status status_ = Status::pending;
  std::string error_;
  std::array<std::optional<engine::SocketSet::Socket>, kPartyCount> sockets_;
  std::array<std::uint16_t, kPartyCount> party_ports_{};
  CallBinding binding_;
  std::shared_ptr<BackendCall*> self_ = std::make_shared<BackendCall*>(this);
};

}  // namespace pomona::agent
