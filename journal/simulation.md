# Simulating the whole cluster

## Problem

A run on real processes takes 30 s and explores one interleaving. The faults that matter are overlaps of two or three
rare events within a few milliseconds.

## Design

The simulation links the production coordinator, controller, data plane, guard filter and engine library, and replaces
only threads, sockets and etcd. Real frames cross it, so the checker sees what an SBC would. It has its own client and
checker instead of the lab's: a mistake in one is then unlikely to be in the other.

Liveness was the difficult part. Under arbitrary faults no deadline holds, and a checker that excuses every gap near a
fault checks little. So a seed is a series of episodes, each starting from a settled cluster. A timed episode applies one
or two faults that have a promised deadline, and enforces it. A chaotic episode applies up to eight faults of any kind and
enforces only safety, and that the cluster settles within 5 s of the last. Between episodes no packet may be lost or more
than 3 ms late.

A seed costs about 0.09 s of CPU.

## What it found

The unit tests, the Spin model and a 400-call run on real processes all passed at the time. Counts are from the first
4,000 seeds, after the first row was fixed. [rule-table.md](rule-table.md) has the findings in the control state machine.

| Finding | Seeds |
|---|---|
| Another call's audio after a lost teardown of a two-leg call | Two thirds |
| In a switchover the previous active passed on late and duplicate packets, and the successor, which has no record of the highest sequence number, sent them | 15 |
| A sole active that resumed from a long pause forwarded its whole receive backlog, seconds old | 12 |
| A standby with a hung control thread blocked anchor commits for 150 ms, so a standby fault silenced streams that changed source | 9 |

One failure was the test's: it required every group to hold some quota even when the shared pool was full.

## 100,000 seeds

On `033d9ef`, 12 of the first 100,000 seeds failed. None violated safety, and none was below 7,000, so the 200 seeds of
`make test` could not have found them. The run took 2 to 3.5 minutes on each of six 8-core VMs.

| Finding | Seeds | Fix |
|---|---|---|
| A media link failed within 1 s of a handover, or the successor's had failed unnoticed. The limit of one handover per second then silenced calls for more than 500 ms | 7336, 20985, 22650, 43000, 60860 | The limit is 250 ms: with 175 ms of detection it fits the promise |
| A standby's ARP requests had gone unanswered during a fault and backed off to 500 ms. After a switchover it held media for the remaining 25 to 36 ms, and once declared an engine down | 31116, 63343, 63676, 70548 | The first held frame ends the back-off, whose maximum is now 250 ms |
| Engines choose their first groups at random, which left a group with one engine. It failed before another's first visit, on average 1 s later | 54877, 65895, 76016 | The visit interval starts at 30 ms and doubles |
| A group's quota was rounded down to 0 on every engine, with half of the pool free. Its neighbors counted as short because of their reserves, and a requirement is proportional to the present quota, so it never recovered | 17028 | Each served group gets one unit before the rest is divided |

Two other rules for handovers were considered and not built: exempt an active that had been healthy for a while, and exempt a
successor that has not been active recently. Each covers only some of the five seeds, and both need more state.

The checker was not changed. With the fixes those seeds pass, and on `c824034` so do the next 100,000, which no fix had
seen. A change to the product shifts a seed's random draws, so a passing seed alone proves little. The first, second and
fourth findings have unit tests; the third rests on the count of failures.

## 100,000 seeds with long faults

