# The documented rollback left a guarded group without media

**Found by** an independent test of the operator's tools.

**Symptom.** After a return to 0.1.0, no engine came up and every call was refused.

**Cause.** Deleting the key in etcd restarts the epoch at 1, below the guard's. The procedure also omitted the agents and the newer configuration keys.

**Fix.** The runbook has the complete procedure, with the guard's reset.

**Test.** `KernelGuardTest.ForgetsTheEpochWithoutItsFiltersAndItsFile` covers the reset.
