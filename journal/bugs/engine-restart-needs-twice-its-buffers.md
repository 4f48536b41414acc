# A killed engine could not start again in a small runtime directory

**Found by** an independent review of the code's assumptions.

**Symptom.** In a tmpfs of 48 MiB, every start after a crash during a recording failed with ENOSPC.

**Cause.** The engine allocated its new buffers before it had written and freed the old ones.

**Fix.** If the new ones do not fit, it first writes the old ones.

**Cost.** Only in that case, the start waits for the recording disk.

**Test.** `SmallVolumeTest.SuccessorStartsWhereOnlyOneRingFits`.
