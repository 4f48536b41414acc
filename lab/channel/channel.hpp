// The control channel: a fixed set of lab commands, as requests and responses authenticated by the cluster secret.
//
// A client sends its unanswered requests again after a reconnection, and a server executes each request once.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "net/message_transport.hpp"

namespace pomona::lab {

enum class Command : std::uint8_t {
  // Served by a segment, engine or border; see Node.
  set_clock_offset,
  get_progress,
  establish_calls,
  start_measurement,
  stop_measurement,
  set_link_rules,
  set_media_stalled,
  // Served by each machine's supervisor.
  get_time,
  get_processes,
  control_process,
  set_proxy_rules,
  stop_processes,
  list_record_files,
  read_record_file,
  read_record_delta,
  // Served by the orchestrator under `up`.
  apply_fault,
  // Served by supervisors and the orchestrator.
  shut_down,
};

class CommandServer {
 public:
  // An exception becomes an error response.
  using Handler = std::function<std::string(Command, std::string_view argument)>;

  // Throws std::runtime_error if `endpoint` cannot be bound.
  CommandServer(Endpoint endpoint, const std::string& secret);
  ~CommandServer();

  // Waits up to `timeout` for one request and executes it on the calling thread. Connections have their own thread,
  // so they survive a slow `handler`.
  void serve_request(Duration timeout, const Handler& handler);

 private:
  struct Request {
    net::ConnectionId connection{};
    std::string message;
  };

  void enqueue_request(net::ConnectionId connection, Bytes message);
  std::shared_ptr<const std::string> execute_request(std::string_view message, const Handler& handler);

  std::mutex mutex_;
  std::condition_variable request_available_;
  std::deque<Request> requests_;
  std::deque<std::shared_ptr<const std::string>> recent_responses_;
  net::EventLoop loop_;
  net::MessageTransport transport_;
  std::jthread thread_;
};

class CommandClient {
 public:
  using ResponseHandler = std::function<void(Result<std::string>)>;

  CommandClient(net::EventLoop& loop, const std::string& secret);

  // Calls `handler` from the loop when `server` answers, however long that takes. Requests execute in order.
  void send_command(Endpoint server, Command command, std::string_view argument, ResponseHandler handler);

  bool is_pending(Endpoint server, Command command) const;

 private:
  struct PendingRequest {
    std::string message;
    ResponseHandler handler;
  };

  struct Server {
    net::ConnectionId connection{};
    std::map<std::uint64_t, PendingRequest> pending_requests;
  };

  void handle_open(net::ConnectionId connection, net::DialerId dialer);
  void handle_response(net::ConnectionId connection, std::string_view message);

  std::uint64_t next_request_id_;
  std::map<net::DialerId, Server> servers_;
  std::map<net::ConnectionId, Server*> connections_;
  net::MessageTransport transport_;
};

}  // namespace pomona::lab
