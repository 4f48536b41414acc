# A guard did not start while its disk was full

**Found by** an independent test of the operator's tools.

**Symptom.** The guard exited at its start if it could not write its state file, so a switch that rebooted with a full disk had no filter.

**Cause.** The first save checks the configured path, and any error was fatal. A running guard already tolerated the same error.

**Fix.** `ENOSPC` and `EDQUOT` are logged as `guard_state_not_saved`, and the save is repeated every 50 ms. Other errors still stop the start.

**Cost.** After another reboot the file may be outdated, which the next announcement corrects.

**Test.** `KernelGuardTest.StartsWithAFullDiskAndSavesItsEpochOnceThereIsSpace`.
