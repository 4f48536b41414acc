# A burst into a transcoder loses audio or doubles a digit

**Found by.** The differential test against plain rtpengine, in about one run of four on a busy machine.

**Symptom.** A packet was missing from the output, or a digit's end followed the next digit under a new timestamp.

**Cause.** Several rtpengine threads read one socket. If a later packet wins and its timestamp is 60 ms ahead, the
transcoder takes the earlier one for lost. The agent made such bursts itself, after waiting for a missing packet.

**Fix.** A party's packets reach a transcoder at least 1.5 ms apart. A first attempt separated only the two packets
after a gap, and still failed 2 seeds of 12. The cost: bursts pass through user space. A thread that is preempted for
longer can still be overtaken.

**Tests.** `InputQueue.SeparatesThePacketsOfABurst`, `test_delivers_everything_that_rtpengine_does`.
