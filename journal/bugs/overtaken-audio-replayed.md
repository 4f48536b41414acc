# A slow worker sent old audio after newer audio

**Found by** a stress test: 280 calls, 15% loss from the SBC, and a worker that shared its core with a busy loop for 6 s. In three runs, 9,293, 8,800 and
13,823 of about 110,000 packets were older than one that the SBC already had, by up to 2.1 s. Their counters advanced, so no checker of headers saw it.

**Cause.** When a worker is 2,048 frames behind, the kernel overtakes the frames that wait for it. The worker knew neither that, nor how long a frame had
waited: it dated each frame by the poll that read it. It had only the counters to go by, and a packet that is over 500 ms or 99 sequence numbers behind looks like a sender's restart.
Two such packets confirmed each other and got a new anchor. Toward the engine there was no check at all, and the engine returned those packets just as late.

**Fix.** Both facts are now recorded.

- The word that counts a leg's pending frames also counts how many of the latest are still in order. The kernel zeroes that when it overtakes. While the counts differ,
  the worker drops the audio of that direction. Digits are exempt: only a worker sends them, so they are in order among themselves, and a late digit is better than none.
- Each frame in the ring has its arrival time. A batch whose first frame is older than 300 ms is dropped, which is the rule that already applied to a worker
  whose own polls were that far apart. It covers what the count cannot: a relay without kernel forwarding, and an overloaded predecessor that passes its queue to a successor.

| Option | Objection |
|---|---|
| A wider bound on what counts as late | It is still a guess, and each restart inside the bound loses audio |
| Never overtake | Legs then never return to the kernel, see [kernel-forwarding.md](../kernel-forwarding.md) |
| Compare a generation number when the ring is read | The kernel can overtake between that and the worker's turn, which is when a starved worker is descheduled |
| Overtake only frames that are still in the ring | A switchover's backlog is outside the ring, and must be overtaken too |
| One flag, cleared when no frame is pending | A stream that needs the worker would keep the flag set, and stay silent for the whole overload |
| Give `Stream` the true arrival times | Exact, but it changes every wait and expiry on a path that the simulation does not run |

**Cost.** The count is released per poll, so a packet in order can be dropped if it shares a poll with an overtaken one.

That left 0 or 1 old packets per run. A trace of every packet that was behind its stream showed two further paths:

- A leg that stayed with the worker through a lapse of the lease was lent back while frames that it had held were in the backlog, where no count covers them. It now waits for the backlog, like any leg that holds frames.
- At a handover, the overloaded predecessor passed its overtaken frames on. It now drops them. Its other frames can still be overtaken by those that reach the successor directly, so the successor
  never takes a packet from a peer's MAC for a restart if both of its counters are behind.

**Result.** No old packet in eight runs. Between 135,000 and 195,000 packets arrived per run, but the machine's load differed from that of the first runs.

**What it does not explain.** `pocatel_full_rate` with `--network xdp`, scaled by 0.08 to 0.16 to overload three cores, had no step back and no stale epoch in four runs before and three after the change. Two counters remain:

| Counter | Before | After | What the examples were |
|---|---|---|---|
| `timestamp_violations` | 118 / 2 / 80 / 15 | 0 / 0 / 66 | Forward steps that differ from the elapsed time by a little over 500 ms |
| `wrong_engine_packets` | 0 / 437 / 29 / 27 | 230 / 573 / 5 | Nearly all a stream at two engines. In the five traced, a packet that was 1.5 s late reached the call's new engine, and the checker compares send times |

The whole path then took up to 1.8 s, more than one relay keeps a frame, so the lab's feeders probably hold most of it. That was not measured. The steps back after a merge
in `fleet.toml` have another cause, because that scenario runs on the segment, where nothing overtakes a worker.

**Wrong guess.** The role change that releases all held frames also had to take each leg back from the kernel. I assumed that an entry with a pending proposal has a slot. A cleared one has none,
and the worker crashed; the simulation found it in seconds, but I ran that only after the merge.

**Tests.** `KernelForwardingTest.DropsAudioThatItHasOvertakenHoweverOldThatIs`, `StillSendsADigitThatItHasOvertaken`, `PassesNoAudioThatItHasOvertakenToTheSuccessor`,
`KeepsALegWithTheWorkerWhileItsReleasedFramesWait`, `FencingTest.OldAudioFromTheQueueOfThePreviousActiveIsNoRestart`,
`FencingTest.DropsMediaThatHasQueuedTooLongForAWorkerThatNeverStalls`, `XdpPortTest.DatesABatchByTheArrivalOfItsFirstFrame`.
