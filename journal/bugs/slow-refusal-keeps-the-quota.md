# An rtpengine without ports kept its quota

**Found by** a review of the known bugs. `test_calls_move_off_an_rtpengine_without_ports_and_new_ones_are_refused` failed in 2 of 20 runs on a busy host.

**Symptom.** In the run whose logs were kept, the engine went on getting new calls. Each made the relay declare it down.

**Cause.** rtpengine tries every port before it refuses, which takes about 200 ms, and its media can stall meanwhile. The relay then
moved the call before the refusal arrived, and the agent discarded the result of a deleted call. Only a session's refusal started a measurement of the capacity.

**Fix.** Every failed setup starts one, also that of a deleted call or of the health call.

**Not fixed.** The stall itself is rtpengine's. While the ports are exhausted, each measurement can cause one, and the engine's calls are then re-pinned.
Measured alone with 12,000 ports, a refusal takes 0.5 ms if rtpengine's own calls hold them, and 100 to 140 ms if another process does. The agent cannot refuse first: rtpengine's
statistics count those ports as free, and trying them itself before each setup would take as long (`KnownIssueRtpengineWhosePortsAreTakenIsSlowToRefuse`).

**Tests.** `CallPoolTest.RefusalOfACallThatWasDeletedMeanwhileLowersTheCapacity`. The system test asserts the lower quota without a wait. It arrives
about 0.6 s earlier, and ten of ten runs passed beside six busy loops on the same CPUs.
