# Loose SDP was refused or answered wrongly

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** `4 G723.1/8000` or `0 PCMU/0` in an answer, or `telephone-event` on payload type 95, failed the call. An answer of `0.0.0.0`
to `sendonly` was forwarded as `sendonly`.

**Cause.** Only four static payload types ignored their `a=rtpmap`, and only after validating it. Types that conflict with RTCP failed the
leg's validation. The answer's direction did not depend on the offer's.

**Fix.** Every assigned static type ignores its `a=rtpmap`, types 64 to 95 are removed, and the two directions are intersected.

**Cost.** A side that offers events only on such a type has to send its digits in band.

**Type 95.** Without `rtcp-mux`, events keep this type. RTCP type 223 is unassigned, so the relay, the agent and their kernel programs take
it for RTP, and the agent renumbers it for rtpengine (`Dialog.TelephoneEventWithPayloadType95IsKeptWithoutRtcpMux`).

**A tab within `a=fmtp`** failed the call too, and is now read as a space.

**Tests.** `Description.TabInFormatParametersIsASpace`, `Dialog.StaticPayloadTypeIgnoresAWrongRtpmap`, `Dialog.PayloadTypeThatConflictsWithRtcpIsRemoved`, `Dialog.ZeroAddressAnswerToAHoldIsInactive`.
