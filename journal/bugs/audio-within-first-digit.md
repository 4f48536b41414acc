# Late audio made a digit's timestamp step back

**Found by** the audit's random pauses, in 1 of about 60 runs.

**Symptom.** After a takeover, one audio packet appeared inside a digit, with a later timestamp. The digit's next packet stepped back by 297 ticks.

**Cause.** A digit that is a stream's first packet after a takeover ends the anchor. The audio packet before it arrived late, found no anchor to
be compared with, and started a new source.

**Fix.** Audio does not start a source if it is up to 15 sequence numbers behind the latest digit of its SSRC, and up to 500 ms before that digit's start.

**Cost.** That packet is dropped, like any other late one.

**Test.** `PositionTest.AudioThatTheFirstDigitAfterATakeoverHasOvertakenIsLate`.
