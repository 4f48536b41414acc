// Redirects UDP for the port's addresses to the AF_XDP socket of the owning queue, by the rule of steering.hpp, and
// copies ARP to user space. The kernel receives every frame that is not redirected.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/udp.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

enum { kMaxRangeCount = 16, kVlanTagSize = 4, kFragmentMask = 0x3fff, kMaxArpFrameSize = 64 };

// The loader sets these.
const volatile __u32 bucket_count = 1;
const volatile __u32 queue_count = 1;
const volatile __u32 first_addresses[kMaxRangeCount] = {};
const volatile __u32 address_counts[kMaxRangeCount] = {};

// A socket accepts frames from one device queue only, so the key is device_queue * queue_count + port_queue.
struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 1 << 20);
} arp_frames SEC(".maps");

static __always_inline int is_local_address(__u32 address) {
  for (int index = 0; index < kMaxRangeCount; ++index) {
    if (address - first_addresses[index] < address_counts[index]) return 1;
  }
  return 0;
}

static __always_inline void copy_arp_frame(const __u8* frame, const __u8* frame_end) {
  __u8 copy[kMaxArpFrameSize] = {};
  __u64 size = 0;
#pragma unroll
  for (int index = 0; index < kMaxArpFrameSize; ++index) {
    if (frame + index + 1 > frame_end) break;
    copy[index] = frame[index];
    size = index + 1;
  }
  bpf_ringbuf_output(&arp_frames, copy, size, 0);
}

SEC("xdp")
int steer_frame(struct xdp_md* context) {
  const void* frame_end = (void*)(long)context->data_end;
  const struct ethhdr* ethernet = (void*)(long)context->data;
  const void* payload = ethernet + 1;
  if (payload + kVlanTagSize > frame_end) return XDP_PASS;
  __be16 ether_type = ethernet->h_proto;
  if (ether_type == bpf_htons(ETH_P_8021Q)) {
    ether_type = ((const __be16*)payload)[1];
    payload += kVlanTagSize;
  }
  if (ether_type == bpf_htons(ETH_P_ARP)) copy_arp_frame((const __u8*)ethernet, frame_end);

  const struct iphdr* ipv4 = payload;
  if (ether_type != bpf_htons(ETH_P_IP) || (const void*)(ipv4 + 1) > frame_end) return XDP_PASS;
  if (ipv4->protocol != IPPROTO_UDP || !is_local_address(bpf_ntohl(ipv4->daddr))) return XDP_PASS;

  __u32 queue_index = 0;
  const struct udphdr* udp = payload + ipv4->ihl * 4;
  if ((ipv4->frag_off & bpf_htons(kFragmentMask)) == 0 && (const void*)(udp + 1) <= frame_end) {
    queue_index = bpf_ntohs(udp->dest) / 2U % bucket_count % queue_count;
  }
  return bpf_redirect_map(&sockets, context->rx_queue_index * queue_count + queue_index, XDP_DROP);
}
