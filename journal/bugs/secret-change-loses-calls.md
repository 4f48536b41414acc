# Changing the cluster secret lost every call

**Found by** the promise audit, and an independent test of the core.

**Symptom.** Each relay that restarted with a new secret could not rejoin, and the last restart ended all calls.

**Cause.** A process had one secret, which no reload could change.

**Fix.** A node accepts a second secret, and [a rotation](../secret-rotation.md) is three reloads.

A relay also keeps hashes of its secrets in `runtime_directory`, and refuses to start with a change that a reload would refuse. So replacing the file and
restarting host by host fails at the first relay, with the reason. Even if all relays are then restarted, restoring the secret recovers the calls from the engines.
The hashes are first stored when the table has a call, so that a wrong secret of a new installation can be corrected.

**Rejected on paper.** A process that has only the new secret cannot authenticate one that has only the old, so one side must keep or obtain the other's.

| Option | Fault |
|---|---|
| A restarted node keeps using the old secret for a while | A leaked secret stays valid after the restart that was meant to revoke it. A forgotten host fails later, when nobody watches |
| Running nodes read the file, and sign with the new secret once a peer does | If the engines' hosts lack the new file, the first restart of a standby cuts all relays off from all engines |

**Cost.** A relay that was stopped during a rotation, or a planned change with all nodes stopped, needs the deletion of one file.

**Still open.** After a reboot, or without `runtime_directory`, a relay cannot know its previous secret. Calls also end if the operator ignores the refusal and restarts the agents.

**Tests.** `tests/system/test_secret_rotation.py` and `regression/test_replaced_secret.py`. `test_calls_survive_a_rolling_restart_with_a_replaced_secret` is expected to fail.
