// Carries tunnel packets as UDP payloads. One thread uses it, and no function blocks.
#pragma once

#include <span>

#include "common/address.hpp"
#include "common/bytes.hpp"

namespace pomona::engine {

// What is needed to answer the sender of a datagram. Kernel sockets leave the link-layer fields zero.
struct PeerAddress {
  Ipv4Address address{};
  MacAddress mac_address{};
  std::uint16_t vlan_id = 0;
};

struct Datagram {
  Bytes payload;
  PeerAddress source;
  std::uint16_t source_port = 0;
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Returns a batch of datagrams, which stay valid until the next call.
  virtual std::span<const Datagram> receive_datagrams() = 0;

  // Appends a datagram to the transmit batch, transmitting first if the batch is full, and returns the buffer for its
  // `size` payload bytes. Returns nullptr if there is still no room.
  virtual std::uint8_t* allocate_datagram(const PeerAddress& destination, std::uint16_t port, std::size_t size) = 0;
  virtual void transmit_datagrams() = 0;

  // Returns a descriptor that polls readable while datagrams are pending, or -1 if receiving needs no system call.
  virtual int get_descriptor() const = 0;
};

}  // namespace pomona::engine
