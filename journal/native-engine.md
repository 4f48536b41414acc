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

`benchmarks/peer/compare_engines.py` gives each engine one core, with the veth's polling thread on it, and enough calls to keep it about half busy. Calls per core
are the calls divided by that utilization, so they are extrapolated. [engine.md](../docs/engine.md#capacity) has two runs of every codec. The host's load average was 80 to 140 on 32 cores,
and the same binary varied by up to 50%. No run on a quiet host, or with more than one media thread, has been measured.

| Work | Calls, ours and rtpengine's | Ratio of calls per core, two runs | Codec time for 20 ms, both directions |
|---|---|---|---|
| Bridge | 1,000 and 300 | 5.3, 5.5 | |
| Recorded | 1,000 and 250 | 3.6, 4.0 | |
| PCMA | 1,000 and 150 | 10.4, 9.5 | 1 µs |
| G.722 | 300 and 80 | 4.6, 6.4 | 9 to 14 µs |
| G.729 | 100 and 60 | 1.3, 1.6 | 60 to 87 µs |
| Opus | 80 and 16 | 4.5, 5.5 | 68 to 87 µs |
| AMR | 70 and 40 | 1.5, 1.7 | 78 to 109 µs |
| AMR-WB | 32 and 24 | 1.4, 1.4 | 211 to 251 µs |

- With G.729, AMR and AMR-WB, both engines call the same libraries, which take much of the time.
- The runs with 1,000 calls delivered only 91 to 98% of the packets. The counters of two further bridge runs put all of that loss in the veth's transmit ring, before
  the engine's host, and none in a socket. Those three rows are too high by that fraction.
- The default of 8 tunnel ports is one thread's share in an engine with 8. With 62 ports on one thread, batches are smaller: a bridge gave 1,380 to 1,530 calls per core.
- The first runs for AMR-WB were invalid. The load generator had sent its sessions before the engine had registered.

The default capacity was 1,500 per thread, which the slower run of recorded calls missed. At 1,200 and the codecs' costs, each row's slower run is at most 85% busy.

### Cache misses of a recorded call

A profile at 1,000 recorded calls put 23% of the media thread in three cache misses per packet (the recording, its file and the ring), and a third of the writer in the kernel's copy of
one short `iovec` per packet. The batch now prefetches all three, and the writer gathers a file's packets into one buffer. In three alternating pairs of runs, calls per core rose from
a mean of 1,990 to one of 2,190.

Three later runs gave 2,370 to 2,630 against rtpengine's 560 to 610, which is 4.2 times, at a load average of about 100. **The target of 5 is not met.** An unrecorded bridge reached only
4.3 to 4.8 times in the same runs, so a cheaper recorder cannot meet it. A longer write interval would not help either: 1,000 calls fill a quarter of the default ring in about 250 ms.

## The lab test with two crashes, on loaded cores

`test_lab_checks_transcoded_and_recorded_calls_through_two_crashes` passed 24 of 24 runs with two labs on three cores, and 36 of 40 with four. In all four failures, the media latency
rose to over 100 ms away from either fault. Three lost no packet. In one, the relay re-pinned the calls of a live engine, which lost a few. A failure can name a single stream,
because a slow rise in latency is a gap only for a stream that sent nothing meanwhile. P1, P2, P4 and the recordings held in all four.

The probable cause is CPU starvation. Below 8 cores the lab's threads and its relays have normal priority, and in samples of `schedstat` they, and not the engines, waited longest
for a core. The sampler was delayed too, so it could not tie one failure to one thread. The test is unchanged.

## What the differential test found on it

Running `test_differential.py` on this engine and on XDP showed two things, both in the relay.

- Once, a worker's packet overtook one that the kernel had just sent. The engine returns a burst back to back, which exposed [that race](bugs/worker-overtakes-the-kernel.md).
- In 1 of about 25 runs, two equal digits without a pause became one, because the engine's crash lost the first one's end. The relay takes such a start, within 40 ms, for a new engine's
  restart of the digit; `StreamLimit` tests that bound. 270 trials with simultaneous crashes did not repeat it. With the engine's crash 60 or 100 ms after the relay's, 2 of 60 did.
  A rule that trusts engines which keep the sender's timestamps could remove it, and has not been built. Excusing the case in the test was therefore rejected: the test reports it as a
  known issue, and fails for any other difference.
