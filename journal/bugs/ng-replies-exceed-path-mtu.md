# ng replies are lost behind a tunnel

**Found by.** An independent test with a routed SIP proxy.

**Symptom.** With a path MTU of 1,400, replies of 1,373 to 1,472 bytes never arrived, although their calls were created.

**Cause.** Replies were fragmented for 1,500 bytes, unfragmented ones have DF, and the relay reads no ICMP errors.

**Fix.** Replies are fragmented for 1,280 bytes. Clearing DF would not do: the Identification of unfragmented packets
carries the epoch, so a router's fragments of different replies would be mixed up.

**Cost.** Replies of 1,249 to 1,472 bytes take two frames. Like all fragments, they are fenced by the lease but not by
the guard.

**Tests.** `ControlSocketTest.RepliesFitAPathMtuOf1280Bytes`.
