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
