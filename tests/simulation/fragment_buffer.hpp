#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/time.hpp"
#include "packet/udp.hpp"

namespace pomona::simulation {

// Reassembles the fragments that one host receives from one address.
class FragmentBuffer {
 public:
  // Returns the UDP payload if `fragment` completes its datagram.
  std::optional<std::string> add_fragment(const packet::Ipv4Packet& fragment, TimePoint now) {
    // A restarted relay may reuse an Identification, so RFC 791's timeout applies.
    std::erase_if(datagrams_, [&](const auto& entry) { return now - entry.second.start_time > kTimeout; });
    Datagram& datagram = datagrams_.try_emplace(fragment.header.identification, Datagram{now}).first->second;
    datagram.parts[fragment.header.fragment_offset] = to_string_view(fragment.payload);
    if (!fragment.header.more_fragments) datagram.size = fragment.header.fragment_offset + fragment.payload.size();
    std::string payload;
    for (const auto& [offset, part] : datagram.parts) {
      if (offset == payload.size()) payload += part;
    }
    if (payload.size() != datagram.size) return std::nullopt;
    datagrams_.erase(fragment.header.identification);
    const auto udp = packet::parse_udp({{.source = fragment.header.source,
                                         .destination = fragment.header.destination,
                                         .protocol = fragment.header.protocol},
                                        to_bytes(payload)});
    return udp ? std::optional(std::string(to_string_view(udp->payload))) : std::nullopt;
  }

 private:
  static constexpr Duration kTimeout = 15s;

  struct Datagram {
    TimePoint start_time;
    std::optional<std::size_t> size;
    // By offset.
    std::map<std::size_t, std::string> parts;
  };

  std::map<std::uint16_t, Datagram> datagrams_;
};

}  // namespace pomona::simulation
