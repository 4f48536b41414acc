# `ctl recover` deposed a healthy active

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the core.

**Symptom.** A standby restarted with a wrong secret reported `table_lost`. `ctl recover` on it succeeded, and all 20 calls of the running group ended.

**Cause.** The relay judged the group only by the heartbeats that it could authenticate, and replaced the record at once.

**Fix.** Recovery first sets `is_challenged`, which an active clears within 100 ms. It replaces the record only if the mark stays for 1 s, and
the response waits for the outcome: 200, or 409 with the reason, within 3 s.

**Cost.** `recover` takes 1 s. An active that reaches neither etcd nor this relay cannot object, so there the operator's word still decides.

**Tests.** `GroupTest.LiveGroupVetoesTheRecoveryOfAnIsolatedRelay`, `test_recover_on_a_relay_with_another_secret_is_refused`.
