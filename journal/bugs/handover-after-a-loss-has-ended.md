# The active handed over for a loss that had ended

**Found by** the simulation, in seed 56164, and in seed 43 once the drains' probes had changed the schedules.

**Symptom.** The active's link lost packets for 200 ms. 480 ms after the end it handed over, with `cause=lossy_media` and `probe_loss=0.014`, which delayed audio and spent the budget of handovers.

**Cause.** The planner integrates an estimate of the loss that decays over 200 ms. The integral can reach its threshold on that tail alone.

**Fix.** A handover for a lossy link is not made once the estimate has only fallen for 100 ms. The integral is unchanged, so a loss that goes on is as quick to cause one.

**Test.** `LossyLinkTest.LossThatHasEndedCausesNoLaterHandover`.
