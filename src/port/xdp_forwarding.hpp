// Forwards steady RTP inside the XDP program. It writes the same bytes as dataplane::MediaForwarder, and leaves every
// other frame unchanged for a worker. Only xdp_programs.bpf.cc includes it.
#pragma once

#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/udp.h>

#include "port/bpf_helpers.hpp"
#include "port/forwarding_layout.hpp"
#include "port/xdp_layout.hpp"

// A function that is not inlined can have only five parameters, and needs type information that C++ cannot give.
#pragma clang attribute push([[gnu::always_inline]], apply_to = function)

namespace pomona::port::bpf {

inline constexpr uint32_t kVlanTagSize = 4;
inline constexpr uint16_t kFragmentMask = 0x3fff;

// The layouts of packet/tunnel.hpp and packet/rtp.hpp.
struct TunnelHeader {
  uint8_t version_and_type;
  uint8_t leg_index;
  __be16 group;
  __be32 epoch;
  __be32 slot;
  __be32 pin_token[2];
};

struct RtpHeader {
  uint8_t flags;
  uint8_t marker_and_type;
  __be16 sequence_number;
  __be32 timestamp;
  __be32 ssrc;
};

struct UdpHeaders {
  iphdr ipv4;
  udphdr udp;
};

inline constexpr uint8_t kTunneledRtp = 0x10;
inline constexpr uint32_t kMaxMediaSize = ETH_DATA_LEN - sizeof(UdpHeaders) - sizeof(TunnelHeader);

// Converts between host and network byte order.
inline uint16_t swap_bytes(uint16_t value) { return __builtin_bswap16(value); }
inline uint32_t swap_bytes(uint32_t value) { return __builtin_bswap32(value); }

// The checksum functions add words as they lie in memory, which gives the same result in either byte order.
template <int Size>
inline uint64_t sum_words(const void* bytes) {
  uint64_t sum = 0;
#pragma unroll
  for (int index = 0; index < Size / 4; ++index) sum += static_cast<const uint32_t*>(bytes)[index];
  return sum;
}

// Of the fewer than 32 bytes from `cursor` to `end`.
inline uint64_t sum_remainder(const uint8_t* cursor, const uint8_t* end) {
  uint64_t sum = 0;
#pragma nounroll
  for (int index = 0; index < 7 && cursor + 4 <= end; ++index, cursor += 4) {
    sum += sum_words<4>(cursor);
    hide_from_optimizer(cursor);
  }
  if (cursor + 1 > end) return sum;
  if (cursor + 2 > end) return sum + cursor[0];
  return sum + cursor[0] + (cursor[1] << 8) + (cursor + 3 > end ? 0 : cursor[2]);
}

// The remainder has a cursor of its own, so that the verifier checks its loop once, and not once per block count.
inline uint64_t sum_to_end(const uint8_t* cursor, const uint8_t* end) {
  constexpr uint32_t kBlockOffsetMask = 0x7e0;
  static_assert(kMaxMediaSize < kBlockOffsetMask);
  const uint8_t* remainder = cursor + ((end - cursor) & kBlockOffsetMask);
  hide_from_optimizer(remainder);
  uint64_t sum = sum_remainder(remainder, end);
  hide_from_optimizer(sum);
#pragma nounroll
  for (uint32_t index = 0; index < kMaxMediaSize / 32 && cursor + 32 <= end; ++index, cursor += 32) {
    sum += sum_words<32>(cursor);
    hide_from_optimizer(cursor);
  }
  return sum;
}

inline uint16_t fold_sum(uint64_t sum) {
  const uint32_t half = (sum + (sum << 32 | sum >> 32)) >> 32;
  return (half + (half << 16 | half >> 16)) >> 16;
}

// Of the pseudo-header and the UDP header.
inline uint64_t sum_udp_headers(const UdpHeaders& headers) {
  return sum_words<16>(&headers.ipv4.saddr) + headers.udp.len + swap_bytes(uint16_t{IPPROTO_UDP});
}

inline uint64_t load_mac(const uint8_t* bytes) {
  return *reinterpret_cast<const uint32_t*>(bytes) | uint64_t{*reinterpret_cast<const uint16_t*>(bytes + 4)} << 32;
}

inline void store_mac(uint8_t* bytes, uint64_t mac) {
  *reinterpret_cast<uint32_t*>(bytes) = mac;
  *reinterpret_cast<uint16_t*>(bytes + 4) = mac >> 32;
}

using Config = const volatile ForwardingConfig;

inline uint64_t read_time_ns(Config& config, const volatile KernelWorker& worker) {
  return config.uses_virtual_time ? worker.virtual_time_ns : read_clock_ns();
}

inline uint32_t get_ethernet_size(Config& config) { return ETH_HLEN + (config.vlan_id != 0 ? kVlanTagSize : 0); }

// Returns nullptr unless the frame has `payload_size` bytes after its UDP header.
inline UdpHeaders* find_udp_headers(xdp_md* context, Config& config, uint32_t payload_size) {
  uint8_t* const headers = get_frame(context) + get_ethernet_size(config);
  return headers + sizeof(UdpHeaders) + payload_size > get_frame_end(context) ? nullptr
                                                                              : reinterpret_cast<UdpHeaders*>(headers);
}

inline uint64_t get_source_mac(const UdpHeaders& headers, Config& config) {
  return load_mac(reinterpret_cast<const uint8_t*>(&headers) - get_ethernet_size(config) + ETH_ALEN);
}

template <Direction Path>
inline constexpr uint32_t kInputTunnelSize = Path == Direction::to_remote ? sizeof(TunnelHeader) : 0;

// Returns the slot of an unfragmented UDP frame that has the form of a leg's RTP, or kNoSlot.
template <Direction Path>
inline uint32_t find_slot(xdp_md* context, Config& config) {
  const UdpHeaders* const headers = find_udp_headers(context, config, kInputTunnelSize<Path> + sizeof(RtpHeader));
  if (headers == nullptr) return kNoSlot;
  const uint32_t address_index = swap_bytes(headers->ipv4.daddr) - config.first_address;
  const uint32_t port = swap_bytes(headers->udp.dest);
  if (headers->ipv4.version != 4 || headers->ipv4.ihl != 5 || address_index >= config.address_count) return kNoSlot;
  if constexpr (Path == Direction::to_engine) {
    const uint32_t port_index = port - config.first_port;
    return port_index < config.port_count && port % 2 == 0 ? (address_index * config.port_count + port_index) / 2
                                                           : kNoSlot;
  } else {
    const auto& tunnel = *reinterpret_cast<const TunnelHeader*>(headers + 1);
    const uint32_t slot = swap_bytes(tunnel.slot);
    return tunnel.version_and_type == kTunneledRtp && port == get_tunnel_port_of(slot) ? slot : kNoSlot;
  }
}

inline KernelLeg* find_leg(void* legs, uint32_t slot) { return find_element<KernelLeg>(legs, get_leg_index(slot)); }

// One frame of one leg, on its way through the program.
struct Pass {
  xdp_md* context;
  KernelLeg* leg;
  const volatile KernelWorker* worker;
  KernelCounters* counters;
  // The maps that contain `leg` and `worker`.
  void* legs;
  void* workers;
  uint64_t now_ns;
  uint32_t slot;
  uint16_t epoch;
};

struct MediaPacket {
  continuity::SteadyPacket fields;
  // Of the whole RTP packet.
  uint32_t size;
  // The first byte, and the marker bit of the second.
  uint8_t flags;
  uint8_t marker;
  // Of the fixed RTP header as it arrived, and of the bytes after it.
  uint64_t rtp_header_sum;
  uint64_t tail_sum;
};

struct Route {
  uint64_t source_mac;
  uint64_t destination_mac;
  uint32_t source_address;
  uint32_t destination_address;
  uint16_t source_port;
  uint16_t destination_port;
};

// Returns false unless the frame is valid RTP for this relay, without RTP or Ethernet padding.
template <Direction Path>
inline bool parse_media(xdp_md* context, Config& config, MediaPacket& packet) {
  constexpr uint32_t kTunnelSize = kInputTunnelSize<Path>;
  const UdpHeaders* const headers = find_udp_headers(context, config, kTunnelSize + sizeof(RtpHeader));
  if (headers == nullptr) return false;
  const auto* const ipv4 = reinterpret_cast<const uint8_t*>(headers);
  const uint64_t destination_mac = load_mac(ipv4 - get_ethernet_size(config));
  const uint32_t ipv4_size = get_frame_end(context) - ipv4;
  packet.size = ipv4_size - sizeof(UdpHeaders) - kTunnelSize;
  if ((destination_mac != config.service_mac && destination_mac != config.own_mac) || packet.size > kMaxMediaSize ||
      swap_bytes(headers->ipv4.tot_len) != ipv4_size || swap_bytes(headers->udp.len) != ipv4_size - sizeof(iphdr) ||
      fold_sum(sum_words<sizeof(iphdr)>(ipv4)) != 0xffff) {
    return false;
  }

  const uint8_t* const media = ipv4 + sizeof(UdpHeaders) + kTunnelSize;
  const auto& rtp = *reinterpret_cast<const RtpHeader*>(media);
  const bool is_rtcp = rtp.marker_and_type >= 192 && rtp.marker_and_type < 223;
  if ((rtp.flags & 0xe0) != 0x80 || is_rtcp) return false;
  uint32_t header_size = sizeof(RtpHeader) + 4 * (rtp.flags & 0x0f);
  if ((rtp.flags & 0x10) != 0) {
    const uint8_t* extension = media + header_size;
    hide_from_optimizer(extension);
    if (extension + 4 > get_frame_end(context)) return false;
    header_size += 4 + 4 * (extension[2] << 8 | extension[3]);
  }
  if (header_size > packet.size) return false;
  packet.fields = {swap_bytes(rtp.ssrc), swap_bytes(rtp.timestamp), swap_bytes(rtp.sequence_number),
                   static_cast<uint16_t>(packet.size - header_size), static_cast<uint8_t>(rtp.marker_and_type & 0x7f)};
  packet.flags = rtp.flags;
  packet.marker = rtp.marker_and_type & 0x80;
  packet.rtp_header_sum = sum_words<sizeof(RtpHeader)>(media);
  hide_from_optimizer(packet.rtp_header_sum);
  // If a frame pointer outlived the loop, the verifier would check the rest of the program once per frame size.
  uint64_t header_sum = sum_udp_headers(*headers) + sum_words<kTunnelSize>(headers + 1) + packet.rtp_header_sum;
  uint64_t checksum = headers->udp.check;
  hide_from_optimizer(header_sum);
  hide_from_optimizer(checksum);
  packet.tail_sum = sum_to_end(media + sizeof(RtpHeader), get_frame_end(context));
  return checksum == 0 || fold_sum(header_sum + packet.tail_sum) == 0xffff;
}

// Adds or removes the space for the tunnel header, and writes the Ethernet, IPv4 and UDP headers. `payload_sum` is that
// of the new UDP payload. Returns nullptr if the driver has left no headroom. The sums come from values and not from
// the frame, because a load that spans two recent stores waits for both.
template <long InputTunnelSize, long TunnelSize>
inline UdpHeaders* replace_headers(const Pass& pass, Config& config, const Route& route, uint32_t media_size,
                                   uint64_t payload_sum) {
  constexpr uint8_t kExpeditedForwarding = 46 << 2;
  constexpr uint16_t kDontFragment = 0x4000;
  if (InputTunnelSize != TunnelSize &&
      call_helper<BPF_FUNC_xdp_adjust_head>(pass.context, InputTunnelSize - TunnelSize) != 0) {
    return nullptr;
  }
  UdpHeaders* const headers = find_udp_headers(pass.context, config, TunnelSize + sizeof(RtpHeader));
  if (headers == nullptr) return nullptr;
  uint8_t* const frame = reinterpret_cast<uint8_t*>(headers) - get_ethernet_size(config);
  store_mac(frame, route.destination_mac);
  store_mac(frame + ETH_ALEN, route.source_mac);
  auto* const ethernet_end = reinterpret_cast<__be16*>(headers);
  ethernet_end[-1] = swap_bytes(uint16_t{ETH_P_IP});
  if (config.vlan_id != 0) {
    ethernet_end[-3] = swap_bytes(uint16_t{ETH_P_8021Q});
    ethernet_end[-2] = swap_bytes(config.vlan_id);
  }
  const uint16_t udp_size = sizeof(udphdr) + TunnelSize + media_size;
  const uint16_t ipv4_size = sizeof(iphdr) + udp_size;
  // Until they are swapped, the sums of the headers are in host byte order.
  const uint64_t common_sum = uint64_t{route.source_address} + route.destination_address + IPPROTO_UDP;
  const uint16_t ipv4_sum =
      fold_sum(common_sum + (0x4500 | kExpeditedForwarding) + ipv4_size + pass.epoch + kDontFragment + (IPDEFTTL << 8));
  headers->ipv4 = {.ihl = 5,
                   .version = 4,
                   .tos = kExpeditedForwarding,
                   .tot_len = swap_bytes(ipv4_size),
                   .id = swap_bytes(pass.epoch),
                   .frag_off = swap_bytes(kDontFragment),
                   .ttl = IPDEFTTL,
                   .protocol = IPPROTO_UDP,
                   .check = static_cast<uint16_t>(~swap_bytes(ipv4_sum))};
  headers->ipv4.saddr = swap_bytes(route.source_address);
  headers->ipv4.daddr = swap_bytes(route.destination_address);
  const uint16_t udp_sum = fold_sum(common_sum + route.source_port + route.destination_port + 2 * udp_size);
  const uint16_t checksum = ~fold_sum(swap_bytes(udp_sum) + payload_sum);
  headers->udp = {swap_bytes(route.source_port), swap_bytes(route.destination_port), swap_bytes(udp_size),
                  checksum == 0 ? uint16_t{0xffff} : checksum};
  return headers;
}

// The rule of Worker::is_overtaken.
inline bool has_current_epoch(const Pass& pass, Config& config, const UdpHeaders& headers) {
  const uint32_t epoch = swap_bytes(reinterpret_cast<const TunnelHeader*>(&headers + 1)->epoch);
  if (epoch == pass.worker->epoch) return true;
  const uint64_t source_mac = get_source_mac(headers, config);
  if (epoch + 1 != pass.worker->epoch || source_mac == 0) return false;
  for (const uint64_t mac : pass.worker->predecessor_macs) {
    if (mac == source_mac) return true;
  }
  return false;
}

// Also starts the cache miss for the entry's second line.
inline uint64_t load_ownership(const volatile KernelLeg& leg) {
  const uint64_t ownership = leg.ownership;
  (void)leg.source_mac;
  return ownership;
}

// Sets kKernelBusy if KernelLeg::ownership still equals `ownership`, and a frame of `Path` need not wait for the
// worker.
template <Direction Path>
inline bool lock_leg(const Pass& pass, Config& config, uint64_t ownership) {
  return (ownership & (kKernelOwned | kKernelBusy)) == kKernelOwned &&
         (get_pending_count(ownership, Path) == 0 ||
          read_time_ns(config, *pass.worker) < pass.worker->overload_end_time_ns) &&
         __sync_val_compare_and_swap(&pass.leg->ownership, ownership, ownership | kKernelBusy) == ownership;
}

// `ownership` is that of lock_leg(), and `action` what has become of the frame.
template <Direction Path>
inline void unlock_leg(const Pass& pass, uint64_t ownership, xdp_action action) {
  if (action == XDP_TX && get_pending_count(ownership, Path) > 0) {
    __sync_fetch_and_and(&pass.leg->ownership, ~(kCountMask * get_in_order_unit(Path)));
  }
  // The kernel orders an atomic operation after the earlier stores only if its result is used.
  uint64_t previous = __sync_fetch_and_add(&pass.leg->ownership, -kKernelBusy);
  hide_from_optimizer(previous);
}

inline bool is_overloaded(const Pass& pass) { return pass.now_ns < pass.worker->overload_end_time_ns; }

// The remaining functions but the last require kKernelBusy. Those that return XDP_PASS have changed nothing, and the
// frame needs a worker.

inline bool is_audio_from_remote(const KernelLeg& leg, const UdpHeaders& headers, const MediaPacket& packet) {
  return swap_bytes(headers.ipv4.saddr) == leg.remote_address && swap_bytes(headers.udp.source) == leg.remote_port &&
         packet.fields.payload_type == leg.payload_type;
}

inline void record_arrival(const Pass& pass, const MediaPacket& packet, uint64_t source_mac) {
  KernelLeg& leg = *pass.leg;
  leg.source_mac = source_mac;
  const uint64_t arrival_time_us = (pass.now_ns - pass.worker->activation_time_ns) / 1000;
  record_reception(leg.statistics, packet.fields, packet.size, arrival_time_us, leg.clock_rate, false);
}

inline xdp_action forward_to_engine(const Pass& pass, Config& config, MediaPacket& packet) {
  KernelLeg& leg = *pass.leg;
  const volatile KernelEngine& engine = pass.worker->engines[leg.engine_index % kKernelEngineCount];
  const Route route{.source_mac = config.own_mac,
                    .destination_mac = pass.worker->neighbor_macs[engine.next_hop_index],
                    .source_address = config.first_address,
                    .destination_address = engine.address,
                    .source_port = get_tunnel_port_of(pass.slot),
                    .destination_port = leg.engine_port};
  const uint32_t epoch = pass.worker->epoch;
  UdpHeaders* headers = find_udp_headers(pass.context, config, 0);
  if (headers == nullptr || !is_audio_from_remote(leg, *headers, packet) || route.destination_mac == 0 ||
      pass.now_ns < engine.hold_end_time_ns || static_cast<uint16_t>(epoch) != pass.epoch) {
    return XDP_PASS;
  }
  record_arrival(pass, packet, get_source_mac(*headers, config));

  const TunnelHeader tunnel{
      kTunneledRtp,
      leg.leg_index,
      swap_bytes(config.group),
      swap_bytes(epoch),
      swap_bytes(pass.slot),
      {swap_bytes(static_cast<uint32_t>(leg.pin_token >> 32)), swap_bytes(static_cast<uint32_t>(leg.pin_token))}};
  const uint64_t tunnel_sum = uint64_t{tunnel.epoch} + tunnel.slot + tunnel.pin_token[0] + tunnel.pin_token[1] +
                              tunnel.group + (tunnel.leg_index << 8 | tunnel.version_and_type);
  headers = replace_headers<0, sizeof(TunnelHeader)>(pass, config, route, packet.size,
                                                     tunnel_sum + packet.rtp_header_sum + packet.tail_sum);
  if (headers == nullptr) return XDP_DROP;
  *reinterpret_cast<TunnelHeader*>(headers + 1) = tunnel;
  ++pass.counters->to_engine_packet_count;
  return XDP_TX;
}

// Continues the leg's stream with `packet`, which comes from the leg's current source.
template <long InputTunnelSize>
inline xdp_action send_to_remote(const Pass& pass, Config& config, MediaPacket packet, bool skips_missing_packets) {
  KernelLeg& leg = *pass.leg;
  const Route route{.source_mac = pass.worker->source_mac,
                    .destination_mac = pass.worker->neighbor_macs[leg.next_hop_index],
                    .source_address = config.first_address + 2 * pass.slot / config.port_count,
                    .destination_address = leg.remote_address,
                    .source_port = static_cast<uint16_t>(config.first_port + 2 * pass.slot % config.port_count),
                    .destination_port = leg.remote_port};
  const auto validity = leg.stream.epoch == pass.epoch ? StreamValidity::own_epoch : StreamValidity::later_epoch;
  const uint64_t now_ms = (pass.now_ns - pass.worker->group_clock_origin_ns) / 1'000'000;
  if (leg.stream_validity != validity || route.destination_mac == 0 ||
      !translate_steady_packet(leg.stream, packet.fields, now_ms, pass.worker->takeover_time_ms,
                               skips_missing_packets)) {
    return XDP_PASS;
  }
  leg.stream.epoch = pass.epoch;
  leg.stream_validity = StreamValidity::own_epoch;
  ++leg.sent_packet_count;

  const RtpHeader rtp{packet.flags, static_cast<uint8_t>(packet.marker | packet.fields.payload_type),
                      swap_bytes(packet.fields.sequence_number), swap_bytes(packet.fields.timestamp),
                      swap_bytes(leg.ssrc)};
  const uint64_t rtp_sum =
      uint64_t{rtp.timestamp} + rtp.ssrc + rtp.sequence_number + (rtp.marker_and_type << 8 | rtp.flags);
  UdpHeaders* const headers =
      replace_headers<InputTunnelSize, 0>(pass, config, route, packet.size, rtp_sum + packet.tail_sum);
  if (headers == nullptr) return XDP_DROP;
  *reinterpret_cast<RtpHeader*>(headers + 1) = rtp;
  ++pass.counters->to_remote_packet_count;
  return XDP_TX;
}

inline xdp_action forward_to_remote(const Pass& pass, Config& config, const MediaPacket& packet) {
  const KernelLeg& leg = *pass.leg;
  const UdpHeaders* const headers = find_udp_headers(pass.context, config, sizeof(TunnelHeader));
  if (headers == nullptr) return XDP_PASS;
  const auto& tunnel = *reinterpret_cast<const TunnelHeader*>(headers + 1);
  const uint64_t pin_token = uint64_t{swap_bytes(tunnel.pin_token[0])} << 32 | swap_bytes(tunnel.pin_token[1]);
  if (pin_token != leg.pin_token || leg.peer_slot != kNoSlot || swap_bytes(tunnel.group) != config.group ||
      !has_current_epoch(pass, config, *headers) || tunnel.leg_index > 1 ||
      swap_bytes(headers->ipv4.saddr) != pass.worker->engines[leg.engine_index % kKernelEngineCount].address) {
    return XDP_PASS;
  }
  return send_to_remote<sizeof(TunnelHeader)>(pass, config, packet, is_overloaded(pass));
}

// The peer leg may belong to another worker, which has its own permission and neighbors, and may have applied more or
// fewer commands. Equal tokens show that both entries describe the same route of the same call.
inline xdp_action forward_to_peer_leg(const Pass& pass, Config& config, const MediaPacket& packet) {
  const KernelLeg& leg = *pass.leg;
  const UdpHeaders* const headers = find_udp_headers(pass.context, config, 0);
  if (headers == nullptr || !is_audio_from_remote(leg, *headers, packet)) return XDP_PASS;
  const uint64_t source_mac = get_source_mac(*headers, config);
  Pass peer = pass;
  peer.slot = leg.peer_slot;
  peer.leg = find_leg(pass.legs, peer.slot);
  peer.worker = find_element<KernelWorker>(pass.workers, leg.peer_worker_index);
  if (peer.leg == nullptr || peer.worker == nullptr) return XDP_PASS;
  const uint64_t ownership = load_ownership(*peer.leg);
  if (!lock_leg<Direction::to_remote>(peer, config, ownership)) return XDP_PASS;
  xdp_action action = XDP_PASS;
  if (peer.leg->pin_token == leg.pin_token && is_lease_valid(peer.worker->permission, pass.epoch, pass.now_ns)) {
    MediaPacket output = packet;
    output.fields.payload_type = leg.peer_payload_type;
    action = send_to_remote<0>(peer, config, output, is_overloaded(pass) || is_overloaded(peer));
  }
  unlock_leg<Direction::to_remote>(peer, ownership, action);
  if (action != XDP_PASS) record_arrival(pass, packet, source_mac);
  return action;
}

template <Direction Path>
inline xdp_action forward_to_successor(const Pass& pass, Config& config, const MediaPacket& packet) {
  UdpHeaders* const headers = find_udp_headers(pass.context, config, kInputTunnelSize<Path>);
  const uint64_t successor_mac = pass.worker->successor_mac;
  if (headers == nullptr || get_source_mac(*headers, config) == successor_mac) return XDP_PASS;
  if constexpr (Path == Direction::to_remote) {
    // The successor resumes the stream from its first packet, which must therefore be new.
    const auto& tunnel = *reinterpret_cast<const TunnelHeader*>(headers + 1);
    const continuity::SteadyState& stream = pass.leg->stream;
    const int16_t step = packet.fields.sequence_number + stream.sequence_offset - stream.highest_sequence;
    if (pass.leg->stream_validity != StreamValidity::own_epoch || packet.fields.ssrc != stream.source_ssrc ||
        step <= 0 || swap_bytes(tunnel.epoch) < pass.worker->epoch || swap_bytes(tunnel.group) != config.group ||
        tunnel.leg_index > 1) {
      return XDP_PASS;
    }
  }
  uint8_t* const frame = reinterpret_cast<uint8_t*>(headers) - get_ethernet_size(config);
  store_mac(frame, successor_mac);
  store_mac(frame + ETH_ALEN, config.own_mac);
  ++pass.counters->to_successor_frame_count;
  return XDP_TX;
}

// Returns XDP_PASS if the frame needs a worker. `lease` is the port's.
template <Direction Path>
inline xdp_action forward_frame(Pass pass, Config& config, const volatile uint64_t& lease) {
  // The cache misses for the entry then overlap with those for the payload.
  const uint64_t ownership = load_ownership(*pass.leg);
  MediaPacket packet;
  if (!parse_media<Path>(pass.context, config, packet) || !lock_leg<Path>(pass, config, ownership)) return XDP_PASS;
  const uint64_t permission = pass.worker->permission;
  pass.epoch = permission;
  // The worker may have become active since `now_ns` was read.
  if (pass.now_ns < pass.worker->activation_time_ns) pass.now_ns = read_time_ns(config, *pass.worker);
  xdp_action action = XDP_PASS;
  const bool has_lease =
      is_lease_valid(lease, pass.epoch, pass.now_ns + kLeaseMarginNs) ||
      (is_lease_valid(lease, pass.epoch, pass.now_ns) && pass.now_ns < pass.worker->poll_time_ns + kMaxPollAgeNs);
  if (has_lease && is_lease_valid(permission, pass.epoch, pass.now_ns)) {
    action = Path == Direction::to_remote     ? forward_to_remote(pass, config, packet)
             : pass.leg->peer_slot == kNoSlot ? forward_to_engine(pass, config, packet)
                                              : forward_to_peer_leg(pass, config, packet);
  } else if (pass.now_ns < pass.worker->successor_end_time_ns) {
    action = forward_to_successor<Path>(pass, config, packet);
  }
  unlock_leg<Path>(pass, ownership, action);
  return action;
}

}  // namespace pomona::port::bpf

#pragma clang attribute pop
