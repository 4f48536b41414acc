// Two tc filters that pass media between the tunnel and the engine's sockets. A packet that they do not recognize, or
// that fails a check, goes on unchanged to the agent's socket, and the agent decides about it.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "tunnel_filter.h"

// The layout of packet/tunnel.hpp.
struct __attribute__((packed, aligned(4))) TunnelHeader {
  __u8 version_and_type;
  __u8 leg_index;
  __be16 group;
  __be32 epoch;
  __be32 slot;
  __be64 pin_token;
};
_Static_assert(sizeof(struct TunnelHeader) == kRouteHeaderSize, "a route holds a tunnel header");

struct UdpHeaders {
  struct iphdr ipv4;
  struct udphdr udp;
};

struct TunnelPacket {
  struct UdpHeaders headers;
  struct TunnelHeader tunnel;
  __u8 payload[kMinRoutedPacketSize];
};

struct PlainPacket {
  struct UdpHeaders headers;
  __u8 payload[12];
};

enum {
  kRtcpTypeBit = 1,
  kFragmentMask = 0x3fff,
  kDontFragment = 0x4000,
  kExpeditedForwarding = 46 << 2,
  kPlainSize = sizeof(struct UdpHeaders) + kMinRoutedPacketSize,
  kPayloadOffset = ETH_HLEN + sizeof(struct UdpHeaders),
  kChecksumOffset = kPayloadOffset - 2,
  kChunkSize = 256,
};

struct FilterState state;

// To an index in `routes`.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __type(key, struct FilterSessionKey);
  __type(value, __u32);
} sessions SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, __u32);
  __type(value, struct Route);
} routes SEC(".maps");

// Reads `size` bytes from the IPv4 header on. Returns whether the frame is one whole UDP datagram that contains them.
static __always_inline int load_headers(struct __sk_buff* frame, struct UdpHeaders* headers, __u32 size) {
  if (frame->protocol != bpf_htons(ETH_P_IP) || frame->gso_size != 0 ||
      bpf_skb_load_bytes(frame, ETH_HLEN, headers, size) != 0) {
    return 0;
  }
  const struct iphdr* ipv4 = &headers->ipv4;
  const __u32 total_size = bpf_ntohs(ipv4->tot_len);
  return ipv4->protocol == IPPROTO_UDP && ipv4->version == 4 && ipv4->ihl == 5 &&
         (ipv4->frag_off & bpf_htons(kFragmentMask)) == 0 && total_size >= size &&
         ETH_HLEN + total_size <= frame->len && total_size == sizeof(*ipv4) + bpf_ntohs(headers->udp.len);
}

static __always_inline __u32 sum_words(void* words, __u32 size, __u32 sum) {
  return bpf_csum_diff(0, 0, words, size, sum);
}

static __always_inline __u16 fold_sum(__u32 sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return sum + (sum >> 16);
}

static __always_inline __u16 compute_ipv4_checksum(struct iphdr* ipv4) {
  return ~fold_sum(sum_words(ipv4, sizeof(*ipv4), 0));
}

static __always_inline __u32 sum_pseudo_header(const struct UdpHeaders* headers) {
  __be32 words[] = {headers->ipv4.saddr, headers->ipv4.daddr,
                    bpf_htonl(IPPROTO_UDP << 16 | bpf_ntohs(headers->udp.len))};
  return sum_words(words, sizeof(words), 0);
}

static __always_inline void write_headers(struct UdpHeaders* headers, __u32 source, __u16 source_port,
                                          __u32 destination, __u16 destination_port, __u32 payload_size) {
  *headers = (struct UdpHeaders){.ipv4 = {.version = 4,
                                          .ihl = 5,
                                          .tos = kExpeditedForwarding,
                                          .tot_len = bpf_htons(sizeof(*headers) + payload_size),
                                          .frag_off = bpf_htons(kDontFragment),
                                          .ttl = IPDEFTTL,
                                          .protocol = IPPROTO_UDP,
                                          .saddr = bpf_htonl(source),
                                          .daddr = bpf_htonl(destination)},
                                 .udp = {.source = bpf_htons(source_port),
                                         .dest = bpf_htons(destination_port),
                                         .len = bpf_htons(sizeof(struct udphdr) + payload_size)}};
  headers->ipv4.check = compute_ipv4_checksum(&headers->ipv4);
}

// Returns the checksum of `output`, which the engine's socket verifies, so damage to `input` is still detected.
static __always_inline __u16 update_udp_checksum(struct TunnelPacket* input, struct PlainPacket* output) {
  const __u32 pseudo_sum = sum_pseudo_header(&input->headers);
  // The second value is what a sender on this host leaves for checksum offload.
  if (input->headers.udp.check == 0 || input->headers.udp.check == fold_sum(pseudo_sum)) return 0;
  __u32 shared_sum = ~sum_words(&input->headers.udp, sizeof(*input) - sizeof(struct iphdr), pseudo_sum);
  shared_sum = sum_words(&shared_sum, sizeof(shared_sum), sum_pseudo_header(&output->headers));
  return ~fold_sum(sum_words(&output->headers.udp, kPlainSize - sizeof(struct iphdr), shared_sum));
}

