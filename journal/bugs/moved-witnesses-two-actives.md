# Moving both witnesses allowed two actives

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the operator's tools.

**Symptom.** Two witnesses moved to new hosts under their ids, and only the standbys had been reloaded. A partition then gave two actives that deposed
each other 75 times per second.

**Cause.** Any other incarnation under a voter's id counted as proof that the listed one had ended. Relays also compared only the ids of their witnesses.

**Fix.** The high half of a witness's incarnation is a hash of its listen address. Only an incarnation of the same host replaces a listed one or inherits its
vote, and a witness votes only while all relays get their answers from one host. Addresses in the record would have taken up to 120 bytes of a heartbeat.

**Cost.** Up to 40 bytes per heartbeat between relays. If both witnesses move while the group is stopped, it can need `ctl recover`.

**Tests.** `MovedWitnessTest`.
