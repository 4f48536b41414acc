# A new active replayed audio that the switch had flooded

**Found by** the audit's random pauses, in CI, and then in 3 of 24 runs on a busy machine.

**Symptom.** At a takeover, most streams got three packets that were older than the last one they had received, and one digit was heard twice.

**Cause.** A restarted switch does not know the virtual MAC, and floods the SBCs' packets to every relay. A standby held them for 200 ms, as it
holds the frames of a switchover. The active then claimed the MAC, sent later packets, and stalled. The standby took over and forwarded what it held.
The SBC's packets from a canceled switchover could be replayed in the same way.

**Fix.** A relay dropped its waiting frames only when a takeover ended its own epoch. Now every relay does so at a takeover, unless it stays the active.

**Wrong guess.** The first occurrence was blamed on [the classification of late packets](late-audio-taken-for-a-restart.md). That cannot help here:
the active had stalled before its first position report, so its successor had nothing to compare with.

**Cost.** If the active's switch port goes down, the flooded audio and ng commands of the outage are lost, as they are after any other crash.

The listing test then no longer noticed the mutation "without anchor commit". At least 17 other tests do, and the check now names one of them.

**Test.** `VirtualMacTest.TakeoverDropsTheFramesThatWereFloodedToTheStandby`.
