#include "witness/log_follower.hpp"

#include "replication/replica.hpp"
#include "witness/witness_table.hpp"

namespace pomona::witness {

struct LogFollower::Group {
  Group(const rules::TableConfig& table_config, const replication::Config& config)
      : table(table_config), replica(config, table) {}

  WitnessTable table;
  replication::Replica replica;
  // The relay that it follows, and the newest link on which that has sent a message.
  std::uint64_t sender = 0;
  net::ConnectionId link{};
  failover::JournalReport report;
};

LogFollower::LogFollower(const ClusterSecret& secret, Incarnation incarnation, Endpoint media_endpoint, Host& host,
                         replication::Config limits)
    : incarnation_(incarnation),
      host_(host),
      limits_(std::move(limits)),
      transport_(media_endpoint, secret,
                 {.send_frame = std::bind_front(&Host::send_frame, &host),
                  .send_datagram = [&host](net::ConnectionId, Endpoint remote,
                                           std::string datagram) { host.send_datagram(remote, std::move(datagram)); },
                  .handle_message =
                      [this](net::ConnectionId id, std::string_view message) {
                        if (const Result<> result = handle_message(id, message); !result) {
                          host_.report_invalid_message(result.error());
                          transport_.close_link(id, result.error());
                        }
                      },
                  .handle_close = [&host](net::ConnectionId id, std::string_view) { host.close_connection(id); }}) {}

LogFollower::~LogFollower() = default;

void LogFollower::add_group(const failover::FollowOrder& order, replication::JournalStorage* storage) {
  replication::Config config = limits_;
  config.group = order.group;
  config.self = {.incarnation = incarnation_};
  config.journal_storage = storage;
  const replication::JournalConfig journal = replication::make_journal_config(order.virtual_endpoints);
  config.journal.scope = journal.scope;
  config.journal.capacity = journal.capacity;
  config.journal.accepts_compressed_chunks = journal.accepts_compressed_chunks;
  config.read_wall_clock_offset = std::bind_front(&Host::read_wall_clock_offset, &host_);
  groups_[{order.group, order.voter}] = std::make_unique<Group>(
      rules::TableConfig{order.virtual_endpoints.get_slot_count(), order.port_quarantine, order.tombstone_lifetime},
      config);
}

void LogFollower::handle_frame(net::ConnectionId id, std::string_view frame, TimePoint now) {
  transport_.handle_frame(id, frame, now_ = now);
}

bool LogFollower::handle_datagram(std::string_view datagram, TimePoint now) {
  return transport_.handle_datagram(datagram, now_ = now).has_value();
}

Result<> LogFollower::handle_message(net::ConnectionId id, std::string_view bytes) {
  return replication::decode_message(bytes).and_then([&](replication::Message&& message) -> Result<> {
    const auto entry =
        groups_.find({static_cast<GroupId>(message.group()), static_cast<failover::VoterId>(message.destination())});
    if (entry == groups_.end() || !entry->second->replica.follow_sender(message, now_)) return {};
    Group& group = *entry->second;
    const bool is_new_sender =
        std::exchange(group.sender, message.sender_incarnation()) != message.sender_incarnation();
    if (is_new_sender || id > group.link) group.link = id;
    return group.replica.handle_message(std::move(message), now_);
  });
}

TimePoint LogFollower::poll(TimePoint now) {
  for (auto& [key, group] : groups_) {
    const failover::JournalReport report = group->replica.get_journal_report();
    if (report.id != failover::JournalId{} && std::exchange(group->report, report) != report) {
      host_.report_journal(key.first, key.second, report);
    }
    for (const replication::OutgoingMessage& message : group->replica.take_messages()) {
      transport_.send_message(group->link, message.payload);
    }
  }
  TimePoint next_time = transport_.poll(now);
  // Commits wait for the confirmations, and for none of the rest.
  host_.flush_frames();
  for (auto& [key, group] : groups_) {
    group->replica.apply_committed_entries();
    next_time = std::min(next_time, group->replica.poll_journal(now));
    const bool has_new_report = !group->replica.is_loading() && group->replica.get_journal_report() != group->report;
    if (has_new_report || group->replica.has_sendable_chunk()) next_time = now;
  }
  return next_time;
}

const replication::Journal* LogFollower::find_journal(GroupId group, failover::VoterId voter) const {
  const auto entry = groups_.find({group, voter});
  return entry != groups_.end() ? entry->second->replica.get_journal() : nullptr;
}

}  // namespace pomona::witness
