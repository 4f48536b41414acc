#pragma once

#include <list>

#include "common/batch_queue.hpp"
#include "net/message_transport.hpp"
#include "witness/config.hpp"
#include "witness/journal_files.hpp"
#include "witness/journal_logger.hpp"
#include "witness/log_follower.hpp"

namespace pomona::witness {

// Runs LogFollower on TCP connections and journal files, on a thread of its own, so that no log delays a vote.
class LogServer final : private LogFollower::Host {
 public:
  // Called on that thread. See LogFollower::Host.
  struct Handlers {
    std::function<void(Endpoint remote, std::string datagram)> send_datagram;
    std::function<void(GroupId, failover::VoterId, const failover::JournalReport&)> report_journal;
  };

  // Throws std::runtime_error if it cannot listen.
  LogServer(const ServerConfig& config, const ClusterSecret& secret, Incarnation incarnation, Handlers handlers);

  // For any thread.
  void post_order(const failover::FollowOrder& order);
  void post_datagram(Bytes datagram) { datagrams_.push_item(std::string(to_string_view(datagram))); }

 private:
  struct Group {
    failover::FollowOrder order;
    JournalLogger logger;
    // Empty while the files cannot be opened. The witness then votes, but is not listed.
    std::optional<JournalFiles> files;
    TimePoint retry_time;
  };

  void run_thread(const std::stop_token& stop_token);
  TimePoint run_iteration();
  void open_journal(Group& group, TimePoint now);

  void send_frame(net::ConnectionId id, std::string frame) override;
  void flush_frames() override;
  void close_connection(net::ConnectionId id) override;
  void send_datagram(Endpoint remote, std::string datagram) override {
    handlers_.send_datagram(remote, std::move(datagram));
  }
  void report_journal(GroupId group, failover::VoterId voter, const failover::JournalReport& report) override {
    handlers_.report_journal(group, voter, report);
  }
  void report_invalid_message(const std::string& reason) override;
  Duration read_wall_clock_offset() override { return witness::read_wall_clock_offset(); }

  const VoterDirectories directories_;
  const Handlers handlers_;
  net::EventLoop loop_;
  BatchQueue<std::string> datagrams_;
  std::vector<std::string> datagram_batch_;
  std::list<Group> groups_;
  LogFollower follower_;
  // One for each address. Each ignores the connections of the others.
  std::list<net::MessageTransport> transports_;
  net::LogThrottle log_throttle_;
  std::jthread thread_;
};

}  // namespace pomona::witness
