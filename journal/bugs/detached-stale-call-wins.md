# A detached stale call beat the true records

**Found by** an independent check of clients' records under faults.

**Symptom.** A paused standby merged while one engine was silent. After that engine's report, 5 of 60 live calls were gone, and deleted ones
had their place. After a second merge instead, a call had lost an acknowledged `PATCH`.

**Cause.** Detaching a leg gives its call a new revision, so that the engine stores it again. The merge took that revision for the time of a client's change.

**Fix.** Where a call is marked as stale, the merge compares versions for its description, and creation times for an identifier or a virtual port.
A revision from a detachment does not hold an endpoint against a current record.

**Wrong guess.** The marks were assumed to be on the engines already. Those of a first merge were only in the relays' tables; they are now stored too.
They then outlived their wait, and a later merge refused current calls. Each mark now names its wait (`CallIsNoLongerStaleOnceAllEnginesHaveReported`).

**Cost.** One 8-byte key on an engine for each stale or recently ended call of an incomplete merge.

**Tests.** `MergeTest.DetachedStaleCallYields*`.
