# A slow clock caused a gap, and a repeated packet

**Found by** the lab, and by seed 57576 of release 0.3.0's simulation. A review of the code traced both.

| Symptom | Cause | Fix |
|---|---|---|
| A new stream with a slow clock had a gap of 100 to 125 ms in its timestamps when it changed to a codec with another clock rate | The time from the setup to the first packet passed for the source's ptime, so the fast path missed the short steps. The new anchor then made up for the whole lag | A source's first packet implies the signaled ptime. A change of the clock rate keeps the lag |
| A copy of the latest packet was sent again | Under an anchor that no packet had used yet, lateness was measured from the last packet's sequence number, but from the next one's timestamp. The copy then looked like a restart | The check allows for that packet |

My first two directed tests of the copy passed without the fix: the packet that the anchor was made for followed at once, and exposed the copy as late. It is sent only if that packet has expired.

**Tests.** `IrregularStream.ChangeOfTheClockRateJustAfterASetupWithASlowClockIsNoGap`, `IrregularStreamTest.CopyThatArrivesWhileASlowClockIsCorrectedIsNoRestart`.
