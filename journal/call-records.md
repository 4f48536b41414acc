# Call records

## The problem

With 10% loss toward a phone, nothing showed it once the call had ended: `calls show` gave 404, Kamailio's `mos_*` variables stayed empty, and no relay log named the call.

## Who writes a record

| Option | Objection |
|---|---|
| The active; standbys keep the last 5 s of erasures, which a new active writes without statistics | The records of a dead host are gone until it returns, and "the last 5 s" is one more timer |
| The active, through the log | 1.4 KB more per call on the control thread and in every journal, and a second commit after each teardown |
| Every relay, from the committed erasure and its own copy of the statistics | Chosen. It needs no new protocol, and any surviving relay has the call. It costs three copies on disk, and a standby's totals lack up to 120 ms |

The erasure carries only the cause. The rule has the creation epoch, which gives the takeovers, and the engines that the call has left; only a call that has moved allocates for those.

**Wrong guess:** that ignoring erasures while the journal loads would prevent a second line after a restart. The journal's last entries are not known to be committed, so they are applied later, and the system test found
a duplicate. A process now reports only calls that ended after its load.

## Keeping it off the control thread

The control thread copies the rule's description into a queue. Workers put the final statistics into queues of their own, and a thread that polls every 20 ms joins the two. So no thread that serves calls makes a system call for a record.
Statistics through the workers' event queues would have been less code, but a mass teardown would then compete with anchors and probe replies for those queues.
A second thread writes and searches, so a stalled disk stops neither events nor metrics.

RTCP's measurements are in an array beside the legs, which no RTP packet touches. Sent to the standbys with every position, their 96 bytes would have nearly tripled that traffic.
They go after each RTCP packet and every 5 s, which adds about 7%.

**Wrong guess:** that the sweep could sample jitter whenever the leg had been active. RTCP counts as activity, so a held call repeated its last sample. The meter now compares packet counts.
A tester's report with a jitter of 2^32 - 1 gave the call a MOS of 1, and would have dominated its SBC's metric; values above 3 s are now ignored.

The ratings made ng's statistics reply longer than one packet, which the simulation noticed first. The commands that a SIP response waits for now omit them.

## Cost

Measured on a shared 32-vCPU guest that was compiling, over the segment's shared memory. **No run had a steal time below 1%** (1.7 to 8%), so the totals only show that the cost is within the noise.

| 120,000 one-leg calls, 2,000 setups/s, 12 M packets/s; alternating runs | Without records | With |
|---|---|---|
| Cores of the active | 3.40 / 3.42 / 3.35 | 3.35 / 3.53 / 3.28 |
| Of those, the two record threads and the formatting of events | | 0.030 / 0.031 / 0.041, about 1% |
| The record threads of a standby | | 0.016 / 0.015 / 0.021 |
| Peak memory of the active, MiB | 288 / 260 / 267 | 289 / 304 / 288 |
| `setup_benchmark`: the controller's µs per setup and teardown, active | 9.10 / 9.92 / 9.39 | 9.54 / 10.80 / 9.57 |
| The same on a standby | 4.07 / 4.44 / 4.21 | 4.40 / 4.93 / 4.46 |

The controller pays about 0.4 µs per call, which is 2% of the 20 µs that its thread has at 50,000 setups/s. A profile gives the copy itself 1%. One run at that rate acknowledged 50,031 setups/s.

## Finding a call

| Option | Objection |
|---|---|
| Scan the files | 2 GiB per lookup |
| An index in memory | 12 MB or more that grows with the limit, and has to be rebuilt at each start |
| SQLite | A dependency and a second copy, since billing wants lines |
| Eight bytes per record in a file beside each segment | Chosen. A lookup reads 12 MB |

The index entry is written first, and a lookup checks the line that it names. Each write starts from the directory's listing and cuts off a torn line, so a crash, a full disk and an operator's `rm` need no code of their own.

## Exporting recordings

G.729's library is GPL, which `pomona` must not link. Linking the other codecs into `pomona` and delegating only G.729 would have made two paths, so `ctl` runs `pomona-engine` for all.
Engines do not serve their files: that needs a listener and its authentication on every engine, and recordings usually go to shared storage anyway.

Packets are placed by timestamp, and by arrival only where a source starts or jumps. **Wrong guess:** that the relay's IPv4 parser could read rtpengine's files, whose checksums are 0.

**Tests.** `tests/records`, `EndedCallTest`, `QualityMeterTest`, `WavExport`, `test_records.py`, `test_recording_export.py`, `test_speech.py`.