After faults of minutes, DTMF and preemption were [added](continuity-under-stalls.md#what-the-simulation-found), six of the seeds up to 100,000
failed. Each needed a fault of 48 s or more, and none was below 12,000.

| Finding | Seeds | Fix |
|---|---|---|
| A setup's response waited behind a stalled control thread. Its SBC could not send, so the call was reaped as idle, and then acknowledged | 12899 | A delayed response restarts the idle timers |
| A duplicate setup waited in the stalled relay until its tombstone had expired, and revived the call | 36827 | For 5 s after a stall, tombstones are judged by its start |
| A new engine had sent only a digit, so its stream had no anchor, and its outage report could not stop the band: a step of 3,353 | 35628 | A digit without an anchor commits a stopped band |
| Workers shared the time of the fence only behind a guard: steps of about 4,000 | 45707, 63020 | They always share it |
| A refusal with 401 of 1,600 units in use, where one engine had 1,200 | 29948 | The test's: calls had accumulated in an outage, and only the reserve was free |

For the third, I first wanted to date the end of the previous active by the switchover. That is unsound behind a guard: an active before
that one may not have been fenced yet. Each of the first four has a unit test.

My fix for the second had a defect that no seed showed, and [a review](code-review.md) found: it took a relay's start-up for a stall, so that
tombstones did not expire. With that corrected, seeds 1 to 100,000 all passed at `1361aa6`.

Later changes shifted the draws, and seed 15451 then showed the last finding's twin: a refusal at a load of 450, with engines of 400 and 800 units up and
one of 1,200 cut off for 900 ms. Only the reserve was free, but the test counted the dead engine. It now leaves that one out, unless a single engine remains.

The whole range was then run again at `95b0a0c`. Since every seed now draws differently, those are 100,000 new schedules, and **four failed**:

| Finding | Seeds | Result |
|---|---|---|
| A digit's first packet was reordered by 300 ms, behind the source that had continued it, and was heard as a second digit | 64709 | Fixed, with a unit test: it is dropped while that digit is unfinished and under 500 ms old |
| A setup's response was lost in a cut of 100 s. The call was reaped as idle, and a retry after its tombstone created it again, with another SSRC | 64453, 66398 | The test's: no promise covers a retry after 32 s. A call that was acknowledged, or revived sooner, still fails |
| An active was cut off from the control network for 79 s while its successor's worker stood still. It stopped forwarding one stream after 5 s, probably for lack of a commit, but went on probing. The step was 4,193 | 72577 | **Not fixed.** It is [a documented limit](../docs/design/limits.md#streams), which the checker now accepts |

For the last, the new active knows only that between 0 and 3,700 packets were sent, so no start is within 3,000 of both. Silencing an active that cannot commit would
remove the case, at the price of every call whenever a standby and etcd are lost together.

Forwarding a new source without a commit is unsound too: if the old source returns, the next active resumes its anchor and steps back. So the checker accepts the step, but only if the
store had replaced the previous packet's active, and that active then sent other frames for over 20 s of the stream's silence. That time bounds the step. With only this change, the seed passed.

The digit fix was [incomplete](promise-audit.md), and caused the one failure among seeds 1 to 20,000, seed 11012. [Its replacement](continuity-under-stalls.md#digits-that-change-source)
took three more corrections. Each of those runs was stopped after roughly 10,000 seeds, and each finding has a unit test.

| Finding | Seed | Fix |
|---|---|---|
| An engine whose clock had paused joined a digit with a timestamp below its own last audio, and the relay passed that on | 303758 | A digit without its first packet starts after the audio |
| A new source lost a digit's first packet, because the previous digit's had been reordered | 409224 | An unknown SSRC is not suspected once that packet has arrived, or if the superseded source is known |
| The same loss, because the call had started within the previous digit | 508218 | That digit counts only until its end |

Seeds 600001 to 630000 then all passed at `45a3fe8`. The last two findings are rarer now, not impossible: a digit on a second SSRC can lose its first packet, and the next one, with the same code,
can be the first packet of a new source. The relay then drops a packet rather than risk a repeated digit, and the checker reports that loss if no fault is in progress.

Seeds from 1 then found [three more faults](continuity.md#more-seeds-and-a-review): 19250, 21007 and 22929. With those fixed, **seeds 1 to 100,000 all passed at `534f465`**.
An independent review also narrowed the checker's allowance for an active that cannot commit to one sequence number per ptime.
