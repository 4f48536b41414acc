# Valid codec lists refused after 8 offers

**Found by.** An independent test of the media fixes.

**Symptom.** 30 of 169 pairs of codec lists, such as AMR-WB and PCMA against Opus, got `engine_refused` with "rtpengine
still renumbers the payload types after 8 offers".

**Cause.** rtpengine numbers a requested codec so that it avoids the offerer's payload types, but not the events that it
adds itself for a new clock rate. The two parties' numbers then displaced each other in a cycle.

**Fix.** Each further offer requests those events explicitly. It has no cost.

**Test.** `TranscoderTest.PayloadTypesConvergeWithEventsAtSeveralClockRates`.

**Open.** A receiver that is transcoded to one clock rate, but also lists a codec at the sender's, loses digits in 48 of
512 tested directions. rtpengine advances the audio's timestamps by the digit's unscaled duration
(`KnownIssueAudioOverlapsADigitIfTheReceiverListsTwoClockRates`).