// An atomic operation that returns a value is a full memory barrier on every architecture.
static __always_inline __u32 read_generation(struct Route* route) {
  return __sync_val_compare_and_swap(&route->generation, 0, 0);
}

// On the ingress of the media interface. The packet continues as if the party's socket had sent it over loopback.
SEC("tc")
int remove_tunnel_header(struct __sk_buff* frame) {
  struct TunnelPacket input;
  if (frame->pkt_type != PACKET_HOST || frame->vlan_present || !load_headers(frame, &input.headers, sizeof(input)) ||
      bpf_ntohl(input.headers.ipv4.daddr) != state.media_address || input.tunnel.leg_index >= kRoutePartyCount ||
      (bpf_ntohs(input.headers.udp.dest) & ~kFilterPortMask) != kFirstFilterPort) {
    return TC_ACT_UNSPEC;
  }
  struct FilterSessionKey key = {bpf_be64_to_cpu(input.tunnel.pin_token), bpf_ntohs(input.tunnel.group)};
  const __u32* route_index = bpf_map_lookup_elem(&sessions, &key);
  struct Route* route = route_index ? bpf_map_lookup_elem(&routes, route_index) : 0;
  const struct FilterGroup* group = &state.groups[key.group & 0xffff];
  const __u32 epoch = bpf_ntohl(input.tunnel.epoch);
  if (!route || epoch < group->epoch || bpf_ntohl(input.headers.ipv4.saddr) != group->relay_address ||
      (__s64)bpf_ktime_get_coarse_ns() > state.deadline_ns || compute_ipv4_checksum(&input.headers.ipv4) != 0) {
    return TC_ACT_UNSPEC;
  }

  const __u32 generation = read_generation(route);
  struct PartyRoute* party = &route->parties[input.tunnel.leg_index & 1];
  const struct TunnelHeader* expected = (const struct TunnelHeader*)party->tunnel_header;
  const __u16 party_port = party->party_port;
  if (generation % 2 == 0 || expected->pin_token != input.tunnel.pin_token || expected->group != input.tunnel.group ||
      expected->leg_index != input.tunnel.leg_index ||
      expected->version_and_type != (input.tunnel.version_and_type & ~kRtcpTypeBit)) {
    return TC_ACT_UNSPEC;
  }
  const __s64 input_time_ns = party->closes_gaps ? bpf_ktime_get_ns() : 0;
  if (is_input_early(party, input_time_ns) || party->filters_all_input ||
      (party->filter_flags[input.payload[1] & 0x7f] & (kFilterInput | kPadInput))) {
    return TC_ACT_UNSPEC;
  }
  const __u32 size = bpf_ntohs(input.headers.udp.len) - sizeof(struct udphdr) - sizeof(struct TunnelHeader);
  struct PlainPacket output;
  write_headers(&output.headers, state.party_address, party_port, party->engine_address, party->engine_port, size);
  __builtin_memcpy(output.payload, input.payload, sizeof(input.payload));
  route->has_input = 1;
  struct {
    __be32 timestamp;
    __u32 ssrc;
  } fields = {};
  bpf_skb_load_bytes(frame, kPayloadOffset + kRouteHeaderSize + kTimestampOffset, &fields, sizeof(fields));
  const __u32 timestamp = bpf_ntohl(fields.timestamp);
  if (measure_pause(party, output.payload, timestamp) != 0) return TC_ACT_UNSPEC;
  const enum InputAction action =
      translate_input(party, output.payload, size, timestamp, fields.ssrc, epoch, input_time_ns);
  if (action == kInputWait) return TC_ACT_UNSPEC;
  output.headers.udp.check = update_udp_checksum(&input, &output);
  if (action == kInputDrop || read_generation(route) != generation ||
      bpf_skb_adjust_room(frame, -kRouteHeaderSize, BPF_ADJ_ROOM_NET, BPF_F_ADJ_ROOM_NO_CSUM_RESET) != 0 ||
      bpf_skb_store_bytes(frame, ETH_HLEN, &output, kPlainSize, BPF_F_INVALIDATE_HASH | BPF_F_RECOMPUTE_CSUM) != 0) {
    return TC_ACT_SHOT;
  }
  // Unlike bpf_redirect, this attaches an output route, without which the kernel drops 127.0.0.0/8 as martian.
  return bpf_redirect_neigh(kLoopbackIndex, 0, 0, 0);
}

