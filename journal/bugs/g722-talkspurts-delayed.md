# Talkspurts that are transcoded to G.722 are delayed and clipped (open)

**Found by** an independent test of codec pairs. With silence suppression, 15 to 59% of the speech was dropped as `queued_during_stall`.

**Cause.** The relay's input shows 29 packets arriving within 1 ms, a second late. After a pause, rtpengine 10.5 shifts its send timer at the encoder's sample rate.
For G.722 that is twice the RTP clock rate, so all later audio is delayed by the pause, until the error exceeds 1 s and the timer is reset. Later versions of its source use
the RTP clock rate; none was run.

**Not fixed.** The relay cannot send audio that is so late within P4's bound on timestamps. The agent could give the transcoder a new SSRC after each pause, which
should reset the timer. That was not tried.

**Test.** `test_streams.py::test_talkspurts_that_are_transcoded_to_g722_arrive_whole`, which is expected to fail.
