// Reassembles IPv4 fragments in bounded memory.
#pragma once

#include <bitset>
#include <functional>
#include <list>
#include <map>

#include "dataplane/worker_context.hpp"

namespace pomona::dataplane {

inline constexpr std::size_t kMaxDatagramSize = UINT16_MAX - packet::kIpv4HeaderSize;

struct ReassemblyLimits {
  // Of the IPv4 payload; at most kMaxDatagramSize.
  std::size_t max_datagram_size = 0;
  // A further incomplete datagram displaces the oldest.
  std::size_t max_datagram_count = 0;
  // Short, so that a reused Identification does not join fragments of two datagrams.
  Duration timeout{};
};

class Reassembler {
 public:
  Reassembler(WorkerContext& context, ReassemblyLimits limits) : context_(context), limits_(limits) {}

  // Returns the IPv4 payload if `fragment` completes it.
  std::optional<std::vector<std::uint8_t>> add_fragment(const packet::Ipv4Packet& fragment);
  void expire_datagrams();
  // Removes every incomplete datagram, and passes each contiguous part of it to `handle_fragment`.
  void take_fragments(const std::function<void(const packet::Ipv4Packet&)>& handle_fragment);

 private:
  static constexpr std::size_t kBlockSize = 8;

  struct Key {
    Ipv4Address source{};
    Ipv4Address destination{};
    std::uint16_t identification = 0;

    auto operator<=>(const Key&) const = default;
  };

  struct Datagram {
    Key key;
    TimePoint deadline;
    bool has_last_fragment = false;
    std::vector<std::uint8_t> payload;
    std::bitset<kMaxDatagramSize / kBlockSize + 1> received_blocks;
  };

  std::list<Datagram>::iterator find_or_add_datagram(const packet::Ipv4Header& header);
  void erase_datagram(std::list<Datagram>::iterator datagram);
  void drop_oldest_datagram();

  WorkerContext& context_;
  ReassemblyLimits limits_;
  // Oldest first.
  std::list<Datagram> datagrams_;
  std::map<Key, std::list<Datagram>::iterator> datagrams_by_key_;
};

}  // namespace pomona::dataplane
