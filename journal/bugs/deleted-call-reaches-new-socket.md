# A deleted call's audio reaches the next call behind the agent

**Found by.** An independent test with very small port ranges and a paused rtpengine.

**Symptom.** About 1 new call in 100 got a few packets of the call that had just been deleted.

**Cause.** rtpengine sent its backlog to an agent port that the new call had bound, and then gave the new call the same
source port. The packets were still queued when the call became ready.

**Fix.** A call empties its sockets at the end of its setup. From then on, the source port is its own.

**Tests.** `BackendCall.DiscardsPacketsThatArrivedDuringItsSetup`.
