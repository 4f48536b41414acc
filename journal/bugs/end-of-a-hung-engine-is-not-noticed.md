# The agent did not notice that a hung rtpengine had ended

**Found by** repeating `RtpengineTest.RegistersANewIncarnationAsSoonAsTheEngineHasEnded` on a busy machine, where it failed 11 times in 20.

**Symptom.** The agent kept its incarnation and the sessions of the ended rtpengine until a new one answered.

**Cause.** Only the ICMP error for a health packet shows the end, and the agent stopped sending after 40 unanswered packets, which take 200 ms. A killed
process can need that long to close its sockets. The new health call that would have permitted another packet stayed pending.

**Fix.** After those 40, one packet per second follows, up to 200, which stays below the 250 at which rtpengine abandons a socket. The test then passed 24 times in 24.
After a hang of over 160 s, the end still shows only when a new rtpengine answers.

**Test.** `RtpengineTest.NoticesTheEndOfAHungEngineBeforeItsRestart`.
