// The rule of epoch_filter.hpp as a tc ingress filter. The kernel has already removed any VLAN tag.
//
// This filter also verifies tags, and can start while a group runs. So its epoch may be behind the group's, and while
// that is possible it drops only the IPv4 of older epochs.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "guard/siphash.h"

// The ARP layout is that of packet/arp.cpp.
enum {
  kArpSenderMacOffset = ETH_HLEN + 8,
  kArpSenderOffset = ETH_HLEN + 14,
  kArpPaddingOffset = ETH_HLEN + 28,
  kEpochMagic = 0x504f4d31,
  kFragmentMask = 0x3fff,
  kMaxRaiseAttempts = 4,
  kMaxKeyCount = 2,
};

struct __attribute__((packed)) ArpPadding {
  __be32 magic;
  __be16 group;
  __be32 epoch;
  __be64 tag;
};

// The same as GroupState in kernel_guard.hpp.
struct GroupState {
  __u64 epoch;
  __u64 drop_count;
};

// From a virtual IP, in host byte order, to its group.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __type(key, __u32);
  __type(value, __u32);
} address_groups SEC(".maps");

// Indexed by group. A new process takes this map over by name, so a change of GroupState needs a new name.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1 << 16);
  __type(key, __u32);
  __type(value, struct GroupState);
} group_states_v1 SEC(".maps");

// The keys of the ARP tags. If key_count is 0, every tag is valid.
__u64 keys[kMaxKeyCount][2];
__u64 key_count;
__u64 invalid_tag_count;
__u64 other_group_count;
// Indexed by group: a valid announcement has named the known epoch, and no invalid one has named a higher epoch since.
__u8 is_epoch_confirmed[1 << 16];
// Indexed by group: since its epoch was last confirmed, a valid announcement of its addresses has named another group.
__u8 is_id_contradicted[1 << 16];

static __always_inline int has_valid_tag(struct __sk_buff* frame, const struct ArpPadding* padding) {
  // The sender's MAC and address, the group, and the epoch.
  __u64 message[2] = {};
  if (bpf_skb_load_bytes(frame, kArpSenderMacOffset, message, ETH_ALEN + 4) != 0) return 0;
  message[1] |= (__u64)padding->group << 16 | (__u64)padding->epoch << 32;
  for (__u64 index = 0; index < kMaxKeyCount; ++index) {
    if (index < key_count && compute_siphash(keys[index], message) == bpf_be64_to_cpu(padding->tag)) return 1;
  }
  return key_count == 0;
}

static __always_inline int filter_ipv4(__u16 identification, __u16 group, const struct GroupState* state) {
  const __u64 epoch = state->epoch;
  const __s16 distance = identification - (__u16)epoch;
  return is_epoch_confirmed[group] ? distance == 0 : epoch == 0 || is_id_contradicted[group] || distance >= 0;
}

static __always_inline int filter_arp(struct __sk_buff* frame, __u16 group, struct GroupState* state) {
  struct ArpPadding padding;
  if (bpf_skb_load_bytes(frame, kArpPaddingOffset, &padding, sizeof(padding)) != 0) return 0;
  const __u64 epoch = bpf_ntohl(padding.epoch);
  if (padding.magic != bpf_htonl(kEpochMagic) || epoch == 0) return 0;
  __u64 known_epoch = state->epoch;
  if (bpf_ntohs(padding.group) != group) {
    __sync_fetch_and_add(&other_group_count, 1);
    // Until the configured group announces, its id may be the mistake, and a stored epoch that of other addresses.
    if (is_epoch_confirmed[group] || !has_valid_tag(frame, &padding)) return known_epoch == 0;
    is_id_contradicted[group] = 1;
    return 1;
  }
  if (!has_valid_tag(frame, &padding)) {
    __sync_fetch_and_add(&invalid_tag_count, 1);
    // The guard's secret may be the outdated one, which must not silence the group either.
    if (epoch > known_epoch) is_epoch_confirmed[group] = 0;
    return epoch >= known_epoch;
  }
  for (int attempt = 0; attempt < kMaxRaiseAttempts && known_epoch < epoch; ++attempt) {
    const __u64 previous_epoch = __sync_val_compare_and_swap(&state->epoch, known_epoch, epoch);
    known_epoch = previous_epoch == known_epoch ? epoch : previous_epoch;
  }
  if (known_epoch != epoch) return 0;
  is_epoch_confirmed[group] = 1;
  is_id_contradicted[group] = 0;
  return 1;
}

// TC_ACT_UNSPEC passes the frame on to the interface's other filters.
SEC("tc")
int filter_frame(struct __sk_buff* frame) {
  const int is_arp = frame->protocol == bpf_htons(ETH_P_ARP);
  struct iphdr ipv4 = {};
  __u32 source = 0;
  if (is_arp) {
    if (bpf_skb_load_bytes(frame, kArpSenderOffset, &source, sizeof(source)) != 0) return TC_ACT_UNSPEC;
  } else {
    if (frame->protocol != bpf_htons(ETH_P_IP) || bpf_skb_load_bytes(frame, ETH_HLEN, &ipv4, sizeof(ipv4)) != 0 ||
        (ipv4.frag_off & bpf_htons(kFragmentMask)) != 0) {
      return TC_ACT_UNSPEC;
    }
    source = ipv4.saddr;
  }
  source = bpf_ntohl(source);
  const __u32* group = bpf_map_lookup_elem(&address_groups, &source);
  if (!group) return TC_ACT_UNSPEC;
  struct GroupState* state = bpf_map_lookup_elem(&group_states_v1, group);
  if (!state) return TC_ACT_SHOT;

  if (is_arp ? filter_arp(frame, *group, state) : filter_ipv4(bpf_ntohs(ipv4.id), *group, state)) {
    return TC_ACT_UNSPEC;
  }
  __sync_fetch_and_add(&state->drop_count, 1);
  return TC_ACT_SHOT;
}
