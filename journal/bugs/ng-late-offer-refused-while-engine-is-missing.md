# An INVITE without SDP failed for the whole wait for a missing engine

**Found by** an independent test of the fixes to the ng protocol.

**Symptom.** After all relays and one engine had crashed, ordinary setups succeeded from 33 s on. Offers in a 2xx still failed
after 130 s, those of emergency calls too.

**Cause.** Such an offer has a to-tag, so the relay took it for a re-offer of a call that the missing engine might have.

**Fix.** An offer with the flag `final` is admitted like a first offer.

**Still open.** The probe before that offer fails, so the example proxy drops the 2xx for 20 s first. A probe that succeeded for every
unknown call would end the calls that a late copy restores. An offer in a 1xx, or without flags, is still refused.

**Tests.** `FrontEnd.LateOfferStartsACallWhileAnEngineIsMissing`, `FrontEnd.KnownIssueProbeDelaysALateOfferWhileAnEngineIsMissing`.
