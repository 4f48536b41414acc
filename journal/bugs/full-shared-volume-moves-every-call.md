# A full or stalled shared recording volume spreads to all calls

**Found by.** An independent tester of the system's limits.

**Symptom.** When the volume to which 20 engines record filled, 36,000 calls made 680,000 moves and lost up to 24% of their packets. With 100,000 calls
the gaps reached 26 s. When it stalled, each recorded setup took 5 s, and ng refused 75 of 200 emergency calls that needed no engine.

**Cause.** The relay remembered refusals per call, so each call tried every engine, and all calls did so in the same round. An engine waited 500 ms anew for
each file, although its writer was already stuck. The ng front end had one limit for all commands.

**Fix.**

- A recording error of any call marks its engine for 2.5 s, and no call moves there for the sake of its recording. Engines repeat their errors every second, so the mark
  needs no new message, works for the agent, and returns after a takeover.
- At most 32 refused calls move or fail per probe round, first those for which a client or audio waits.
- A request tries further engines for 900 ms after its first recording error. An engine refuses at once while an earlier file is overdue.
- Ordinary first offers may fill only half of the ng front end.
- An engine sends a call's list of files only when it grows, and logs at most one failed creation per thread and second.

**Not chosen.** A field in which the engine reports its disk's state would also cover an engine without recordings, but older engines and the agent would lack it. Such an engine now
gets the calls of a few rounds before it has refused one.

**Cost.** For up to 2.5 s after its last error, a repaired engine gets no call from a full one. A setup can be refused although a fourth engine could record it, if the first three stall.

**Tests.** `tests/control/recording_outage_test.cpp`, `FileWriterTest.StalledDiskBlocksNoCallerAndIsReportedBeforeDataIsLost`, `FullFrontEnd.ServesEmergencyCallsAnswersAndDeletes`.
