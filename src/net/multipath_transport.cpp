#include "net/multipath_transport.hpp"

#include <algorithm>
#include <utility>

namespace pomona::net {

void MultipathTransport::handle_open(ConnectionId id, LinkOptions options, std::function<void()> handle_resume) {
  entries_.emplace(id, Entry{{to_underlying(id), local_, options}, std::move(handle_resume)});
}

void MultipathTransport::handle_dial(ConnectionId id, ConnectionId previous_id, std::function<void()> handle_start) {
  handle_open(id, {.is_dialer = true}, std::move(handle_start));
  Entry& entry = entries_.at(id);
  if (!entries_.contains(previous_id)) return entry.handle_resume();
  entry.is_open = false;
  entry.previous_id = previous_id;
}

void MultipathTransport::handle_frame(ConnectionId id, std::string_view frame, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !entry->second.link.has_connection()) return;
  const Result<std::string_view> message = entry->second.link.handle_frame(frame, now);
  if (const auto previous_id = std::exchange(entry->second.previous_id, std::nullopt)) {
    close_link(*previous_id, "replaced by a new connection");
    entry->second.is_open = true;
    entry->second.handle_resume();
  }
  if (!message) return close_link(id, message.error());
  if (!message->empty()) handlers_.handle_message(id, *message);
}

void MultipathTransport::handle_close(ConnectionId id, std::string_view reason, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !entry->second.link.has_connection()) return;
  if (!entry->second.link.handle_connection_loss(reason == kKeepaliveTimeoutReason, now)) return close_link(id, reason);
  entry->second.secret_values = secret_.get_values();
}

std::optional<ConnectionId> MultipathTransport::handle_datagram(std::string_view datagram, TimePoint now) {
  const ConnectionId id{parse_link_id(datagram).value_or(0)};
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return std::nullopt;
  MultipathLink& link = entry->second.link;
  const std::uint8_t session = link.get_session();
  const auto messages = link.handle_datagram(datagram, now);
  if (!messages) return std::nullopt;
  if (link.get_session() != session) report_suspension(id);
  if (!entries_.contains(id)) return std::nullopt;
  if (!link.is_suspended() && !std::exchange(entry->second.is_open, true)) entry->second.handle_resume();
  for (const std::string& message : *messages) {
    handlers_.handle_message(id, message);
    if (!entries_.contains(id)) return std::nullopt;
  }
  return id;
}

void MultipathTransport::send_message(ConnectionId id, std::string_view message) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !entry->second.is_open) return;
  std::string frame = entry->second.link.send_message(message);
  if (entry->second.link.has_connection()) handlers_.send_frame(id, std::move(frame));
}

void MultipathTransport::close_link(ConnectionId id, std::string_view reason) {
  if (const auto node = entries_.extract(id); node && node.mapped().is_open) handlers_.handle_close(id, reason);
}

void MultipathTransport::report_suspension(ConnectionId id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !std::exchange(entry->second.is_open, false)) return;
  if (entry->second.secret_values.empty()) entry->second.secret_values = secret_.get_values();
  handlers_.handle_close(id, "timeout on both networks");
}

TimePoint MultipathTransport::poll(TimePoint now) {
  TimePoint next_time = TimePoint::max();
  std::vector<std::pair<ConnectionId, std::string>> failures;
  std::vector<ConnectionId> suspended_ids;
  for (auto& [id, entry] : entries_) {
    Result<MultipathLink::Output> output =
        has_withdrawn_secret(entry) ? make_error("the cluster secret was rotated") : entry.link.poll(now);
    if (!output) {
      failures.emplace_back(id, std::move(output.error()));
      continue;
    }
    if (entry.is_open && entry.link.is_suspended()) suspended_ids.push_back(id);
    if (entry.link.take_backlog_progress()) handlers_.handle_backlog_progress(id);
    if (output->frame) handlers_.send_frame(id, std::move(*output->frame));
    for (std::string& datagram : output->datagrams) {
      handlers_.send_datagram(id, entry.link.get_remote(), std::move(datagram));
    }
    next_time = std::min(next_time, output->next_poll_time);
  }
  for (const auto& [id, reason] : failures) close_link(id, reason);
  for (const ConnectionId id : suspended_ids) report_suspension(id);
  return failures.empty() && suspended_ids.empty() ? next_time : now;
}

bool MultipathTransport::has_withdrawn_secret(const Entry& entry) const {
  return std::ranges::any_of(entry.secret_values, [&](const std::string& value) {
    return std::ranges::count(secret_.get_values(), value) == 0;
  });
}

}  // namespace pomona::net
