# Relays with different virtual endpoints formed one group

**Found by** two independent tests of the operator's tools.

**Symptom.** After a host-by-host change of `first_port`, `ctl wait` said ready while all 20 calls were silent and had another `local`.
With different `address_count` values, both standbys aborted on a slot beyond their table. A second group that omitted `group` used the
first group's key in etcd, and the two reset each other.

**Cause.** Rules hold slots, which each relay maps with its own file. Neither heartbeats nor the value in etcd said which mapping the group uses.

**Fix.** Requests and the record carry the range. A relay refuses requests with another range, never adopts a record with one, and drops a vote
that it stored under one. It writes no first record while as many peers refuse it as answer it, which also stops a relay with a wrong `group`
from claiming the virtual IPs. When all relays agree on a new range, they challenge the stored record and replace it unless its owner clears the challenge.
The engines' records name the mapping too, so the merge drops calls whose endpoints would move.

**Cost.** Up to 17 bytes per request and record. A change of the range stops the group for about 2 s, even if it only adds addresses.
Two installations with the same range and key cannot be told apart.

**Tests.** `tests/failover/mismatch_test.cpp`, `tests/system/regression/test_mismatched_relay.py`.
