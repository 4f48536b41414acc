# Old audio was played after newer audio

**Found by** the audit's random pauses, once: a packet followed one that had been sent 59 ms later. About 20 further runs did not repeat it, so the
simulation got the same check. That failed 10 of 500 seeds. The audit's run probably had [another cause](flooded-audio-replayed.md).

**Cause.** A packet behind the stream counted as late only if it was a whole number of ptimes, and at most 500 ms, behind the last one sent. That fails after
a long pause, under an anchor that is committed but unused, with a wrong clock, and on a new active. The packet then became a restart candidate, and a
second late packet or a further pause confirmed it. The new anchor gave it fresh counters.

**Fix.** Audio up to 15 sequence numbers behind is late if it is whole ptimes behind, by up to 10 s, or at most one ptime per number. A new active compares with the reported packet.
A digit that audio has overtaken no longer ends the anchor, which had let the late audio behind it start a new one.

**Failed attempts.** Dropping only the sequence numbers that had been skipped left duplicates: 12 of about 1,650 seeds. Dropping all 15 whatever their
timestamp lost four packets of a sender that restarted twice within 120 ms, which the differential test showed.

**Cost.** Counters that restart within those bounds lose up to 15 packets.

**Tests.** `SkippedPacketIsNoRestartIfItArrivesAfterALongPause`, `PacketsBehindTheReportedOneAreNoRestart`,
`OvertakenDigitDoesNotAdmitTheLateAudioBehindIt`.
