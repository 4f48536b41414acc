# A sharing leg kept the other leg of its call from being detached

**Found by** an independent test of the core.

**Symptom.** A call had a sharing leg on port P and an exclusive leg on P + 1. A new sharing call on P + 1 received the old call's audio.

**Cause.** `claim_endpoint` stops at the first holder that shares, and assumes that the rest do. But one call's legs never displaced each other, so the
first leg's RTCP and the second leg's RTP both held P + 1.

**Fix.** The legs of one call compete too, and RTCP yields. That leg then has no RTCP, which went to the other leg's RTP port before.

**Test.** `EndpointReuseTest.SharingLegDoesNotShieldTheOtherLegOfItsCall`.
