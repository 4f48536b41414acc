# Every certificate of the guide's authority opened etcd

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** a review of the documented limits.

**Symptom.** A certificate that was signed for an API could write the group's record.

**Cause.** The deployment guide used one authority for both.

**Fix.** etcd has its own authority, which signs only for the five voters. etcd's roles cannot narrow that further: its JSON gateway does not pass a
certificate's name on, and a witness runs an etcd member anyway.

**Test.** `check_open_ports` in `tests/system/test_deployment.py`.
