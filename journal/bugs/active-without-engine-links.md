# An active that no engine was connected to kept its role

**Found by** an independent test of the operator's tools.

**Symptom.** A relay that the agents did not list won the election while the others restarted, and stayed active. Every setup got 503, and an engine's crash left its calls silent.

**Cause.** Relays were compared only by the engines that answer their probes, which needs no control link.

**Fix.** An engine counts as reachable only if it also has a link to the relay. The active then [hands over](successor-reaches-fewer-engines.md) to a standby that has more.

**Cost.** A standby that lacks the link of one of the active's engines is unhealthy, and a switchover to it is cancelled.

**Limit.** Only engines in the table count, so nothing moves if the active has never been connected to any engine that is running.

**Test.** `HandoverTest.ActiveWithoutLinksToTheEnginesHandsOver`.
