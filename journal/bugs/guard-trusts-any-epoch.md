# One forged announcement blocked a group

**Found by** a review of the documented limits.

**Symptom.** An ARP frame with a high epoch and any tag, on a relay's port, made the guard drop the group's media until it was reset by hand.

**Cause.** The guard had no secret, and did not verify tags.

**Fix.** With `secret_file`, which the guide, the example and the lab set, the BPF filter computes the SipHash itself, so it still learns without its process.
An invalid announcement raises nothing. It is not dropped either, and newer media then passes, so a guard that missed a secret rotation causes no outage.

**Cost.** The switch holds the cluster secret. A file without `secret_file` keeps working unverified, and logs a warning.

**Tests.** `KernelGuardTest.OnlyAValidTagRaisesTheEpoch`, `OutdatedSecretDoesNotSilenceTheNextActive`.
