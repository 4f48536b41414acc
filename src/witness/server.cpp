#include "witness/server.hpp"

#include <boost/asio/ip/host_name.hpp>
#include <list>
#include <mutex>

#include "common/random.hpp"
#include "common/thread_priority.hpp"
#include "failover/witness.hpp"
#include "witness/frame_responder.hpp"
#include "witness/state_file.hpp"
#include "witness/vote_socket.hpp"

namespace pomona::witness {
namespace {

// The host name is used only if it must be, because a container gets a new one at each start.
std::uint32_t compute_host_id(const ServerConfig& config) {
  const Endpoint endpoint = config.listen_endpoints.empty() ? config.port_endpoint : config.listen_endpoints.front();
  const std::string host_name = endpoint.address == Ipv4Address{} ? boost::asio::ip::host_name() : "";
  return static_cast<std::uint32_t>(KeyedHash(host_name + to_string(endpoint), "witness host").compute_tag({}));
}

}  // namespace

class Server::State final : private failover::Witness::Storage {
 public:
  State(const ServerConfig& config, const ClusterSecret& secret)
      : config_(config), witness_(secret, Incarnation{generate_random_integer(1)}, *this, compute_host_id(config)) {
    if (const std::string directory = config.runtime_directory; !directory.empty()) {
      port::check_system_call(access(directory.c_str(), W_OK), "write to runtime_directory " + directory);
    }
    for (const Endpoint endpoint : config.listen_endpoints) {
      sockets_.emplace_back(loop_, endpoint, "witness.listen",
                            [this](VoteSocket& socket, Bytes request, Endpoint source) {
                              if (const Result<std::string> reply = answer_request(request, source))
                                socket.send_datagram(source, *reply);
                            });
    }
    if (config.port) {
      port_ = get_value_or_throw(port::open_port(*config.port));
      port_thread_ = std::jthread(std::bind_front(&State::serve_port, this));
    }
    loop_.post_task(raise_priority);
    socket_thread_ = loop_.start_thread("witness");
  }

 private:
  static void raise_priority() {
    if (!set_thread_priority(Priority::real_time)) spdlog::info("event=priority_not_permitted thread=witness");
  }

  Result<std::string> answer_request(Bytes request, Endpoint source) {
    const std::scoped_lock lock(mutex_);
    Result<std::string> reply;
    try {
      reply = witness_.handle_datagram(request, Clock::now());
    } catch (const std::system_error& error) {
      // One group's state file must not end a process that also serves other groups, or an engine's calls.
      reply = make_error("{}", error.what());
    }
    if (!reply && log_throttle_.try_acquire()) {
      spdlog::warn("event=invalid_heartbeat source={} reason={:?}", to_string(source), reply.error());
    }
    return reply;
  }

  void serve_port(const std::stop_token& stop_token) {
    raise_priority();
    port::Queue& queue = port_->get_queue(0);
    const std::stop_callback wake_on_stop(stop_token, [&] { queue.wake(); });
    const RequestHandler handler = std::bind_front(&State::answer_request, this);
    while (!stop_token.stop_requested()) {
      if (!answer_frames(*port_, config_.port_endpoint, handler)) queue.wait_for_frames(1s);
    }
  }

  std::string load_state(GroupId group, failover::VoterId voter) override {
    spdlog::info("event=group_added group={} voter={}", to_underlying(group), format_voter_name(voter));
    return files_.try_emplace({group, voter}, config_.runtime_directory, group, voter).first->second.load_state();
  }

  void store_state(GroupId group, failover::VoterId voter, const std::string& state) override {
    files_.at({group, voter}).store_state(state);
  }

  const ServerConfig config_;
  // Protects the next three.
  std::mutex mutex_;
  failover::Witness witness_;
  std::map<std::pair<GroupId, failover::VoterId>, StateFile> files_;
  net::LogThrottle log_throttle_;

  net::EventLoop loop_;
  std::list<VoteSocket> sockets_;
  std::unique_ptr<port::Port> port_;
  // Last, so that they stop before anything that they use is destroyed.
  std::jthread socket_thread_;
  std::jthread port_thread_;
};

Server::Server(const ServerConfig& config, const ClusterSecret& secret) : state_(new State(config, secret)) {}

Server::~Server() = default;

}  // namespace pomona::witness
