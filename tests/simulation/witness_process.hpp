#pragma once

#include "tests/simulation/journal_syncer.hpp"
#include "tests/support/memory_port.hpp"
#include "witness/frame_responder.hpp"
#include "witness/log_follower.hpp"

namespace pomona::simulation {

// A witness of every group, on both networks. One thread votes, and another follows the logs.
class WitnessProcess final : public Process, private failover::Witness::Storage, private witness::LogFollower::Host {
 public:
  WitnessProcess(Environment& environment, HostIndex witness_host);

  Thread& get_log_thread() { return log_thread_; }
  // Returns 0 for the vote thread, and 1 for the log thread.
  std::size_t draw_thread_index() { return scheduler.draw_index(2); }
  Thread& get_thread(std::size_t index) { return index == 0 ? vote_thread_ : log_thread_; }
  // Returns the new connection, which this side learns of in order with its messages.
  std::shared_ptr<Connection> accept_relay(Connection::End relay_end);

 private:
  Duration poll_port();
  Duration poll_logs();
  std::optional<std::string> handle_datagram(Bytes datagram);

  Result<failover::Vote> load_vote(GroupId group, failover::VoterId voter) override;
  void start_write(GroupId group, failover::VoterId voter, const failover::Vote& vote) override;
  void follow_log(const failover::FollowOrder& order) override;

  void send_frame(net::ConnectionId id, std::string frame) override { outbox_.emplace_back(id, std::move(frame)); }
  void flush_frames() override;
  void close_connection(net::ConnectionId id) override { connections_.at(id)->close_connection(Connection::server); }
  void send_datagram(Endpoint remote, std::string datagram) override;
  void report_journal(GroupId group, failover::VoterId voter, const failover::JournalReport& report) override {
    witness_.set_journal(group, voter, report);
  }
  void report_invalid_message(const std::string& reason) override { check_accepted(tl::make_unexpected(reason)); }
  Duration read_wall_clock_offset() override { return environment_.get_clocks(host).get_wall_clock_offset(); }

  Environment& environment_;
  port::MemoryPort port_{get_host_mac(host), 1};
  witness::FrameResponder responder_{port_, get_heartbeat_endpoint(host),
                                     [this](Bytes datagram, Endpoint) { return handle_datagram(datagram); }};
  Incarnation incarnation_{scheduler.draw_number() | 1};
  failover::Witness witness_{kClusterSecret, incarnation_, *this};
  witness::LogFollower follower_;
  Thread vote_thread_{*this, [this] { return poll_port(); }};
  Thread log_thread_{*this, [this] { return poll_logs(); }};
  std::deque<JournalSyncer> syncers_;
  std::map<net::ConnectionId, std::shared_ptr<Connection>> connections_;
  std::vector<std::pair<net::ConnectionId, std::string>> outbox_;
};

}  // namespace pomona::simulation
