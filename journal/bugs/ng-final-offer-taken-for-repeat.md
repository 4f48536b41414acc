# The offer in a 2xx was ignored if an earlier 1xx had the same SDP

**Found by** an independent test of the example proxy.

**Symptom.** An INVITE without SDP got two 183 responses with different ports, and a 200 with the first one's SDP. The call was silent.

**Cause.** Every known SDP with the flag `final` counted as a retransmission, so the ACK answered the second 183's offer.

**Fix.** The first 2xx of an unanswered dialog is a new offer if its SDP differs from the last one.

**Test.** `LateMessage.FinalOfferMayReturnToTheSdpOfAnEarlierProvisionalOne`.
