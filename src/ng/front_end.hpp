#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <list>

#include "common/keyed_hash.hpp"
#include "ng/message.hpp"
#include "ng/service.hpp"
#include "ng/transaction.hpp"

namespace pomona::ng {

inline constexpr std::size_t kMaxRequestSize = 32768;
inline constexpr std::size_t kMaxPendingCount = 2048;
inline constexpr std::size_t kMaxPendingCountPerCall = 64;

// The ng protocol without I/O, threads or clocks: datagrams in, datagrams out. Commands for one call run one at a time,
// in the order received; commands for different calls run concurrently.
class FrontEnd {
 public:
  // `backend` must call its handlers on the thread that calls receive_datagram, and not after this object's lifetime.
  FrontEnd(const ServiceConfig& config, api::CallBackend& backend, DatagramSender send_datagram);

  void receive_datagram(const dataplane::ControlDatagram& datagram, WallTime now);

  // These may be called from any thread.
  bool is_allowed_source(Ipv4Address source) const;
  Counters get_counters() const { return {request_count_, error_count_, dropped_count_}; }
  void count_dropped_datagram() { ++dropped_count_; }

 private:
  struct ReplyAddress {
    Endpoint local;
    Endpoint remote;
    std::string cookie;
    Encoding encoding = Encoding::bencode;
  };

  struct PendingCommand {
    PendingCommand(ReplyAddress address, Command&& command, control::Fingerprint fingerprint, WallTime now)
        : reply_address(std::move(address)), transaction(std::move(command), fingerprint, now) {}

    ReplyAddress reply_address;
    Transaction transaction;
  };

  // By call identifier. The first command of each queue is in progress.
  using CallQueues = absl::node_hash_map<std::string, std::list<PendingCommand>>;

  control::Fingerprint compute_fingerprint(const dataplane::ControlDatagram& datagram) const;
  void enqueue_command(ReplyAddress address, Command&& command, control::Fingerprint fingerprint, WallTime now);
  void execute_step(CallQueues::value_type& entry, Transaction::Step step);
  void send_reply(const ReplyAddress& address, const Reply& reply);

  std::vector<Ipv4Prefix> allowed_sources_;
  KeyedHash fingerprint_hash_;
  api::CallBackend& backend_;
  DatagramSender send_datagram_;
  CallQueues queues_;
  std::size_t pending_count_ = 0;
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<std::uint64_t> error_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;
};

}  // namespace pomona::ng
