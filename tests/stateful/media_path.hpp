// A real data plane and real engine sessions, which follow what a controller has told its scripted ones.
#pragma once

#include <map>
#include <memory>

#include "common/bytes.hpp"
#include "control/dataplane_messages.hpp"
#include "proto/call.pb.h"

namespace pomona::test {

class MediaPath {
 public:
  MediaPath();
  ~MediaPath();

  // `sessions` are those of all engines.
  void set_state(const std::map<LegSlot, dataplane::SetLeg>& legs, const std::map<PinToken, proto::Call>& sessions);
  // Passes one packet from the SBC of `slot` through the relay and the engine, and advances their time by 20 ms.
  void send_packet(LegSlot slot, std::uint8_t payload_type, Bytes payload);

  // Of the packets that have reached an engine, and an SBC.
  std::size_t engine_packet_count = 0;
  std::size_t remote_packet_count = 0;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pomona::test
