# Continuity under stalls

## The problem

Runs on overloaded machines reported backward timestamps, repeated digits and forward steps that were 1 s too short.
Most had one cause: `Stream` took the time at which it handled a packet for the time at which the packet was due.

| Report | Evidence | At fault |
|---|---|---|
| Audit: 14 event packets with a second timestamp, 6 backward steps (-184 to -856) | Six digits, each traced. The stalled client stretched a 120 ms digit over 600 to 840 ms. The first packet at the new active was over 400 ms late, so its mapped timestamp counted as implausible and it got a fresh one. The next audio was behind that | Relay |
| Same audit: 396 steps more than 500 ms from elapsed time | In those that I read, the client had sent a packet up to 0.9 s after computing its timestamp, and the relay passed the step on | Sender; the relay now drops such packets |
| Lab: 223 steps about 1 s too short, amid re-pins | No packets were recorded. A new anchor continued from the last packet's arrival, so a packet that is 1 s late shortens the step by 1 s. A unit test shows this; five lab runs with stopped processes did not | Relay, by inference |
| Lab: 124 `dtmf_violations`, the examples all "not heard although no audio was lost" | 29% of packets were lost, and 22 M gaps were beyond the record limit, so their streams looked lossless | Checker |
| Those five runs: 6 repeated digits before the fixes, 9 after | The two timestamps were 500 or 1,000 ms apart, the schedule's period. A late digit was matched to a later one with the same code and volume | Checker; values are now distinct within 256 s |
| TSan demo: 326 timestamp and 66 digit violations | Its report is gone, and I did not repeat it | Not decided; it fits the three rows above |

## Late audio

After a joint failure the new anchor starts 170 ms above the checkpoint. The 500 ms limit thus needs a lower edge of the band
too, at 300 ms. The options for a packet below it were reasoned through, and only the last was built.

| Option | Objection |
|---|---|
| Forward it, as before | The error of the next step is unbounded |
| Commit a lower checkpoint or a new anchor at once | A stall delays all streams together, and a backlog then needs a commit per 120 ms of audio on the way back up |
| Put the send time into the tunnel header | A new format, and it misses delay upstream of the engine |
| Drop it while the lag shrinks; anchor anew if the lag persists | A source whose clock stood still loses two packets, unless it sets the marker |

The fast path's comparison with the upper limit became unsigned, which gives the lower limit without another branch.

## Digits

Arrival time can show that a packet continues a digit, but never that it starts one. A digit of the anchored source is now
mapped whatever its age. Any other gets a fresh timestamp only if it has the marker, follows an end packet, or follows more than
10 audio packets. Otherwise it is dropped: failover may lose a digit, but not repeat one.

### Digits that change source

The marker is no proof either. If source B continues a digit and A's first packet arrives afterwards, that packet can equal the
start of a new digit bit for bit. No rule about that packet alone can be right.

| Option | Result |
|---|---|
| Ignore the marker while the digit is unfinished, under 500 ms old and within 10 audio packets (the first fix) | Each of the three bounds left a repeated digit. It also dropped the start of a real digit whose predecessor had lost its end: seed 11012 |
| Remember superseded SSRCs | Not enough: an event source whose only packet is the late one has never been seen |
| Hold the packet until a second one follows | Not built. It delays the audio behind it, and two late packets confirm each other |
| Send it under the old timestamp | Not built. A receiver gains nothing over a drop |
| Record the duration at which B took over (built) | A sent only shorter durations, and a real digit gets past it or ends. It needs no timeout, and costs a real digit only packets that its later ones make redundant |

The record has 8 bytes. `Leg` was full, so they came from bit-fields, a 16-bit proposal time and an unused volume field.

Two wrong guesses about seed 11012, a digit 122 ms behind the audio:

- That its `DigitAnchor` was committed before the audio. A trace of the verdicts showed otherwise: the first fix dropped four packets, and the fifth had lasted
  long enough to pass for the rest of the previous digit. A continuation is now dropped if audio has passed its duration. The guessed case exists too, when held
  packets expire, and gets a fresh timestamp.
- That any `DigitAnchor` far behind the audio can be refused. After a switchover the audio restarts 170 ms ahead, so about 3% of the seeds lost a packet.
  Only an anchor that this relay proposed and never used is replaced.

## Long outages

After 60 s without an active, the last sequence number sent is either where it was or 3,000 further, and no value is valid after
both. Some node has to know which.

| Witness | Objection |
|---|---|
| None: stop forwarding after 20 s without a lease | Losing a standby and etcd would silence healthy calls |
| The standby, which hears the active's ARP or sees the engines' packet counts | Unsound in a partition, or useless if the standby was the stalled node |
| All other engines, for a dead one | Unsound: a partition can leave the active with just that engine |
| The stream's own engine, which stops sending after 15 s without an active's probe (built) | No help if it died too |

The last case stays a documented limit, because a wrong guess would turn a long forward step into a backward one.

## What the simulation found

It had no DTMF, RTCP or silence, no stall within a poll, and no fault above 1.5 s. A thread is now preempted at a clock reading by
running the scheduler recursively, which needs no coroutines. With these additions, 136 of the first 500 seeds failed on the
previous code, 122 of them with audio behind a digit. Some of the others came from mistakes in the new traffic model, such as a
stopped clock that changed a digit's timestamp at the source. A seed costs 0.11 s.

After the first fixes it found these, each at most a few times in several thousand seeds:

| Finding | Fix |
|---|---|
| A worker read the clock, stalled, became active, and evaluated the band at the old time: a step of -624 | The band's time is read after the fence is known |
| One worker of a new active stalled for 86 s, and evaluated the band when it resumed: a sequence step above 2,999 | Workers share the time of the fence |
| A digit's first packet was reordered behind its continuation on a new source | Two digits are at least 40 ms apart |
| A drain lost a digit's first packet, and the rest was dropped as a possible repetition | A packet that follows an end packet is new |
| An engine resumed after one probe, whose reply waited at a stalled worker: a step of 3,168 | It waits for a second probe, 50 ms later |
| Frames passed on in a canceled switchover were sent after a handover 130 ms later: a sequence step of -7 | The active waits 600 ms before the next switchover, and no other handover accepts passed-on engine frames. A deadline on the successor, the first fix, missed one that was paused across the cancellation |
| While worker 0 was stalled for 60 s, another worker reported its legs idle | That restarts the idle timers |

The unit tests found that a backlog of over 1,000 packets counted as restarted counters: 1,003 commits for 100 s of audio.

My first fix also caused a fault. It closed the fast path before moving the inherited position, which reopened it on a relay that
had been active before. The audit with random pauses found a sequence step of -261. The simulation had not, and the property test
always took over with a new `Stream`. It now also returns to a used one, and finds the fault within about 120 schedules.
