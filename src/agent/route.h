// How one session's packets pass between the tunnel and the engine. This is C, because tunnel_filter.bpf.c and the
// agent's own forwarding apply the same functions to the same memory.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN(modernize-*, cppcoreguidelines-*)
enum {
  kRoutePartyCount = 2,
  kPayloadTypeCount = 128,
  kNoPayloadType = 0xff,
  kRouteHeaderSize = 20,
  // The translate functions access this many bytes of a packet.
  kMinRoutedPacketSize = 4,
  kTimestampOffset = 4,
  kSsrcOffset = 8,
  kFixedRtpHeaderSize = 12,
  kMaxRoutedPacketSize = 1452,
  // A larger step of the sequence number, forward or back, is a restart of the stream.
  kMaxSequenceGap = 100,
  // A restart can overtake this many packets.
  kMaxOvertakenCount = 16,
  // A transcoder gets audio at up to kMaxInputSpeed times real time, in bursts of up to kMaxBurstDurationMs.
  kMaxInputSpeed = 4,
  kMaxBurstDurationMs = 1000,
  // A shorter packet counts as the minimum, and a longer one is dropped.
  kMinPacketDurationMs = 10,
  kMaxPacketDurationMs = 250,
  // In samples of G.711.
  kMinPauseLength = 160,
};

// An RTCP APP packet (RFC 3550, section 6.7) that keeps the engine from timing out a call. It never reaches a relay.
#define POMONA_KEEPALIVE_BYTES 0x80, 204, 0, 2, 0, 0, 0, 1, 'P', 'M', 'N', 'A'

// What the relay gets of the packets that the engine sends to a party.
enum RouteOutput { kOutputNothing, kOutputRtp, kOutputRtpAndRtcp };

enum InputAction {
  kInputDrop,
  kInputForward,
  // The packet is out of sequence, and an InputQueue must decide about it.
  kInputWait,
};

enum FilterFlag {
  // The kernel leaves these packets to the agent.
  kFilterInput = 1,
  kFilterOutput = 2,
  // The same for audio that a ResamplerPadding has yet to lengthen.
  kPadInput = 4,
  // A voice codec toward a party with a ToneInserter.
  kVoiceOutput = 8,
  // G.711 whose first packet after a pause goes to a PauseFiller.
  kPauseInput = 16,
};

enum InputOrder {
  kOrderNext,
  kOrderAfterGap,
  // The packet is late or repeated, unless later ones show that its stream has restarted.
  kOrderBehind,
  kOrderNewStream,
};

// The sequence numbers of one source since its last restart.
struct Numbering {
  // The RTP header's four bytes, in the same order.
  __u32 ssrc;
  __u16 highest_number;
  __u16 offset;
};

// The newest RTP packet that a party has got, after translation.
struct OutputPosition {
  // On CLOCK_MONOTONIC, or 0 before the first packet.
  __s64 time_ns;
  __u8 header[kFixedRtpHeaderSize];
  // The engine's payload type of the last packet with kVoiceOutput.
  __u8 voice_type;
};

// Addresses and ports are in host byte order.
struct PartyRoute {
  __u32 engine_address;
  __u16 engine_port;
  __u16 party_port;

  // Without the epoch and the packet's type.
  __u8 tunnel_header[kRouteHeaderSize];
  __u16 tunnel_port;
  __u8 output;

  // rtpengine's transcoder withholds up to 10 packets after a missing one, so it gets consecutive sequence numbers.
  __u8 closes_gaps;
  // Of the party's last RTP packet, or 0 before the first.
  __u32 epoch;
  // An InputQueue has earlier packets, which a new stream must not overtake.
  __u16 has_waiting_packets;
  // The kernel leaves all of the party's input to the agent.
  __u16 filters_all_input;
  struct Numbering latest_numbering;
  struct Numbering previous_numbering;
  // When the transcoder's input so far would end at kMaxInputSpeed, on CLOCK_MONOTONIC.
  __s64 input_end_time_ns;
  __s64 last_input_time_ns;
  __s64 min_input_interval_ns;

  // Indexed by payload type. kNoPayloadType drops the packet.
  __u8 types_to_engine[kPayloadTypeCount];
  __u8 types_from_engine[kPayloadTypeCount];
  // The most bytes that the party sends per 10 ms of audio, or 0 if unknown.
  __u8 byte_rates[kPayloadTypeCount];
  // FilterFlag bits, by the payload type before translation.
  __u8 filter_flags[kPayloadTypeCount];
  // The engine's payload type of a transcoder's last input without kFilterInput.
  __u8 last_audio_type;
  __u8 has_audio;
  // Of that input, as in Numbering.
  __u32 last_audio_ssrc;
  // The party's own counters for the packet that would continue the last one with kPauseInput.
  __u32 next_timestamp;
  __u16 next_number;

