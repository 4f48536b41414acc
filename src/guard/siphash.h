// SipHash-2-4 of a 16-byte message, for BPF programs, which cannot call libsodium. All words are little-endian.
#pragma once

#include <linux/types.h>

static inline __attribute__((always_inline)) void apply_sip_rounds(__u64 state[4], int round_count) {
  for (int round = 0; round < round_count; ++round) {
    state[0] += state[1];
    state[2] += state[3];
    state[1] = __builtin_rotateleft64(state[1], 13) ^ state[0];
    state[3] = __builtin_rotateleft64(state[3], 16) ^ state[2];
    state[0] = __builtin_rotateleft64(state[0], 32) + state[3];
    state[2] += state[1];
    state[1] = __builtin_rotateleft64(state[1], 17) ^ state[2];
    state[3] = __builtin_rotateleft64(state[3], 21) ^ state[0];
    state[2] = __builtin_rotateleft64(state[2], 32);
  }
}

static inline __attribute__((always_inline)) __u64 compute_siphash(const __u64 key[2], const __u64 message[2]) {
  __u64 state[4] = {key[0] ^ 0x736f6d6570736575, key[1] ^ 0x646f72616e646f6d, key[0] ^ 0x6c7967656e657261,
                    key[1] ^ 0x7465646279746573};
  const __u64 words[3] = {message[0], message[1], 16ULL << 56};
  for (int index = 0; index < 3; ++index) {
    state[3] ^= words[index];
    apply_sip_rounds(state, 2);
    state[0] ^= words[index];
  }
  state[2] ^= 0xff;
  apply_sip_rounds(state, 4);
  return state[0] ^ state[1] ^ state[2] ^ state[3];
}
