# An unmodified rtpengine as an engine

The capacity check, the queries for lost calls and the pool of prepared calls below have since been replaced: see
[agent-kernel-path.md](agent-kernel-path.md) and [agent-capacity.md](agent-capacity.md).

## Problem

When an rtpengine fails, its calls must have audio on the survivors within 300 ms, detection included. rtpengine needs an
offer and an answer for each call, and version 10.5 cannot start a prompt part-way.

All figures are from `agent_benchmark`: rtpengine with 4 threads, a mock relay, loopback, and the time from sending 300
sessions until the last has audio. The machine was busy (load average 25 to 57 on 32 cores), so compare within a table.

## The re-pin that failed the survivor

The first version kept 32 ng commands in flight and passed every functional test. The benchmark also recorded the longest
time for which the agent reported no progress, and that was about 70 ms during the burst. A relay would have declared the
survivor down and moved its calls too: one failure would have caused the next.

| Commands in flight | Agent's descriptor table grown first | 300 calls created and deleted first | Re-pin, ms | Longest time without progress, ms |
|---|---|---|---|---|
| 32 | no | no | 178 / 192 / 183 | 45 / 13 / 99 |
| 32 | yes | no | 172 / 174 / 172 | 91 / 94 / 39 |
| 32 | yes | yes | 60 / 79 / 60 | 4 / 6 / 12 |
| 3 | yes | no | 266 / 212 / 241 | 6 / 7 / 17 |
| 3 | yes | yes | 99 / 134 / 107 | 6 / 31 / 15 |
| 1 | yes | yes | 165 / 104 / 141 | 8 / 8 / 10 |

The first guess was that the agent's own thread stalled while its descriptor table grew. Growing it in advance changed
nothing. Two other things did:

- **Fewer commands in flight than rtpengine has threads** keeps its media flowing. With slow commands (prompts, below) the
  time without progress was 540 to 1,030 ms at 32, and 8 to 10 ms at 3, both after the warm-up.
- **The first burst in a process's life is about 120 ms slower** than the second. The likely cause is the growth of
  rtpengine's descriptor table; that was not confirmed. A survivor's first large re-pin is exactly such a burst.

The agent now uses 3, and creates and deletes `capacity` calls before it first reports health, which also checks the
configured capacity. 32 is some 45 ms faster, but a larger burst would silence the calls that the survivor already has.

## Prompts

Three ways to resume a prompt were considered. Writing a trimmed copy for each call puts disk writes into the re-pin, and
was not built.

`play media` opens its file with FFmpeg, so a `concat:subfile...|subfile...` URL can join the WAV header to the rest of
the audio without a copy. This worked, and is in commit 83588a1. It was removed for three measured reasons:

- 300 resumed prompts took 1,648 to 2,052 ms with 3 commands in flight, and about 1,000 ms with 32.
- rtpengine paces playback unevenly. The longest interval between packets was 116 ms for 16-bit audio at 8 kHz, and
  272 ms for A-law, on a healthy call.
- For 24-bit, 32-bit and floating-point WAV, and for a 16-bit AU file, it answers "ok" and plays nothing.

The agent now sends the prompt as the call's second party, with the reference engine's player. 300 resumed prompts take
145 to 181 ms. The backend interface shrank to creating, deleting and checking a bridge. The cost is that prompts are
limited to 8 kHz.

## Loading prompts

A survivor that was not yet playing a file read and resampled all of it before the first frame, at 3.5 ms per second of
44.1 kHz audio. The benchmark's 8 kHz file needs no resampling, which hid this. With its file replaced by 3 minutes at 44.1 kHz,
and offsets 0.5 s apart (three alternating runs of three repetitions, load average 23 to 29):

| | 300 resumed prompts, ms |
|---|---|
| Loaded on demand | 657 to 1,235 |
| **Largest files preloaded** | 56 to 69 |

Resampling blocks on demand was not built. By the rate above, 300 calls at different offsets need a whole core until the file
is cached, in the moment of the re-pin. Preloading costs up to 128 MiB plus one file, twice that while all files are being
replaced, and start-up time: the constructor waits, because a rolling restart moves calls to an engine that has just started.

A failed load also stayed cached while calls that named it overlapped, so installing the file never helped. Retrying only failures
would have cached a half-copied file in the same way. So every result expires after a second, and the disk thread compares the
file's inode, size and change time before it shares the samples. At first a new call waited for that thread even if its file was playing, and so behind any other file's load.
It now gets loaded samples at once, and the check serves later calls.

## Calls that rtpengine has lost

