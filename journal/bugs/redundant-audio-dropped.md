# Redundant audio was dropped in a transcoded call

**Found by** an independent test of the ng protocol.

**Symptom.** Both sides listed and sent `red` (RFC 2198). If anything else needed the transcoder, the call was silent.

**Cause.** rtpengine removes the format, and the agent restored only voice codecs.

**Fix.** A common `red` bypasses the transcoder too.

**Test.** `Negotiation.CommonRedundantAudioBypassesTheTranscoder`.

**Open.** An independent test of the fix found that a digit after a `red` packet does not reach a leg without `telephone-event`, as with any codec that bypasses
the transcoder. The fix stays, because the call had no audio at all before.
