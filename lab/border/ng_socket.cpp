#include "lab/border/ng_socket.hpp"

#include <utility>

#include "common/text.hpp"

namespace pomona::lab {

bool NgSocket::queue_request(Datagram request) {
  const std::scoped_lock lock(mutex_);
  requests_.push_back(std::move(request));
  return requests_.size() == 1;
}

std::vector<NgSocket::Datagram> NgSocket::take_requests() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(requests_, {});
}

bool NgSocket::receive_packet(const packet::Ipv4Packet& ipv4) {
  packet::Ipv4Packet whole = ipv4;
  if (ipv4.header.is_fragment()) {
    if (ipv4.header.fragment_offset == 0) {
      fragments_.clear();
      identification_ = ipv4.header.identification;
    }
    if (ipv4.header.fragment_offset != fragments_.size() || ipv4.header.identification != identification_) return true;
    fragments_.insert(fragments_.end(), ipv4.payload.begin(), ipv4.payload.end());
    if (ipv4.header.more_fragments) return true;
    whole.header.fragment_offset = 0;
    whole.payload = fragments_;
  }
  const auto udp = packet::parse_udp(whole);
  if (!udp) return false;
  std::string_view body = to_string_view(udp->payload);
  const bool has_cookie = parse_integer<std::uint64_t>(take_field(body, ' ')).has_value();
  if (!has_cookie || body.find("6:result") == std::string_view::npos) return false;
  replies_.emplace_back(to_string_view(udp->payload));
  return true;
}

void NgSocket::deliver_replies() {
  if (!replies_.empty()) handle_replies_(std::exchange(replies_, {}));
}

}  // namespace pomona::lab
