# A late copy of the first 200 ended an established call

**Found by** an independent tester of the clients.

**Symptom.** A call began without `m=` lines, and a re-INVITE added audio. A delayed copy of the first 200 then made the proxy send BYE to both sides.

**Cause.** A copy is rewritten against the call's present legs, which can rule it out. The relay reported that as a permanent refusal, which the proxy takes for media that cannot be carried. A malformed SDP in an ACK that needed none had the same effect.

**Fix.** The relay classifies the message before it judges the SDP, and never refuses one of a completed exchange for good. A 2xx, ACK or PRACK is forwarded with port 0, because dropping a 200 whose ACK was lost would end the call too. Other messages get an error. There is no cost.

**Test.** `SipKeys.CopyThatTheLaterStateRulesOutIsNotRefusedForGood`.
