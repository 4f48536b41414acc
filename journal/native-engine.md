# An engine of our own

**Problem.** Thirteen known issues were rtpengine's or came from driving it over ng: it renumbers transcoded streams, loses the end of a
recording when it is killed, and chooses one codec per leg. It also takes two sockets and a round trip per leg. The lab's reference engine had
a second, simpler copy of the audio code. [engine.md](../docs/engine.md) describes the result.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Output timestamps | The input's, scaled to the receiver's clock. The relay then continues a stream across a re-pin as for a bridge | A clock of the engine's own, which each new engine would restart |
| Jitter | Wait 10 ms for a missing predecessor, and otherwise forward at once | A jitter buffer. The receiver has one, and a second adds delay to every call |
| Threads | One session is on one thread, chosen by its first slot | One thread per leg: see below |
| Recording | A ring in tmpfs that the media thread appends to before it forwards, and one writer thread | `write` on the media thread, which a stalled disk blocks. A queue in private memory, which SIGKILL loses. A mapping of the recording itself, whose page faults wait for the disk |
| Recording format | pcap of the packets as they arrived, with SAP packets for the formats | WAV, which needs a decoder per recorded leg and a jitter buffer |
| Codec costs | The engine converts them into the client's units when it offers capacity | A cost table in the relays. They would have to agree on it across versions, and it depends on the engine's host |
| G.729 | A build option of this executable | A library of `pomona`, which bcg729's GPL would cover |

An entry of the ring has a file name and an offset, so writing it twice does no harm. Recovery after SIGKILL is therefore the writer's ordinary
pass, and needs no record of how far the dead process came.

Receive offload (UDP GRO) is off in the agent, whose tc filter must see single packets. `pomona-engine` has no filter and turns it on.

## Wrong guesses

- **Legs as the unit of sharding.** The first design gave each leg to the thread of its own slot. The relay sends both legs to the port of
  the first slot, so one thread received packets for the other's leg.
- **Steering bucket modulo the thread count.** Slots are allocated in pairs, so all first slots can be even, and half the threads had no call.
  Threads now own pairs of buckets.
- **A second encoder for tones.** A leg without `telephone-event` gets tones between forwarded packets of its own codec. With G.722, the
  receiver's predictor had followed the sender's encoder and not ours, and a digit was detected twice. The tone's encoder now copies the predictor from a
  decoder that follows the forwarded packets. The Opus, AMR and G.729 encoders are reset instead.
- **The process log as the lab's evidence.** It drops lines under load, by design. The verdict needs every session's start and end, so
  `session_log` sends them through the recording ring.
- **The lab's tag in the payload.** A transcoder destroys it. It is now in the CSRC list, which the engine keeps.
- **A write every 100 ms.** Opening and writing each file for ten packets took 22% of a recorded call's CPU time. The writer now runs every 250 ms, or when a ring is a quarter full.

A trial with 23 irregular senders on a cluster found two more bugs, which `tests/native` now covers:

- A digit whose SSRC changed after its fourth packet became two tones. An event without a marker now continues the current tone if it has the same code and a longer duration.
- One stray packet, 50 sequence numbers ahead, cost a transcoded stream 200 ms. The position now moves that far only once a second packet follows.

## Fuzzing

`session_fuzzer` feeds formats, fmtp and packets to a session: 705,000 runs in 240 s found nothing. Debian's codec libraries are not
instrumented, so the fuzzer is blind inside them. Random frames therefore went directly into the decoders too: 1.3 million for G.729, 572,000 for AMR and
204,000 for AMR-WB, without a crash. A crash in a codec would end the process, and the relays would re-pin its calls.

## Measurements

MEASUREMENTS
