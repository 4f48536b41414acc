# With rtpengine, the export mixed both parties or failed after a digit

**Found by** an independent tester of the media.

**Symptom.** If one leg of a transcoded call lacked telephone-event, both parties were in one channel. One digit made the export of a plain call fail.

**Cause.** The reader gave the port of every offer to leg 1, although the agent sends further offers from either party. It also did not know the agent's name `x-telephone-event`.

**Fix.** A port keeps its first leg, and that name is left out like the other.

**Cost.** None.

**Test.** `WavExport.IgnoresTheFurtherOffersAndTheDigitsOfRtpengine`.
