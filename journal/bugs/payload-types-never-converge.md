# Valid codec lists refused after 8 offers

**Found by.** An independent test of the media fixes.

**Symptom.** 30 of 169 pairs of codec lists, such as AMR-WB and PCMA against Opus, got `engine_refused` with "rtpengine
still renumbers the payload types after 8 offers".

**Cause.** rtpengine numbers a requested codec so that it avoids the offerer's payload types, but not the events that it
adds itself for a new clock rate. The two parties' numbers then displaced each other in a cycle.

**Fix.** Each further offer requests those events explicitly. It has no cost.

**Test.** `TranscoderTest.PayloadTypesConvergeWithEventsAtSeveralClockRates`.

**On rtpengine 12.5.** A developer's run of 300 random pairs had 32 refusals with the same reason. That version avoids the
receiver's previous numbers too, so no offer leaves a dynamic type unchanged. From the third further offer on, the agent
sets `static-codecs`, and none of the 300 is refused. `TranscodesToACommonCodecThatBypassesTheTranscoder` shows it if
`POMONA_RTPENGINE` names that version.
