# A second merge revived a call that was deleted while its engine was missing

**Found by** the simulation's `chaotic_restart` episode.

**Symptom.** A second merge reached only that engine and restored the call. It stayed, mute, after the other engines had reported.

**Cause.** The teardown of an unknown call leaves only markers by identifier. They kept a late copy from adding the call, but did not erase one that the table had.

**Failed attempts.** Erasing only late-adopted calls missed this case. Erasing every call with such a marker would end a later call that reuses the identifier.

**Fix.** A further marker names the wait in which the teardown came, and the roster has that wait's start. A late copy's markers erase the calls that were created before it.

**Cost.** One more 8-byte marker per teardown during a wait, and one pass over the table for a late copy that was itself waiting.

**Tests.** `MergeTest.LateReportErasesADeletedCallThatASecondMergeRestored` and `LateReportKeepsACallThatReusesTheIdentifierOfADeletedOne`.