  // The party has or had a ToneInserter, which uses the following fields.
  __u8 inserts_tones;
  // The kernel sets this at an event, and then leaves all of the party's output to the agent.
  __u16 filters_all_output;
  __u16 output_number_offset;
  struct OutputPosition last_output;
};

struct Route {
  // Odd while the kernel may use the route. The kernel discards what it has read if this changed meanwhile.
  __u32 generation;
  // Set by each packet for the engine, and cleared by the agent.
  __u32 has_input;
  struct PartyRoute parties[kRoutePartyCount];
};

static inline __attribute__((always_inline)) int has_rtcp_type(const __u8* packet) {
  return packet[1] >= 192 && packet[1] < 223;
}

static inline __attribute__((always_inline)) int translate_payload_type(const __u8* types, __u8* packet) {
  const __u8 payload_type = types[packet[1] & 0x7f];
  packet[1] = (packet[1] & 0x80) | payload_type;
  return payload_type != kNoPayloadType;
}

static inline __attribute__((always_inline)) struct Numbering* select_numbering(struct PartyRoute* party, __u32 ssrc) {
  return ssrc != party->latest_numbering.ssrc && ssrc == party->previous_numbering.ssrc ? &party->previous_numbering
                                                                                        : &party->latest_numbering;
}

static inline __attribute__((always_inline)) enum InputOrder classify_input(struct PartyRoute* party, __u32 ssrc,
                                                                            __u16 number) {
  const struct Numbering* numbering = select_numbering(party, ssrc);
  if (party->epoch == 0 || ssrc != numbering->ssrc) return kOrderNewStream;
  const __u16 gap = number - numbering->highest_number - 1;
  if (gap < kMaxOvertakenCount) return gap == 0 ? kOrderNext : kOrderAfterGap;
  const struct Numbering* previous = &party->previous_numbering;
  const __u16 previous_distance = previous->highest_number + kMaxOvertakenCount - number;
  if (gap > 0xffff - kMaxSequenceGap || (ssrc == previous->ssrc && previous_distance < kMaxSequenceGap)) {
    return kOrderBehind;
  }
  return gap < kMaxSequenceGap ? kOrderAfterGap : kOrderNewStream;
}

// Makes `number` the successor of the highest number so far.
static inline __attribute__((always_inline)) void skip_to_number(struct Numbering* numbering, __u16 number) {
  numbering->offset -= number - numbering->highest_number - 1;
  numbering->highest_number = number - 1;
}

// Returns whether a packet must wait in an InputQueue before translate_input, because another has just left.
static inline __attribute__((always_inline)) int is_input_early(const struct PartyRoute* party, __s64 now_ns) {
  return party->min_input_interval_ns != 0 && now_ns < party->last_input_time_ns + party->min_input_interval_ns;
}

// Returns whether the transcoder may get the RTP packet of `size` bytes. The work for one call must not occupy the
// engine's threads, and rtpengine stops reading a socket for good once 250 packets are queued on it.
static inline __attribute__((always_inline)) int admit_input(struct PartyRoute* party, const __u8* packet, __u32 size,
                                                             __s64 now_ns) {
  const __u32 byte_rate = party->byte_rates[packet[1] & 0x7f];
  __u32 duration_ms = byte_rate != 0 && size > kFixedRtpHeaderSize ? (size - kFixedRtpHeaderSize) * 10 / byte_rate : 0;
  if (duration_ms < kMinPacketDurationMs) duration_ms = kMinPacketDurationMs;
  const __s64 ns_per_audio_ms = 1000000 / kMaxInputSpeed;
  const __s64 end_time_ns =
      (party->input_end_time_ns > now_ns ? party->input_end_time_ns : now_ns) + duration_ms * ns_per_audio_ms;
  if (duration_ms > kMaxPacketDurationMs || end_time_ns > now_ns + kMaxBurstDurationMs * ns_per_audio_ms) return 0;
  party->input_end_time_ns = end_time_ns;
  party->last_input_time_ns = now_ns;
  return 1;
}

// Returns how many samples the party has omitted before a packet with kPauseInput, or 0. A lost packet is no pause.
static inline __attribute__((always_inline)) __u32 measure_pause(const struct PartyRoute* party, const __u8* packet,
                                                                 __u32 timestamp) {
  const __s32 length = timestamp - party->next_timestamp;
  const int is_next = (packet[2] << 8 | packet[3]) == party->next_number;
  return (party->filter_flags[packet[1] & 0x7f] & kPauseInput) && party->has_audio && is_next &&
                 length >= kMinPauseLength
             ? length
             : 0;
}

