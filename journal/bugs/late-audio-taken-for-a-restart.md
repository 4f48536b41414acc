# Old audio was played after newer audio

**Found by** the audit's random pauses, once: a packet followed one that had been sent 59 ms later. About 20 further runs did not repeat it, so the
simulation got the same check. That failed 10 of 500 seeds. It is not proven that the audit's run had the same cause.

**Cause.** A packet behind the stream counted as late only if it was a whole number of ptimes, and at most 500 ms, behind the last one sent. That fails after
a long pause, under an anchor that is committed but unused, with a wrong clock, and on a new active. The packet then became a restart candidate, and a
second late packet or a further pause confirmed it. The new anchor gave it fresh counters.

**Fix.** Audio up to 15 sequence numbers behind is late whatever its clock, unless its timestamp is ahead. A new active compares with the reported packet.
A digit that audio has overtaken no longer ends the anchor, which had let the late audio behind it start a new one.

**Failed attempt.** Applying that only to sequence numbers that had been skipped left duplicates: 11 of about 1,650 seeds.

**Cost.** Counters that restart within those 15 numbers and 10 s lose up to 15 packets. The differential test draws such restarts often: in seeds 2 to 17
with the reference engine, 4 of 960 streams lose audio to one, and two of them did before.

**Tests.** `SkippedPacketIsNoRestartIfItArrivesAfterALongPause`, `SkippedPacketsDoNotReplaceAnUnusedAnchor`, `PacketsBehindTheReportedOneAreNoRestart`,
`OvertakenDigitDoesNotAdmitTheLateAudioBehindIt`. No seed of 6,000 fails the new check.
