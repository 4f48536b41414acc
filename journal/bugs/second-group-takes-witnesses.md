# A second group with the same id took over shared witnesses

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the failover core.

**Symptom.** One relay of a second group started with its own etcd key and virtual endpoints, the first group's witnesses, and the default `group`. The
first group still reported five voters, but had no active after its active crashed, and all calls went silent.

**Cause.** A witness had one voter per group id, and took any record with a higher generation. The new relay learned the generation from the witness's
replies and exceeded it. A running group can veto that only through a shared etcd key.

**Fix.** A witness refuses requests whose virtual endpoints differ from its record's, until it has had no matching request for 1 s. To the protocol, a
refusal is a lost message. An active that finds a foreign record in a witness's reply writes a higher generation, so an abandoned witness rejoins. One
voter per range of endpoints would have helped the second group to start, on engines that know groups only by id.

A witness that reboots, or hears nothing from its group for 1 s, can still go to the second group, and cannot know which was first. So a refused group that has an
active gets a voter of its own, with another incarnation and only in memory. The renewal thread's requests now name the virtual endpoints too, to reach that voter.

**Cost.** After a change of `[virtual_endpoints]`, the witnesses answer 1 s after the last relay has changed.

**Open.** A group that has lost its witnesses to another regains them only while it has an active. After all its relays were down for 1 s, one relay alone therefore does not start.
Answering every refused group is the rejected design above: to a witness, that relay looks like the second group.

**Tests.** `SharedWitnessTest`, `WitnessOwnerTest`; for the open case, `KnownIssueGroupWithoutAnActiveDoesNotRegainIt`.
