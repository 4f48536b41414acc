#pragma once

#include <absl/container/node_hash_map.h>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <atomic>
#include <boost/circular_buffer.hpp>
#include <deque>
#include <list>

#include "common/keyed_hash.hpp"
#include "ng/message.hpp"
#include "ng/service.hpp"
#include "ng/transaction.hpp"

namespace pomona::ng {

inline constexpr std::size_t kMaxRequestSize = 32768;
// Limits on the commands in progress. Beyond the first, an ordinary first offer is refused once a read has shown that
// it is no retransmission. Beyond the second, it is refused without that read, unless this object has answered it
// before. Beyond the third, so is an emergency
// offer, and other commands are dropped.
inline constexpr std::size_t kMaxPendingCountForSetup = 2048;
inline constexpr std::size_t kMaxPendingCount = 3072;
inline constexpr std::size_t kMaxPendingCountWithReserve = 4096;
inline constexpr std::size_t kMaxPendingCountPerCall = 64;

// The ng protocol without I/O, threads or clocks: datagrams in, datagrams out. Commands for one call run one at a time,
// in the order received; commands for different calls run concurrently.
class FrontEnd {
 public:
  // `backend` must call its handlers on the thread that calls receive_datagram, and not after this object's lifetime.
  FrontEnd(api::CallBackend& backend, DatagramSender send_datagram);

  void receive_datagram(dataplane::ControlDatagram datagram, WallTime now);

  // These may be called from any thread.
  Counters get_counters() const { return {request_count_, error_count_, dropped_count_, ignored_option_count_}; }
  void count_dropped_datagram() { ++dropped_count_; }

 private:
  // Of refusals, and of accepted offers.
  static constexpr std::size_t kMaxRememberedCount = 65536;

  struct PendingCommand {
    PendingCommand(dataplane::ControlDatagram datagram, Command&& command, control::Fingerprint fingerprint,
                   WallTime now)
        : request(std::move(datagram)), transaction(std::move(command), fingerprint, now) {}

    dataplane::ControlDatagram request;
    Transaction transaction;
  };

  // By call identifier. The first command of each queue is in progress.
  using CallQueues = absl::node_hash_map<std::string, std::list<PendingCommand>>;

  control::Fingerprint compute_fingerprint(const dataplane::ControlDatagram& datagram) const;
  void record_refusal(control::Fingerprint fingerprint, const std::string& cause);
  void record_acceptance(control::Fingerprint fingerprint);
  bool is_in_progress(const Command& command, control::Fingerprint fingerprint) const;
  control::Response make_overload_refusal() const;
  void enqueue_command(dataplane::ControlDatagram request, Command&& command, control::Fingerprint fingerprint,
                       WallTime now);
  void execute_step(CallQueues::value_type& entry, Transaction::Step step);
  void handle_response(CallQueues::value_type& entry, const control::Response& response);
  void send_reply(dataplane::ControlDatagram request, const Reply& reply);
  void complete_request(dataplane::ControlDatagram request, std::string encoded_reply);

  // Independent of the cluster secret, so that a retransmission is recognized after a rotation.
  KeyedHash fingerprint_hash_{"", "ng fingerprint"};
  api::CallBackend& backend_;
  DatagramSender send_datagram_;
  CallQueues queues_;
  // An overloaded relay cannot commit a refusal, but a delayed copy of the command must have no effect either.
  absl::flat_hash_map<control::Fingerprint, std::string> refusal_causes_;
  std::deque<control::Fingerprint> refusal_order_;
  // The fingerprints of the latest first offers that have succeeded.
  boost::circular_buffer<control::Fingerprint> accepted_order_{kMaxRememberedCount};
  absl::flat_hash_set<control::Fingerprint> accepted_offers_;
  std::size_t pending_count_ = 0;
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<std::uint64_t> error_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  std::atomic<std::uint64_t> ignored_option_count_ = 0;
};

}  // namespace pomona::ng
