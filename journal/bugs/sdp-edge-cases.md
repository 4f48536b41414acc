# Loose SDP was refused or answered wrongly

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** `4 G723.1/8000` or `0 PCMU/0` in an answer, or `telephone-event` on payload type 95, failed the call. An answer of `0.0.0.0`
to `sendonly` was forwarded as `sendonly`.

**Cause.** Only four static payload types ignored their `a=rtpmap`, and only after validating it. Types that conflict with RTCP failed the
leg's validation. The answer's direction did not depend on the offer's.

**Fix.** Every assigned static type ignores its `a=rtpmap`, types 64 to 95 are removed, and the two directions are intersected.

**Cost.** A side that offers events only on such a type has to send its digits in band. Carrying type 95 would take more than a
change of the SDP: the relay, its kernel program, the agent and rtpengine each take a digit's first packet for RTCP, because the path to an
engine multiplexes the two. `Dialog.KnownIssueTelephoneEventWithPayloadType95IsRemovedWithoutRtcpMux` shows it.

**Tests.** `Dialog.StaticPayloadTypeIgnoresAWrongRtpmap`, `Dialog.PayloadTypeThatConflictsWithRtcpIsRemoved`, `Dialog.ZeroAddressAnswerToAHoldIsInactive`.
