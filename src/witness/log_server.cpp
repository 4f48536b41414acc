#include "witness/log_server.hpp"

#include "common/thread_priority.hpp"
#include "net/poll_loop.hpp"
#include "witness/journal_check.hpp"
#include "witness/log_transport.hpp"

namespace pomona::witness {
namespace {

// A link repeats the datagrams that this drops.
constexpr std::size_t kDatagramQueueCapacity = 4096;
constexpr Duration kRetryInterval = 1s;

}  // namespace

LogServer::LogServer(const ServerConfig& config, const ClusterSecret& secret, Incarnation incarnation,
                     Handlers handlers)
    : directories_(config.directories),
      handlers_(std::move(handlers)),
      datagrams_(kDatagramQueueCapacity, [this] { loop_.post_task([] {}); }),
      // Only the relays' files say which of the witness's endpoints is on the media network.
      follower_(secret, incarnation, Endpoint{}, *this) {
  const net::TransportHandlers transport_handlers{
      [this](net::ConnectionId id, auto) { follower_.handle_open(id); },
      [this](net::ConnectionId id, Bytes frame) { follower_.handle_frame(id, to_string_view(frame), Clock::now()); },
      [this](net::ConnectionId id, std::string_view reason) { follower_.handle_close(id, reason, Clock::now()); }};
  const net::TransportOptions options =
      make_log_transport_options(secret, failover::Witness::kMaxGroupCount * kMaxLogConnectionsPerGroup);
  for (const Endpoint endpoint : config.listen_endpoints) {
    get_value_or_throw(transports_.emplace_back(loop_, options, transport_handlers).listen(endpoint), "witness.listen");
  }
  thread_ = std::jthread(std::bind_front(&LogServer::run_thread, this));
}

void LogServer::post_order(const failover::FollowOrder& order) {
  loop_.post_task([this, order] { groups_.emplace_back(order, JournalLogger(order.group)); });
}

void LogServer::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "witness-log");
  if (!set_thread_priority(Priority::high)) spdlog::info("event=priority_not_permitted thread=witness-log");
  net::run_poll_loop(loop_, stop_token, [this] { return run_iteration(); });
}

TimePoint LogServer::run_iteration() {
  const TimePoint now = Clock::now();
  datagrams_.take_items(datagram_batch_);
  for (const std::string& datagram : datagram_batch_) follower_.handle_datagram(datagram, now);
  datagram_batch_.clear();
  for (Group& group : groups_) {
    if (!group.files && now >= group.retry_time) open_journal(group, now);
    if (const replication::Journal* journal = follower_.find_journal(group.order.group, group.order.voter)) {
      group.logger.log_changes(journal->get_status(), now);
    }
  }
  return follower_.poll(now);
}

void LogServer::open_journal(Group& group, TimePoint now) {
  const failover::FollowOrder& order = group.order;
  const Result<> result = catch_file_error([&] {
    group.files.emplace(directories_, order.group, order.voter, [this] { loop_.post_task([] {}); });
    check_journal(*group.files, order.virtual_endpoints);
  });
  if (result) return follower_.add_group(order, &*group.files);
  group.files.reset();
  if (std::exchange(group.retry_time, now + kRetryInterval) != TimePoint{}) return;
  spdlog::error("event=journal_write_failed group={} reason={:?}", to_underlying(order.group), result.error());
}

void LogServer::send_frame(net::ConnectionId id, std::string frame) {
  for (net::MessageTransport& transport : transports_) transport.send_message(id, to_bytes(frame));
}

void LogServer::flush_frames() {
  for (net::MessageTransport& transport : transports_) {
    transport.flush_messages();
    transport.send_tail_probes(Clock::now());
  }
}

void LogServer::close_connection(net::ConnectionId id) {
  for (net::MessageTransport& transport : transports_) transport.close_connection(id);
}

void LogServer::report_invalid_message(const std::string& reason) {
  if (log_throttle_.try_acquire()) spdlog::warn("event=invalid_message reason={:?}", reason);
}

}  // namespace pomona::witness