rtpengine can lose a call without the health call, as after a stall longer than its timeout. That had two effects.

**The call stayed silent.** Only calls without media from the relay were queried. The condition is now no packet from rtpengine
for 1 s, which also covers a prepared call that has timed out, and still allows only one query per call and second.

**Its audio reached another call.** Between offer and answer, rtpengine 10.5 forwards from any source despite `strict source`. The lost
call kept sending to its old port, and the new call with that port read those packets once it was ready. With 8 lost and 8 new calls
on 49 ports, the two `PortReuseTest` cases that send during the setup failed in 15 of 16 runs, and in 0 of 40 after the fix.

| Option | Assessment |
|---|---|
| Discard what the sockets hold when the answer arrives | Misses whatever rtpengine accepts before the answer and sends after it, and leaves the lost call sending. Not built |
| **Track which call sends to each rtpengine port** | Built. A port that is given out again proves its previous call lost. If that call could send during the setup, the new one is created again, with new sockets |

The second does not depend on when rtpengine checks sources, and costs nothing per packet. It does not cover a late packet of a
call that was deleted before the setup began; for that to be accepted, the kernel and rtpengine must both give the new call the same
ports, and the agent must not read the socket during the whole setup.

## Prepared calls

Creating calls on demand costs a survivor about 0.24 ms each, so 1,000 calls use most of the 300 ms. The alternative that
was built is a pool of idle rtpengine calls in the agent. Both parties of every call are the agent's own sockets, so a
prepared call depends only on the codecs, and the relay need not know of it. A shadow session per call on a second engine
was not built: it would double the calls in the pool of engines, where this adds only the failover reserve.

| Until the last call has audio, ms (busy machine) | On demand | Prepared |
|---|---|---|
| 300 bridged | 56 / 65 / 83 | 13 / 11 / 13 |
| 1,000 bridged | 242 / 238 / 242 | 31 / 44 / 39 |
| 300 transcoded | 101 / 81 / 87 | 11 / 13 / 12 |
| 300 prompts | 81 / 77 / 88 | 17 / 12 / 15 |

These are best cases: every call had the codecs of the pool. The pool copies the agent's current sessions, so an idle
engine has none. It takes no admission capacity. An rtpengine call takes 41 KiB (measured with media, in the peer
comparison), and rtpengine times idle calls out, so the agent queries each once per second.

It is off by default. With eight engines and 1,000 SIPp calls, a survivor gets 18 calls, about 4 ms of a 42 ms gap, and
operators would lose the call identifiers in rtpengine's logs.

## Refused calls

A call that rtpengine refused was silent, and only the agent's log said so. The first fix only reported it, with `SessionFailure` and
the event `call_failed`. Re-pinning was rejected, because the capacity check excludes a lack of ports and a missing codec is missing
everywhere. Both reasons were wrong: the check runs only at start-up, and engines can differ.

| Option | Assessment |
|---|---|
| Report the engine unhealthy | Interrupts its working calls. Not built |
| Delete the call | Forgets an acknowledged call. Not built |
| Move the call only | The engine that refuses calls is the least loaded, so every new call goes there first; and setups are acknowledged when all engines are full |
| **Move the call, and lower the quota** | Built |

The relay remembers the engines that refused a call, so it cannot circle the pool. That record is not replicated; the agent repeats its
report instead, which also covers one lost in a takeover. The agent does not interpret rtpengine's error texts: it tries one plain call.

In the system test another process takes all 14,500 RTP ports of one rtpengine. The relay moved each refused call within 3 ms of the
refusal, and the quota was back 0.6 s after it fell, once the ports were free. rtpengine itself needed 100 to 250 ms per refusal, to try
every port, and the agent's health check failed during one of them (one run, busy machine).

A codec that no engine can transcode is still found only after the acknowledgment. Refusing it at setup needs engines to advertise
their codecs, which was not built.

## Smaller decisions

- **One socket per party.** A shared socket would allow batched reads, but would tell calls apart by rtpengine's source
  port. A packet still queued when that port is reused would reach the wrong call.
- **A changed call is a new call.** That needs no support for renegotiation in a backend. Packets are held meanwhile.
- **Restart or stall.** Both stop the health call's media. A `query` for that call tells them apart once rtpengine answers.
- **The tunnel goes to the virtual IP, also on kernel sockets.** Sending to the relay's own address would not depend on
  ARP, but every relay would then have to accept the others' addresses during a switchover. Probe replies take the same
  path as media, so a stale ARP cache makes the engine down rather than silently broken.
