# The upgrade and rollback steps were wrong about etcd

**Found by** an independent test that followed the changelog and the runbook as typed, with the packages and systemd.

**How it showed.** After the upgrade every command succeeded, but etcd still had three members, and losing two hosts stopped all audio.
After a rollback, a group whose etcd had been given its own certificate authority had no active.

**Cause.** The only commands for an etcd member were the deployment guide's, which create a new cluster. The rollback restored
an `[etcd]` table that named the previous certificates.

**Fix.** The runbook says how to add a member, and to keep the `[etcd]` table. There is no cost.

**Test.** The same independent test ran both corrected procedures: the loss of two hosts cost at most 9 packets per stream, and the rolled-back
group had an active. No automated test covers them, because they need the previous release's package.