// Rewrites RTP or RTCP of `size` bytes that the relay sent under `epoch`, unless it must wait. What a takeover has lost
// never arrives, so the first packet of an epoch does not wait for it.
static inline __attribute__((always_inline)) enum InputAction translate_input(struct PartyRoute* party, __u8* packet,
                                                                              __u32 size, __u32 timestamp, __u32 ssrc,
                                                                              __u32 epoch, __s64 now_ns) {
  if (has_rtcp_type(packet)) return kInputForward;
  if (party->closes_gaps) {
    const __u16 number = packet[2] << 8 | packet[3];
    const enum InputOrder order = classify_input(party, ssrc, number);
    // rtpengine would give a late or repeated event a new timestamp, and so double the digit.
    if (order == kOrderBehind || (order == kOrderAfterGap && party->epoch == epoch)) return kInputWait;
    if (order == kOrderNewStream && party->has_waiting_packets) return kInputWait;
    struct Numbering* numbering = select_numbering(party, ssrc);
    if (order == kOrderNewStream) party->previous_numbering = *numbering;
    if (party->epoch != 0) skip_to_number(numbering, number);
    numbering->highest_number = number;
    numbering->ssrc = ssrc;
    party->epoch = epoch;
    const __u8 type = packet[1] & 0x7f;
    // Comfort noise is part of a pause.
    if (number == party->next_number || (party->filter_flags[type] & kPauseInput)) party->next_number = number + 1;
    if (party->filter_flags[type] & kPauseInput) party->next_timestamp = timestamp + size - kFixedRtpHeaderSize;
    if (party->types_to_engine[type] == kNoPayloadType || !admit_input(party, packet, size, now_ns)) {
      --numbering->offset;
      return kInputDrop;
    }
    if (!(party->filter_flags[type] & kFilterInput)) {
      party->last_audio_type = party->types_to_engine[type];
      party->last_audio_ssrc = ssrc;
      party->has_audio = 1;
    }
    const __u16 translated_number = number + numbering->offset;
    packet[2] = translated_number >> 8;
    packet[3] = translated_number & 0xff;
  } else {
    party->epoch = epoch;
  }
  return translate_payload_type(party->types_to_engine, packet) ? kInputForward : kInputDrop;
}

// Renumbers an RTP packet around the inserted tones, and makes it the last output unless it is late.
static inline __attribute__((always_inline)) void advance_output(struct PartyRoute* party, __u8* packet, __s64 now_ns) {
  struct OutputPosition* last = &party->last_output;
  const __u16 number = (packet[2] << 8 | packet[3]) + party->output_number_offset;
  packet[2] = number >> 8;
  packet[3] = number & 0xff;
  const __u16 age = (last->header[2] << 8 | last->header[3]) - number;
  int is_late = last->time_ns != 0 && age < kMaxOvertakenCount;
  for (__u32 index = kSsrcOffset; index < kFixedRtpHeaderSize; ++index) is_late &= packet[index] == last->header[index];
  if (is_late) return;
  __builtin_memcpy(last->header, packet, kFixedRtpHeaderSize);
  last->time_ns = now_ns;
}

// Rewrites RTP or RTCP of `size` bytes from the engine, of which `packet` has at least the first 12 or all. Returns
// whether the relay gets it.
static inline __attribute__((always_inline)) int translate_output(struct PartyRoute* party, __u8* packet, __u32 size,
                                                                  __s64 now_ns) {
  if (party->output == kOutputNothing) return 0;
  if (!has_rtcp_type(packet)) {
    const __u8 type = packet[1] & 0x7f;
    if (!translate_payload_type(party->types_from_engine, packet)) return 0;
    if (party->filter_flags[type] & kVoiceOutput) party->last_output.voice_type = type;
    if (party->inserts_tones && size >= kFixedRtpHeaderSize) advance_output(party, packet, now_ns);
    return 1;
  }
  const __u8 keepalive[] = {POMONA_KEEPALIVE_BYTES};
  int is_keepalive = size == sizeof(keepalive) && packet[1] == keepalive[1];
  // A transcoder may replace the SSRC, which precedes the name.
  for (__u32 index = 8; index < sizeof(keepalive); ++index)
    is_keepalive = is_keepalive && packet[index] == keepalive[index];
  return party->output == kOutputRtpAndRtcp && !is_keepalive;
}
// NOLINTEND(modernize-*, cppcoreguidelines-*)
