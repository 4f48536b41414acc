#include "witness/server.hpp"

#include <list>
#include <mutex>

#include "common/random.hpp"
#include "common/thread_priority.hpp"
#include "failover/witness.hpp"
#include "witness/frame_responder.hpp"
#include "witness/log_server.hpp"
#include "witness/vote_socket.hpp"
#include "witness/vote_writer.hpp"

namespace pomona::witness {

class Server::State final : private failover::Witness::Storage {
 public:
  State(const ServerConfig& config, const ClusterSecret& secret)
      : config_(config), witness_(secret, incarnation_, *this) {
    if (const std::string directory = config.directories.state; !directory.empty()) {
      port::check_system_call(access(directory.c_str(), W_OK), "write to state_directory " + directory);
    }
    for (const Endpoint endpoint : config.listen_endpoints) {
      sockets_.emplace_back(loop_, endpoint, "witness.listen", std::bind_front(&State::handle_socket_datagram, this));
    }
    if (config.port) port_ = get_value_or_throw(port::open_port(*config.port));
    log_server_.emplace(config, secret, incarnation_,
                        LogServer::Handlers{std::bind_front(&State::post_link_datagram, this),
                                            std::bind_front(&State::report_journal, this)});
    if (port_) port_thread_ = std::jthread(std::bind_front(&State::serve_port, this));
    loop_.post_task(raise_priority);
    socket_thread_ = loop_.start_thread("witness");
  }

  // A write that finishes later must not start another one on a writer that is being destroyed.
  ~State() override {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }

 private:
  struct Datagram {
    Endpoint destination;
    std::string payload;
  };

  // A link repeats the datagrams that a full queue drops.
  static constexpr std::size_t kQueueCapacity = 4096;

  static void raise_priority() {
    if (!set_thread_priority(Priority::real_time)) spdlog::info("event=priority_not_permitted thread=witness");
  }

  // Returns the reply to an authentic heartbeat.
  std::optional<std::string> handle_datagram(Bytes datagram, Endpoint source) {
    if (net::parse_link_id(to_string_view(datagram))) {
      log_server_->post_datagram(datagram);
      return std::nullopt;
    }
    const std::scoped_lock lock(mutex_);
    Result<std::string> reply = witness_.handle_datagram(datagram, Clock::now());
    if (reply) return std::move(*reply);
    if (log_throttle_.try_acquire()) {
      spdlog::warn("event=invalid_heartbeat source={} reason={:?}", to_string(source), reply.error());
    }
    return std::nullopt;
  }

  void handle_socket_datagram(VoteSocket& socket, Bytes datagram, Endpoint source) {
    if (const std::optional<std::string> reply = handle_datagram(datagram, source)) {
      socket.send_datagram(source, *reply);
      return_sockets_.store_path(source.address, &socket);
    }
  }

  void post_link_datagram(Endpoint destination, std::string payload) {
    if (port_) port_datagrams_.push_item({destination, payload});
    socket_datagrams_.push_item({destination, std::move(payload)});
  }

  void send_socket_datagrams() {
    std::vector<Datagram> datagrams;
    socket_datagrams_.take_items(datagrams);
    for (const auto& [destination, payload] : datagrams) {
      if (VoteSocket* const* socket = return_sockets_.find_path(destination.address)) {
        (*socket)->send_datagram(destination, payload);
      }
    }
  }

  void serve_port(const std::stop_token& stop_token) {
    raise_priority();
    port::Queue& queue = port_->get_queue(0);
    const std::stop_callback wake_on_stop(stop_token, [&] { queue.wake(); });
    FrameResponder responder(*port_, config_.port_endpoint, std::bind_front(&State::handle_datagram, this));
    for (std::vector<Datagram> datagrams; !stop_token.stop_requested(); datagrams.clear()) {
      port_datagrams_.take_items(datagrams);
      for (const auto& [destination, payload] : datagrams) responder.send_datagram(destination, payload);
      if (!datagrams.empty()) queue.transmit_frames();
      if (!responder.answer_frames()) queue.wait_for_frames(1s);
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

  void follow_log(const failover::FollowOrder& order) override { log_server_->post_order(order); }

  void report_journal(GroupId group, failover::VoterId voter, const failover::JournalReport& report) {
    const std::scoped_lock lock(mutex_);
    witness_.set_journal(group, voter, report);
  }

  void start_write(GroupId group, failover::VoterId voter, const failover::Vote& vote) override {
    writers_.at({group, voter}).start_write(vote);
  }

  const ServerConfig config_;
  const Incarnation incarnation_{generate_random_integer(1)};
  // Protects the next four.
  std::mutex mutex_;
  failover::Witness witness_;
  net::LogThrottle log_throttle_;
  bool is_stopping_ = false;
  std::map<std::pair<GroupId, failover::VoterId>, VoteWriter> writers_;

  net::EventLoop loop_;
  std::list<VoteSocket> sockets_;
  ReturnPaths<VoteSocket*> return_sockets_;
  std::unique_ptr<port::Port> port_;
  // Each of the two threads gets every datagram of the links, and sends it if it has a return path.
  BatchQueue<Datagram> socket_datagrams_{kQueueCapacity,
                                         [this] { loop_.post_task([this] { send_socket_datagrams(); }); }};
  BatchQueue<Datagram> port_datagrams_{kQueueCapacity, [this] { port_->get_queue(0).wake(); }};
  std::optional<LogServer> log_server_;
  // Last, so that they stop before anything that they use is destroyed.
  std::jthread socket_thread_;
  std::jthread port_thread_;
};

Server::Server(const ServerConfig& config, const ClusterSecret& secret) : state_(new State(config, secret)) {}

Server::~Server() = default;

}  // namespace pomona::witness
