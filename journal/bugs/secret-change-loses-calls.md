# Changing the cluster secret lost every call

**Found by** the promise audit, and an independent test of the core.

**Symptom.** Each relay that restarted with a new secret could not rejoin, and the last restart ended all calls.

**Cause.** A process had one secret, which no reload could change.

**Fix.** A node accepts a second secret, and [a rotation](../secret-rotation.md) is three reloads.

**Cost.** Replacing the file and restarting host by host still ends the calls: a process that has only the new secret cannot authenticate one that has only
the old. `ctl wait` fails after the first such restart, before any call is affected.

**Test.** `tests/system/test_secret_rotation.py`.
