// Reassembles IPv4 fragments in bounded memory.
#pragma once

#include <bitset>
#include <functional>
#include <list>

#include "dataplane/worker_context.hpp"

namespace pomona::dataplane {

inline constexpr std::size_t kMaxDatagramSize = UINT16_MAX - packet::kIpv4HeaderSize;

class Reassembler {
 public:
  explicit Reassembler(WorkerContext& context) : context_(context) {}

  // Returns the IPv4 payload if `fragment` completes it.
  std::optional<std::vector<std::uint8_t>> add_fragment(const packet::Ipv4Packet& fragment);
  void expire_datagrams();
  // Removes every incomplete datagram, and passes each contiguous part of it to `handle_fragment`.
  void take_fragments(const std::function<void(const packet::Ipv4Packet&)>& handle_fragment);

 private:
  static constexpr std::size_t kBlockSize = 8;

  struct Datagram {
    Ipv4Address source{};
    std::uint16_t identification = 0;
    TimePoint deadline;
    bool has_last_fragment = false;
    std::vector<std::uint8_t> payload;
    std::bitset<kMaxDatagramSize / kBlockSize + 1> received_blocks;
  };

  std::list<Datagram>::iterator find_or_add_datagram(const packet::Ipv4Header& header);
  void drop_oldest_datagram();

  WorkerContext& context_;
  // Oldest first.
  std::list<Datagram> datagrams_;
};

}  // namespace pomona::dataplane
