#pragma once

#include <map>
#include <memory>

#include "failover/witness.hpp"
#include "net/multipath_transport.hpp"
#include "replication/config.hpp"

namespace pomona::replication {
class Journal;
}

namespace pomona::witness {

// A witness's copies of its groups' logs, and the links on which it receives them. Every relay dials the witness, which
// follows the one with the highest epoch and answers on the same link. No I/O and no clock.
class LogFollower {
 public:
  // No method may block or call back.
  class Host {
   public:
    virtual ~Host() = default;
    // A frame is buffered until the next flush, and dropped if its connection is closed.
    virtual void send_frame(net::ConnectionId id, std::string frame) = 0;
    virtual void flush_frames() = 0;
    virtual void close_connection(net::ConnectionId id) = 0;
    // On the media network.
    virtual void send_datagram(Endpoint remote, std::string datagram) = 0;
    // For failover::Witness::set_journal.
    virtual void report_journal(GroupId group, failover::VoterId voter, const failover::JournalReport& report) = 0;
    virtual void report_invalid_message(const std::string& reason) = 0;
    // See replication::Config.
    virtual Duration read_wall_clock_offset() = 0;
  };

  // `incarnation` is random. The links' datagrams arrive at `media_endpoint`. `host` outlives this object.
  // Only the sizes and intervals of `limits` are used.
  LogFollower(const ClusterSecret& secret, Incarnation incarnation, Endpoint media_endpoint, Host& host,
              replication::Config limits = {});
  ~LogFollower();

  // `storage` is replication::Config::journal_storage. The following polls load the journal.
  void add_group(const failover::FollowOrder& order, replication::JournalStorage* storage);

  // The events of the accepted connections.
  void handle_open(net::ConnectionId id) { transport_.handle_open(id, {}); }
  void handle_frame(net::ConnectionId id, std::string_view frame, TimePoint now);
  void handle_close(net::ConnectionId id, std::string_view reason, TimePoint now) {
    transport_.handle_close(id, reason, now);
  }
  // Returns whether `datagram` is authentic.
  bool handle_datagram(std::string_view datagram, TimePoint now);
  // Call it after each batch of inputs, and again no later than the time that it returns.
  TimePoint poll(TimePoint now);

  // Null for a voter that has not been added, or has no storage.
  const replication::Journal* find_journal(GroupId group, failover::VoterId voter) const;

 private:
  struct Group;

  Result<> handle_message(net::ConnectionId id, std::string_view bytes);

  const Incarnation incarnation_;
  Host& host_;
  const replication::Config limits_;
  net::MultipathTransport transport_;
  std::map<std::pair<GroupId, failover::VoterId>, std::unique_ptr<Group>> groups_;
  // Of the input that is being handled.
  TimePoint now_;
};

}  // namespace pomona::witness
