# Calls were re-pinned to engines that were silent too

**Found by** an independent test that cut only the engines' control network.

**Symptom.** The engines timed out a few milliseconds apart. Each one's calls moved to the next, which never received the sessions.

**Cause.** An engine depended on one network for its control link. And unlike admission, a re-pin ignored whether its target's answers were overdue.

**Fix.** Links also use the media network, so that outage takes no engine down. A re-pin uses a late engine only if no other has room. It has no cost.

**Tests.** `ControlOutageTest`, `ManyEnginesTest.SuspectEngineGetsNoRepinnedCall`.
