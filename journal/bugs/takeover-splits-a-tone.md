# A takeover split a generated tone into two digits

**Found by** an independent test of the inserted tones.

**Symptom.** The active relay was killed during a 400 ms digit for a leg without `telephone-event`. The tone had a pause of 20 to 76 ms, and spandsp detected `55` for `5` in
30 of 40 calls, with or without transcoding.

**Cause.** The first event after the outage resumed the tone.

**Fix.** The tone ends if its first event under a new epoch shows that one was lost, unless it has lasted only 20 ms. A switchover loses no event, and so shortens no tone. Then 0 of
320 calls had a wrong digit. A first attempt required a step of 60 ms in the event's duration, and missed takeovers that lose one packet.

**Cost.** Such a digit is shorter.

**Still open.** A takeover can lose or delay a frame whose event has reached the engine. That split 3 of 20 and 18 of 60 tones of 1 s, in runs whose packets were due within a few
milliseconds of the takeover's end. The engine sees the same input as in a switchover, so it would have to be told the cause of each epoch.

**Tests.** `TranscoderTest.ToneEndsAtATakeoverThatLosesItsEvents`, `ToneInserterTest.ToneEndsEarlyOnlyIfATakeoverInterruptsItsDetectablePart`, and for the open case
`KnownIssueTakeoverThatLosesOnlyOutputSplitsATone`.
