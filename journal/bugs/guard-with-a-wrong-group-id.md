# A guard with a wrong group id silenced the group

**Found by** an independent test of the operator's tools.

**Symptom.** The guard for group 1 kept the guide's `id = 0`. After about 25 s all streams were silent, and the relays made 338 takeovers.
The only hint was an `info` line.

**Cause.** The filter dropped every ARP frame that named another group, so the neighbors' entries for the virtual IPs expired.

**Fix.** Such frames are logged as an error, and pass while the configured group has never announced an epoch. Once it has, they are
a second group's claim to its addresses, and are dropped as before.

A wrong id whose epoch was in the state file, or in the previous filter, still silenced the group. So a frame with a valid tag now also passes until the configured
group has announced to this process, and suspends the stored epoch for IPv4 until then.

**Cost.** That guard filters nothing until the id is corrected. After its start it drops the group's media until the first announcement, if the stored epoch is higher.

**Tests.** `KernelGuardTest`: `WrongGroupIdDoesNotSilenceTheGroup`, `WrongGroupIdWithAStoredEpochDoesNotSilenceTheGroup`, `OnlyAValidTagOfAnotherGroupSuspendsAStoredEpoch`.
