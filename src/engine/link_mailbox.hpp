#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <string>

#include "engine/transport.hpp"

namespace pomona::engine {

// A datagram of a net::MultipathLink.
struct LinkDatagram {
  struct Path {
    Transport* transport = nullptr;
    PeerAddress peer;
    std::uint16_t port = 0;
  };

  Path path;
  std::string payload;
};

// Carries them between the media thread and the control thread. One that finds its queue full is lost.
struct LinkMailbox {
  static constexpr std::size_t kCapacity = 512;

  boost::lockfree::spsc_queue<LinkDatagram> incoming{kCapacity};
  boost::lockfree::spsc_queue<LinkDatagram> outgoing{kCapacity};
};

}  // namespace pomona::engine
