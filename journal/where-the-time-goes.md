# Where the time goes

The main job is to restore every stream after a failure at full load, so its duration is the time from the fault until the last
stream has audio at its SBC again. The "machines" of that job are the engines whose streams must resume.

## Method

`benchmarks/takeover/time_breakdown.py SCENARIO` runs the lab under `perf`, on the segment, on a guest with 32 AMD EPYC vCPUs. It takes:

- detection and the last pin from the relays' logs;
- each stream's resumption from the checker's gap records, without streams whose sender had paused for a digit;
- each engine's finish from its last stream;
- the threads' time in user space and in the kernel from 1,000 samples per second, and their wait for a CPU from `schedstat`, between
  detection and the resumption of 90% of the streams. A window of 20 ms has only 20 samples per thread, so shares are good to about 10 points.

Kernel time is mostly sending and receiving. The control thread polls before it sleeps, so its share is an upper bound on its work.
No thread in these tables touches a disk. A takeover waits for two syncs of the vote file, but the lab keeps that on tmpfs, so the
time on disk is zero here and a real host adds those syncs.

The sizes are the full ones, with one exception: the national site has its 500,000 calls, but 1.6 M of its 100 M packets/s, because one
machine generates no more beside its 84 relays, witnesses and engines.

## The limit

| Part | ms | Why |
|---|---|---|
| Detection | 12 | The lease and the minimum engine timeout. Shorter ones fire on ordinary scheduling stalls |
| One vote or commit | 1 | A round trip between processes, with wake-ups |
| Per re-pinned call | 0.0003 | About three cache misses on one thread, so 2 ms for 6,000 calls and 7 ms for 24,000 |
| The next packet | 20 | After a takeover, the last stream sends one ptime later. A lab engine sends a session's first packet at once |
| Transit | 2 | The measured median through the segment |

So the last stream cannot resume before **35 ms** after a relay's crash, **17 ms** after one engine's and **22 ms** after four. A rack
needs both a takeover and 16,000 re-pins per group: about **40 ms**. The gap that the checker reports is this time, plus the age of the stream's
last packet, less one ptime.

## Before: `e920a08`

Three runs on the benchmark machine (Linux 6.18), of which the table has the one with the least steal time (0.1% to 0.4%). Times are ms
after the fault. Shares are user / kernel / waiting for a CPU, in percent; the rest is sleep.

| Fault | Limit | Detection | Last pin | Streams: half, 90%, last | Engines: half, 90%, last | Control thread | Workers | Engines' media threads |
|---|---|---|---|---|---|---|---|---|
| The active | 35 | 16 | | 30, 44, * | * | 56 / 42 / 0 | 89 / 6 / 0 | 11 / 3 / 1 |
| Its media link | 35 | 71 | | 87, 99, * | * | 31 / 59 / 0 | 92 / 5 / 0 | 9 / 2 / 2 |
| One engine | 17 | 35 | 47 | 46, 52, 54 | 47, 53, 54 | 51 / 51 / 0 | 49 / 4 / 8 | 15 / 5 / 1 |
| A host | 35 | 17, engine 50 | 66 | 34, 45, * | * | 38 / 59 / 0 | 86 / 11 / 0 | 11 / 2 / 1 |
| Four engines | 22 | 37 | 86 | 71, 90, 102 | 73, 90, 102 | 68 / 32 / 0 | 57 / 7 / 7 | 18 / 7 / 2 |
| The site's rack | 40 | 66 to 81, engines to 124 | 235 | 98, 305, 390 | 281, 360, 390 | 72 / 20 / 4 | 52 / 6 / 17 | 5 / 3 / 7 |

\* The tool then counted streams that were inside a digit, and put the last at 178 ms. I first took that for a tail of the product. The checker's
worst gaps in those three rows were 35, 96 and 80 ms. The site's tail may contain such streams too; its worst gap was 443 ms.

Half of the time was waiting for timers: 71 ms for the link, 35 for an engine, and two detections in series for a host. The rest was one busy thread.
So the work went to the [timers, the anchors and the cost per pin](local-anchors.md), and to [link silence](delivery-score.md).

## After: `8663bae8`

The first of two runs each, on another 32-vCPU guest (Linux 7.3). It had 2.5% to 3% of steal time in the first five rows, and 0.6% in the last. The
second runs had up to 5.8%, and stalls that put the last stream at up to 399 ms. [performance.md](../docs/performance.md) has the gaps on a quiet machine.

