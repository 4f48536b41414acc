# A drain moved calls in a loop to an engine that refused them

**Found by** an independent test of the automatic drain.

**Symptom.** The only engine that had a prompt lost 10% of its packets. Its calls fell silent, with 700 re-pins per second. With a full recording
disk on one target, a third of the packets were in no recording. An operator's drain left such calls silent too.

**Cause.** A drain ignored which engines had refused a call, so it undid each move back.

**Fix.** A drain skips the engines that have refused the call. If all have, the call returns to its source. The status counts the call for
its source until another engine has accepted it. Otherwise `drain --wait` returned early, and the operator stopped the only engine that could run the call.

**Failed attempt.** The first version also held back a call that its own engine had refused, so that drain never ended.

**Cost.** Such a call keeps its engine from emptying. It is tried again every minute, which briefly interrupts it.

**Tests.** `RefusedDrainTest`.
