#pragma once

#include "engine/application.hpp"
#include "packet/rtp.hpp"

namespace pomona::service {

// Sends packets toward the SBC of one leg. It is valid during one call from the engine library.
struct LegOutput {
  engine::MediaOutput& output;
  const engine::SessionAddress& address;
  std::size_t leg_index;

  // Returns the queued copy of `bytes`, which the caller may change, or nullptr if it is dropped.
  std::uint8_t* send_copy(packet::TunnelType type, Bytes bytes) const {
    std::uint8_t* const buffer = output.allocate_packet(address.make_header(leg_index, type), bytes.size());
    if (buffer != nullptr) std::ranges::copy(bytes, buffer);
    return buffer;
  }

  // `csrc_list` has up to 15 identifiers of 4 bytes.
  void send_rtp(const packet::RtpHeader& header, Bytes payload, Bytes csrc_list = {}) const {
    if (std::uint8_t* const buffer =
            output.allocate_packet(address.make_header(leg_index, packet::TunnelType::rtp),
                                   packet::kRtpHeaderSize + csrc_list.size() + payload.size())) {
      std::ranges::copy(payload, std::ranges::copy(csrc_list, packet::write_rtp_header(buffer, header)).out);
      buffer[0] |= csrc_list.size() / sizeof(Ssrc);
    }
  }
};

}  // namespace pomona::service
