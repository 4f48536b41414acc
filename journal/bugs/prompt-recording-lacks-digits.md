# The recording of a transcoded prompt call had no digits

**Found by** an independent test of recordings.

**Symptom.** With G.729, Opus or AMR-WB, the file had the caller's audio, but no event packet.

**Cause.** The agent dropped events that the other party cannot get, before rtpengine could record them.

**Fix.** In a recorded prompt call, they reach rtpengine as an undeclared type, normally with the leg's own number.

**Test.** `Negotiation.RecordsTheDigitsOfATranscodedPromptCall`.