| Fault | Limit | Detection | Last pin | Streams: half, 90%, last | Engines: half, 90%, last | Control thread | Workers | Engines' media threads | Last / limit |
|---|---|---|---|---|---|---|---|---|---|
| The active | 35 | 17 | | 29, 37, 73 | 40, 40, 73 | 45 / 55 / 0 | 83 / 5 / 0 | 8 / 2 / 0 | 2.1 |
| Its media link | 35 | 16 | | 35, 48, 69 | 53, 55, 69 | 53 / 41 / 2 | 83 / 9 / 1 | 8 / 4 / 2 | 2.0 |
| One engine | 17 | 28 | 43 | 43, 50, 52 | 44, 51, 52 | 32 / 64 / 1 | 38 / 2 / 7 | 15 / 9 / 2 | 3.1 |
| A host | 35 | 18, engine 37 | 48 | 31, 55, 73 | 60, 72, 73 | 52 / 41 / 1 | 84 / 7 / 3 | 8 / 5 / 4 | 2.1 |
| Four engines | 22 | 27 | 76 | 61, 84, 89 | 64, 88, 89 | 65 / 37 / 1 | 62 / 7 / 8 | 17 / 7 / 2 | 4.0 |
| The site's rack | 40 | 108 to 116, engines to 150 | 205 | 137, 197, 235 | 164, 216, 235 | 62 / 18 / 11 | 40 / 5 / 40 | 6 / 3 / 23 | 5.9 |

For single requests at the peak, a typical setup takes 1.5 to 1.8 ms and the slowest 1% over 3.3 to 4.8 ms. At the site they are 10 to 11 ms, and 97 to 199 ms.

## Why the last ones were last

- **After a takeover, they wait.** The last engine had no more streams than the median one (0.4 to 1.2 times), and its threads were idle. In the first row, 90% of the engines finish by 40 ms, and
  one takes 73. That one had just restarted, and so was getting most new calls. A successor drops the audio of a stream whose local anchor had not
  committed for 45 ms, which would end at 62 ms, and the next packet follows. This is an inference: I did not trace a stream. **It is a cost of local anchors that we
  did not foresee:** the worst of three runs of that fault rose from 39 to 67 ms.
- **After an engine's failure, they queue.** The tail is only 2 to 5 ms. Engines finish in the order of their pins, and their media threads are three quarters idle, while the control
  thread is fully busy at 2 µs per call.
- **At the site, they wait for a CPU.** Workers spend 40% of the window in the run queue, and engines 23%. The same stalls lengthen the lease to its maximum, so detection takes
  110 ms of the 235.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The 45 ms hold of new streams | 90% at 37 ms, the last at 73 | Tell the standbys a new leg's first anchor at once, or bound the overtaken packet without time |
| Timeouts that have adapted to a busy host | An engine is down after 27 ms, and not 12 | Hosts of their own. The lab's 30 processes share 32 vCPUs |
| One thread's work per re-pinned call | 49 ms for 24,000 calls, seven times the limit, with a third in the kernel | Send the sessions from another thread. Backups moved this work before the fault, and gained only 7 ms |
| The lab fills the machine at the site | The waits for a CPU above | Dedicated machines. The [ones that we had](separate-machines.md) stalled more than this one |

## Runs on a noisy host

One run each of `22854259`, before the last rule of admission, on the benchmark machine while its host was busy. None counts for a target, but they showed that
admission took steal time for packet load.

| Scenario | Steal time | Result |
|---|---|---|
| `lossy_paths` | 29% | Load not generated; gaps of up to 4 s |
| `packet_overload` | 16% | Load not generated; 2% loss |
| `starved_control` | 12% | Load not generated; a gap of 371 ms, and 5 digit errors |
| `failure_matrix` | 10% | Gaps of 126, 36, 42, 141 and 63 ms; 10,236 unjustified refusals, and 4 digit errors |
| `direct_full_rate` | 9% | 30,369 unjustified refusals |
| `restart_all_relays` | 7% | Load not generated; audio 665 ms after the restart, and 3 digit errors |
| `setup_rate` | 3% | 192,245 unjustified refusals |
| `national_site` | 2% | Load not generated; gaps of 147 and 381 ms, and 2 digit errors |
