# A BYE was ignored after the callee had changed its tag

**Found by** an independent test of the clients.

**Symptom.** A gateway sent its answer in a 183, and then a 200 with another tag and no SDP. The call kept forwarding after its BYE.

**Cause.** The relay tolerated the new tag but did not store it, so the BYE seemed to be for another fork.

**Fix.** The connected dialog takes the tag of that 200. There is no cost.

**Test.** `Dialog.ByeEndsACallWhoseCalleeChangedItsTag`.
