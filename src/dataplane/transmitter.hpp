// The only code that transmits. It checks the transmit permission, with a fresh clock, before every batch, and has the
// port check it again for every frame.
#pragma once

#include "dataplane/frame_pool.hpp"
#include "packet/arp.hpp"
#include "packet/udp_template.hpp"

namespace pomona::dataplane {

// Whether a frame needs the transmit permission. Frames from this relay's media address do not.
enum class Fencing : std::uint8_t { required, exempt };

inline constexpr std::size_t kMaxIpv4PayloadSize = 1500 - packet::kIpv4HeaderSize;
inline constexpr std::size_t kMaxUdpPayloadSize = kMaxIpv4PayloadSize - packet::kUdpHeaderSize;

class Transmitter {
 public:
  Transmitter(WorkerContext& context, FramePool& pool)
      : context_(context), pool_(pool), queue_(context.shared.port.get_queue(context.worker_index)) {}

  // Returns a buffer that is valid until the next call on this object.
  std::uint8_t* allocate_frame(std::size_t size, Fencing fencing) {
    if (fencing == fencing_ && frame_count_ < frames_.size()) [[likely]] {
      if (std::uint8_t* const buffer = queue_.allocate_frame(size)) [[likely]] {
        frames_[frame_count_++] = {buffer, size};
        return buffer;
      }
    }
    return allocate_in_new_batch(size, fencing);
  }

  // Writes the Ethernet and IPv4 headers, and returns the buffer for the payload.
  std::uint8_t* allocate_ipv4(Fencing fencing, const MacAddress& next_hop, packet::Ipv4Header header,
                              std::size_t payload_size);

  // Calls `write_payload(buffer)` to fill in `payload_size` bytes, at most kMaxUdpPayloadSize.
  template <typename Writer>
  [[gnu::always_inline]] void send_udp(Fencing fencing, const MacAddress& next_hop, Endpoint source,
                                       Endpoint destination, std::size_t payload_size, Writer write_payload) {
    write_payload(write_udp_header(allocate_udp(fencing, payload_size), next_hop, source, destination, payload_size));
    finish_udp();
  }

  // The steps of send_udp(). The packet path reads a leg's fields after the first, which is a virtual call, so that
  // they need not be saved on the stack.
  std::uint8_t* allocate_udp(Fencing fencing, std::size_t payload_size) {
    return allocate_frame(udp_templates_[0].get_header_size() + payload_size, fencing);
  }
  [[gnu::always_inline]] std::uint8_t* write_udp_header(std::uint8_t* frame, const MacAddress& next_hop,
                                                        Endpoint source, Endpoint destination,
                                                        std::size_t payload_size) const {
    // An engine may reply to the source MAC, which must then lead to the relay whose epoch the reply has.
    const bool is_for_sbc_side = source.address != context_.config.media_address && !is_tunnel_port(source.port);
    return udp_templates_[is_for_sbc_side].write_header(frame, next_hop, source, destination, payload_size);
  }
  void finish_udp() {
    if (emits_udp_checksums_) set_last_udp_checksum();
  }

  // Applies the role's epoch, which send_udp() puts in the IPv4 Identification, and the current source MAC.
  void update_templates() { udp_templates_ = make_udp_templates(); }

  // `source` replaces the usual MAC in the Ethernet header.
  void send_arp(Fencing fencing, const MacAddress& destination, const packet::ArpPacket& packet,
                std::optional<MacAddress> source = {});

  // Transmits the batch. If it lacks the permission, holds it for retransmit_held_frames() instead.
  void flush_frames();
  void retransmit_held_frames();
  // For when the state under which the held frames were built must have no further effect.
  void drop_held_frames() { pool_.drop_frames(held_frames_, DropReason::no_lease); }
  bool has_held_frames() const { return !held_frames_.is_empty(); }

 private:
  static constexpr std::size_t kMaxBatchFrameCount = 4096;

  std::uint8_t* allocate_in_new_batch(std::size_t size, Fencing fencing);
  const MacAddress& get_source_mac(Fencing fencing) const {
    return fencing == Fencing::required ? context_.get_fenced_source_mac() : context_.mac;
  }
  std::array<packet::UdpFrameTemplate, 2> make_udp_templates() const;
  void set_last_udp_checksum();

  WorkerContext& context_;
  FramePool& pool_;
  port::Queue& queue_;
  const bool emits_udp_checksums_ = context_.config.emits_udp_checksums;
  // With this relay's own MAC, and with that of fenced frames.
  std::array<packet::UdpFrameTemplate, 2> udp_templates_ = make_udp_templates();
  Fencing fencing_ = Fencing::required;
  std::size_t frame_count_ = 0;
  FrameList held_frames_;
  std::array<MutableBytes, kMaxBatchFrameCount> frames_;
  // Receives a frame for which the port has no buffer.
  std::array<std::uint8_t, port::kMaxFrameSize> overflow_buffer_{};
};

}  // namespace pomona::dataplane
