# A starting guard silenced every call

**Found by** independent tests of the operator's tools and of the core.

**Symptom.** A guard that started without its state, in front of a running group, caused gaps of up to 1 s in all calls. An outdated state file would do the same.

**Cause.** The filter passed only the known epoch, and the active announces once per second.

**Fix.** Until a new guard process has seen a valid announcement, it drops only what is older than the epoch that it knows. Soliciting an announcement
was rejected: it needs a packet socket, and still fails while the active is briefly unreachable.

**Cost.** A guard without state filters no IPv4 for up to 1 s. The relays' lease check still applies. The lab's segment starts before its relays, and keeps the strict rule.

**Tests.** `KernelGuardTest.PassesTheMediaOfARunningGroupAtItsFirstStart`, `PassesNewerMediaAfterAStartFromAnOutdatedFile`.
