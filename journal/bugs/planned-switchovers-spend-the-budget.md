# Planned switchovers delayed the handover for a silent SBC

**Found by** an independent tester of the system's limits.

**Symptom.** After three planned switchovers, as in a rolling restart, an active that alone could not reach an SBC stayed for the whole fault of 8 s. The budget allowed up to 135 s. Without the switchovers it left after 220 ms.

**Cause.** The budget counted every epoch whose cause was a switchover, and applied to every handover of an active that still forwards. A view does not say why a switchover began.

**Fix.** A relay that begins a handover adds itself to a list in its heartbeats, which its successor continues until no standby has had an advantage for 2 s. An epoch counts against the budget only if its predecessor is in that list. Silent calls move at once to a confirmed standby that is not in it.

**Rejected.** Inferring the reason from the predecessor's `suspects_media_fault` needs no new field, but an SBC that is dead for all relays keeps that set, so planned switchovers would count again. Exempting silence altogether lets a fault that follows the role move it several times per second.

**Wrong guess.** The first version let any silence exceed the budget. An independent tester of the fixes pointed out that an SBC's limit on echo replies could then move the role every 2 s. Such a silence must now last 400 ms. `ShortSilencesOfAnSbcUseTheBudget`

**Cost.** Planned switchovers and real faults together can now move the virtual MAC five times in 180 s. The group then uses the relay's own MAC until the fabric has released the virtual one. The handovers of an active of release 0.3.0 are not counted by the newer relays.

**Tests.** In `tests/failover`, `HandoverTest.PlannedSwitchoversDoNotDelayLeavingASilentSbc`, `PlannedSwitchoversDoNotDelayLeavingALossyLink`, `EachNewSilenceMovesTheRoleWithinTheDeadline` and `SilenceThatFollowsTheActiveRoleTriesEachRelayOnceAndThenUsesTheBudget`. In `tests/control`, `HandoverTest.PlannedSwitchoversDoNotDelayTheHandoverForAnUnreachableSbc`.
