#include "net/multipath_transport.hpp"

#include <algorithm>

namespace pomona::net {

void MultipathTransport::handle_open(ConnectionId id, LinkOptions options) {
  entries_.emplace(id, Entry{{to_underlying(id), local_, options}});
}

void MultipathTransport::handle_frame(ConnectionId id, std::string_view frame, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  const Result<std::string_view> message = entry->second.link.handle_frame(frame, now);
  if (!message) return close_link(id, message.error());
  if (!message->empty()) handlers_.handle_message(id, *message);
}

void MultipathTransport::handle_close(ConnectionId id, std::string_view reason, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  if (!entry->second.link.handle_connection_loss(reason == kKeepaliveTimeoutReason, now)) return close_link(id, reason);
  entry->second.secret_values = secret_.get_values();
}

std::optional<ConnectionId> MultipathTransport::handle_datagram(std::string_view datagram, TimePoint now) {
  const ConnectionId id{parse_link_id(datagram).value_or(0)};
  const auto entry = entries_.find(id);
  const auto messages = entry == entries_.end() ? std::nullopt : entry->second.link.handle_datagram(datagram, now);
  if (!messages) return std::nullopt;
  for (const std::string& message : *messages) {
    handlers_.handle_message(id, message);
    if (!entries_.contains(id)) return std::nullopt;
  }
  return id;
}

void MultipathTransport::send_message(ConnectionId id, std::string_view message) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  std::string frame = entry->second.link.send_message(message);
  if (entry->second.link.has_connection()) handlers_.send_frame(id, std::move(frame));
}

void MultipathTransport::close_link(ConnectionId id, std::string_view reason) {
  if (entries_.erase(id) > 0) handlers_.handle_close(id, reason);
}

TimePoint MultipathTransport::poll(TimePoint now) {
  TimePoint next_time = TimePoint::max();
  std::vector<std::pair<ConnectionId, std::string>> failures;
  for (auto& [id, entry] : entries_) {
    Result<MultipathLink::Output> output =
        has_withdrawn_secret(entry) ? make_error("the cluster secret was rotated") : entry.link.poll(now);
    if (!output) {
      failures.emplace_back(id, std::move(output.error()));
      continue;
    }
    if (output->frame) handlers_.send_frame(id, std::move(*output->frame));
    for (std::string& datagram : output->datagrams) {
      handlers_.send_datagram(id, entry.link.get_remote(), std::move(datagram));
    }
    next_time = std::min(next_time, output->next_poll_time);
  }
  for (const auto& [id, reason] : failures) close_link(id, reason);
  return failures.empty() ? next_time : now;
}

bool MultipathTransport::has_withdrawn_secret(const Entry& entry) const {
  return std::ranges::any_of(entry.secret_values, [&](const std::string& value) {
    return std::ranges::count(secret_.get_values(), value) == 0;
  });
}

}  // namespace pomona::net