// Moves the `size` bytes at `offset` toward the end of the frame by the size of a tunnel header, and adds them to
// `sum`. Moving the headers instead would invalidate the offsets of checksum offload.
static __always_inline int shift_payload(struct __sk_buff* frame, __u32 offset, __u32 size, __u32* sum) {
  if (bpf_skb_change_tail(frame, offset + kRouteHeaderSize + size, 0) != 0) return 0;
#pragma unroll
  for (int start = kMaxRoutedPacketSize / kChunkSize * kChunkSize; start >= 0; start -= kChunkSize) {
    if (start >= size) continue;
    __u64 chunk[kChunkSize / sizeof(__u64)] = {};
    // Linux 6.1 accepts only a size whose bounds follow from its last operations.
    __u64 last_index = size - start < kChunkSize ? size - start - 1 : kChunkSize - 1;
    barrier_var(last_index);
    const __u64 chunk_size = (last_index & (kChunkSize - 1)) + 1;
    if (bpf_skb_load_bytes(frame, offset + start, chunk, chunk_size) != 0 ||
        bpf_skb_store_bytes(frame, offset + start + kRouteHeaderSize, chunk, chunk_size, 0) != 0) {
      return 0;
    }
    *sum = sum_words(chunk, sizeof(chunk), *sum);
  }
  return 1;
}

// Sets a UDP checksum that is 0. With checksum offload the kernel takes only the pseudo-header's part.
static __always_inline int set_udp_checksum(struct __sk_buff* frame, const struct UdpHeaders* headers, __u32 udp_sum) {
  const __u32 pseudo_sum = sum_pseudo_header(headers);
  return bpf_l4_csum_replace(frame, kChecksumOffset, 0, pseudo_sum, BPF_F_PSEUDO_HDR) == 0 &&
         bpf_l4_csum_replace(frame, kChecksumOffset, 0, udp_sum, 0) == 0;
}

// On the egress of loopback, in the engine's own system call. The packet leaves as if a tunnel socket had sent it.
SEC("tc")
int add_tunnel_header(struct __sk_buff* frame) {
  struct PlainPacket input = {};
  if (!load_headers(frame, &input.headers, kPlainSize) || bpf_ntohl(input.headers.ipv4.daddr) != state.party_address) {
    return TC_ACT_UNSPEC;
  }
  __u64 party_port = bpf_ntohs(input.headers.udp.dest);
  barrier_var(party_port);
  const __u32 party_number = state.parties_by_port[party_port & 0xffff] - 1;
  const __u32 route_index = party_number / kRoutePartyCount;
  const __u32 size = bpf_ntohs(input.headers.udp.len) - sizeof(struct udphdr);
  struct Route* route = bpf_map_lookup_elem(&routes, &route_index);
  const __s64 now_ns = bpf_ktime_get_coarse_ns();
  if (!route || size > kMaxRoutedPacketSize || now_ns > state.deadline_ns) return TC_ACT_UNSPEC;

  const __u32 generation = read_generation(route);
  struct PartyRoute* party = &route->parties[party_number % kRoutePartyCount];
  struct TunnelPacket output = {.tunnel = *(const struct TunnelHeader*)party->tunnel_header};
  __u64 group_id = bpf_ntohs(output.tunnel.group);
  barrier_var(group_id);
  const struct FilterGroup* group = &state.groups[group_id & 0xffff];
  if (generation % 2 == 0 || party->party_port != party_port || now_ns >= group->expiry_time_ns ||
      party->engine_address != bpf_ntohl(input.headers.ipv4.saddr) ||
      party->engine_port != bpf_ntohs(input.headers.udp.source)) {
    return TC_ACT_UNSPEC;
  }
  if (party->filter_flags[input.payload[1] & 0x7f] & kFilterOutput) {
    party->filters_all_output = party->inserts_tones;
    return TC_ACT_UNSPEC;
  }
  if (party->filters_all_output) return TC_ACT_UNSPEC;
  // All CPUs share this cache line, so it is written only when it changes.
  if (!state.has_output) state.has_output = 1;
  if (size == sizeof(input.payload) || (party->inserts_tones && size > sizeof(input.payload)))
    bpf_skb_load_bytes(frame, kPayloadOffset, input.payload, sizeof(input.payload));
  write_headers(&output.headers, state.media_address, party->tunnel_port, group->relay_address, party->tunnel_port,
                kRouteHeaderSize + size);
  if (!translate_output(party, input.payload, size, now_ns) || read_generation(route) != generation) return TC_ACT_SHOT;
  output.tunnel.epoch = bpf_htonl(group->epoch);
  if (has_rtcp_type(input.payload)) output.tunnel.version_and_type |= kRtcpTypeBit;
  __builtin_memcpy(output.payload, input.payload, sizeof(output.payload));

  __u32 sum = sum_words(&output.headers.udp, sizeof(output) - sizeof(struct iphdr), 0);
  if (!shift_payload(frame, ETH_HLEN + kPlainSize, size - kMinRoutedPacketSize, &sum) ||
      bpf_skb_store_bytes(frame, ETH_HLEN, &output, sizeof(output), 0) != 0 ||
      !set_udp_checksum(frame, &output.headers, sum)) {
    return TC_ACT_SHOT;
  }
  return bpf_redirect_neigh(group->interface_index, 0, 0, 0);
}
