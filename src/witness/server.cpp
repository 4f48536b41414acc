#include "witness/server.hpp"

#include <list>
#include <mutex>

#include "common/random.hpp"
#include "common/thread_priority.hpp"
#include "failover/witness.hpp"
#include "witness/frame_responder.hpp"
#include "witness/vote_socket.hpp"
#include "witness/vote_writer.hpp"

namespace pomona::witness {

class Server::State final : private failover::Witness::Storage {
 public:
  State(const ServerConfig& config, const ClusterSecret& secret)
      : config_(config), witness_(secret, Incarnation{generate_random_integer(1)}, *this) {
    if (const std::string directory = config.directories.state; !directory.empty()) {
      port::check_system_call(access(directory.c_str(), W_OK), "write to state_directory " + directory);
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

  // A write that finishes later must not start another one on a writer that is being destroyed.
  ~State() override {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }

 private:
  static void raise_priority() {
    if (!set_thread_priority(Priority::real_time)) spdlog::info("event=priority_not_permitted thread=witness");
  }

  Result<std::string> answer_request(Bytes request, Endpoint source) {
    const std::scoped_lock lock(mutex_);
    Result<std::string> reply = witness_.handle_datagram(request, Clock::now());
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

  // One group's vote file must not end a process that also serves other groups, or an engine's calls.
  Result<failover::Vote> load_vote(GroupId group, failover::VoterId voter) override {
    try {
      VoteFile file(config_.directories, group, voter);
      failover::Vote vote = file.load_vote();
      writers_.try_emplace({group, voter}, std::move(file), [=, this](Result<> result) {
        const std::scoped_lock lock(mutex_);
        if (!is_stopping_) witness_.handle_write_result(group, voter, std::move(result), Clock::now());
      });
      spdlog::info("event=group_added group={} voter={}", to_underlying(group), format_voter_name(voter));
      return vote;
    } catch (const std::runtime_error& error) {
      return make_error("{}", error.what());
    }
  }

  void start_write(GroupId group, failover::VoterId voter, const failover::Vote& vote) override {
    writers_.at({group, voter}).start_write(vote);
  }

  const ServerConfig config_;
  // Protects the next four.
  std::mutex mutex_;
  failover::Witness witness_;
  net::LogThrottle log_throttle_;
  bool is_stopping_ = false;
  std::map<std::pair<GroupId, failover::VoterId>, VoteWriter> writers_;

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
